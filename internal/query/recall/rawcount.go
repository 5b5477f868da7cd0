package recall

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/partial"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

const (
	// countMargin is how far beyond each end of a slice a raw count looks for the samples that show a series to span it.
	countMargin = 2 * 60_000
	// producerCost is what each counted producer adds to the work. The samples that were really read depend on a replica's order of series.
	producerCost = 100
	spanBytes    = 16
)

// A rawCount counts the producers of groups in the raw stores, a shard at a time, and stops as soon as it has enough.
type rawCount struct {
	*Recaller
	work  int64
	found map[groupSlice]producersFound
}

type groupSlice struct {
	group *rosterview.Group
	times batch.Span
}

type producersFound struct {
	producers int
	isAll     bool           // or else there may be more
	others    [][]batch.Span // if it is all, the times of those that were there for a part, by shard
}

func (r *Recaller) RawCount() rosterview.RawCount {
	return (&rawCount{Recaller: r, found: map[groupSlice]producersFound{}}).hasEnough
}

func (c *rawCount) hasEnough(g *rosterview.Group, at int64, enough int) (batch.Span, bool) {
	start := partial.Floor(at-1, sliceWidth)
	of := groupSlice{g, batch.Span{From: start, To: start + sliceWidth}}
	if known := c.found[of]; !known.isAll && known.producers < enough {
		c.found[of] = c.count(of, 1<<bits.Len(uint(enough-1))) // The slice's other steps lack a few more or less.
	}
	known := c.found[of]
	if known.producers >= enough || known.others == nil {
		return of.times, known.producers >= enough
	}
	for _, lives := range known.others {
		for _, life := range lives {
			if life.From < at && at <= life.To {
				known.producers++
			}
		}
	}
	return batch.Span{From: at - 1, To: at}, known.producers >= enough
}

func (c *rawCount) count(of groupSlice, enough int) (n producersFound) {
	key := sliceKey{Span: batch.Span{From: of.times.From - countMargin, To: of.times.To + countMargin}, matchers: of.group.Name}
	for ; key.shard < len(c.Shards) && n.producers < enough; key.shard++ {
		if c.isTooMuch(c.work+sliceCost) || c.HasFailed() {
			break
		}
		key.enough = enough - n.producers
		s, err := c.slice(key, func() (slice, error) { return c.countProducers(key, of.group, of.times) })
		if err != nil {
			c.Fail(err)
			break
		}
		c.work += sliceCost + s.work
		n.producers += s.producers
		if s.others != nil {
			n.others = append(n.others, s.others)
		}
	}
	n.isAll = n.producers < enough
	return n
}

// countProducers counts those that have series of a group throughout some times.
func (r *Recaller) countProducers(key sliceKey, g *rosterview.Group, times batch.Span) (slice, error) {
	reader := lifeReader{Recaller: r}
	counted := map[string]bool{}
	partly := map[string][]rosterview.Recalled{}
	spansIt := func(life rosterview.Recalled) bool { return life.First <= times.From && life.Last > times.To }
	var visited int64
	err := r.eachInSlice(key, g.Matchers, func(series storage.Series) (bool, error) {
		visited++
		name := series.Labels()
		id := name.Get(r.ProducerLabel)
		if counted[id] || !g.Has(name) {
			return true, r.charge(meter.Cost{Work: SeriesCost})
		}
		lives, _, err := reader.read(series, key.Span)
		if len(lives) == 0 {
			return true, err
		}
		id = strings.Clone(id)
		partly[id] = joinLives(append(partly[id], lives...))
		if slices.ContainsFunc(partly[id], spansIt) {
			counted[id] = true
		}
		return len(counted) < key.enough, err
	})
	s := slice{producers: len(counted), work: int64(len(counted)) * producerCost, bytes: 2*recalledBytes + int64(len(g.Name))}
	if s.producers == key.enough {
		return s, err
	}
	s.work += visited * SeriesCost // It has visited them all, in whatever order.
	for id, lives := range partly {
		for i := 0; i < len(lives) && !counted[id]; i++ {
			s.others = append(s.others, batch.Span{From: lives[i].First - 1, To: lives[i].Last - 1})
			s.bytes += spanBytes
		}
	}
	return s, err
}
