package team

import (
	"sync"
	"time"
)

// A Use is what a team takes of its share of one server. The rates are as [Rate.Lately] gives them.
type Use struct {
	Queries, MostQueries int
	Exact, Pushed        float64
	Foreign              float64 // the most samples that a gateway has lately told of at once, as refused for not being the team's
}

// UseOf is for showing, and limits nothing.
func (l *Limiter) UseOf(t *Team, now time.Time) Use {
	s := l.shareOf(t)
	return Use{Queries: len(s.any.places), MostQueries: cap(s.any.places), Exact: s.samples.Lately(now), Pushed: s.pushed.highest(now), Foreign: s.foreign.highest(now)}
}

// NotePushed takes a gateway's word on the samples a second that a team pushes to it.
func (l *Limiter) NotePushed(t *Team, perSecond float64, now time.Time) {
	l.shareOf(t).pushed.note(perSecond, now)
}

// NoteForeign takes a gateway's word that it has refused samples which were pushed as the team's, and are not.
func (l *Limiter) NoteForeign(t *Team, samples float64, now time.Time) {
	l.shareOf(t).foreign.note(samples, now)
}

// A peak is the highest of several gateways' rates, since each has the limit to itself. A gateway reports only as the
// team pushes, so a report counts for one to two bursts.
type peak struct {
	mu              sync.Mutex // guards the rest
	began           time.Time
	current, before float64
}

func (p *peak) note(rate float64, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance(now)
	p.current = max(p.current, rate)
}

func (p *peak) highest(now time.Time) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance(now)
	return max(p.current, p.before)
}

func (p *peak) advance(now time.Time) {
	switch age := now.Sub(p.began); {
	case age >= 2*burst:
		p.began, p.current, p.before = now, 0, 0
	case age >= burst:
		p.began, p.current, p.before = p.began.Add(burst), 0, p.current
	}
}
