package querylog

import (
	"strings"
	"time"

	"vouch/internal/wire/apiv1"
)

// generationBytes is for each stripe, so that all texts take 16 MiB at most.
const generationBytes, textOverhead = 512 << 10, 160

// A Text is a query, and the work that it has taken since it was first remembered.
type Text struct {
	Expr      string
	Team      string `json:",omitempty"` // of the first who asked it, like the next
	Dashboard string `json:",omitempty"`
	apiv1.Work
}

// texts forget one that has not been asked while a generation filled.
type texts struct {
	young, old           map[uint64]*Text
	youngSince, oldSince time.Time
	bytes                int // of the young
}

func newTexts(now time.Time) texts {
	return texts{young: map[uint64]*Text{}, youngSince: now, oldSince: now}
}

func (t *texts) of(q *Query, team string) *Text {
	if known := t.young[q.hash]; known != nil {
		return known
	}
	text := t.old[q.hash]
	delete(t.old, q.hash)
	if text == nil {
		text = &Text{Expr: strings.Clone(abridged(q.expr)), Team: team, Dashboard: headerOf(q.request, apiv1.DashboardHeader)}
	}
	size := textOverhead + len(text.Expr)
	if size > generationBytes/8 {
		return text
	}
	if t.bytes+size > generationBytes {
		*t = texts{young: map[uint64]*Text{}, old: t.young, youngSince: q.began, oldSince: t.youngSince}
	}
	t.young[q.hash] = text
	t.bytes += size
	return text
}

// abridged returns a query that reads at least the same series. It replaces the lists that Grafana makes of a variable's "All".
func abridged(expr string) string {
	const longList = 1000
	if len(expr) < longList {
		return expr
	}
	parts := strings.Split(expr, `"`)
	for i := 1; i < len(parts); i++ {
		if len(parts[i]) >= longList && strings.HasSuffix(parts[i-1], "=~") && !strings.HasSuffix(parts[i], `\`) {
			parts[i] = ".+"
		}
	}
	return strings.Join(parts, `"`)
}

// Recent is what one server has been asked.
type Recent struct {
	Since time.Time // no text has been forgotten since
	Texts []Text
	Teams map[string]apiv1.Work // since the server started
}

// Recent returns a copy.
func (l *Log) Recent() Recent {
	all := Recent{Teams: map[string]apiv1.Work{}}
	for i := range l.stripes {
		all.Add(l.stripes[i].recent())
	}
	return all
}

func (s *stripe) recent() Recent {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := Recent{Since: s.texts.oldSince, Teams: map[string]apiv1.Work{}}
	for _, generation := range []map[uint64]*Text{s.texts.young, s.texts.old} {
		for _, text := range generation {
			own.Texts = append(own.Texts, *text)
		}
	}
	for name, work := range s.teams {
		own.Teams[name] = *work
	}
	return own
}

// Add takes in what another server has been asked. Teams must not be nil.
func (r *Recent) Add(other Recent) {
	if other.Since.After(r.Since) {
		r.Since = other.Since
	}
	r.Texts = append(r.Texts, other.Texts...)
	for name, work := range other.Teams {
		work.Add(r.Teams[name])
		r.Teams[name] = work
	}
}
