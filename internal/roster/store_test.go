package roster

import (
	"cmp"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

const start = 1_800_000_000_000

func push(r *Roster, t int64, series ...labels.Labels) {
	b := batch.Batch{Producer: series[0].Get("instance"), Kind: batch.Push, Metadata: []batch.Metadata{{Metric: series[0].Get("__name__")}}}
	for _, l := range series {
		b.Samples.Add(l, []promql.FPoint{{T: t, F: 1}}, nil)
	}
	admit(r, &b, testStore{})
}

// A testStore keeps and has nothing, but for what its functions do.
type testStore struct {
	put    func(storage.SeriesRef, labels.Labels, *Sample) (storage.SeriesRef, error)
	saved  func(labels.Labels) []promql.FPoint
	remove func(labels.Labels, int64)
}

func (s testStore) Put(ref storage.SeriesRef, l labels.Labels, sample *Sample) (storage.SeriesRef, error) {
	if s.put == nil {
		return 0, nil
	}
	return s.put(ref, l, sample)
}

func (s testStore) Read(names shape.List, _ []storage.SeriesRef, after []int64, through int64) ([]promql.Series, error) {
	found := make([]promql.Series, names.Len())
	for i := 0; s.saved != nil && i < len(found); i++ {
		found[i].Floats = slices.DeleteFunc(slices.Clone(s.saved(names.At(i))), func(f promql.FPoint) bool { return f.T <= after[i] || f.T > through })
		slices.SortFunc(found[i].Floats, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
	}
	return found, nil
}

func (s testStore) DeleteSamples(series []labels.Labels, times []int64) error {
	for i := 0; s.remove != nil && i < len(series); i++ {
		s.remove(series[i], times[i])
	}
	return nil
}

func admit(r *Roster, b *batch.Batch, store testStore) batch.Verdict {
	r.Attach(store, nil)
	_, v, _ := r.Admit(b)
	return v
}

func follow(t testing.TB, m *rosterview.Mirror, r *Roster) {
	deltas, _ := r.View().Deltas(nil, m.Position())
	for _, d := range deltas {
		if err := m.Apply(d); err != nil {
			t.Fatal(err)
		}
	}
}
