package roster

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/wire/batch"
)

// The version before took hours over the first two of these batches, and kept the rest for good.
func TestWhatFormat4LetInReplaysAndIsThenDropped(t *testing.T) {
	r, m := NewUnmended("instance"), NewMirror("instance")
	record := func(after int64, batches ...*batch.Batch) {
		r.Begin(r.Position()+1, max(start, r.Clock())+after)
		for _, b := range batches {
			var in Intake
			if p, _, _ := r.Check(b); p != nil && r.Sort(&in, p, b).Outcome == 0 {
				r.Save(&in, func(storage.SeriesRef, labels.Labels, *Sample) (storage.SeriesRef, error) { return 0, nil })
				r.Finish(&in)
			}
		}
		r.Publish()
		deltas, _ := r.Deltas(nil, m.Position())
		for _, d := range deltas {
			if err := m.Apply(d); err != nil {
				t.Fatal(err)
			}
		}
	}
	add := func(b *batch.Batch, pairs ...string) {
		b.Samples.Add(labels.FromStrings(append(pairs, "__name__", "x", "instance", b.Producer)...), []promql.FPoint{{T: start, F: 1}}, nil)
	}
	long := strings.Repeat("x", 1<<20)
	spans, wide, wordy := &batch.Batch{Producer: "a", Kind: batch.Sequenced, Epoch: 1, Seq: 1}, &batch.Batch{Producer: "b"}, &batch.Batch{Producer: long}
	var pairs []string
	for i := range 20_000 {
		add(spans, "i", fmt.Sprint(i))
		pairs = append(pairs, fmt.Sprint("k", i), "v", fmt.Sprint("l", i), "v", fmt.Sprint("m", i), "v")
	}
	for i := range int64(1_000_000) {
		spans.Lost = append(spans.Lost, batch.Span{From: i, To: i + 1})
	}
	add(wide, pairs...)
	add(wordy)
	for i := range 20 {
		wordy.Metadata = append(wordy.Metadata, batch.Metadata{Metric: fmt.Sprint(i), Help: long})
	}
	record(0, &batch.Batch{Producer: "a", Kind: batch.Open}, spans, wide, wordy)
	r.Mend()
	record(tidyEvery)

	saved := r.Checkpoint()
	restored, err := Restore("instance", saved)
	if err != nil || !bytes.Equal(restored.Checkpoint(), saved) || len(saved) > maxMetadataBytes {
		t.Errorf("the checkpoint has %d MiB, or does not restore: %v", len(saved)>>20, err)
	}
	for _, one := range []*Roster{r, m.Roster()} {
		if c := one.published[2].catalog; len(c.ID) > 200 || len(c.absences) == 0 || len(one.Metadata()) >= 12 {
			t.Errorf("a name has %d bytes and %d absences, beside %d descriptions", len(c.ID), len(c.absences), len(one.Metadata()))
		}
	}
}
