package notify

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"

	"vouch/internal/ruler/alert"
)

// A form is how much of an alert is posted. One that is refused is tried in the next form, so that somebody is still paged.
type form uint8

const (
	whole   form = iota
	trimmed      // names as every Alertmanager takes them, short values, and no link to the query
	bare         // also without the rule's annotations
)

const (
	// trimmedLabel keeps alerts apart whose labels have been trimmed to the same.
	trimmedLabel = "vouch_trimmed"
	refusedNote  = "vouch_refused"
	longestValue = 1024 // bytes, in a trimmed alert
)

// A refusal is an answer that may be due to what a post has in it.
type refusal struct{ error }

func isRefusal(err error) bool {
	_, is := errors.AsType[refusal](err)
	return is
}

// deliver makes one post. If that is refused, it returns the messages, which are still due.
// An answer does not say which alerts it objects to, so they are then suspects, and go in posts of half the size.
func (l *link) deliver(ctx context.Context, some []*message, p payload) (suspects []*message, _ error) {
	refused := l.postAlerts(ctx, some, p)
	if !isRefusal(refused) {
		return nil, refused
	}
	if err := l.post(ctx, emptyPost); err != nil { // Then the alerts are not to blame.
		l.errors.Add(float64(len(some)))
		return nil, err
	}
	for _, m := range some {
		w := l.told[m.key]
		w.among = (len(some) + 1) / 2
		l.told[m.key] = w
	}
	if len(some) == 1 && !l.hasAnotherTry(some[0], refused) {
		return nil, nil
	}
	return some, nil
}

// hasAnotherTry notes that a message was refused by itself. If it has none, it is reported.
func (l *link) hasAnotherTry(m *message, err error) bool {
	l.errors.Inc()
	w := l.told[m.key]
	w.refusals++
	l.told[m.key] = w
	if w.refusals <= lastTry {
		if w.form() == trimmed {
			l.notifier.cfg.Logger.Warn("Alertmanager refuses an alert; sending less of it", "alertmanager", l.to.url.String(), "alert", cut(m.labels.String(), longestLabels), "err", err)
		}
		return true
	}
	l.putOffRefused(m, err)
	return false
}

// putOffRefused reports a message that the Alertmanager takes in no form. It is tried afresh when it would have been repeated.
func (l *link) putOffRefused(m *message, err error) {
	name := cut(m.labels.String(), longestLabels)
	if !l.refused.Swap(&failure{fmt.Errorf("the alert %s is refused: %w", name, err), time.Now()}).counts() {
		l.notifier.cfg.Logger.Error("Alertmanager refuses an alert in every form, so it pages nobody", "alertmanager", l.to.url.String(), "alert", name, "err", err)
	}
	l.putOff.note(m, 0)
	l.told[m.key] = word{message: m, answeredAt: time.Now(), settled: true}
}

// putOff has the episodes that were refused in every form. A receipt covers them, lest they hold up others, so only the link knows that they are unsent.
type putOff map[episodeKey]attempt

type episodeKey struct {
	labels  string
	firedAt int64
}

type attempt struct {
	made   time.Time
	sentAt int64 // 0 unless it was accepted
}

func episodeKeyOf(e *alert.Occurrence) episodeKey { return episodeKey{keyOf(e.Labels), e.FiredAt} }

func (p putOff) note(m *message, sentAt int64) {
	if m.episode != nil && (m.owed || m.unsent) {
		p[episodeKeyOf(m.episode)] = attempt{time.Now(), sentAt}
	}
}

func (p putOff) find(e *alert.Occurrence) (last attempt, found bool) {
	if len(p) > 0 {
		last, found = p[episodeKeyOf(e)]
	}
	return last, found
}

// lastTry is after so many refusals. The whole alert is tried twice, lest a passing fault change its labels.
const lastTry = int(bare) + 1

// form stays as it is while the link speaks of the alert, so that its end has the labels of its page.
func (w word) form() form { return form(min(max(w.refusals, 1), lastTry) - 1) }

// inForm returns as much of an alert as a form has.
func (c *Config) inForm(a notifier.Alert, f form) notifier.Alert {
	if f == whole {
		return a
	}
	if short := trim(a.Labels); !labels.Equal(short.Labels(), a.Labels) {
		a.Labels = short.Set(trimmedLabel, strconv.FormatUint(labels.StableHash(a.Labels), 16)).Labels()
	}
	notes := trim(a.Annotations).Del(answerNote)
	if f == bare {
		notes.Reset(labels.EmptyLabels())
	}
	if !c.Plain {
		notes.Set(refusedNote, "Alertmanager has refused this alert in full. The server's log says why.")
	}
	a.Annotations = notes.Labels()
	a.GeneratorURL = c.link("alerts")
	return a
}

func trim(all labels.Labels) *labels.Builder {
	b := labels.NewBuilder(labels.EmptyLabels())
	all.Range(func(l labels.Label) {
		if name := model.EscapeName(l.Name, model.UnderscoreEscaping); name == l.Name || !all.Has(name) {
			b.Set(cut(name, longestValue), cut(l.Value, longestValue))
		}
	})
	return b
}

func cut(text string, bytes int) string { return strings.ToValidUTF8(text[:min(len(text), bytes)], "") }
