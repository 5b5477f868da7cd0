package roster

import (
	"bytes"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/wire/batch"
)

// Held samples have been acknowledged, so a restart must not lose them, nor change when they are released.
func TestHeldSamplesOutliveACheckpoint(t *testing.T) {
	const start = 1_800_000_000_000
	run := func(restart bool) (saved []int64, checkpoint []byte) {
		r := New("instance")
		for second := range int64(60) {
			r.Begin(r.Position()+1, start+1000*second)
			batches := r.Handovers()
			if replica := map[int64]batch.HAReplica{0: 1, 7: 2}[second%10]; replica == 1 && second <= 20 || replica == 2 && second < 40 {
				b := batch.Batch{Producer: "a", HAReplica: replica}
				b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a"), []promql.FPoint{{T: r.Clock()}}, nil)
				batches = append(batches, b)
			}
			for _, b := range batches {
				var in Intake
				p, _, _ := r.Check(&b)
				r.Sort(&in, p, &b)
				r.Save(&in, func(_ storage.SeriesRef, _ labels.Labels, s *Sample) (storage.SeriesRef, error) {
					saved = append(saved, (s.T-start)/1000)
					return 0, nil
				})
				r.Finish(&in)
			}
			r.Publish()
			if restart {
				var err error
				if r, err = Restore("instance", r.Checkpoint()); err != nil {
					t.Fatal(err)
				}
				r.Publish()
			}
		}
		return saved, r.Checkpoint()
	}
	saved, checkpoint := run(false)
	again, restored := run(true)
	if want := []int64{0, 10, 20, 27, 37}; !slices.Equal(saved, want) || !slices.Equal(again, want) || !bytes.Equal(checkpoint, restored) {
		t.Errorf("saved %v, and %v with restarts; want %v and the same checkpoint", saved, again, want)
	}
}
