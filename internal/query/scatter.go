package query

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/engine"
	"vouch/internal/plan"
)

const (
	// scatterCost is the estimate, in samples, from which an exact query is worth several cores.
	scatterCost = 1_000_000
	// borrowEvery is how often such a query looks for a slot that has become idle.
	borrowEvery = 5 * time.Millisecond
)

// A piece is one producer-local expression on one shard's raw samples.
type piece struct {
	value parser.Value
	notes annotations.Annotations
	err   error
}

// scatter is engine.Eval with each shard's share of the work apart, on whatever slots the budget
// has idle. It is how a new dashboard gets its first answer before it has summaries.
func (a *attempt) scatter(ctx context.Context, expr parser.Expr, in engine.Input) (parser.Value, annotations.Annotations, error) {
	rest := engine.Clone(expr)
	exprs, shards := plan.Scatter(&rest, a.cfg.ProducerLabel), len(a.shards)
	pieces := make([]piece, len(exprs)*shards)
	a.share(len(pieces), func(i int) {
		p, one := &pieces[i], in
		one.Raw = a.shards[i%shards].At(a.cut.positions[i%shards], a.evidence.Watermark)
		one.MaxSamples = min(in.MaxSamples, 2*in.MaxSamples/len(pieces))
		p.value, p.notes, p.err = engine.Eval(ctx, exprs[i/shards], a.grid, one)
	})
	var notes annotations.Annotations
	filled := in
	filled.Holes = map[string]promql.Matrix{}
	for i, p := range pieces {
		if _, uneven := errors.AsType[promql.ErrTooManySamples](p.err); uneven {
			return engine.Eval(ctx, expr, a.grid, in)
		} else if p.err != nil {
			return nil, nil, p.err
		}
		name := strconv.Itoa(i / shards)
		filled.Holes[name] = append(filled.Holes[name], engine.ToMatrix(p.value)...)
		notes.Merge(p.notes)
	}
	value, more, err := engine.Eval(ctx, rest, a.grid, filled)
	return value, notes.Merge(more), err
}

// share does n jobs, one after another on the query's own slot, and beside that on borrowed ones.
func (a *attempt) share(n int, job func(int)) {
	var next atomic.Int64
	take := func() bool {
		i := int(next.Add(1)) - 1
		if i < n {
			job(i)
		}
		return i < n
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	allTaken := make(chan struct{})
	workers.Go(func() {
		defer close(allTaken)
		for take() {
		}
	})
	for started := 1; int(next.Load()) < n; {
		if release, ok := a.cfg.Budget.Borrow(); ok {
			workers.Go(func() {
				defer release()
				take()
			})
			if started++; started < n {
				continue
			}
		}
		select {
		case <-allTaken:
		case <-time.After(borrowEvery):
		}
	}
}
