package roster

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/wire/batch"
)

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
