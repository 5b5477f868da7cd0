package rosterview

import (
	"encoding/binary"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"sync"
	"weak"

	"vouch/internal/prefetch"
	"vouch/internal/wire/batch"
)

// A sharedScope is a set of one shard's producers, shared by all the scopes that have just those members: the
// panels of a dashboard and the rules about the same service mostly do. It is brought from one position
// to the next by the roster's log of transitions, so reading it costs nothing for a member that only carries on.
type sharedScope struct {
	producers []int32 // in order

	mu             sync.Mutex    // taken before the roster's lock
	served         uint64        // as in Demand
	countedFor     uint64        // the Served that its members were counted for
	position       uint64        // that the rest is for
	lastTransition uint64        // it is the same from this position on, but for the seals
	seen           int           // of the roster's log of transitions
	maxDelay       int64         // the least that any request has had with a usual delay
	memberStates   []memberState // by place in producers; nil until it is first read

	slow               []int32        // the places of the members whose absence depends on the request
	decisions          decisions      // about those, by the last request
	seals              seals          // of the others that are required
	lowest             sealAtPosition // of those, as last found by a pass over them
	required, repaired int            // if no series of theirs is overdue, or left out by the request
	list               *ProducerList
	revised            revisedSince

	trailing *sharedScope // for earlier positions; nil unless one has been read lately
	trailed  int64        // when that was, by the log
	catching *sharedScope // for demands that have a Served; likewise
	caught   int64
}

// trailFor is how long a trailing scope outlasts its last use, in milliseconds.
const trailFor = 60_000

// A memberState is what a shared scope has counted one member as.
type memberState struct {
	decided                  // with no decision, unless it is slow
	slow, required, repaired bool
}

func (s *memberState) isInSeals() bool { return s.required && !s.slow }

// sharedScopes finds a roster's shared scopes by their members. A shared scope lives as long as some scope has it.
type sharedScopes struct {
	mu     sync.Mutex
	seed   maphash.Seed
	byHash map[uint64]weak.Pointer[sharedScope]
	swept  int // how many there were after the last sweep
}

// of returns nil for no producers.
func (all *sharedScopes) of(producers []int32) *sharedScope {
	if len(producers) == 0 {
		return nil
	}
	text := make([]byte, 0, 4*len(producers))
	for _, p := range producers {
		text = binary.LittleEndian.AppendUint32(text, uint32(p))
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byHash == nil {
		all.seed, all.byHash = maphash.MakeSeed(), map[uint64]weak.Pointer[sharedScope]{}
	}
	hash := maphash.Bytes(all.seed, text)
	if c := all.byHash[hash].Value(); c != nil && slices.Equal(c.producers, producers) {
		return c
	}
	if len(all.byHash) > 2*all.swept+64 {
		maps.DeleteFunc(all.byHash, func(_ uint64, c weak.Pointer[sharedScope]) bool { return c.Value() == nil })
		all.swept = len(all.byHash)
	}
	c := &sharedScope{producers: producers}
	all.byHash[hash] = weak.Make(c)
	return c
}

// A scopeState is a shared scope at one position.
type scopeState struct {
	seal               int64
	required, repaired int
	slow               []int32
	decisions          decisions
	list               *ProducerList
}

// read returns the state at a position. Without a demand, that has only the seal and the slow members. The shared scope may be nil.
func (c *sharedScope) read(r *View, position uint64, maxDelay int64, d *Demand) (_ scopeState, clock int64, err error) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		prefetch.Of(c.list)
		prefetch.Slice(c.seals[:min(len(c.seals), 16)])
		prefetch.Slice(c.producers[:min(len(c.producers), 64)])
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	now, ok := r.at(position)
	switch {
	case !ok:
		return scopeState{}, 0, ErrExpired
	case c == nil:
		return scopeState{seal: batch.Forever, decisions: decisions{seal: batch.Forever}, list: emptyList}, now.Clock, nil
	}
	newest := r.publications[len(r.publications)-1].Clock
	if d != nil && d.Served != 0 {
		if d.Served < r.oldest {
			return scopeState{}, 0, ErrExpired
		}
		c = c.forServed(d.Served, position, newest)
	} else if newest > c.caught+trailFor {
		c.catching = nil
	}
	if c.isPast(position, maxDelay) {
		c.trailed = newest
		c = c.trail()
		if c.isPast(position, maxDelay) {
			c.rewind(r, now)
		}
	} else if newest > c.trailed+trailFor {
		c.trailing = nil
	}
	if position >= c.position {
		c.advance(r, now, maxDelay)
	}
	if d == nil {
		return scopeState{seal: c.lowestSeal(r, position), slow: c.slow}, now.Clock, nil
	}
	c.decide(r, position, *d)
	return scopeState{c.lowestSeal(r, position), c.required, c.repaired, c.slow, c.decisions, c.list}, now.Clock, nil
}

// isPast reports whether reading a position would set the shared scope back.
func (c *sharedScope) isPast(position uint64, maxDelay int64) bool {
	return position < c.position && (position < c.lastTransition || maxDelay < c.maxDelay || len(c.slow) > 0)
}

// trail returns a second shared scope of the same members, under the same lock. While late samples are being repaired, queries
// cut a moment behind the position that rules watch. The first of the two then only moves forward.
func (c *sharedScope) trail() *sharedScope {
	if c.trailing == nil {
		c.trailing = &sharedScope{producers: c.producers, served: c.served}
	}
	return c.trailing
}

// rewind goes back to an earlier publication. Under a backlog each query cuts where its own views were repaired, so they come in no order.
func (c *sharedScope) rewind(r *View, to Publication) {
	edit := listEdit{from: c.list}
	from := c.position
	c.position = to.Position
	c.lastTransition = to.Position
	c.seen = to.transitions
	c.decisions = decisions{}
	c.recountAll(r, c.appendIf(make([]int32, 0, 64), r, func(p *Row) bool { return p.transitionAt > to.Position }), &edit,
		func(p *Row) bool { return p.mayDifferBetween(to.Position, from) })
	c.list = edit.done()
	c.listSeals(r, to.Position)
}

// mayDifferBetween is false if the producer has had no transition after one position and up to a later one.
func (p *Row) mayDifferBetween(earlier, later uint64) bool {
	if p.transitionAt <= earlier {
		return false
	}
	progress, known := p.at(later)
	return !known || progress.Position > earlier
}

// advance looks again at the members that have had a transition.
func (c *sharedScope) advance(r *View, to Publication, maxDelay int64) {
	edit := listEdit{from: c.list}
	if c.memberStates == nil {
		c.memberStates = make([]memberState, len(c.producers))
		c.maxDelay = math.MaxInt64
		edit.from = &ProducerList{Producers: c.producers, Catalogs: make([]*Catalog, len(c.producers)), Newest: batch.Never}
	}
	everybody := c.list == nil || maxDelay < c.maxDelay || c.seen < r.transitions.dropped
	from := c.position
	c.position = to.Position
	c.maxDelay = min(c.maxDelay, maxDelay)
	places := make([]int32, 0, 64)
	switch {
	case everybody:
		c.seals = c.seals[:0]
		c.recountAll(r, c.appendIf(places, r, func(*Row) bool { return true }), &edit, nil)
	case c.countedFor != c.served: // Who has only carried on since both is the same for either.
		since := min(from, c.served, c.countedFor)
		c.recountAll(r, c.appendIf(places, r, func(p *Row) bool { return p.transitionAt > since }), &edit, nil)
	case 4*(to.transitions-c.seen) > len(c.producers): // It asks the members or the log, whichever is quicker.
		c.recountAll(r, c.appendIf(places, r, func(p *Row) bool { return p.transitionAt > from }), &edit,
			func(p *Row) bool { return p.mayDifferBetween(from, to.Position) })
	default:
		c.recountAll(r, c.appendLogged(places, r, to), &edit, nil)
	}
	c.seen, c.countedFor = to.transitions, c.served
	c.list = edit.done()
}

// appendIf appends the places of some members.
func (c *sharedScope) appendIf(places []int32, r *View, takes func(*Row) bool) []int32 {
	for place, producer := range c.producers {
		if takes(&r.published[producer]) {
			places = append(places, int32(place))
		}
	}
	return places
}

// appendLogged appends the places of the members that the log has a transition of, up to a publication.
func (c *sharedScope) appendLogged(places []int32, r *View, to Publication) []int32 {
	for _, producer := range r.transitions.producers[c.seen-r.transitions.dropped : to.transitions-r.transitions.dropped] {
		if place, in := slices.BinarySearch(c.producers, producer); in {
			places = append(places, int32(place))
		}
	}
	slices.Sort(places)
	return slices.Compact(places)
}

// recountAll recounts the members at some places, but for those that mayDiffer rules out. That may be nil.
func (c *sharedScope) recountAll(r *View, places []int32, edit *listEdit, mayDiffer func(*Row) bool) {
	for some := range slices.Chunk(places, lookAhead) {
		c.prefetchAt(r, some, c.position)
		for _, place := range some {
			p := &r.published[c.producers[place]]
			if edit.from.Catalogs[place] != p.base {
				prefetch.Of(p.base)
			}
		}
		for _, place := range some {
			if mayDiffer == nil || mayDiffer(&r.published[c.producers[place]]) {
				c.recount(r, int(place), edit)
			}
		}
	}
}

func (c *sharedScope) recount(r *View, place int, edit *listEdit) {
	producer := c.producers[place]
	p := &r.published[producer]
	progress, catalog, absentee := p.absenteeAt(c.position)
	c.lastTransition = max(c.lastTransition, min(p.transitionAt, c.position))

	was, now := c.memberStates[place], memberState{slow: absentee != nil && absentee.delayed || progress.Waited && progress.Delay.Millis() > c.maxDelay}
	now.required = progress.Waited
	now.repaired = progress.Waited && progress.Repaired
	if !now.slow && c.served != 0 && p.transitionAt > c.served {
		now.absentee = r.asServed(p, c.served, &progress, catalog, absentee)
	} else if !now.slow {
		now.absentee = absentee
	} else if was.slow {
		now.decided = was.decided
	}
	c.memberStates[place], c.lowest = now, sealAtPosition{}
	c.required += int(bit(now.required)) - int(bit(was.required))
	c.repaired += int(bit(now.repaired)) - int(bit(was.repaired))
	if now.isInSeals() {
		c.seals.push(sealOf{progress.Seal, int32(place), producer})
	}
	if now.slow && !was.slow {
		c.slow = append(c.slow, int32(place))
		c.decisions = decisions{}
	} else if was.slow && !now.slow { // Readers hold the old list.
		c.slow = slices.DeleteFunc(slices.Clone(c.slow), func(other int32) bool { return other == int32(place) })
	}
	edit.replace(was.absentee, now.absentee)
	edit.setCatalog(place, catalog)
}
