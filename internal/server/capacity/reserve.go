package capacity

import "math"

// shares is how many the reserve has.
const shares = 4

// A reserve divides the memory that a full server still gives to new series. It has no clock: "lately" is the
// last two reserves' worth of growth, however long that took.
type reserve struct {
	size   int64
	owners map[owner]*standing // nil before the first count
	added  int64               // by all owners, ever
	open   bool
}

type standing struct {
	bytes   int64
	growth  float64 // lately,
	fadedAt int64   // as of when the reserve's added was this
	floor   int64   // while the reserve is open, what it has beyond this is from there
}

// observe takes the new counts of some owners' bytes. The first time, it needs them all.
func (r *reserve) observe(bytes map[owner]int64) {
	if r.owners == nil { // What a server starts with is nobody's growth.
		r.owners = map[owner]*standing{}
		for o, n := range bytes {
			r.owners[o] = &standing{bytes: n}
		}
	}
	for o, n := range bytes {
		if r.owners[o] == nil {
			r.owners[o] = new(standing)
		}
		r.added += max(0, n-r.owners[o].bytes)
	}
	for o, n := range bytes {
		s := r.owners[o]
		r.fade(s)
		s.growth = max(0, s.growth+float64(n-s.bytes))
		s.bytes = n
		s.floor = min(s.floor, n)
		if n == 0 {
			delete(r.owners, o)
		}
	}
}

// fade brings an owner's growth up to date.
func (r *reserve) fade(s *standing) {
	s.growth *= math.Exp(-float64(r.added-s.fadedAt) / float64(2*r.size))
	s.fadedAt = r.added
}

// decide returns the owners that get no new series, and whether nobody does.
func (r *reserve) decide(full bool) (refused []owner, exhausted bool) {
	if full && !r.open {
		r.begin()
	}
	r.open = full
	if !full {
		return nil, false
	}
	var taken int64
	for o, s := range r.owners {
		used := s.bytes - s.floor
		taken += min(used, r.share()) // What an owner adds before the shards hear of it must not cost the others their room.
		if used >= r.share() {
			refused = append(refused, o)
		}
	}
	if taken >= shares*r.share() {
		return nil, true
	}
	return refused, false
}

func (r *reserve) share() int64 { return r.size / shares }

func (r *reserve) begin() {
	most := new(standing)
	for _, s := range r.owners {
		s.floor = s.bytes
		r.fade(s)
		if s.growth > most.growth {
			most = s
		}
	}
	if most.growth >= float64(r.share()) {
		most.floor -= r.share()
	}
}
