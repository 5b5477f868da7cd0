package query

import (
	"context"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/query/fill"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording"
	"vouch/internal/roster/rosterview"
)

// An Assumption supplies the samples that a request lacks, as one reading has them. Package whatif makes these for alerting rules.
// It serves one attempt at a time, which calls Begin first, and End last if the attempt has a value.
type Assumption interface {
	// Begin gives it the attempt's snapshot, whose cut is not fixed yet.
	Begin(Snapshot)
	// Scaled returns the expression to prepare in place of the query's, or nil.
	Scaled(parser.Expr) parser.Expr

	// Exchanges is for summaries. It returns the changes to each placeholder, by its name, or nil if there are none.
	// It fails with fill.ErrCheck if the variant only estimates what would have to be changed.
	Exchanges(context.Context) (map[string]fill.Exchange, error)
	// Lay is for raw samples. It returns the expression to evaluate on them, and their changes, or nil if there are none.
	Lay() (parser.Expr, Overlay)
	// Pieces follows Lay if each shard is to evaluate its own samples. isCostly says that their results are worth keeping.
	Pieces(isCostly bool) (PieceEvaluator, error)

	// Excused returns the completeness report without the producers that the assumption does not miss.
	Excused() *rosterview.Completeness
	// Lens says how recording rules are to be read, but for the coverage that the request demands.
	Lens() recording.Lens
	// AwaitsDown reports whether Excused misses even some producers that are presumed down.
	AwaitsDown() bool

	// End comes while the snapshot can still be read.
	End()
}

// An Overlay changes raw samples while they are read.
type Overlay interface {
	On(saved storage.Queryable) storage.Queryable
}

func (a *question) inReading() bool { return a.req.Assumption != nil }

// assume returns the assumption for reading recording rules through a lens, which may be nil.
func (e *Engine) assume(lens recording.Lens, outer Assumption) Assumption {
	if lens.Reading.Kind == reading.None {
		return nil
	}
	return e.derived.Assume(lens.Reading, outer)
}

func (a *question) scaleForReading(ctx context.Context) (err error) {
	if !a.inReading() {
		return nil
	}
	if scaled := a.req.Assumption.Scaled(a.query.Expr); scaled != nil && a.query.written != nil {
		a.query = a.query.rewritten(scaled)
	} else if scaled != nil {
		a.req.Expr = engine.Print(scaled)
		a.query, err = a.cache.get(ctx, a.req.Expr, a.cfg.ProducerLabel, a.now, nil)
	}
	return err
}

// layReading sets the overlay for the attempt's cut and grid, and returns the expression to evaluate on it.
func (a *attempt) layReading() (expr parser.Expr) {
	if !a.inReading() {
		return a.query.Expr
	}
	expr, a.overlay = a.req.Assumption.Lay()
	return expr
}

// exchanges returns those of the request's assumption, by the placeholders' names, or nil.
func (a *attempt) exchanges(ctx context.Context) (map[string]fill.Exchange, error) {
	if !a.inReading() {
		return nil, nil
	}
	all, err := a.req.Assumption.Exchanges(ctx)
	a.exchanged = all != nil || err != nil
	if err == fill.ErrCheck {
		a.evidence.Inexact = "an estimate of a count cannot do without the missing producers"
	}
	return all, a.expired(err)
}
