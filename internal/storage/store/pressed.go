package store

import (
	"sync"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/wire/batch"
)

// A sender's queue has one push in flight, so it catches up only if acknowledgements are quick. While late samples are kept waiting for cores,
// the server says so with its verdicts. Gateways then send them in convoys, which are cheaper. See journal/bugs/open/a-backlog-sustains-itself.md.

const (
	// mostStragglers is how many late batches may come together without being a backlog.
	mostStragglers = 32
	// pressedFor bridges the lulls in a backlog. Those grow with the time that its records wait, by up to longestLull.
	pressedFor, longestLull = 2 * time.Second, 4 * time.Second
	// A backlog is over once samples are younger than tailAfter, or longestTail after they were last over a step old.
	tailAfter, longestTail = 4 * time.Second, 30 * time.Second
	// longestPiece tells a queue's push from an upload of history.
	longestPiece = time.Minute
)

// A pressure is that of late samples on all of a server's shards together. It is safe for concurrent use.
type pressure struct {
	mu           sync.Mutex // guards the rest
	pressedUntil time.Duration
	tailUntil    time.Duration
}

// isBacklog takes more late batches than stragglers would be. Many senders are always a little late, so that counts only after a backlog.
func (p *pressure) isBacklog(late lateBatches, t time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if late.ofBacklog > mostStragglers {
		p.tailUntil = t + longestTail
	}
	return t < p.tailUntil
}

// press says that late samples have had to wait for cores.
func (p *pressure) press(t, waited time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pressedUntil = max(p.pressedUntil, t+pressedFor+min(2*waited, longestLull))
}

// lateBatches counts those of a backlog, and those of its tail, which are only a little late and still as dear.
type lateBatches struct{ ofBacklog, ofTail int }

// note takes a batch that was written at a time of the cluster's, and reports whether it is of a backlog.
func (l *lateBatches) note(b *batch.Batch, written int64) bool {
	if b.Imported || len(b.Samples.Times) == 0 {
		return false
	}
	if age := written - b.Samples.Times[0]; age > plan.BaseStep.Milliseconds() {
		l.ofBacklog++
		return true
	} else if age > tailAfter.Milliseconds() {
		l.ofTail++
	}
	return false
}

// isLatePiece reports whether a pushed batch is one queue's share of a backlog. If its sender has few hosts, that is of several scrapes.
func isLatePiece(h batch.Header, span batch.Span, now int64) bool {
	return h.Kind == batch.Push && !h.Imported && span.To-span.From <= longestPiece.Milliseconds() && span.To < now-tailAfter.Milliseconds()
}

// noteBacklog follows the publication of some such batches at once. If their backlog is slow, readers give way to it.
// A slow disk or link does not count, since convoys would not help.
func (s *Store) noteBacklog(late lateBatches, written int64, pace *gain) {
	if late.ofBacklog+late.ofTail <= mostStragglers || !s.pressure.isBacklog(late, now()) {
		return
	}
	if waited := s.cfg.Clock.Now().Sub(time.UnixMilli(written)); waited > promptWait/2 && (s.cfg.Turns.IsCrowded() || s.cfg.Spare.Busy()) {
		s.pressure.press(now(), waited)
		if pace.isShort(written) {
			s.cfg.Turns.Rations().Sprint()
		}
		if pace.isSlow(written) {
			s.cfg.Turns.Rations().Tighten()
		}
	}
}

// HasBacklog reports whether many late samples have lately come, whether or not they had to wait.
func (s *Store) HasBacklog() bool { return s.pressure.isBacklog(lateBatches{}, now()) }

// IsPressed reports whether late samples have lately had to wait for cores.
func (s *Store) IsPressed() bool {
	s.pressure.mu.Lock()
	defer s.pressure.mu.Unlock()
	return now() < s.pressure.pressedUntil
}
