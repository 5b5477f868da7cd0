package query

import (
	"context"

	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/cut"
	"vouch/internal/query/forms"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// A Snapshot is one query at one cut. It has all that a rule may ask of a request, and nothing of how the request waits,
// or of what is cached. A request's [Assumption] and its Take get one, which they may read only while the engine calls them.
type Snapshot struct{ a *attempt }

// Query returns the query, as it reads the recording rules at the cut.
func (s Snapshot) Query() *Prepared { return s.a.query }

// Options returns those of the request. With an assumption, MinCoverage is 0.
func (s Snapshot) Options() *Options { return &s.a.req.Options }

// Variant returns the form in which summaries are answering the query.
func (s Snapshot) Variant() *forms.Variant { return s.a.variant }

// Answer returns the answer, as far as it has been filled in.
func (s Snapshot) Answer() *Answer { return s.a.answer }

// The cut.

// Cut returns the shards' positions, and when those were taken.
func (s Snapshot) Cut() cut.Cut { return s.a.cut }

// Shards returns them all, with shard.Omitted for some that the query does not need.
func (s Snapshot) Shards() []shard.Reader { return s.a.shards }

// Now returns when the attempt began.
func (s Snapshot) Now() int64 { return s.a.now }

// Watermark returns the time up to which every producer is complete or named.
func (s Snapshot) Watermark() int64 { return s.a.evidence.Watermark }

// Grid returns the request's steps up to the watermark.
func (s Snapshot) Grid() engine.Grid { return s.a.grid }

// Reads returns the times of the samples that the query reads on some steps.
func (s Snapshot) Reads(g engine.Grid) batch.Span { return s.a.reads(g) }

// What is missing.

// MayLackProducers is false if the rosters name nobody. Those whom they name may yet bear on none of the grid's steps.
func (s Snapshot) MayLackProducers() bool { return s.a.completeness.Count() > 0 }

// Completeness returns the report on the producers that bear on the grid's steps.
func (s Snapshot) Completeness() *rosterview.Completeness {
	s.a.narrow()
	return s.a.completeness
}

// Err returns a refusal if the cut has ended while that report was read.
func (s Snapshot) Err() error { return s.a.expired(s.a.completeness.Err) }

// CoverageRule returns how missing samples bear on the query's results, or nil if the query cannot be evaluated.
func (s Snapshot) CoverageRule() *coverage.Rule { return s.a.coverageRule() }

// Windows returns the times at which a missing sample bears on some steps. The query must have a coverage rule.
func (s Snapshot) Windows(g engine.Grid) batch.Span {
	windows, _ := s.a.windows(s.a.coverageRule(), g)
	return windows
}

// FallingShort returns the groups that lack too many of the producers which the assumption misses.
func (s Snapshot) FallingShort() []coverage.Withheld { return s.a.fallingShort() }

// Lost yields the indexes of the shards that the query needs, each with a time that the shard may have lost and that the query reads.
func (s Snapshot) Lost(yield func(index int, _ batch.Span) bool) {
	a := s.a
	if a.query.onlyAlerts {
		return
	}
	for i, span := range a.gaps().Lost {
		if a.query.need.Includes(i, len(a.shards)) && a.readsAnyOf(span) && !yield(i, span) {
			return
		}
	}
}

// DroppedEarly returns the time that the query reads, and whose samples were dropped for room before their retention was over.
func (s Snapshot) DroppedEarly() []coverage.Withheld { return s.a.droppedEarly() }

// WeighsAnyOf reports whether samples that are missing in a span would bear on the grid's steps.
func (s Snapshot) WeighsAnyOf(span batch.Span) bool { return s.a.readsAnyOf(span) }

// Raw samples.

// Claim returns the context for reading about so many samples of each shard, which another server may hold.
func (s Snapshot) Claim(ctx context.Context, samples int64) context.Context {
	return exact.WithClaim(ctx, s.a.claim(samples))
}

// RawOf returns the samples up to the watermark, of the shards with some indexes.
func (s Snapshot) RawOf(indexes []int) storage.Queryable {
	from := make(sources, len(indexes))
	for n, i := range indexes {
		r := s.a.fullest(i, s.a.shards[i], s.a.reads(s.a.grid))
		from[n] = source{Reader: r, index: i, position: s.a.cut.Positions[i], elsewhere: elsewhere(r)}
	}
	return s.a.rawAtCut(from)
}

// RawIn is RawOf for the shards that may have samples of the query's own selectors in a span.
func (s Snapshot) RawIn(span batch.Span) storage.Queryable {
	s.a.onlyTiles = false
	return s.a.rawAtCut(s.a.sources(span))
}

// Recording rules.

// Reader returns the recording rule whose query it is, or nil.
func (s Snapshot) Reader() *rulebook.Rule { return s.a.reader }

// View returns the steps of recording rules that the query reads, and what those lack. Both are nil if it reads none.
func (s Snapshot) View() (*recording.View, *recording.Evidence) { return s.a.view, s.a.viewed }

// ViewThrough returns another view, which has no values.
func (s Snapshot) ViewThrough(ctx context.Context, lens recording.Lens) (*recording.View, error) {
	return s.a.openView(ctx, s.a.query.Expr, lens)
}

// WithheldOf returns the results of a view that have less than a share of their producers.
func (s Snapshot) WithheldOf(v *recording.View, least float64) []coverage.Withheld {
	short, _ := s.a.withheldOf(v, least)
	return short
}
