package history

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/roster/moved"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/rawstore/bundle"
)

func TestAReadNeedsNoMoreMemoryForTheRestOfItsDay(t *testing.T) {
	const series, points = 200, 1000
	b := New(Config{Location: t.TempDir()})
	var samples []sample
	for i := range series {
		for at := range int64(points) {
			samples = append(samples, sample{fmt.Sprintf("m%03d", i), at * 1000, rand.Float64()})
		}
	}
	object, err := cargoOf(t, b, samples).Upload(t.Context(), "a.day")
	must(t, err)
	r := Reading{Bucket: b, Owner: Owner{ProducerLabel: "instance", Shards: 1}, Days: (*moved.Days)(nil).With(moved.Day{Date: someDay, Object: object}), Shown: bundle.Always}
	for pattern, want := range map[string]int{"m.*": series, "m.*0": series / 10} {
		ctx := &meter.Context{Context: t.Context(), Meter: meter.Meter{Limit: meter.Cost{Bytes: object.Bytes / 4, Work: 1 << 30}}}
		q := r.Over(storage.NoopQuerier(), int64(someDay), int64(someDay))
		set := q.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchRegexp, "__name__", pattern))
		var read pointReader
		got := 0
		for set.Next() {
			must(t, read.read(set.At()))
			got += read.Len()
		}
		must(t, set.Err())
		must(t, q.Close())
		if got != want || ctx.Meter.Held() != 0 {
			t.Errorf("%s has %d samples, and leaves %d bytes charged", pattern, got, ctx.Meter.Held())
		}
	}
}
