package notify

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

// An Alertmanager with --alerts.per-alertname-limit drops the alerts beyond that, and answers 200 all the same. It takes them in order,
// so if it holds the last new alert of a name, it holds them all. Only otherwise does a link read the name's list, which the limit keeps short.

var errDropped = errors.New("it is dropped though others of its name are held; raise Alertmanager's --alerts.per-alertname-limit")

// findDropped follows the post of some messages, and puts off the new episodes that the Alertmanager has not kept.
func (l *link) findDropped(ctx context.Context, posted []*message, now int64) {
	if time.Since(l.unlistedAt) < muteFor { // A receiver whose list hangs would else delay every page.
		return
	}
	ctx, cancel := context.WithTimeout(ctx, staleAfter) // News may be waiting.
	defer cancel()
	for name, news := range l.newsWithNamesakes(posted, now) {
		dropped, err := l.droppedOf(ctx, name, news)
		if err != nil {
			l.unlistedAt = time.Now()
			return
		}
		for _, m := range dropped {
			l.errors.Inc()
			l.putOffRefused(m, errDropped)
		}
	}
}

// newsWithNamesakes returns, by name, the episodes that have just been accepted as firing for the first time. No limit drops the only alert of a name.
func (l *link) newsWithNamesakes(posted []*message, now int64) map[string][]*message {
	// One that ends sooner may be gone from the list by the time that it is read.
	lasts := func(m *message) bool { return m.endsAt == 0 || m.endsAt > now+2*staleAfter.Milliseconds() }
	news := map[string][]*message{}
	for _, m := range posted {
		w := l.told[m.key]
		isAccepted := w.message == m && !w.answeredAt.IsZero() && w.form() == whole
		if m.episode != nil && (m.owed || m.unsent) && lasts(m) && isAccepted {
			name := m.labels.Get(labels.AlertName)
			news[name] = append(news[name], m)
		}
	}
	if len(news) == 0 {
		return nil
	}
	firing := map[string]int{}
	for _, w := range l.told {
		if w.endsAt == 0 || w.endsAt > now {
			firing[w.labels.Get(labels.AlertName)]++
		}
	}
	for name := range news {
		if firing[name] < 2 {
			delete(news, name)
		}
	}
	return news
}

// droppedOf returns those of one name's new episodes that the Alertmanager lacks.
func (l *link) droppedOf(ctx context.Context, name string, news []*message) ([]*message, error) {
	last := news[len(news)-1]
	held, err := l.to.firingStarts(ctx, l.client, last.labels)
	isHeld := func(m *message) bool {
		_, is := held[m.key]
		return is
	}
	if err != nil || isHeld(last) {
		return nil, err
	}
	held, err = l.to.firingStarts(ctx, l.client, labels.FromStrings(labels.AlertName, name))
	for key := range held {
		if _, told := l.told[key]; told {
			return slices.DeleteFunc(news, isHeld), nil
		}
	}
	return nil, err // A receiver that shows none of the link's alerts may keep no list, have restarted, or change their labels.
}
