package query

import (
	"context"
	"slices"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/shard"
)

// An answer has every sample that was acknowledged before its query arrived. If some came late, the query waits until the
// summaries have been repaired. In calm the writer's next round does that within a moment. Otherwise the query orders
// the repair of its own views, and cuts where that was done.
const (
	// roundWait is how long a query leaves its repairs to the rounds.
	roundWait = 10 * time.Millisecond
	// orderHolds is how long it then waits for the other replicas to get the repair, before it orders another.
	orderHolds = 400 * time.Millisecond
)

// An unrepaired shard has a revision that a query must see, and that no round has repaired yet.
type unrepaired struct {
	index  int
	served uint64 // when that was found
	// optional means that the answer may end before the revised steps.
	optional bool
	ordered  *shard.Repair // or nil
}

// awaitServed waits for the repairs that the query needs. It comes before any lock, so that the viewers of a panel wait together.
func (a *attempt) awaitServed(ctx context.Context) error {
	a.wait.fixed = a.wait.fixed || a.doubt.Reason() != ""
	if a.wait.fixed || a.req.Source == certificate.Exact || !slices.ContainsFunc(a.shards, hasUnserved) || !a.mayReadViews() {
		return nil
	}
	if time.Since(a.wait.repairedAt) < orderHolds {
		return nil
	}
	if a.wait.arrived == nil {
		a.wait.arrived = a.positions()
	}
	var awaited []unrepaired
	for i, scope := range a.query.awaitedScopes(len(a.shards)) {
		if err := scope.Fill(ctx, a.shards[i].Roster()); err != nil {
			return err
		}
		if u, found := a.findUnrepaired(i, scope); found && a.wouldWaitInVain(u) {
			return errLate
		} else if found {
			awaited = append(awaited, u)
		}
	}
	if a.req.prefetch {
		return a.cutBeforeRevisions(awaited)
	}
	return a.awaitRepairs(ctx, awaited)
}

func (a *attempt) wouldWaitInVain(u unrepaired) bool {
	return !u.optional && a.req.isClients() && a.cfg.RepairsRest != nil && a.cfg.RepairsRest() > servedWait/2
}

func hasUnserved(s shard.Reader) bool { return s.Roster().LastRevision() > s.Served() }

func (a *question) mayReadViews() bool {
	return a.query.rules != nil || a.query.IsIn(a.plan, a.req.accepted())
}

// mayOrder is false for a query on recording rules, whose views are not known here.
func (a *question) mayOrder() bool {
	return a.cfg.Order != nil && a.query.rules == nil && a.mayReadViews()
}

func (a *attempt) isServed(index int) bool { return a.shards[index].Served() >= a.wait.arrived[index] }

func (a *attempt) findUnrepaired(index int, scope *rosterview.Scope) (_ unrepaired, found bool) {
	s := a.shards[index]
	if !hasUnserved(s) || a.isServed(index) {
		return unrepaired{}, false
	}
	served := s.Served()
	revised := s.Roster().FirstAdded(scope, served)
	stalest := min(a.req.Grid.End, a.now) - (a.req.MaxStaleness - plan.BaseStep).Milliseconds()
	if a.req.prefetch {
		stalest = max(stalest, a.now-prefetchWait)
	}
	optional := revised >= stalest && revised > a.now-recent.Milliseconds()
	return unrepaired{index: index, served: served, optional: optional}, revised <= a.reads(a.req.Grid).To
}

// cutBeforeRevisions is for prefetching, which answers nobody, so that any cut will do.
func (a *attempt) cutBeforeRevisions(awaited []unrepaired) error {
	for _, u := range awaited {
		if !u.optional { // A backlog will have revised its work before a client comes.
			return errLate
		}
		if s := a.shards[u.index]; s.Roster().Keeps(s.Served()) {
			a.wait.arrived[u.index] = s.Served()
		}
	}
	return nil
}

func (a *attempt) awaitRepairs(ctx context.Context, awaited []unrepaired) error {
	mayOrder := len(awaited) > 0 && a.mayOrder()
	orderAt := a.wait.left - roundWait
	for len(awaited) > 0 {
		news, repaired := a.lookAtRepair(&awaited[0])
		limit, err := time.Duration(0), error(nil)
		if !repaired {
			limit, err = a.waitLeftFor(ctx, awaited[0])
		}
		switch {
		case err != nil:
		case limit <= 0:
			awaited = awaited[1:]
		case mayOrder && a.wait.left <= orderAt:
			a.order(awaited)
			orderAt = a.wait.left - orderHolds
		case mayOrder:
			err = a.pause(ctx, news, min(limit, a.wait.left-orderAt))
		default:
			err = a.pause(ctx, news, limit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// lookAtRepair reports whether a shard has been repaired, and moves the cut there. If not, it returns what to wait for.
func (a *attempt) lookAtRepair(u *unrepaired) (news <-chan struct{}, repaired bool) {
	s := a.shards[u.index]
	nextRound := s.NextServed()
	if s.Served() != u.served {
		now, still := a.findUnrepaired(u.index, a.query.awaitedScopes(len(a.shards))[u.index])
		if !still {
			return nil, true
		}
		now.ordered = u.ordered
		*u = now
	}
	if u.ordered == nil {
		return nextRound, false
	}
	if !u.ordered.HasEnded() {
		return u.ordered.Done, false
	}
	if u.ordered.Position == 0 {
		u.ordered = nil
		return nextRound, false
	}
	if s.Position() < u.ordered.LastRevision { // It is on its way here, since its acknowledgement waits for that.
		soon := make(chan struct{})
		time.AfterFunc(firstRetry, func() { close(soon) })
		return soon, false
	}
	a.wait.arrived = slices.Clone(a.wait.arrived) // It may be an earlier attempt's cut.
	a.wait.arrived[u.index] = u.ordered.Position
	a.wait.repairedAt = time.Now()
	a.wait.retries = 0
	return nil, true
}

// waitLeftFor returns how long the query may yet wait for a shard. If that is no time at all, its answer ends before the revised steps.
func (a *attempt) waitLeftFor(ctx context.Context, u unrepaired) (time.Duration, error) {
	switch {
	case u.optional:
		return a.wait.left - (servedWait - freshWait), nil
	case a.wait.left > 0:
		return a.wait.left, nil
	case a.mayWaitOn(ctx):
		a.cfg.Gate.NoteBehind()
		return freshWait, nil
	}
	return 0, errLate
}

// order asks the writers of the shards that have no order under way.
func (a *attempt) order(awaited []unrepaired) {
	views := append(a.likelyViews(), a.wait.lateViews...)
	for i := range awaited {
		if u := &awaited[i]; u.ordered == nil && !a.isServed(u.index) {
			u.ordered = a.cfg.Order(shard.Place{Shard: u.index, Position: a.wait.arrived[u.index]}, views)
		}
	}
}

// likelyViews returns those that the query will try first. For an instant that depends on its watermark, which is not known yet.
func (a *question) likelyViews() (views []plan.ID) {
	for _, h := range a.query.ToTry(nil, a.plan, a.req.accepted())[0].Placeholders {
		entries := a.plan.Lookup(h.Part)
		if a.req.Grid.Step != 0 || a.req.isWatched() {
			entries = viewsFor(h.Grid(a.req.Grid), entries)
			entries = entries[:min(1, len(entries))]
		}
		for _, e := range entries {
			views = append(views, e.ID)
		}
	}
	return views
}
