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
	"vouch/internal/wire/format"
)

// Any query may name a recording rule, so no server may answer by rules that an acknowledged edit has replaced. Asking
// the alerts' log each time would make queries on healthy shards fail with it. So a server holds a lease on its rules.
//
// The lease runs from a time at which half of the servers, itself included, had no later edit than it has. An edit is
// acknowledged once all servers have it, or a whole lease after a majority had it. Any half shares a server with that majority,
// so a server that lacks the edit has no lease by then. One that hears from too few takes its lease from the log instead.

const (
	rulesTerm = lease.Silence
	// askEvery is how often an edit asks the servers that lack it, and the least time between the records that renew a lease.
	askEvery = 10 * time.Millisecond
)

// A rulesLease is what a server knows of how current its rules are.
type rulesLease struct {
	edited   atomic.Uint64             // the position of the last edit in Ruler.rules
	since    atomic.Pointer[time.Time] // they have every edit that a majority had by then
	stranded atomic.Bool               // a whole wait for a lease has failed, and none has come since
	wanted   chan struct{}

	mu      sync.Mutex // guards the rest
	reports map[string]report
	renewed chan struct{} // is closed when since next moves; nil while nobody waits for that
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
	return new(r.lease.edited.Load())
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
	members := r.cfg.Members()
	var agreed []time.Time
	r.lease.mu.Lock()
	for _, name := range members {
		if heard, ok := r.lease.reports[name]; ok && heard.edited <= r.lease.edited.Load() {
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

// leased reports whether a query that began at a time may go by the rules. The wall clock must
// agree, since the monotonic one stands still while the machine is suspended.
func (r *Ruler) leased(began time.Time) bool {
	since := r.lease.since.Load()
	switch {
	case since == nil:
		return false
	case !since.Before(began):
		return true
	}
	return !r.cfg.BarrierReads && max(began.Sub(*since), began.Round(0).Sub(since.Round(0))) < rulesTerm
}

// awaitLease reports whether the rules now have every edit that was acknowledged before the call.
func (r *Ruler) awaitLease(ctx context.Context) bool {
	began := time.Now()
	if r.cfg.Peers == nil || r.leased(began) {
		return true
	}
	r.reviewLease()
	for timeout := time.After(readWait); ; {
		renewed := r.lease.nextRenewal()
		if r.leased(began) {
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
			if r.cfg.BarrierReads || !r.Ready() || r.leased(time.Now()) {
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

// awaitPeers returns once no other server can answer by older rules than this one has.
func (r *Ruler) awaitPeers(ctx context.Context) error {
	if r.cfg.Peers == nil {
		return nil
	}
	edited := r.Ledger().Edited()
	lacks := func(name string) bool {
		r.lease.mu.Lock()
		defer r.lease.mu.Unlock()
		return name != r.cfg.Name && r.lease.reports[name].edited < edited
	}
	var majoritySince time.Time
	for {
		behind := slices.DeleteFunc(r.cfg.Peers(), func(name string) bool { return !lacks(name) })
		members := r.cfg.Members()
		// Servers of the version before make no reports.
		if majoritySince.IsZero() && (2*len(slices.DeleteFunc(slices.Clone(members), lacks)) > len(members) || r.cfg.Format() < format.Mended) {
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
