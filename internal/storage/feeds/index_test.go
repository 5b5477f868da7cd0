package feeds

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
)

// An indexedFleet is producers whose series a test sets.
type indexedFleet struct {
	*testing.T
	*Feeds
	sets []shape.Set
}

// newIndexedFleet has producers without series, as collectors are once they have opened their streams.
func newIndexedFleet(t *testing.T, size int) *indexedFleet {
	f, pool := &indexedFleet{T: t, Feeds: New(Config{ProducerLabel: "instance"}, 1, 0)}, new(shape.Pool)
	for i := range size {
		f.sets = append(f.sets, shape.NewSet(pool))
		f.roster.producers = append(f.roster.producers, &producer{index: int32(i)})
		f.add(i)
	}
	return f
}

func (f *indexedFleet) add(producer int, series ...labels.Labels) {
	set, p := &f.sets[producer], f.roster.producers[producer]
	for _, s := range series {
		if _, known := set.Find(s); !known {
			set.Add(s)
		}
	}
	set.Share()
	p.catalog.Store(&catalog{names: set.List, forgotten: batch.Never})
	f.roster.noteChange(p)
}

func (f *indexedFleet) open(selector string) *Input {
	return f.OpenInput(plan.Build(1, []plan.Query{{Expr: "sum(" + selector + ")"}}, "instance", nil).Entries[0].View)
}

// check holds an input's feeders to a look at every series.
func (f *indexedFleet) check(in *Input) {
	f.Helper()
	var want []Feeder
	for i, set := range f.sets {
		selected := slices.DeleteFunc(set.All(), func(l labels.Labels) bool { return !engine.Matches(in.view.Selectors()[0], l) })
		if len(selected) > 0 {
			want = append(want, Feeder{int32(i), int32(len(selected))})
		}
	}
	if got, err := f.Feeders(in, 0); err != nil || !slices.Equal(got, want) {
		f.Fatalf("%s is fed by %v, and not by %v; the error is %v", in.view.Selectors(), got, want, err)
	}
}

func TestFindingAViewsProducersCostsWhatItFinds(t *testing.T) {
	const hosts, depots = 200, 20
	for _, order := range []string{"series first", "collectors first", "views first", "one series lacks the labels"} {
		t.Run(order, func(t *testing.T) {
			f := newIndexedFleet(t, hosts)
			var inputs []*Input
			declare := func(format string) {
				for depot := range depots {
					inputs = append(inputs, f.open(fmt.Sprintf(format, depot)))
				}
			}
			declare(`load{depot="d%d"}`)
			declare(`load{pod="p%d-1"}`)
			switch order {
			case "collectors first":
				f.check(f.open(`up{depot="d0"}`))
			case "views first":
				for _, in := range inputs {
					f.check(in)
				}
			}
			for i := range hosts {
				for pod := range 3 {
					f.add(i, labels.FromStrings("__name__", "load", "instance", fmt.Sprint(i), "depot", fmt.Sprint("d", i%depots), "pod", fmt.Sprintf("p%d-%d", i%depots, pod)))
				}
				if order == "one series lacks the labels" {
					f.add(i, labels.FromStrings("__name__", "up", "instance", fmt.Sprint(i)))
				}
			}
			declare(`load{pod=~"p%d-.*"}`)
			for _, in := range inputs {
				f.check(in)
			}
			if tried, fed := f.Searches(); fed != 3*hosts || tried > fed+hosts/depots {
				t.Errorf("%d producers were tried, and %d fed", tried, fed)
			}
			if common := f.index.lists[0].common; !labels.Equal(common, f.sets[0].Common()) {
				t.Errorf("a producer's common labels are %s", common)
			}
		})
	}
}

func TestTheIndexMissesNoProducer(t *testing.T) {
	const producers = 12
	rng, f := rand.New(rand.NewPCG(1, 0)), newIndexedFleet(t, producers)
	value := func(among int) string { return []string{"", fmt.Sprint(rng.IntN(among))}[min(1, rng.IntN(8))] }
	var inputs []*Input
	for range 600 {
		i := rng.IntN(producers)
		if rng.IntN(10) == 0 {
			keep := rng.IntN(3)
			f.sets[i] = f.sets[i].Without(func(place int) bool { return place >= keep })
		}
		series := make([]labels.Labels, []int{1, 3, 200}[rng.IntN(2+i/(producers-2))]) // The last two have more than mostValues.
		for n := range series {
			series[n] = labels.NewBuilder(labels.FromStrings("__name__", "x", "instance", fmt.Sprint(i))).Set("zone", value(1+i%3)).Set("pod", value(900)).Labels()
		}
		f.add(i, series...)
		f.roster.producers[i].series = nil // Without raw samples to say what has ended, each change begins a lineage.
		if old := f.index.lists; i < len(old) && f.sets[i].Extends(old[i].names) {
			f.roster.producers[i].series = old[i]
		}
		matchers := []string{`zone="%s"`, `zone!="%s"`, `pod="%s"`, `pod=~"%s|7"`, `pod=~"%s.+"`, `pod!~"%s.?"`, `pod=~"%s.*",zone="1"`}
		inputs = append(inputs, f.open("x{"+fmt.Sprintf(matchers[rng.IntN(len(matchers))], value([]int{3, 900}[rng.IntN(2)]))+"}"))
		f.check(inputs[len(inputs)-1])
		f.check(inputs[rng.IntN(len(inputs))])
	}
}
