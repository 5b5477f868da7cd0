package plan

import (
	"bytes"
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync"

	"vouch/internal/sched/turns"
)

// A planned is a query's part in a plan.
type planned struct {
	needs   []need // nil if summaries cannot answer it
	learned bool
}

// A need is an entry that a query calls for.
type need struct {
	Entry
	key ID // of its part
}

// A plannedPart is the views of one part. Its slices are replaced, and never changed.
type plannedPart struct {
	entries []Entry // finest grid first
	claims  []claim
}

// A claim is an entry that so many queries call for.
type claim struct {
	Entry
	queries int
}

// A sharedDefinition is one with the number of needs that have it.
type sharedDefinition struct {
	*Definition
	needs int
}

// Build makes a plan. It passes over queries that summaries cannot answer, and takes from
// previous, which may be nil, the work already done for the others.
func Build(version uint64, queries []Query, producerLabel string, previous *Plan) *Plan {
	if previous == nil {
		previous = &Plan{producerLabel: producerLabel}
	}
	declared := make(map[Query]bool, len(queries))
	for _, q := range queries {
		declared[q.unranked()] = declared[q.unranked()] || !q.Learned
	}
	ranked := slices.Clone(queries)
	for i, q := range ranked {
		ranked[i].Learned = !declared[q.unranked()]
	}
	return previous.Change(version, ranked, previous.QueriesBeyond(queries), nil)
}

// QueriesBeyond returns those that the plan has besides some.
func (p *Plan) QueriesBeyond(some []Query) (others []Query) {
	if p.queries.len == 0 {
		return nil
	}
	listed := make(map[Query]bool, len(some))
	for _, q := range some {
		listed[q.unranked()] = true
	}
	for q := range p.queries.since(new(sharedMap[Query, planned])) {
		if !listed[q] {
			others = append(others, q)
		}
	}
	return others
}

// unranked is the same query whether it is learned or declared.
func (q Query) unranked() Query {
	q.Learned = false
	return q
}

// Change returns a plan that has some queries and lacks others, and is otherwise like p. Apart from one copy of
// Entries, its cost follows those queries, and not the size of the plan. Many are parsed in turns from a queue, which may be nil.
func (p *Plan) Change(version uint64, has, lacks []Query, queue *turns.Queue) *Plan {
	next := &Plan{Version: version, producerLabel: p.producerLabel,
		queries: p.queries.copy(), parts: p.parts.copy(), definitions: p.definitions.copy(), shapes: p.shapes.copy(), texts: p.texts.copy()}
	next.index = sync.OnceValue(next.newIndex)
	c := change{next, map[ID]Entry{}}
	for i, needs := range p.needsOfAll(has, queue) {
		c.put(has[i], needs)
	}
	for _, q := range lacks {
		c.remove(q.unranked())
	}
	next.Entries = merged(p.Entries, c.entries)
	return next
}

// A change is a plan in the making.
type change struct {
	*Plan
	entries map[ID]Entry // those that it has touched. One that has gone has no view
}

func (c change) put(q Query, needs []need) {
	now := planned{needs, q.Learned}
	was, known := c.queries.find(q.unranked())
	switch {
	case known && was.learned == now.learned:
		return
	case known:
		now.needs = was.needs
		defer c.claim(q.Expr, was, -1)
	default:
		c.shareDefinitions(needs)
	}
	c.queries.put(q.unranked(), now, true)
	c.claim(q.Expr, now, 1)
}

func (c change) remove(q Query) {
	if was, known := c.queries.find(q); known {
		c.queries.put(q, was, false)
		c.claim(q.Expr, was, -1)
	}
}

// shareDefinitions is for needs that have just been parsed, and so are in no plan yet.
func (c change) shareDefinitions(needs []need) {
	for i := range needs {
		n := &needs[i]
		n.Def = cmp.Or(c.definitions.get(n.Def.ID).Definition, n.Def)
		for _, e := range c.parts.get(n.key).entries {
			if e.ID == n.ID {
				n.View = e.View
			}
		}
	}
}

// claim counts a query's needs once more, or once less.
func (c change) claim(text string, q planned, more int) {
	if q.needs != nil {
		count(&c.texts, text, more)
	}
	for _, n := range q.needs {
		n.Learned = q.learned
		if !q.learned {
			n.Declared = n.History
		}
		users := c.definitions.get(n.Def.ID).needs + more
		c.definitions.put(n.Def.ID, sharedDefinition{n.Def, users}, users > 0)
		count(&c.shapes, n.Def.Shape, more)

		part := c.parts.get(n.key)
		part.claims = withClaim(part.claims, n.Entry, more)
		entry := entryOf(n.ID, part.claims)
		part.entries = withEntry(part.entries, n.ID, entry)
		c.parts.put(n.key, part, len(part.claims) > 0)
		c.entries[n.ID] = entry
	}
}

func withClaim(claims []claim, e Entry, more int) []claim {
	i := slices.IndexFunc(claims, func(c claim) bool { return c.isLike(e) })
	if i < 0 {
		return slices.Concat(claims, []claim{{e, more}})
	}
	claims = slices.Clone(claims)
	claims[i].queries += more
	return slices.DeleteFunc(claims, func(c claim) bool { return c.queries == 0 })
}

// isLike reports whether two entries are equal, though each may have its own copy of the view.
func (e Entry) isLike(o Entry) bool {
	sameView := e.View == o.View || e.ID == o.ID
	e.View = o.View
	return sameView && e == o
}

// entryOf returns the entry that meets all the claims on a view. Without any, it has no view.
func entryOf(view ID, claims []claim) Entry {
	e := Entry{Learned: true}
	for _, c := range claims {
		if c.ID != view {
			continue
		}
		e.View = cmp.Or(e.View, c.View)
		e.History = max(e.History, c.History)
		e.Declared = max(e.Declared, c.Declared)
		e.Urgent = e.Urgent || c.Urgent
		e.Learned = e.Learned && c.Learned
	}
	if !e.Learned {
		e.History = max(e.Declared, min(e.History, MostLearnedSteps*e.Def.Step))
	}
	return e
}

func withEntry(entries []Entry, view ID, e Entry) []Entry {
	entries = slices.DeleteFunc(slices.Clone(entries), func(old Entry) bool { return old.ID == view })
	if e.View != nil {
		entries = append(entries, e)
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Def.Step, b.Def.Step) })
	return entries
}

// merged returns entries in the order of their IDs, with some replaced, added or taken out.
func merged(old []Entry, changed map[ID]Entry) []Entry {
	if len(changed) == 0 {
		return old
	}
	all := make([]Entry, 0, len(old)+len(changed))
	for _, id := range slices.SortedFunc(maps.Keys(changed), func(a, b ID) int { return bytes.Compare(a[:], b[:]) }) {
		at, replaces := search(old, id)
		all = append(all, old[:at]...)
		if replaces {
			at++
		}
		old = old[at:]
		if e := changed[id]; e.View != nil {
			all = append(all, e)
		}
	}
	return append(all, old...)
}

func search(entries []Entry, view ID) (at int, found bool) {
	return slices.BinarySearchFunc(entries, view, func(e Entry, id ID) int { return bytes.Compare(e.ID[:], id[:]) })
}

// needsOfAll returns the needs of each query that the plan lacks. It parses them on half of the cores.
func (p *Plan) needsOfAll(queries []Query, queue *turns.Queue) [][]need {
	const leastShare = 256
	all := make([][]need, len(queries))
	var unknown []int
	for i, q := range queries {
		if _, known := p.queries.find(q.unranked()); !known {
			unknown = append(unknown, i)
		}
	}
	if len(unknown) < leastShare { // They take less time than a turn may be waited for.
		queue = nil
	}
	parse := func(some []int) {
		own, task := map[ID]*Definition{}, queue.Task(turns.NewViews)
		defer task.Stop()
		for _, i := range some {
			task.Yield()
			all[i] = needsOf(queries[i], p.producerLabel, own)
		}
	}
	share := max(leastShare, 2*len(unknown)/runtime.GOMAXPROCS(0)+1)
	mine := min(share, len(unknown))
	var others sync.WaitGroup
	for some := range slices.Chunk(unknown[mine:], share) {
		others.Go(func() { parse(some) })
	}
	parse(unknown[:mine])
	others.Wait()
	return all
}
