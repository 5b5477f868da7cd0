package roster

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/batch"
)

// A Standing is how far a producer had come at a position.
type Standing struct {
	position      uint64
	Seal, Through int64
	forgotten     int64
	interval      int32
	State         State
	repaired      bool
}

// published is what readers see of a producer now. A query scans these, so they lie side by side.
type published struct {
	Standing
	earliest int64
	catalog  *Catalog
	producer *Producer
}

// A Catalog lists a producer's series. It never changes, so its address can key a cache.
type Catalog struct {
	ID string
	// Common holds the labels that all the series share, which say what kind of host this is.
	Common labels.Labels

	names      []labels.Labels
	entries    []catalogEntry
	gaps       []batch.Span
	renumbered uint64
}

type catalogEntry struct {
	added  uint64
	metric uint32 // a hash of its name, to pass over most series without reading their labels
	active bool   // more samples are expected
}

func metricHash(name string) uint32 { return uint32(xxhash.Sum64String(name)) }

// Names returns the labels of all the series.
func (c *Catalog) Names() []labels.Labels { return c.names }

func (p *Producer) catalog() *Catalog {
	c := &Catalog{ID: p.ID, names: slices.Clip(p.names), entries: make([]catalogEntry, len(p.names)), gaps: p.gaps, renumbered: p.renumbered}
	var common []labels.Label
	for i, l := range p.names {
		s := &p.series[i]
		c.entries[i] = catalogEntry{s.added, metricHash(l.Get(model.MetricNameLabel)), s.flags&(stale|gone) == 0}
		if i == 0 {
			l.Range(func(l labels.Label) { common = append(common, l) })
		}
		common = slices.DeleteFunc(common, func(c labels.Label) bool { return l.Get(c.Name) != c.Value })
	}
	c.Common = labels.New(common...)
	return c
}

// A changeLog lists the producers whose catalogs were replaced, so that a scope can catch up
// without looking at everyone.
type changeLog struct {
	dropped   int
	producers []int32
}

func (l *changeLog) end() int { return l.dropped + len(l.producers) }

// Publish lets readers see the roster at the current position.
func (r *Roster) Publish() {
	catalogs := make([]*Catalog, len(r.touched))
	for i, p := range r.touched {
		if p.recatalog {
			catalogs[i] = p.catalog()
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.moments = append(r.moments, moment{r.position, r.clock, r.rules.Down.Milliseconds()})
	for r.moments[0].clock < r.clock-CutLife.Milliseconds()-tidyEvery {
		r.moments = r.moments[1:]
	}
	r.oldest = max(r.oldest, r.moments[0].position)
	r.published = append(r.published, make([]published, len(r.producers)-len(r.published))...)
	for i, p := range r.touched {
		now := &r.published[p.Index]
		if now.producer != nil {
			p.history = append(p.history, now.Standing)
		}
		now.producer, now.Standing = p, Standing{r.position, p.seal, p.through, p.forgotten, int32(p.interval), p.state, p.repaired}
		if now.earliest = p.earliest; catalogs[i] != nil {
			if now.catalog != nil {
				p.editions = append(p.editions, newEdition(r.position, now.catalog, catalogs[i]))
				if now.catalog.renumbered != p.renumbered {
					r.forgotAt = r.position
				}
			}
			now.catalog, r.changes.producers = catalogs[i], append(r.changes.producers, int32(p.Index))
		}
		p.touched, p.recatalog, r.forgotten = false, false, max(r.forgotten, p.forgotten)
		p.expire(r.oldest)
	}
	r.touched = r.touched[:0]
	if extra := len(r.changes.producers) - len(r.producers); extra > len(r.producers) { // By then a full scan is no slower.
		r.changes = changeLog{r.changes.dropped + extra, slices.Clone(r.changes.producers[extra:])}
	}
}

// expire drops what only positions before oldest would need.
func (p *Producer) expire(oldest uint64) {
	for len(p.history) > 1 && p.history[1].position <= oldest {
		p.history = p.history[1:]
	}
	for len(p.editions) > 0 && p.editions[0].replaced <= oldest {
		p.editions[0], p.editions = edition{}, p.editions[1:]
	}
	for len(p.late) > 0 && p.late[0].position <= oldest {
		p.late = p.late[1:]
	}
}

func (r *Roster) at(position uint64) (moment, bool) {
	i, ok := len(r.moments)-1, true
	if i < 0 || r.moments[i].position != position {
		i, ok = slices.BinarySearchFunc(r.moments, position, func(m moment, position uint64) int { return cmp.Compare(m.position, position) })
	}
	if !ok || position < r.oldest {
		return moment{}, false
	}
	return r.moments[i], true
}

// at reports false for a producer that had not yet been heard of.
func (p *published) at(position uint64) (Standing, bool) {
	if p.position <= position {
		return p.Standing, true
	}
	for _, s := range slices.Backward(p.producer.history) {
		if s.position <= position {
			return s, true
		}
	}
	return Standing{}, false
}
