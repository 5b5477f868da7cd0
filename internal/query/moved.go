package query

import (
	"context"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/certificate"
	"vouch/internal/query/coverage"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/history"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// A shard's owners read its moved days as they do the others. What is left for a query is that summaries lack those days, and that
// the rosters lack the producers which have left with them. It puts those back, into rosters of its own.

var errMoved = errors.New("it reads days that have moved to the bucket")

// departedBytes is about what a producer takes that is put back, besides its absences.
const departedBytes = 1024

// A movedState is what an attempt knows of the moved days that it reads.
type movedState struct {
	readsMoved bool
	ownCache   *coverage.Cache // nil unless it has rosters of its own
}

// coverageCache is the query's, unless that would keep the attempt's own rosters, and lose what it has of the real ones.
func (a *cutState) coverageCache() *coverage.Cache {
	if a.ownCache != nil {
		return a.ownCache
	}
	return a.query.selectorState.Coverage.In(a.coverageRoom)
}

// reachesMoved reports whether a shard that the query needs has moved any time after one.
func (a *cutState) reachesMoved(shard int, after int64) bool {
	return a.shards[shard].Roster().Moved().Reach(after) && a.query.need.Includes(shard, len(a.shards))
}

func (a *cutState) anyReachesMoved(after int64) bool {
	for i := range a.shards {
		if a.reachesMoved(i, after) {
			return true
		}
	}
	return false
}

// readmitDeparted follows the reading of the rosters, and reads them again if producers that have left them concern the query.
func (a *attempt) readmitDeparted(ctx context.Context, demand rosterview.Demand, source certificate.Source) error {
	// An instant may yet move back to the watermark. No request gets further back than this before its last check.
	reads := batch.Span{From: demand.Reads.From + max(0, demand.Staleness-time.Hour.Milliseconds()), To: demand.Reads.To}
	a.movedState = movedState{readsMoved: a.anyReachesMoved(reads.From)}
	if !a.readsMoved || source == certificate.Summary { // That fails its first check.
		return nil
	}
	if exact.NoteMoved(ctx) { // A team's queries wait for the bucket in its own line, and not among everybody's.
		a.pass.Leave()
		settle, err := exact.PayerOf(ctx).Pay(ctx, 0)
		if err != nil {
			return err
		}
		defer settle(false)
	}
	var past []pastShard
	for i := range a.shards {
		if a.reachesMoved(i, reads.From) {
			past = append(past, pastShard{index: i, reads: reads})
		}
	}
	// Whoever lacked nothing matters only to coverage, and so only if somebody else did.
	for _, find := range []func(context.Context, *pastShard) error{a.findLacking, a.findComplete} {
		err := a.pass.Aside(func() (err error) {
			for i := 0; i < len(past) && err == nil; i++ {
				err = find(ctx, &past[i])
			}
			return err
		})
		if err == nil {
			err = a.readPast(ctx, past, demand)
		}
		if err != nil || a.completeness.Count() == 0 {
			return a.expired(err)
		}
	}
	return nil
}

// A pastShard is what a query has found in one shard's moved days.
type pastShard struct {
	index    int
	reads    batch.Span
	departed []rosterview.Row
	passed   int      // departed producers that are not among those, and had samples in the time
	names    []string // of the producers with selected series, once those have been looked up
}

// findLacking sets the departed to those that lacked something which the query may select, and those with the shard's names.
func (a *attempt) findLacking(ctx context.Context, p *pastShard) error {
	p.departed, p.passed = nil, 0
	named := make(map[string]bool, len(p.names))
	for _, name := range p.names {
		named[name] = true
	}
	reading := history.Reading{Bucket: a.cfg.Bucket, Days: a.shards[p.index].Roster().Moved(),
		Owner: history.Owner{ProducerLabel: a.cfg.ProducerLabel, Index: p.index, Shards: len(a.shards)}}
	var lives []life
	err := reading.EachDeparture(ctx, p.reads, func(d rosterview.Departure) error {
		if !a.query.need.MayMatch(d.ID) {
			return nil
		}
		lives = append(lives, life{xxhash.Sum64String(d.ID), d.Time})
		if mayLack := d.Lacks.From < p.reads.To && d.Lacks.To > p.reads.From; !mayLack && !named[d.ID] {
			p.passed++
			return nil
		}
		row, err := d.Row()
		if err != nil || !named[d.ID] && !row.MayLack(a.query.selectors) {
			p.passed++
			return err
		}
		p.departed = append(p.departed, row)
		return a.charge(meter.Cost{Bytes: departedBytes + 8*int64(len(d.Encoded)), Work: departedBytes / 8})
	})
	if err != nil || len(p.departed) == 0 {
		return err
	}
	return a.forgiveFilled(ctx, p, lives)
}

// findComplete adds those that had selected series. That also finds the producers that are still in the roster, and have forgotten such series.
func (a *attempt) findComplete(ctx context.Context, p *pastShard) error {
	if p.passed+len(p.departed) == 0 {
		return nil
	}
	q, err := a.shards[p.index].At(a.cut.Positions[p.index], batch.Forever).Querier(p.reads.From+1, p.reads.To)
	if err != nil {
		return err
	}
	defer q.Close()
	p.names = []string{""} // No list of a label's values has that one.
	for _, selector := range a.query.selectors {
		names, _, err := q.LabelValues(ctx, a.cfg.ProducerLabel, nil, selector.Matchers()...)
		if err != nil {
			return err
		}
		p.names = append(p.names, names...)
	}
	return a.findLacking(ctx, p)
}

// readPast reads the rosters again, with the departed producers that have been found.
func (a *attempt) readPast(ctx context.Context, past []pastShard, demand rosterview.Demand) error {
	own := map[int]*rosterview.View{}
	scopes := a.query.Scopes(len(a.shards))
	for _, p := range past {
		if len(p.departed) == 0 {
			continue
		}
		fuller, err := a.shards[p.index].Roster().Readmitting(p.departed, scopes[p.index], p.names, a.cut.Positions[p.index])
		if err != nil {
			return err
		}
		own[p.index] = fuller
	}
	if len(own) == 0 {
		return nil
	}
	a.ownCache = new(coverage.Cache)
	return a.readRosters(ctx, demand, own)
}

// checkMovedBack refuses an instant that has moved back so far that it reads moved days after all.
func (a *attempt) checkMovedBack() error {
	if a.readsMoved || a.grid.Start >= a.req.Grid.Start || !a.anyReachesMoved(a.reads(a.grid).From) {
		return nil
	}
	return refusal.New(refusal.Stale, "the watermark is at %s, from where the query reads days that have moved to the bucket; ask for that time", timeText(a.grid.Start))
}
