// Package rostertest drives real rosters, with no samples behind them, through all that can befall a fleet.
package rostertest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/roster"
	"vouch/internal/wire/batch"
)

// Start is when a fleet begins, and Interval is between a host's samples.
const Start, Interval = 1_800_000_000_000, 10_000

// Push saves one sample of each series, which are all of one producer. It is not published yet.
func Push(r *roster.Roster, t int64, series []labels.Labels, values func(labels.Labels) float64) {
	b := batch.Batch{Producer: series[0].Get("instance"), Kind: batch.Push}
	for _, l := range series {
		b.Samples.Add(l, []promql.FPoint{{T: t, F: values(l)}}, nil)
	}
	Admit(r, &b)
}

// Admit gives a batch to a roster, with a store that keeps nothing.
func Admit(r *roster.Roster, b *batch.Batch) {
	r.Attach(NoStore{}, nil)
	r.Admit(b)
}

// NoStore is a roster.Store that keeps nothing.
type NoStore struct{}

// Put implements roster.Store.
func (NoStore) Put(storage.SeriesRef, labels.Labels, *roster.Sample) (storage.SeriesRef, error) {
	return 0, nil
}

// Read implements roster.Store.
func (NoStore) Read(names shape.List, _ []storage.SeriesRef, _ []int64, _ int64) ([]promql.Series, error) {
	return make([]promql.Series, names.Len()), nil
}

// DeleteSamples implements roster.Store.
func (NoStore) DeleteSamples([]labels.Labels, []int64) error { return nil }

// One is the value of a healthy series.
func One(labels.Labels) float64 { return 1 }

// A Fleet has the metrics up, x by code, and y. Its hosts are in the depots d0 to d2.
type Fleet struct {
	Rosters []*roster.Roster
	Now     int64

	rng    *rand.Rand
	limits roster.Limits
	hosts  []*host
	born   int
}

type host struct {
	series       []labels.Labels
	next, delay  int64 // the time of its next sample, and how long that takes to arrive
	trouble      trouble
	troubleUntil int64
}

type trouble int

const (
	cutOff  trouble = iota // and sends its backlog afterwards
	lossy                  // and does not
	halved                 // some of its series stop
	failing                // its scrapes do
	flooding
	troubles
)

// New returns a fleet that has sent nothing yet. Its limits are short, so that much happens in a few minutes.
func New(rng *rand.Rand, shards, hosts int) *Fleet {
	f := &Fleet{Now: Start, rng: rng, limits: roster.DefaultLimits()}
	f.limits.Down = 90 * time.Second
	f.limits.Retire = 3 * time.Minute
	f.limits.Late = 2 * time.Minute
	f.limits.MaxSeries = 8
	if rng.IntN(2) == 0 {
		f.limits.Wait = 15 * time.Second
	}
	for range shards {
		f.Rosters = append(f.Rosters, roster.New("instance"))
	}
	for range hosts {
		f.hosts = append(f.hosts, f.newHost(fmt.Sprint("d", rng.IntN(3))))
	}
	return f
}

func (f *Fleet) newHost(depot string) *host {
	f.born++
	id := fmt.Sprint([]string{"h", "h-with-a-name-", "h-with-a-far-longer-name-"}[f.born/2%3], f.born)
	h := &host{next: f.Now + f.rng.Int64N(Interval)}
	if f.rng.IntN(10) == 0 {
		h.delay = f.rng.Int64N(40_000)
	}
	for i, kind := range [][]string{{"up"}, {"x", "code", "200"}, {"x", "code", "500"}, {"y"}} {
		if i < 2 || f.rng.IntN(4) > 0 {
			h.series = append(h.series, labels.FromStrings(append([]string{"instance", id, "depot", depot, "__name__"}, kind...)...))
		}
	}
	for full := f.rng.IntN(4) == 0; full && len(h.series) < f.limits.MaxSeries; {
		h.series = append(h.series, labels.NewBuilder(h.series[0]).Set("__name__", fmt.Sprint("filler", len(h.series))).Labels())
	}
	return h
}

// Step lets up to two seconds pass, and publishes them. A host gets into trouble once in so many steps.
func (f *Fleet) Step(calm int) {
	f.Now += 1 + f.rng.Int64N(2400)
	for _, r := range f.Rosters {
		r.Begin(r.Position()+1, f.Now)
		r.Tick(f.limits, false)
	}
	for i, h := range f.hosts {
		if f.rng.IntN(calm) == 0 {
			f.harm(i)
		}
		for ; h.next+h.delay <= f.Now && (h.trouble != cutOff || f.Now > h.troubleUntil); h.next += Interval {
			f.send(h)
		}
	}
	for _, r := range f.Rosters {
		r.Publish()
	}
}

func (f *Fleet) rosterOf(h *host) *roster.Roster {
	return f.Rosters[batch.ShardOf(h.series[0].Get("instance"), len(f.Rosters))]
}

func (f *Fleet) harm(i int) {
	h := f.hosts[i]
	switch f.rng.IntN(16) {
	case 0:
		h.trouble, h.troubleUntil = flooding, f.Now+f.rng.Int64N(2)
		f.send(h)
		Admit(f.rosterOf(h), &batch.Batch{Producer: h.series[0].Get("instance"), Kind: batch.Retire})
		fallthrough
	case 1, 2:
		f.hosts[i] = f.newHost(h.series[0].Get("depot"))
	case 3:
		h.series[1] = labels.NewBuilder(h.series[1]).Set("code", fmt.Sprint(200+f.rng.IntN(3))).Labels()
	case 4:
		Push(f.rosterOf(h), h.next-Interval*(2+f.rng.Int64N(5)), h.series, One)
	case 5: // It is early, which takes its seal back.
		h.next -= Interval * 9 / 10
	case 6:
		for _, other := range f.hosts {
			if other.trouble == cutOff && other.next < f.Now { // A trickle gets through.
				Push(f.rosterOf(other), other.next, other.series[:1], One)
			}
		}
	case 7:
		if all := f.rosterOf(h).Producers(); len(all) > 0 {
			all[f.rng.IntN(len(all))].SetRepaired(f.rng.IntN(2) == 0)
		}
	default:
		h.trouble, h.troubleUntil = trouble(f.rng.IntN(int(troubles))), f.Now+f.rng.Int64N(120_000)
	}
}

func (f *Fleet) send(h *host) {
	series := h.series
	values := One
	switch {
	case f.Now > h.troubleUntil:
	case h.trouble == lossy:
		return
	case h.trouble == halved:
		series = series[:len(series)/2]
	case h.trouble == failing:
		values = func(l labels.Labels) float64 {
			if l.Get("__name__") == "up" {
				return 0
			}
			return math.Float64frombits(value.StaleNaN)
		}
	case h.trouble == flooding:
		for i := range f.limits.MaxSeries {
			series = append(slices.Clip(series), labels.NewBuilder(series[1]).Set("__name__", []string{"x", "y", "z"}[i/3]).Set("code", fmt.Sprint(i)).Labels())
		}
	}
	Push(f.rosterOf(h), h.next, series, values)
}

// Minute plays one in which a host sends a lasting series and one of a pod. Of two owners, one is under pressure.
func Minute(r *roster.Roster, pressure roster.Pressure, host, pod string) {
	for range 30 {
		r.Begin(r.Position()+1, max(Start, r.Clock())+2000)
		limits := roster.DefaultLimits()
		limits.Pressure = pressure
		r.Tick(limits, false)
		r.Tick(roster.DefaultLimits(), false)
		PushDescribed(r, r.Clock(), labels.FromStrings("__name__", "load", "instance", host), labels.FromStrings("__name__", "cpu", "instance", host, "pod", pod))
		r.Publish()
	}
}

// PushDescribed gives a roster a 1 for each of one host's series, and a description of the first.
func PushDescribed(r *roster.Roster, t int64, series ...labels.Labels) {
	b := batch.Batch{Producer: series[0].Get("instance"), Kind: batch.Push, Metadata: []batch.Metadata{{Metric: series[0].Get("__name__")}}}
	for _, l := range series {
		b.Samples.Add(l, []promql.FPoint{{T: t, F: 1}}, nil)
	}
	Admit(r, &b)
}
