package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/spread"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// MaxExactSamples bounds the points that one exact query holds at once, at 16 bytes each.
const MaxExactSamples = 25_000_000

// fromRaw answers from raw samples. The certificate keeps the checks that summaries failed.
func (a *attempt) fromRaw(ctx context.Context) error {
	c := &a.answer.Certificate
	failed := slices.DeleteFunc(c.Checks, func(c certificate.Check) bool { return c.OK })
	a.answer.Warnings = nil
	a.answer.Infos = nil
	a.withheld = nil
	if err := a.enterToEstimate(ctx); err != nil {
		c.Checks = failed
		return err
	}
	defer a.pass.Leave()
	if err := a.look(ctx, certificate.Exact); err != nil {
		return err
	}
	var err error
	if a.evidence.Stale() == nil {
		err = a.evaluateRaw(ctx)
	}
	refused := a.certify()
	a.certifyPinned(refused)
	a.hideOthersGroups()
	c.Checks = append(failed, slices.DeleteFunc(c.Checks, func(check certificate.Check) bool {
		return slices.ContainsFunc(failed, func(f certificate.Check) bool { return f.Name == check.Name })
	})...)
	if err == nil && refused != nil {
		return refused
	}
	return a.expired(err)
}

func (a *attempt) evaluateRaw(ctx context.Context) error {
	var value parser.Value = promql.Matrix{}
	if err := a.judgeValues(ctx); err != nil {
		return err
	}
	if a.grid.Len() > 0 {
		// `@ end()` and the like mean the request's own times, not the watermark.
		expr, err := engine.Resolve(a.layReading(), a.req.Grid)
		if err != nil {
			return err
		}
		if expr, err = a.readRules(ctx, expr); err != nil {
			return err
		} else if a.req.Take != nil {
			return a.req.Take(ctx, Snapshot{a})
		} else if a.results != nil && a.fresh.Len() == 0 {
			a.finishCached(nil, nil)
			return nil
		}
		from, to := engine.Span(expr, a.evaluated(), a.req.Lookback)
		sources := a.sources(batch.Span{From: from - 1, To: min(to, a.evidence.Watermark)})
		a.refine(sources, expr)
		if err := sources.checkPoints(expr); err != nil {
			return err
		}
		isPage := a.req.Class == exact.Alert && a.query.onlyBuiltin() // That of a dead host waits for nobody's slot.
		cost := sources.cost() + a.view.Samples()*int64(a.evaluated().Len())/int64(a.grid.Len())
		if isLight := a.onlyTiles && cost < scatterCost; !isPage && !isLight {
			if err := a.metered.Meter.Admit(ctx, cost); err != nil {
				return err
			}
		}
		var annos annotations.Annotations
		ctx = exact.WithClaim(ctx, a.claim(sources.cost()/int64(max(1, len(sources)))))
		if value, annos, err = a.evaluateOn(a.withRosters(ctx), expr, sources); err != nil {
			return err
		}
		if err := a.chargeReply(value); err != nil {
			return err
		}
		if a.results != nil {
			a.finishCached(value, annos)
			return nil
		}
		a.annotate(annos)
		if a.query.rules.Reads(batch.Span{From: from - 1, To: to}).To > a.evidence.Watermark {
			a.answer.Warnings = append(a.answer.Warnings, "Vouch: the query reads past the watermark, where it sees no samples, so its newest points may change.")
		}
	}
	a.finish(value)
	return nil
}

// evaluated returns the steps that the exact path has to evaluate.
func (a *attempt) evaluated() engine.Grid {
	if a.results != nil {
		return a.fresh
	}
	return a.grid
}

// claim is what one read asks of another server's budget. Reads come many at a time, so even
// those of a query that would not have waited here must queue there.
func (a *question) claim(samples int64) exact.Claim {
	c := exact.Claim{Class: exact.Person, FirstTime: a.firstTime() || a.req.Class == exact.Spare, Samples: samples}
	if a.req.Class == exact.Alert {
		c.Class = exact.Alert
	}
	return c
}

// A source is a shard that may have samples for a query, at the cut.
type source struct {
	shard.Reader
	index     int
	position  uint64
	elsewhere bool
	// Estimates of what the query decodes and computes there.
	samples, points int64
	interval        int64 // between a series' samples
}

type sources []source

// elsewhere reports whether a shard's raw samples are on other servers only.
func elsewhere(s shard.Reader) bool {
	_, here := s.(*shard.Shard)
	return !here
}

// fullest returns whom to ask for a shard's raw samples in a span.
func (e *Engine) fullest(index int, s shard.Reader, reads batch.Span) shard.Reader {
	if e.cfg.Fullest == nil || elsewhere(s) {
		return s
	}
	return e.cfg.Fullest(index, s, reads.From+1)
}

// sources leaves out the shards whose rosters rule out a matching sample in the span.
func (a *attempt) sources(reads batch.Span) (all sources) {
	if a.onlyTiles {
		return nil
	}
	known := a.query.Split != nil || !engine.CallsInfo(a.query.Expr) // It selects as it runs.
	for i, scope := range a.query.own().Scopes(len(a.shards)) {
		s := a.fullest(i, a.shards[i], reads)
		position := a.cut.Positions[i]
		patched := a.overlay != nil && len(a.completeness.Lists[i].Absentees) > 0 // A reading may make samples up.
		if known && !patched && s.Roster().Lacks(scope, position, reads) {
			continue
		}
		size := scope.Size(s.Roster())
		minutes := float64(max(0, min(reads.To, size.Latest)-max(reads.From, size.Earliest))) / 60_000
		all = append(all, source{s, i, position, elsewhere(s), int64(float64(size.PerMinute) * minutes), int64(size.Series) * int64(a.evaluated().Len()),
			cmp.Or(int64(size.Series)*60_000/max(1, size.PerMinute), 15_000)})
	}
	return all
}

// refine corrects a large estimate. A roster knows only which series there have lately been, and a replica knows when each
// was alive. Counting that costs as much as selecting. Shards are alike, so the largest here is counted, and the others are corrected in proportion.
func (a *attempt) refine(all sources, expr parser.Expr) {
	if all.cost() < refineCost || engine.CallsInfo(expr) {
		return
	}
	var largest source
	var count engine.SeriesCounter
	for _, s := range all {
		if here, ok := s.Reader.(*shard.Shard); ok && s.cost() > largest.cost() {
			largest, count = s, here.CountSeries(&a.metered)
		}
	}
	if count == nil {
		return
	}
	samples, points := engine.Work(expr, a.evaluated(), engine.Input{Lookback: a.req.Lookback, EverySample: a.req.EverySample}, count, largest.interval)
	for i := range all {
		share := float64(all[i].cost()) / float64(largest.cost())
		all[i].samples, all[i].points = int64(share*float64(samples)), int64(share*float64(points))
	}
}

// refineCost is the estimate, in samples, below which a better one would change little.
const refineCost = 1_000_000

func (s source) cost() int64 { return s.samples + s.points }

func (all sources) cost() (samples int64) {
	for _, s := range all {
		samples += s.cost()
	}
	return samples
}

// checkPoints refuses at once what would fail only after it had filled memory on every server. Pieces hold twice MaxExactSamples
// between them, and the estimate may be twice too high.
func (all sources) checkPoints(expr parser.Expr) error {
	var points int64
	for _, s := range all {
		points += s.points
	}
	if points <= 4*MaxExactSamples || !engine.HoldsAllPoints(expr) {
		return nil
	}
	return meter.Exceeded("this query would hold about %d points at once, and the limit is %d; add label matchers, coarsen its step, "+
		"or declare it in a plan set so that summaries answer it", points, MaxExactSamples)
}

func (all sources) anyElsewhere() bool {
	return slices.ContainsFunc(all, func(s source) bool { return s.elsewhere })
}

func (a *cutState) rawAtCut(from sources) storage.Queryable {
	all := make(spread.Union, len(from))
	for i, s := range from {
		all[i] = spread.Member{Queryable: s.At(s.position, a.evidence.Watermark), Elsewhere: s.elsewhere}
	}
	if a.query.builtins == 0 {
		return all
	}
	var own spread.Union
	if a.derived != nil {
		own = append(own, spread.Member{Queryable: a.ownSource().Builtin()})
	}
	if a.query.seesAlerts {
		all = spread.Union{{Queryable: ownseries.WithAlerts(all, a.ownSource(), a.query.anyNameHasAlerts, false)}}
	}
	return append(spread.Union{{Queryable: ownseries.WithoutOwn{Queryable: all}}}, own...)
}
