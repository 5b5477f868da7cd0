package promapi

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/sched/meter"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
)

const (
	// activeFor is how long a series counts after its last sample, which is as long as a query would see it.
	activeFor = 5 * time.Minute
	// valueBytes is what a map takes for each distinct value, besides its text.
	valueBytes = 64
	// hashBytes is what a set takes for each hash.
	hashBytes = 24
)

// Cardinality is the data of /api/v1/status/cardinality. Its size does not grow with the fleet's.
type Cardinality struct {
	Series        Counted   `json:"series"`
	ProducerLabel string    `json:"producer_label"`
	Metrics       []Counted `json:"metrics"`   // in series
	Producers     []Counted `json:"producers"` // likewise
	Labels        []Counted `json:"labels"`    // in distinct values
}

// Counted is how many there are of something, and how many there were `since` ago.
type Counted struct {
	Name   string `json:"name"`
	Now    int    `json:"now"`
	Before int    `json:"before"`
}

// A labelCounts counts the series of one moment by each value of each label.
type labelCounts struct {
	series int
	values map[string]map[string]*int

	// only, unless nil, names the labels that are in values. The rest have just their values' hashes, since one that leaks may have a million long ones.
	only   []string
	hashes map[string]map[uint64]struct{}
}

var valueSeed = maphash.MakeSeed()

func countLabels(ctx context.Context, b *dispatch.Backend, matchers []*labels.Matcher, at time.Time, only ...string) (labelCounts, error) {
	c := labelCounts{values: map[string]map[string]*int{}, only: only, hashes: map[string]map[uint64]struct{}{}}
	span := storage.SelectHints{Start: at.Add(-activeFor).UnixMilli(), End: at.UnixMilli(), Func: "series"}
	err := eachSeries(ctx, b.Engine, matchers, span, false, func(s storage.Series) error {
		if added := c.add(s.Labels()); added > 0 {
			return meter.Charge(ctx, meter.Cost{Bytes: added})
		}
		return nil
	})
	return c, err
}

// add returns how much memory it has taken.
func (c *labelCounts) add(series labels.Labels) (bytes int64) {
	c.series++
	series.Range(func(l labels.Label) {
		if c.only != nil && !slices.Contains(c.only, l.Name) {
			bytes += c.addHash(l)
			return
		}
		if c.values[l.Name] == nil {
			c.values[strings.Clone(l.Name)], bytes = map[string]*int{}, bytes+8*valueBytes
		}
		values := c.values[l.Name]
		if values[l.Value] == nil {
			values[strings.Clone(l.Value)], bytes = new(int), bytes+valueBytes+int64(len(l.Value))
		}
		*values[l.Value]++
	})
	return bytes
}

func (c *labelCounts) addHash(l labels.Label) (bytes int64) {
	if c.hashes[l.Name] == nil {
		c.hashes[strings.Clone(l.Name)], bytes = map[uint64]struct{}{}, 8*valueBytes
	}
	hashes := c.hashes[l.Name]
	had := len(hashes)
	hashes[maphash.String(valueSeed, l.Value)] = struct{}{}
	return bytes + int64(len(hashes)-had)*hashBytes
}

func compareCounts[T any](now, before map[string]T, count func(T) int) (all []Counted) {
	for name, v := range now {
		c := Counted{Name: name, Now: count(v)}
		if old, ok := before[name]; ok {
			c.Before = count(old)
		}
		all = append(all, c)
	}
	return all
}

func (a *handler) cardinality(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	since := call.Param(&p, "since", time.Hour, apiv1.ParseDuration)
	limit := call.PageSize(&p)
	byGrowth := call.Choice(&p, "order", "size", "size", "growth") == "growth"
	if p.Err != nil {
		return p.Err
	}
	matchers, err := call.ParseMatch(ctx, cmp.Or(p.Get("match"), `{__name__!=""}`))
	if err != nil {
		return err
	}
	label := a.Node.Status().ProducerLabel
	now, err := countLabels(ctx, b, matchers, a.Clock.Now(), model.MetricNameLabel, label)
	if err != nil {
		return err
	}
	before, err := countLabels(ctx, b, matchers, a.Clock.Now().Add(-since), model.MetricNameLabel, label)
	if err != nil {
		return err
	}
	top := func(all []Counted) []Counted {
		slices.SortFunc(all, func(a, b Counted) int {
			if byGrowth && a.Now-a.Before != b.Now-b.Before {
				return cmp.Compare(b.Now-b.Before, a.Now-a.Before)
			}
			return cmp.Or(cmp.Compare(b.Now, a.Now), cmp.Compare(a.Name, b.Name))
		})
		return call.Page(all, 0, limit)
	}
	seriesBy := func(label string) []Counted {
		return top(compareCounts(now.values[label], before.values[label], func(n *int) int { return *n }))
	}
	return c.SendData(Cardinality{
		Series: Counted{Now: now.series, Before: before.series}, ProducerLabel: label,
		Metrics: seriesBy(model.MetricNameLabel), Producers: seriesBy(label),
		Labels: top(slices.Concat(
			compareCounts(now.values, before.values, func(values map[string]*int) int { return len(values) }),
			compareCounts(now.hashes, before.hashes, func(hashes map[uint64]struct{}) int { return len(hashes) }))),
	})
}
