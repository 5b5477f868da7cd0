package roster

import (
	"cmp"
	"slices"

	"vouch/internal/storage/roster/absence"
)

// An overview sums up a catalog's series. Every aggregation asks the same few questions each time that one of its
// producers changes, and the overview answers most of them without a pass over the series.
type overview struct {
	active    absence.Set
	lastBegan int64          // the latest time at which a series began after its producer, or came back; 0 if none has
	lastEnded int64          // the newest sample of the series that have ended; 0 if none has
	metrics   []metricPlaces // by hash
}

// metricPlaces bound those of a metric's series in a catalog. They mostly come together.
type metricPlaces struct {
	metric     uint32
	first, end int32
}

// placesOf returns the stretch of the catalog in which all of a metric's series are.
func (c *Catalog) placesOf(metric uint32) (first, end int) {
	o := c.Base().overview()
	byHash := func(m metricPlaces, metric uint32) int { return cmp.Compare(m.metric, metric) }
	if i, found := slices.BinarySearchFunc(o.metrics, metric, byHash); found {
		return int(o.metrics[i].first), int(o.metrics[i].end)
	}
	return 0, 0
}

func placeMetrics(entries []catalogEntry) []metricPlaces {
	var runs []metricPlaces
	for i, e := range entries {
		if i == 0 || e.metric != entries[i-1].metric {
			runs = append(runs, metricPlaces{metric: e.metric, first: int32(i)})
		}
		runs[len(runs)-1].end = int32(i + 1)
	}
	slices.SortFunc(runs, func(a, b metricPlaces) int {
		return cmp.Or(cmp.Compare(a.metric, b.metric), cmp.Compare(a.first, b.first))
	})
	joined := runs[:0]
	for _, run := range runs {
		if last := len(joined) - 1; last >= 0 && joined[last].metric == run.metric {
			joined[last].end = run.end
		} else {
			joined = append(joined, run)
		}
	}
	return slices.Clone(joined)
}

func (c *Catalog) overview() *overview {
	if known := c.overviewed.Load(); known != nil {
		return known
	}
	o := new(overview)
	for i, e := range c.entries {
		if e.active() {
			o.active.Add(int32(i))
		}
		o.lastBegan = max(o.lastBegan, e.lastStart())
		o.lastEnded = max(o.lastEnded, int64(e.ended)*1000)
	}
	o.metrics = placeMetrics(c.entries)
	c.overviewed.Store(o)
	return o
}

// lastStart returns when a series began or last came back, or 0 if it has been there since its producer began.
func (e catalogEntry) lastStart() int64 { return max(e.first(), int64(e.pause.back)*1000) }

// LacksAll reports whether an absence is about all the catalog's active series, and no others.
func (c *Catalog) LacksAll(a *Absence) bool {
	return a.Unlisted == nil && slices.Equal(a.Series, c.Base().overview().active)
}

// concernsEveryScope reports whether whoever selects one of the catalog's series selects one of an absence's.
func (c *Catalog) concernsEveryScope(a *Absence) bool {
	return c.Base().overview().lastEnded == 0 && c.LacksAll(a)
}
