package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/wire/batch"
)

func TestAHistoryGivesBackWhatItWasGiven(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	p, kept := &published{producer: new(Producer)}, []Progress{}
	for range 3000 {
		fields := p.fields()
		fields[rng.IntN(8)] = []int64{batch.Never, batch.Forever, rng.Int64N(32), rng.Int64()}[rng.IntN(4)]
		fields[7] &= 31
		next := progressOf(p.position+1+rng.Uint64N(300), fields)
		p.producer.history.add(&p.Progress, &next)
		kept, p.Progress = append(kept, p.Progress), next
		if rng.IntN(20) == 0 {
			drop := rng.IntN(len(kept) + 1)
			p.producer.history.expire(append(slices.Clip(kept), next)[drop].position)
			kept = kept[drop:]
		}
		got := slices.Collect(p.earlier)
		slices.Reverse(got)
		if !slices.Equal(got, kept) {
			t.Fatalf("got %v, want %v", got, kept)
		}
	}
}

// minute plays one in which a host sends a lasting series and one of a pod. Of two owners, one is under pressure.
func minute(r *Roster, pressure Pressure, host, pod string) {
	for range 30 {
		r.Begin(r.Position()+1, max(start, r.Clock())+2000)
		limits := DefaultLimits()
		limits.Pressure = pressure
		r.Tick(limits, false)
		r.Tick(DefaultLimits(), false)
		push(r, r.Clock(), labels.FromStrings("__name__", "load", "instance", host), labels.FromStrings("__name__", "cpu", "instance", host, "pod", pod))
		r.Publish()
	}
}

func TestUnderPressureChurnLevelsOff(t *testing.T) {
	for pressure, want := range map[Pressure][2]int{PressureNone: {91, 91}, PressureHigh: {15, 30}} {
		r := New("instance")
		for pod := range 90 {
			minute(r, pressure, "a", fmt.Sprint(pod))
		}
		if n := r.producers[0].columns.size; n < want[0] || n > want[1] {
			t.Errorf("at pressure %d the roster has %d series, want from %d to %d", pressure, n, want[0], want[1])
		}
		whole := slices.DeleteFunc(slices.Clone(r.producers[0].undos), func(u catalogUndo) bool { return !u.forgets() })
		if len(whole) > 4 {
			t.Errorf("at pressure %d the roster keeps %d old catalogs", pressure, len(whole))
		}
	}
}

func TestAFullServerRefusesOnlyNewSeriesAndSaysSo(t *testing.T) {
	r := New("instance")
	minute(r, PressureNone, "a", "old")
	minute(r, PressureCritical, "a", "new")
	restored, err := Restore("instance", r.Checkpoint())
	if err != nil || !restored.under(PressureCritical) {
		t.Errorf("a replica that restarts forgets the pressure: %v", err)
	}
	p := r.producers[0]
	if limited := func(a *Absence) bool { return a.Cause == Limited }; p.columns.size != 2 || p.Through != r.clock || !slices.ContainsFunc(p.openRefusals(), limited) {
		t.Errorf("it has %d series, samples until %d ms ago, and absences %v", p.columns.size, r.clock-p.Through, p.absences)
	}
	minute(r, PressureNone, "a", "new")
	if p.columns.size != 3 {
		t.Error("the new series is still refused")
	}
}

func TestASampleIsSavedByItsLabelsOnceItsReferenceHasLapsed(t *testing.T) {
	r, series := New("instance"), labels.FromStrings("__name__", "load", "instance", "a")
	var calls []string
	for i := range int64(3) {
		r.Begin(r.Position()+1, start+i*5000)
		b := batch.Batch{Producer: "a", Kind: batch.Push}
		b.Samples.Add(series, []promql.FPoint{{T: r.Clock(), F: 1}}, nil)
		put := func(ref storage.SeriesRef, l labels.Labels, _ *Sample) (storage.SeriesRef, error) {
			calls = append(calls, fmt.Sprint(ref, labels.Equal(l, series)))
			if ref == 1 {
				return 0, storage.ErrNotFound
			}
			return storage.SeriesRef(i + 1), nil
		}
		if v := admit(r, &b, testStore{put: put}); v.Refused > 0 {
			t.Error(v.Detail)
		}
	}
	if want := []string{"0 true", "1 false", "0 true", "2 false"}; !slices.Equal(calls, want) {
		t.Errorf("the calls were %q, want %q", calls, want)
	}
}

func TestAProducerThatHasLeftKeepsNoPast(t *testing.T) {
	r := New("instance")
	for host := range 40 {
		minute(r, PressureNone, fmt.Sprint(host), "p")
	}
	if p := r.producers[0]; p.history.entries != nil || len(p.undos) > 0 {
		t.Errorf("it has %d bytes of history and %d old catalogs", len(p.history.entries), len(p.undos))
	}
}

// A server that lags reads at earlier positions, in hundreds of scopes.
func TestAllScopesShareAnEarlierCatalog(t *testing.T) {
	r := New("instance")
	minute(r, PressureNone, "a", "old")
	then := r.Position()
	minute(r, PressureNone, "a", "new")
	p := &r.published[0]
	if c := p.catalogAt(then); c == p.catalog || c != p.catalogAt(then) || c.names.Len() != 2 {
		t.Errorf("it has %d series, or is made anew for each reader", c.names.Len())
	}
}
