package via

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/wire/batch"
)

// A lane is bound to at most maxBound targets, and told of at most maxTargets. Several share its timestamps only if their sender scrapes them at once.
const maxBound, maxTargets = 4, 32

// An Address is that of a lane.
type Address struct {
	Producer  string
	Collector bool
	Exporter  bool   // by OTLP. If it is neither, it is one of remote write
	Sender    uint32 // the stream, or the replica
}

// Target makes a batch.Turn.Target of a hash. A collector's has its stream in the upper half, so that only its own lanes hear of it.
// The series and the up of a pushed target need not have the same replica label.
func (a Address) Target(hash uint64) uint64 {
	if a.Collector {
		return uint64(a.Sender|1)<<32 | hash>>32
	}
	return hash &^ (1 << 32)
}

// Team returns the hash of a team's selector, which is never 0.
func Team(selector string) uint32 { return uint32(xxhash.Sum64String(selector)) | 1 }

// TeamsTarget is Target for a pusher that may speak only of one team's series. It takes a hash of that team.
func TeamsTarget(team uint32, hash uint64) uint64 {
	return Address{Collector: true, Sender: team}.Target(hash)
}

func (l *Listener) mayHave(target uint64) bool {
	isFrom := func(scope uint32) bool { return uint32(target>>32) == scope|1 }
	if l.Collector {
		return isFrom(l.Sender)
	}
	return target>>32&1 == 0 && !l.Confined || slices.ContainsFunc(l.Teams, isFrom)
}

func (a Address) batch(turns []batch.Turn) batch.Batch {
	if a.Collector {
		return batch.Batch{Producer: a.Producer, Kind: batch.Resend, Stream: batch.Stream(a.Sender), Turns: turns}
	}
	if a.Exporter {
		return batch.Batch{Producer: a.Producer, Kind: batch.Push, Stream: batch.Stream(a.Sender), Turns: turns}
	}
	return batch.Batch{Producer: a.Producer, Kind: batch.Push, HAReplica: batch.HAReplica(a.Sender), Turns: turns}
}

// A Pair is the times of two samples in a row of a series.
type Pair struct{ Follows, At int64 }

// A Listener is a lane that has series without an up. It must not change once it is shown.
type Listener struct {
	Address
	Changed int64        // the log's time
	Values  Pair         // by which it may be bound, or zero
	Markers []Pair       // each ends with a stale marker
	Heard   []batch.Turn // of other producers' targets

	Teams    []uint32 // of those series; see TeamsTarget
	Confined bool     // it hears only of those teams' targets
}

// Listeners are those of one shard. The zero value is ready, and safe for concurrent use.
type Listeners struct {
	mu  sync.RWMutex
	all map[Address]*Listener
}

// Show replaces what is known of a lane.
func (s *Listeners) Show(l *Listener) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.all == nil {
		s.all = map[Address]*Listener{}
	}
	s.all[l.Address] = l
}

// Expire drops the listeners that no turn can be on its way for.
func (s *Listeners) Expire(now int64) {
	const bindWithin, longestFailure = 60_000, 24 * 3600_000
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.all, func(_ Address, l *Listener) bool {
		switch age := now - l.Changed; {
		case len(l.Heard) > 0:
			return age > longestFailure
		case len(l.Markers) > 0:
			return age > life
		default:
			return age > bindWithin
		}
	})
}

// Relay returns a batch for each listener that has changed since a time, and lacks turns of some shards' feeds.
// It goes on doing so until the batch is admitted.
func (s *Listeners) Relay(shards []*Feeds, since int64) (batches []batch.Batch) {
	r := s.index(since)
	if len(r.byTime)+len(r.byTarget) == 0 {
		return nil
	}
	for _, shard := range shards {
		r.search(shard)
	}
	for l, turns := range r.lacking {
		turns = l.fitting(turns)
		if len(turns) > 0 {
			batches = append(batches, l.batch(turns))
		}
	}
	slices.SortFunc(batches, func(a, b batch.Batch) int {
		return cmp.Or(cmp.Compare(a.Producer, b.Producer), cmp.Compare(a.HAReplica, b.HAReplica), cmp.Compare(a.Stream, b.Stream))
	})
	return batches
}

// A round finds the listeners that a feed concerns.
type round struct {
	byTime   map[int64][]*Listener
	byTarget map[uint64][]*Listener
	lacking  map[*Listener][]batch.Turn
}

func (s *Listeners) index(since int64) round {
	r := round{map[int64][]*Listener{}, map[uint64][]*Listener{}, map[*Listener][]batch.Turn{}}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, l := range s.all {
		if l.Changed < since {
			continue
		}
		if l.Values != (Pair{}) {
			r.byTime[l.Values.At] = appendOnce(r.byTime[l.Values.At], l)
		}
		for _, m := range l.Markers {
			r.byTime[m.At] = appendOnce(r.byTime[m.At], l)
			r.byTime[m.Follows] = appendOnce(r.byTime[m.Follows], l)
		}
		for _, t := range l.Heard {
			r.byTarget[t.Target] = appendOnce(r.byTarget[t.Target], l)
		}
	}
	return r
}

func appendOnce(all []*Listener, l *Listener) []*Listener {
	if n := len(all); n > 0 && all[n-1] == l {
		return all
	}
	return append(all, l)
}

// search offers those of a shard's feeds that some listener has heard of, or may share a time with.
func (r round) search(shard *Feeds) {
	shard.mu.RLock()
	defer shard.mu.RUnlock()
	targets := slices.Collect(maps.Keys(r.byTarget))
	phases := map[int64]bool{}
	for at := range r.byTime {
		if phase := phaseOf(at); !phases[phase] {
			phases[phase] = true
			targets = append(targets, shard.byPhase[phase]...)
		}
	}
	slices.Sort(targets)
	for _, target := range slices.Compact(targets) {
		if f := shard.feeds[target]; f != nil {
			r.offer(f)
		}
	}
}

func (r round) offer(f feed) {
	var seen map[*Listener]bool
	visit := func(listeners []*Listener) {
		for _, l := range listeners {
			if seen[l] || !l.mayHave(f[0].Target) {
				continue
			} else if seen == nil {
				seen = map[*Listener]bool{}
			}
			seen[l] = true
			if turns := slices.DeleteFunc(l.needs(f), l.has); len(turns) > 0 {
				r.lacking[l] = append(r.lacking[l], turns...)
			}
		}
	}
	visit(r.byTarget[f[0].Target])
	for _, t := range f {
		visit(r.byTime[t.At])
	}
}

func (l *Listener) has(t batch.Turn) bool {
	return slices.ContainsFunc(l.Heard, func(heard batch.Turn) bool {
		return heard.Target == t.Target && heard.At == t.At && (heard.Binds || !t.Binds)
	})
}

// hasHeardSuccess reports whether the lane knows of a good scrape from a time on. Later turns say nothing more of a marker then.
func (l *Listener) hasHeardSuccess(target uint64, since int64) bool {
	var first, last batch.Turn
	for _, t := range l.Heard {
		if t.Target == target && t.At < since {
			last = t
		} else if t.Target == target && first.At == 0 {
			first = t
		}
		if t.Target == target && t.At >= since && t.Outcome == batch.ScrapeOK {
			return first.At == since || first.Outcome != batch.ScrapeOK || last.Outcome != batch.ScrapeOK // Or else its own turn may be late.
		}
	}
	return false
}

// binding returns the turns that the listener's values share with a feed, until it has heard the two that show the interval.
func (l *Listener) binding(f feed) []batch.Turn {
	heard := 0
	for _, t := range l.Heard {
		if t.Target == f[0].Target && t.Binds {
			heard++
		}
	}
	if heard == 0 && len(f) == 1 && f[0].Binds && f[0].At == l.Values.Follows { // Its first scrape was shown only after its second.
		return f
	}
	switch i, found := f.search(l.Values.At); {
	case heard >= 2 || !found || !f[i].Binds:
	case l.Values.Follows == batch.Never:
		return f[max(i-1, 0) : i+1]
	case i > 0 && f[i-1].At == l.Values.Follows:
		return f[i-1 : i+1]
	}
	return nil
}

// needs returns the turns of a feed that bear on a listener.
func (l *Listener) needs(f feed) (turns []batch.Turn) {
	bound := slices.ContainsFunc(l.Heard, func(t batch.Turn) bool { return t.Target == f[0].Target && t.Binds })
	if binding := l.binding(f); binding != nil {
		turns = append(turns, binding...)
		bound = true
	}
	for _, m := range l.Markers {
		_, marked := f.search(m.At)
		lacksOwnTurn := marked && !l.has(batch.Turn{Target: f[0].Target, At: m.At})
		if !lacksOwnTurn && l.hasHeardSuccess(f[0].Target, m.At) {
			continue
		}
		_, followed := f.search(m.Follows)
		around := f.unfolded(m.At).around(m.At)
		failed := slices.ContainsFunc(around, func(t batch.Turn) bool { return t.Outcome == batch.ScrapeFailed })
		if bound || failed && (marked || followed) {
			turns = append(turns, around...)
		}
	}
	if bound && f.last().Outcome == batch.ScrapeRemoved { // Or its later markers would wait for a target that is gone.
		turns = append(turns, f.last())
	}
	for i, t := range turns {
		turns[i] = batch.Turn{Target: t.Target, At: t.At, Outcome: t.Outcome, Binds: bound}
	}
	return turns
}

// fitting puts turns in order, and leaves out those of the targets that the lane has no room for.
func (l *Listener) fitting(turns []batch.Turn) []batch.Turn {
	slices.SortFunc(turns, func(a, b batch.Turn) int { return cmp.Or(cmp.Compare(a.Target, b.Target), cmp.Compare(a.At, b.At)) })
	targets := map[uint64]bool{}
	for _, t := range l.Heard {
		targets[t.Target] = true
	}
	for _, t := range turns {
		if t.Outcome == batch.ScrapeFailed && len(targets) < maxTargets {
			targets[t.Target] = true
		}
	}
	return slices.DeleteFunc(slices.Compact(turns), func(t batch.Turn) bool {
		if len(targets) < maxBound {
			targets[t.Target] = true
		}
		return !targets[t.Target]
	})
}
