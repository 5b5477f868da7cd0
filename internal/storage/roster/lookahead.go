package roster

import "vouch/internal/wire/batch"

// A piece of a scrape takes little work, but each load on its way depends on the one before, and misses the cache: producer, list,
// columns. So a record's batches are looked at some dozens at a time, one load deep in each pass. Their misses then overlap.

// LookAheadBatches is as many as the cache keeps until they are admitted.
const LookAheadBatches = 32

// A lookAhead is a roster's memory for that.
type lookAhead struct {
	producers [LookAheadBatches]*Producer
	digests   [LookAheadBatches]batch.Digest
	lists     [LookAheadBatches]*seriesList
	names     [LookAheadBatches]string
	loaded    int // keeps the compiler from dropping the loads
}

// LookAhead brings into the cache what some encoded batches will need, and changes nothing. It returns the names of
// the producers that it knows, until the next call.
func (r *Roster) LookAhead(encoded [][]byte) []string {
	a, n := &r.ahead, len(encoded)
	var names [LookAheadBatches][]byte
	for i := range encoded {
		names[i], a.digests[i] = batch.Peek(encoded[i])
	}
	for i, name := range names[:n] {
		a.producers[i] = r.byID[string(name)]
	}
	a.loadProducers(n)
	a.loadLists(n)
	a.loadColumns(n)
	return a.names[:n]
}

func (a *lookAhead) loadProducers(n int) {
	for i, p := range a.producers[:n] {
		a.names[i] = ""
		if p != nil {
			a.names[i] = p.ID
			a.loaded += len(p.lists.all) + int(p.gatherings[0].t) + p.gatherings[0].need + len(p.gatherings[1].samples) + int(bit(p.Shared))
		}
	}
}

func (a *lookAhead) loadLists(n int) {
	for i, p := range a.producers[:n] {
		if p == nil || len(p.lists.all) == 0 {
			continue
		}
		all, near := p.lists.all, p.lists.guess(a.digests[i])
		for j := max(near-2, 0); j < min(near+3, len(all)); j++ {
			a.loaded += int(all[j].digest[0])
		}
		if g := &p.gatherings[0]; len(g.seen) > 0 && len(g.samples) > 0 {
			a.loaded += int(g.seen[0]) + int(g.samples[len(g.samples)-1].column)
		}
	}
}

func (a *lookAhead) loadColumns(n int) {
	for i, p := range a.producers[:n] {
		a.lists[i] = nil
		if p == nil {
			continue
		}
		if place, known := p.lists.search(a.digests[i]); known {
			a.lists[i] = &p.lists.all[place]
		}
	}
	for _, list := range a.lists[:n] {
		if list != nil {
			a.loaded += int(list.columns[0] + list.columns[len(list.columns)-1])
		}
	}
}
