package evaluate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/decide"
	"vouch/internal/ruler/rule"
)

// A rule's alerts are bounded in number and in bytes, and a producer chooses how many series it has, and how large. So that
// one host cannot fail `up == 0` for the fleet, a rule that is over its bounds is decided without those that flood it.

const (
	// A producer floods a rule if it has more results than this, or more bytes of labels in its results and alerts.
	floodResults, floodBytes = MaxInstances / 10, 1 << 20
	// maxStateBytes bounds a rule's alerts together with those that are no longer true, and keep firing.
	maxStateBytes = 2 * maxDecisionBytes
)

// Observe fills in a decision.
func (e *Evaluator) Observe(ctx context.Context, r *rule.Rule, s *alert.State, at Observation, d *alert.Decision) (err error) {
	defer func() { // Every server would meet the same bug in turn.
		if bug := recover(); bug != nil {
			err = fmt.Errorf("the rule's alerts cannot be made; report this as a bug: %.*v", longestError, bug)
		}
	}()
	blank, bytes := *d, 0
	for i := range s.Alerts {
		bytes += s.Alerts[i].Size()
	}
	at.full = bytes > maxStateBytes
	err = e.observeAll(ctx, r, s, at, d)
	if !errors.Is(err, ErrTooLarge) && len(at.True) <= MaxInstances && bytes <= maxDecisionBytes {
		return err
	}
	floods := e.floods(s, at.True)
	var others []decide.Result
	for _, result := range at.True {
		if floods[result.Metric.Get(e.engine.ProducerLabel())] {
			at.Unknown.Add(result.Metric)
		} else {
			others = append(others, result)
		}
	}
	if len(others) == len(at.True) {
		return err
	}
	at.True = others
	*d = blank
	if err := e.observeAll(ctx, r, s, at, d); err != nil {
		return err
	}
	d.HeldBack, d.Missing = true, alert.Some(slices.Sorted(maps.Keys(floods)))+", whose alerts are too many or too large"
	return nil
}

// floods returns the producers that flood a rule.
func (e *Evaluator) floods(s *alert.State, results []decide.Result) map[string]bool {
	label := e.engine.ProducerLabel()
	count := map[string]int{}
	bytes := map[string]uint64{}
	for _, result := range results {
		count[result.Metric.Get(label)]++
		bytes[result.Metric.Get(label)] += result.Metric.ByteSize()
	}
	for _, a := range s.Alerts {
		if a.TrueSince == 0 {
			bytes[a.Series.Get(label)] += a.Series.ByteSize()
		}
	}
	found := map[string]bool{}
	for id := range count {
		if id != "" && (count[id] > floodResults || bytes[id] > floodBytes) {
			found[id] = true
		}
	}
	return found
}
