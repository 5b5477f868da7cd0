package importer

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func TestALeftOutSeriesIsShownBesideALongerOneOfTheImport(t *testing.T) {
	pushed := []promql.Series{upFor(64), sawtooth(64, 0, onTurn, "mem", "pod", "p", "container", "c")}
	all := append(slices.Clone(pushed), sawtooth(64, 0, onTurn, "mem", "pod", "p"))
	movedInSlices(t, shortestSlice, all, pushed).expectShown(all)
}

// Allocations stand for the work, since they do not depend on the machine.
func TestFillingIsNoMoreWorkForSeriesThatShareAMetric(t *testing.T) {
	work := func(metrics int) float64 {
		all := []promql.Series{upFor(4)}
		pushed := []promql.Series{upFor(8)}
		for pod := range 3000 {
			name := []string{fmt.Sprint("info", pod/2%metrics), "pod", fmt.Sprint(pod)}
			all = append(all, sawtooth(4, 0, onTurn, name...))
			if pod%2 == 0 {
				pushed = append(pushed, sawtooth(8, 0, onTurn, name...))
			}
		}
		return testing.AllocsPerRun(1, func() { moved(t, all, pushed) })
	}
	if one, many := work(1), work(100); one > 2*many {
		t.Errorf("it allocates %g times for one metric, and %g for many", one, many)
	}
}

func TestASecondImportOfASlowTargetIsRefused(t *testing.T) {
	const interval = 10 * 60_000
	m := querytest.New(t, 1, began+30*interval)
	for _, phase := range []int64{0, interval / 3} {
		source := memorySource{sawtooth(20, 0, func(turn int64) int64 { return began + turn*interval + phase }, "queue")}
		r, refused := newReader(source, Job{From: began, To: m.Now()}, querytest.Label), 0
		check(t, r.each(t.Context(), began, m.Now(), func(s *slice) error {
			r.length = shortestSlice
			if s.producers["h"] == nil {
				return nil
			}
			var b batch.Batch
			err := b.Decode(s.producers["h"].whole())
			refused += int(m.Send(&b).Refused)
			return err
		}))
		if phase == 0 && refused > 0 || phase > 0 && refused < 19 { // Its last is after the first import's.
			t.Errorf("%d samples of the phase %d are refused", refused, phase)
		}
	}
}
