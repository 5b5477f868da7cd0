package meter

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

// A Timer charges work whose cost cannot be told beforehand by the time that it takes, as it goes.
// It is for one goroutine. A nil Timer lets everything go on.
type Timer struct {
	ctx   context.Context
	ticks int
	last  time.Time
	err   error
}

// MayBeSlow reports whether a selector's regular expressions are long enough to take far longer
// than reading a label does. How much longer depends on the values, and ranges over five powers of ten.
func MayBeSlow(selector []*labels.Matcher) bool {
	const short = 16
	return slices.ContainsFunc(selector, func(m *labels.Matcher) bool {
		regex := m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp
		return regex && (len(m.Value) > short || strings.Contains(m.Value, "{")) && len(m.SetMatches()) == 0
	})
}

// NewTimer starts one for the context's meter.
func NewTimer(ctx context.Context) *Timer { return &Timer{ctx: ctx, last: time.Now()} }

// Tick comes before each small piece of the work, and reports whether that may be done. It may wait for a turn.
func (t *Timer) Tick() bool { return t == nil || t.tick() }

func (t *Timer) tick() bool {
	// Anything beyond longest, between two looks at the clock, is taken for a pause of the process.
	const every, shortest, longest, unit = 8, time.Millisecond, 200 * time.Millisecond, 30 * time.Nanosecond
	t.ticks++
	if t.err != nil || t.ticks%every != 0 {
		return t.err == nil
	}
	t.err = t.ctx.Err()
	if took := time.Since(t.last); took >= shortest && t.err == nil {
		t.err = Charge(t.ctx, Cost{Work: int64(min(took, longest) / unit)})
		t.last = time.Now()
	}
	return t.err == nil
}

// Err says why Tick has reported false, if it has.
func (t *Timer) Err() error {
	if t == nil {
		return nil
	}
	return t.err
}
