package store

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/tables"
)

const (
	lookEvery, longestRest = 100 * time.Millisecond, time.Second
	// copyWait is how long a replica keeps another's request for steps that it is about to have.
	copyWait = 500 * time.Millisecond
	// copyTimeout covers that, and sending a large reply.
	copyTimeout = 3 * time.Second
)

// A summarizer keeps one replica's tables ahead of the queries, beside the follower and never in its way.
//
// The shard's replicas agree, from their inventories, on an order. The first computes, and the others copy
// from it. Nothing depends on that agreement: if two take themselves for the first, work is done twice, and if
// none does, each soon finds a step overdue and computes it.
type summarizer struct {
	*replica
	core   *shard.Shard
	tables *tables.Tables
}

// longestResume bounds how long reads are put off after an outage, should the summaries never be filled.
const longestResume = 3 * time.Minute

// newSummaryTurns leaves half of the cores to answering and saving, since every shard's steps fall due at the same moment.
func newSummaryTurns() *turns.Queue { return turns.New(max(2, (runtime.GOMAXPROCS(0)+1)/2)) }

func (s *summarizer) run(ctx context.Context) {
	for s.ticked.Load() == int64(never) || s.store.plan.Load() == nil { // Replaying the log comes first.
		if !pause.For(ctx, lookEvery/10) {
			return
		}
	}
	s.tables.SetHelp(tables.Help{Consult: s.copyFromAny, Delegate: s.delegate, Turns: s.store.summaryTurns, Supplied: s.summarized.raise})
	var history sync.WaitGroup
	defer history.Wait()
	history.Go(func() { s.keepHistory(ctx) })
	rest, began := lookEvery, now()
	for kept := (*plan.Plan)(nil); ctx.Err() == nil; pause.Until(ctx, s.planChanged, rest) {
		if p := s.store.plan.Load(); p != kept {
			s.tables.SetPlan(p)
			kept = p
		}
		s.tables.Resuming(!s.filled.Load() && now() < began+longestResume)
		rest = s.addNewSteps(ctx)
	}
}

// addNewSteps says how long to rest. Looking through many tables takes time, which must stay a small part of a core.
func (s *summarizer) addNewSteps(ctx context.Context) (rest time.Duration) {
	order := s.order()
	copying := order[0] != s.store.cfg.Name
	s.computing.Store(!copying)
	s.tables.Tend(copying, s.store.coresForShard())
	began, work := now(), s.tables.NewSteps()
	rest = min(max(lookEvery, 8*(now()-began)), longestRest)
	if copying && !work.Empty() {
		s.copyFrom(ctx, order[0], work)
		if work.Empty() { // The next look tells the other servers that it has these steps.
			return lookEvery
		}
		work.Overdue()
	}
	if work.Empty() {
		return rest
	}
	for !work.Empty() && ctx.Err() == nil {
		s.do(ctx, work, func(step func()) { step() })
	}
	return lookEvery
}

// SummaryBytes is the memory of the summaries on this server, and of the columns and window caches from which they are computed.
func (s *Store) SummaryBytes() (bytes int64) {
	for _, t := range s.handles {
		if core := t.replica.core.Load(); core != nil {
			bytes += core.Tables().Status().Bytes + core.Tables().ColumnBytes()
		}
		if db := t.replica.db.Load(); db != nil {
			bytes += db.WindowCacheBytes()
		}
	}
	return bytes
}

// coresForShard divides what a server may spend on new steps among the shards that it computes for.
func (s *Store) coresForShard() float64 {
	const busyShare = 0.4 // of the turns. Half are sure to be had, and what is measured is only the evaluating.
	computing := 0
	for _, t := range s.handles {
		if t.replica.computing.Load() {
			computing++
		}
	}
	return busyShare * float64(s.summaryTurns.Cores()) / float64(max(1, computing))
}

// keepHistory fills tables' older steps, on the cores that the server can spare.
func (s *summarizer) keepHistory(ctx context.Context) {
	for ctx.Err() == nil {
		work := s.tables.History()
		if work.Empty() {
			s.filled.Store(s.filled.Load() || !s.tables.Status().Backfilling)
			pause.For(ctx, lookEvery)
			continue
		}
		s.copyFromAny(ctx, work)
		if s.order()[0] != s.store.cfg.Name {
			work.Overdue()
		}
		s.do(ctx, work, func(step func()) { s.store.cfg.Spare.Do(ctx, step) })
	}
}

// do runs a job for as much of the work as one should take, or several while the server is waiting for its summaries to be ready.
func (s *summarizer) do(ctx context.Context, work *tables.Work, inTurn func(step func())) {
	parts := []*tables.Work{work}
	if !s.filled.Load() {
		parts = work.Split(s.store.summaryTurns.Cores() + 1)
	}
	var jobs sync.WaitGroup
	for _, part := range parts {
		if !part.Empty() {
			jobs.Go(func() { s.finish(ctx, part.Start(), inTurn) })
		}
	}
	jobs.Wait()
}

// finish runs a job, with each of its steps in a turn.
func (s *summarizer) finish(ctx context.Context, job *tables.Job, inTurn func(step func())) {
	for more := true; more; {
		if ctx.Err() != nil {
			job.Abandon()
			return
		}
		inTurn(func() { more = job.Step() })
	}
	s.summarized.raise()
	if job.Err() != nil {
		s.logger.Warn("cannot compute some summaries; trying again shortly; answers are right meanwhile, but slower", "err", job.Err())
	}
}

// order lists the replicas that are keeping up, and this one. Each shard starts at another server, and one
// that has its history goes before one that has not.
func (s *summarizer) order() []string {
	replicas := s.store.directory.replicas(s.handle.index)
	names := append(slices.Collect(maps.Keys(replicas)), s.store.cfg.Name)
	slices.Sort(names)
	names = slices.Compact(names)
	first := s.handle.index % len(names)
	names = slices.Concat(names[first:], names[:first])
	slices.SortStableFunc(names, func(a, b string) int { return trueFirst(replicas[a].Filled, replicas[b].Filled) })
	return names
}

// copyFromAny asks each replica in turn. Any of them may have computed these steps for a query, or have
// kept them while this one was away.
func (s *summarizer) copyFromAny(ctx context.Context, work *tables.Work) {
	for _, name := range slices.Backward(s.order()) {
		if name != s.store.cfg.Name && !work.Empty() {
			s.copyFrom(ctx, name, work)
		}
	}
}

// copyFrom takes what another replica has of the work. If it fails, the work stays as it was.
func (s *summarizer) copyFrom(ctx context.Context, name string, work *tables.Work) {
	s.adopt(ctx, name, "extents", work.Request(), work)
}

func (s *summarizer) delegate(ctx context.Context, work *tables.Work, message []byte) {
	if first := s.order()[0]; first != s.store.cfg.Name {
		s.adopt(ctx, first, "compute", append(message, work.Request()...), work)
	}
}

func (s *summarizer) adopt(ctx context.Context, name, path string, request []byte, work *tables.Work) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	reply, err := s.store.exchange(ctx, name, http.MethodPost, fmt.Sprintf("shards/%d/%s", s.handle.index, path), request)
	if err == nil {
		err = work.Adopt(reply, func(position uint64) { awaitPosition(ctx, s.core, &s.advanced, position, copyWait) })
	}
	if err != nil {
		s.logger.Debug("cannot copy summaries", "peer", name, "err", err)
	}
}

var replies = sync.Pool{New: func() any { return new([]byte) }}

func serveExtents(w http.ResponseWriter, req *http.Request, r *replica) {
	buffer := replies.Get().(*[]byte)
	defer replies.Put(buffer)
	exchanges(func(ctx context.Context, request []byte) (_ []byte, err error) {
		core, deadline, summarized := r.core.Load(), now()+copyWait, r.summarized.next()
		if core == nil {
			return nil, errNotHere
		}
		*buffer, err = core.Tables().Reply((*buffer)[:0], request, func() bool {
			pause.Until(ctx, summarized, deadline-now())
			summarized = r.summarized.next()
			return now() < deadline && ctx.Err() == nil
		})
		return *buffer, err
	})(w, req)
}

// serveCompute works for another server's query, in turns like any read. Each job holds memory, so only a few begin at once.
func serveCompute(w http.ResponseWriter, req *http.Request, r *replica) {
	exchanges(func(ctx context.Context, message []byte) ([]byte, error) {
		select {
		case r.store.delegated <- struct{}{}:
			defer func() { <-r.store.delegated }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		core := r.core.Load()
		if core == nil {
			return nil, errNotHere
		}
		request, err := core.Tables().Compute(ctx, message)
		if err != nil {
			return nil, err
		}
		return core.Tables().Reply(nil, request, nil)
	})(w, req)
}
