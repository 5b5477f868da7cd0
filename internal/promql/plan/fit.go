package plan

import (
	"cmp"
	"maps"
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/turns"
)

// An Origin says whose share of memory a query takes.
type Origin int

// The origins.
const (
	OfRules Origin = iota
	OfSets
	OfReaders // it is learned
	Origins
)

func (q Query) origin() Origin {
	switch {
	case q.Learned:
		return OfReaders
	case q.Urgent:
		return OfRules
	}
	return OfSets
}

// Room is the memory that one server has for its plan.
type Room struct {
	Bytes  [Origins]int64
	Shards int // that it holds
	// SetsAndRules lets sets pass their own share, while the two together keep within it.
	SetsAndRules int64
}

// A Fitter makes one server's plans, and leaves out of them what does not fit its memory. To that server and to those that read
// its shards, such a query is as if it were not planned yet. So its answers are the same, but come from raw samples or held views.
// It is for one goroutine at a time. The zero value goes with an empty plan.
type Fitter struct {
	counters [Origins]Counter
	left     map[Query]Query // by their unranked form
}

// Footprint is that of an origin's queries in the last plan.
func (f *Fitter) Footprint(o Origin) Footprint { return f.counters[o].Footprint }

// LeftOut counts the queries that the last plan lacks.
func (f *Fitter) LeftOut() int { return len(f.left) }

// Forget is for a change that lists all of the plan's queries.
func (f *Fitter) Forget() { f.left = nil }

// Change is that of p, which must be the last plan. A query that has been left out is tried again whenever another goes.
func (f *Fitter) Change(p *Plan, version uint64, has, lacks []Query, room Room, queue *turns.Queue) *Plan {
	for _, q := range slices.Concat(has, lacks) {
		delete(f.left, q.unranked())
		if was, known := p.queries.find(q.unranked()); known {
			q.Learned = was.learned
			f.counters[q.origin()].countQuery(q, was.needs, -1)
		}
	}
	if len(lacks) > 0 {
		has = slices.AppendSeq(slices.Clone(has), maps.Values(f.left))
		f.left = nil
	}
	has = slices.SortedFunc(slices.Values(has), func(a, b Query) int { // So servers that start with too many leave out the same.
		return cmp.Or(cmp.Compare(a.origin(), b.origin()), a.Compare(b))
	})

	var isFull [Origins]bool
	for {
		var piece []Query
		for parsing := room.forParsing(); len(has) > 0 && parsing > 0; has = has[1:] {
			if q := has[0]; isFull[q.origin()] {
				lacks = f.leaveOut(q, lacks)
			} else {
				cost, _ := engine.ParseCost(q.Expr)
				piece, parsing = append(piece, q), parsing-cost.Bytes
			}
		}
		p = p.Change(version, piece, lacks, queue)
		lacks = nil
		for _, q := range piece {
			o, needs := q.origin(), p.queries.get(q.unranked()).needs
			f.counters[o].countQuery(q, needs, 1)
			if isFull[o] = isFull[o] || f.counters[o].On(room.Shards) > f.limit(o, room); isFull[o] {
				f.counters[o].countQuery(q, needs, -1)
				lacks = f.leaveOut(q, lacks)
			}
		}
		if len(has)+len(lacks) == 0 {
			return p
		}
	}
}

func (f *Fitter) limit(o Origin, room Room) int64 {
	if o == OfSets {
		return max(room.Bytes[o], room.SetsAndRules-f.counters[OfRules].On(room.Shards))
	}
	return room.Bytes[o]
}

func (f *Fitter) leaveOut(q Query, lacks []Query) []Query {
	if f.left == nil {
		f.left = map[Query]Query{}
	}
	f.left[q.unranked()] = q
	return append(lacks, q)
}

// forParsing bounds the queries that are parsed before it is known whether they fit.
func (r Room) forParsing() int64 { return max(1, r.Bytes[OfSets]/8) }
