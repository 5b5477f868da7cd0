package stream

import (
	"time"

	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/wire/batch"
)

const (
	// The window keeps as much of each series as the views read, within these bounds. With minKeep, most
	// new definitions get partials at once; beyond maxKeep, the shard repairs.
	minKeep, maxKeep = 6 * time.Minute, time.Hour

	// refetchEvery covers a plan that came from a server which had not seen the change yet.
	refetchEvery = 10 * time.Minute
)

// A planner keeps a stream's part of the plan. Being behind costs the shard work, never correctness.
type planner struct {
	version        uint64
	evaluator      *partial.Evaluator // nil if there is no plan
	viewListFilter partial.ViewListFilter
	reach          int64

	tag     uint64
	expires time.Time
}

func (p *planner) load(encoded []byte) error {
	version, slices, err := plan.Decode(encoded)
	if err != nil {
		return err
	}
	p.version, p.evaluator, p.reach = version, partial.NewEvaluator(slices), 0
	for _, s := range slices {
		if s.Def.Reach <= maxKeep.Milliseconds() {
			p.reach = max(p.reach, s.Def.Reach)
		}
	}
	return nil
}

// trim drops what no view will read after the seal. Most series are read for minutes or not at all, so one
// rule over an hour should not have an hour of every series kept.
func (p *planner) trim(w *window, seal int64, now time.Time) {
	longest, reaches := max(minKeep.Milliseconds(), p.reach), p.evaluator.Reaches(w.generation)
	w.trim(seal-longest, now, func(series int) int64 {
		if reaches == nil {
			return seal - longest
		}
		return seal - min(longest, max(minKeep.Milliseconds(), reaches[series]))
	})
}

func (p *planner) partials(w *window, after, through int64) []batch.Partials {
	if p.evaluator == nil || through == after {
		return nil
	}
	p.evaluator.Trimmed = w.trimmed
	partials := p.evaluator.Partials(w.series, w.generation, w.since, after, through)
	p.viewListFilter.Abridge(partials)
	return partials
}
