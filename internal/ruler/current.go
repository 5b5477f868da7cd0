package ruler

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/ruler/alert"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
)

// Any query may name a recording rule, so no server may answer by rules that an acknowledged edit has replaced. Asking
// the alerts' log each time would make queries on healthy shards fail with it. So a server holds a lease on its rules.
//
// The lease runs from a time at which half of the servers, itself included, had no later edit than it has. An edit is
// acknowledged once all servers have it, or a whole lease after a majority had it. Any half shares a server with that majority,
// so a server that lacks the edit has no lease by then. One that hears from too few takes its lease from the log instead.
//
// That needs both to count the same servers. So the list of members is in the ledger too, and a change of it counts as an edit.
// Until a majority of the old list has that change, an edit needs a majority of both. A server that is not on the list, as
// while it joins, may be unknown to the one that edits. So it holds no lease, and each of its queries asks the log.

const (
	rulesTerm = lease.Silence
	// askEvery is how often an edit asks the servers that lack it, and the least time between the records that renew a lease.
	askEvery = 10 * time.Millisecond
)

// A rulesLease is what a server knows of how current its rules are.
type rulesLease struct {
	held     atomic.Pointer[holding]   // goes with Ruler.rules
	since    atomic.Pointer[time.Time] // they have every edit that a majority had by then
	stranded atomic.Bool               // a whole wait for a lease has failed, and none has come since
	wanted   chan struct{}

	mu      sync.Mutex // guards the rest
	reports map[string]report
	renewed chan struct{} // is closed when since next moves; nil while nobody waits for that
}

// A holding is what a server has of the ledger's edits.
type holding struct {
	edited  uint64 // the position of the last, be it of the rules or of the members
	members alert.Members
}

// lists returns those that servers may go by, and last this one's. The ledger has none before format 5.
func (r *Ruler) lists(h *holding) [][]string {
	if len(h.members.Lists) == 0 {
		return [][]string{r.cfg.Members()}
	}
	return h.members.Lists
}

// A report says that a peer had no later edit, at some moment after it was asked.
type report struct {
	edited uint64
	asked  time.Time
}

// Edited returns what a peer is to pass to Hear. It is nil until the ruler is ready, as it may have had more before a restart.
func (r *Ruler) Edited() *uint64 {
	if !r.Ready() {
		return nil
	}
	return new(r.lease.held.Load().edited)
}

// Hear takes what a peer in the same history has answered, and when the question was sent.
func (r *Ruler) Hear(peer string, edited uint64, asked time.Time) {
	r.lease.mu.Lock()
	r.lease.reports[peer] = report{edited, asked}
	r.lease.mu.Unlock()
	r.reviewLease()
}

// reviewLease renews the lease by the peers' reports.
func (r *Ruler) reviewLease() {
	held := r.lease.held.Load()
	lists := r.lists(held)
	members := lists[len(lists)-1]
	var agreed []time.Time
	r.lease.mu.Lock()
	for _, name := range members {
		if heard, ok := r.lease.reports[name]; ok && heard.edited <= held.edited {
			agreed = append(agreed, heard.asked)
		} else if name == r.cfg.Name {
			agreed = append(agreed, time.Now())
		}
	}
	r.lease.mu.Unlock()
	slices.SortFunc(agreed, time.Time.Compare)
	if half := (len(members) + 1) / 2; half > 0 && len(agreed) >= half {
		r.lease.renew(agreed[len(agreed)-half])
	}
}

func (l *rulesLease) renew(since time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if old := l.since.Load(); old != nil && !since.After(*old) {
		return
	}
	l.since.Store(&since)
	l.stranded.Store(false)
	if l.renewed != nil {
		close(l.renewed)
		l.renewed = nil
	}
}

// strand spares queries a wait that has just been in vain, unless the lease has been renewed since it began.
func (l *rulesLease) strand(before *time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stranded.Store(l.since.Load() == before)
}

func (l *rulesLease) nextRenewal() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.renewed == nil {
		l.renewed = make(chan struct{})
	}
	return l.renewed
}

// holdsLeases reports whether the server may answer without asking the log each time.
func (r *Ruler) holdsLeases() bool {
	members := r.lease.held.Load().members.Current()
	return !r.cfg.BarrierReads && (members == nil || slices.Contains(members, r.cfg.Name))
}

// leased reports whether a query that began at a time may go by the rules. The wall clock must
// agree, since the monotonic one stands still while the machine is suspended. If both did, only Config.Awake knows.
func (r *Ruler) leased(began, awake time.Time) bool {
	since := r.lease.since.Load()
	switch {
	case since == nil:
		return false
	case !since.Before(began):
		return true
	}
	return r.holdsLeases() && since.After(awake) && max(began.Sub(*since), began.Round(0).Sub(since.Round(0))) < rulesTerm
}

// awaitLease reports whether the rules now have every edit that was acknowledged before the request came.
func (r *Ruler) awaitLease(ctx context.Context) bool {
	began := lease.Asked(ctx)
	awake := time.Time{}
	if r.cfg.Awake != nil {
		awake = r.cfg.Awake(ctx, rulesTerm)
	}
	if r.cfg.Peers == nil || r.leased(began, awake) {
		return true
	}
	r.reviewLease()
	for timeout := time.After(readWait); ; {
		renewed := r.lease.nextRenewal()
		if r.leased(began, awake) {
			return true
		}
		pause.Nudge(r.lease.wanted)
		if r.lease.stranded.Load() {
			return false
		}
		select {
		case <-renewed:
		case <-ctx.Done():
			return false
		case <-timeout:
			return false
		}
	}
}

// renewLease passes a record through the log whenever the peers' reports give no lease, or a query needs a barrier.
func (r *Ruler) renewLease(ctx context.Context) {
	for r.cfg.Peers != nil && pause.For(ctx, askEvery) {
		select {
		case <-r.lease.wanted:
		case <-time.After(rulesTerm / 3):
			r.reviewLease()
			if !r.holdsLeases() || !r.Ready() || r.leased(time.Now(), time.Time{}) {
				continue
			}
		case <-ctx.Done():
			return
		}
		before := r.lease.since.Load()
		attempt, cancel := context.WithTimeout(ctx, readWait)
		for _, err := r.write(attempt, alert.Record{}); err != nil; _, err = r.write(attempt, alert.Record{}) {
			if !pause.For(attempt, askEvery) {
				r.lease.strand(before)
				break
			}
		}
		cancel()
	}
}

// recordMembers keeps the ledger's list of members up to date, and drops the earlier ones once they can give no lease.
func (r *Ruler) recordMembers(ctx context.Context) {
	for r.cfg.Peers != nil && pause.For(ctx, rulesTerm/3) {
		var record alert.Record
		held := r.lease.held.Load()
		members := slices.Sorted(slices.Values(r.cfg.Members()))
		switch _, majority := r.spread(held.members.Changed); {
		case !r.Ready():
			continue
		case !slices.Equal(members, held.members.Current()):
			record.Members = members
		case len(held.members.Lists) > 1 && majority:
			record.Settled = held.members.Changed
		default:
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, readWait)
		_, _ = r.write(attempt, record) // The next round tries again.
		cancel()
	}
}

// spread returns the servers that may lack an edit which this one has, and whether a majority has it of every list that they are on.
func (r *Ruler) spread(edited uint64) (behind []string, majority bool) {
	lists := r.lists(r.lease.held.Load())
	peers := r.cfg.Peers()
	r.lease.mu.Lock()
	defer r.lease.mu.Unlock()
	lacking := func(names []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == r.cfg.Name || r.lease.reports[name].edited >= edited })
	}
	behind = slices.Compact(slices.Sorted(slices.Values(lacking(slices.Concat(peers, lists[len(lists)-1])))))
	return behind, !slices.ContainsFunc(lists, func(list []string) bool {
		return 2*len(lacking(list)) >= len(list) && slices.ContainsFunc(behind, func(name string) bool { return slices.Contains(list, name) })
	})
}

// awaitPeers returns once no other server can answer by older rules than this one has.
func (r *Ruler) awaitPeers(ctx context.Context) error {
	if r.cfg.Peers == nil {
		return nil
	}
	edited := r.Ledger().Edited()
	var majoritySince time.Time
	for {
		behind, majority := r.spread(edited)
		if majoritySince.IsZero() && majority {
			majoritySince = time.Now()
		}
		if len(behind) == 0 || !majoritySince.IsZero() && time.Since(majoritySince) > rulesTerm+lease.Margin {
			return nil
		}
		for _, name := range behind {
			r.cfg.Ask(name)
		}
		if !pause.For(ctx, askEvery) {
			return fmt.Errorf("the rules are saved, but %v may still answer by the old ones; send the change again once most servers are in touch: %w", behind, ctx.Err())
		}
	}
}
