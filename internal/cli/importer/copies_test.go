package importer

import (
	"fmt"
	"log/slog"
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
)

func TestReplicasBlocksAreRefusedIfAnyScrapeWouldCountTwice(t *testing.T) {
	// A replica has read a counter at some turns, less every so many.
	type replica struct{ from, to, late, behind, lacksEach int64 }
	for name, c := range map[string]struct {
		interval  int64
		replicas  []replica
		isRefused bool
	}{
		"copies":                           {15_000, []replica{{to: 100}, {to: 100}, {to: 100}}, false},
		"copies that have missed requests": {15_000, []replica{{to: 100, lacksEach: 7}, {to: 100, lacksEach: 5}, {from: 40, to: 120}}, false},
		"a reset at a move":                {15_000, []replica{{to: 50}, {from: 50, to: 100, behind: 500}}, false},
		"a handover":                       {15_000, []replica{{to: 50}, {from: 50, to: 100, late: 7000}}, false},
		"a handover with one scrape twice": {15_000, []replica{{to: 50}, {from: 49, to: 100, late: 7000}}, true},
		"a handover out of order":          {15_000, []replica{{to: 50}, {from: 49, to: 100, late: 9000, behind: 11}}, true},
		"a rolling update":                 {15_000, []replica{{to: 50}, {from: 42, to: 100, late: 7000}}, true},
		"a slow pair":                      {10 * minute, []replica{{to: 12}, {to: 12, late: 4 * minute}}, true},
		"two values at one time":           {15_000, []replica{{to: 50}, {from: 49, to: 100, behind: 1}}, true},
		"a third that meets the first":     {15_000, []replica{{to: 30}, {from: 60, to: 90}, {from: 28, to: 50, late: 3000}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			all := new(Source)
			for i, r := range c.replicas {
				shared := promql.Series{Metric: labels.FromStrings("__name__", "requests_total", "instance", "db")}
				for k := r.from; k < r.to; k++ {
					at := k*c.interval + r.late
					if r.lacksEach == 0 || k%r.lacksEach != 0 {
						shared.Floats = append(shared.Floats, promql.FPoint{T: at, F: float64(1000 + at/1000 - r.behind)})
					}
				}
				series := []storage.Series{promql.NewStorageSeries(shared)}
				for n := range 1000 {
					series = append(series, promql.NewStorageSeries(promql.Series{Metric: labels.FromStrings("__name__", "m", "instance", fmt.Sprint(i, "-", n)), Floats: shared.Floats[:1]}))
				}
				dir := t.TempDir()
				_, err := tsdb.CreateBlock(series, dir, 24*hour, slog.New(slog.DiscardHandler))
				check(t, err)
				one, err := Open(dir)
				check(t, err)
				defer one.Close()
				one.blocks[0].thanos = labels.FromStrings("replica", fmt.Sprint(i))
				all.blocks = append(all.blocks, one.blocks[0])
			}
			if err := CheckCopies(t.Context(), all, Job{To: math.MaxInt64}); (err != nil) != c.isRefused || (err != nil && !strings.Contains(err.Error(), "count twice")) {
				t.Errorf("the check gives %v", err)
			}
		})
	}
}
