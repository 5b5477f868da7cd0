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

// deliver fails unless each message has been accepted, or reported as refused.
// An answer does not say which alerts it objects to, so a post that is refused is halved.
func (l *link) deliver(ctx context.Context, some []*message, p payload, now int64) error {
	err := l.postAlerts(ctx, some, p)
	if !isRefusal(err) {
		return err
	}
	if err := l.post(ctx, emptyPost); err != nil { // Then the alerts are not to blame.
		l.errors.Add(float64(len(some)))
		return err
	}
	if len(some) > 1 {
		if err := l.postAll(ctx, some[:len(some)/2], now); err != nil {
			return err
		}
		return l.postAll(ctx, some[len(some)/2:], now)
	}
	l.errors.Inc()
	m := some[0]
	w := l.told[m.key]
	w.refusals++
	l.told[m.key] = w
	name := cut(m.labels.String(), longestLabels)
	if w.refusals <= lastTry {
		if w.form() == trimmed {
			l.notifier.cfg.Logger.Warn("Alertmanager refuses an alert; sending less of it", "alertmanager", l.to.url.String(), "alert", name, "err", err)
		}
		return l.postAll(ctx, some, now)
	}
	if !l.refused.Swap(&failure{fmt.Errorf("the alert %s is refused: %w", name, err), time.Now()}).counts() {
		l.notifier.cfg.Logger.Error("Alertmanager refuses an alert in every form, so it pages nobody", "alertmanager", l.to.url.String(), "alert", name, "err", err)
	}
	l.told[m.key] = word{message: m, answeredAt: time.Now()} // It is tried afresh when it would have been repeated.
	return nil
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
