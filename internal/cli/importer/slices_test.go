package importer

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func TestHoursInOneSliceAreNamedAsInTheShortest(t *testing.T) {
	const steps = 500
	for seed := range *histories / 5 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := drawHistory(t, rand.New(rand.NewPCG(seed, 0)), steps)
			pushed := querytest.Between(h.all, began+(steps-5*int64(seed%2))*step, batch.Forever)
			short, long := movedInSlices(t, shortestSlice, h.all, pushed), movedInSlices(t, longestSlice, h.all, pushed)
			h.check(long, false)
			for i := range randomSeries * steps {
				if named := long.names(i/steps, i%steps); named != short.names(i/steps, i%steps) {
					t.Errorf("series %d at step %d: named is %t", i/steps, i%steps, named)
				}
			}
		})
	}
}

// One series has two days. For an hour in the middle, its producer has 3,000 more.
func TestSlicesAreAsLongAsOneBatchHasRoomFor(t *testing.T) {
	p := newPrometheus(t)
	defer p.Close()
	appender, want := p.Appender(t.Context()), 0
	for at := int64(0); at < 48*hour; at += minute {
		series := 1
		if at/hour == 24 {
			series += 3000
		}
		for i := range series {
			_, err := appender.Append(0, labels.FromStrings("__name__", "m", "i", fmt.Sprint(i), "instance", "h"), at, 1)
			check(t, err)
			want++
		}
	}
	check(t, appender.Commit())
	got, count, start := 0, 0, int64(0)
	check(t, newReader(p, Job{}, "instance").each(t.Context(), start, 48*hour, func(s *slice) error {
		if s.size > batchSamples && !isShortest(start, s.end) {
			t.Errorf("the slice from %d to %d has %d samples", start, s.end, s.size)
		}
		got += s.size
		count++
		start = s.end + 1
		return nil
	}))
	if got != want || count > 30 {
		t.Errorf("%d of %d samples came, in %d slices", got, want, count)
	}
}
