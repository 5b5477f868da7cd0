// Package pairs plays two replicas that scrape one target, while either is cut off or the log pauses.
package pairs

import (
	"math"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

const start = 1_800_000_000_000

// A scrape is one replica's reading of a target with one gauge, whose value is the scrape's time. Times are in milliseconds.
type scrape struct {
	replica batch.HAReplica
	t       int64
	failed  bool
	marks   bool // the scrape before it succeeded
}

func named(metric string) labels.Labels {
	return labels.FromStrings("__name__", metric, "instance", "t", "job", "j")
}

func push(rig *querytest.Rig, scrapes ...scrape) {
	var up, count, gauge []promql.FPoint
	for _, s := range scrapes {
		ok := 0.0
		switch {
		case !s.failed:
			ok, gauge = 1, append(gauge, promql.FPoint{T: start + s.t, F: float64(s.t)})
		case s.marks:
			gauge = append(gauge, promql.FPoint{T: start + s.t, F: math.Float64frombits(value.StaleNaN)})
		}
		up, count = append(up, promql.FPoint{T: start + s.t, F: ok}), append(count, promql.FPoint{T: start + s.t, F: ok})
	}
	b := batch.Batch{}
	b.Producer, b.HAReplica = "t", scrapes[0].replica
	if gauge != nil {
		b.Samples.Add(named("g"), gauge, nil)
	}
	b.Samples.Add(named("scrape_samples_post_metric_relabeling"), count, nil)
	b.Samples.Add(named("up"), up, nil)
	rig.Send(&b)
}

// window is that of a view, in milliseconds.
const window = 60_000

// A view is the answer to g[60s] now.
type view struct {
	now, watermark int64
	times          []int64
	clean          bool
}

func look(rig *querytest.Rig) view {
	a, err := rig.Ask("g[60s]", querytest.At(rig.Now()), func(r *query.Request) {
		r.Source, r.MinCoverage, r.MaxStaleness, r.Quiet = certificate.Exact, 0, time.Hour, true
	})
	if err != nil {
		panic(err)
	}
	v := view{now: rig.Now() - start, watermark: min(rig.Now(), int64(math.Round(a.Certificate.Watermark*1000))) - start}
	v.clean = a.Certificate.Producers.AbsentCount == 0 && len(a.Warnings) == 0
	for _, s := range a.Value.(promql.Matrix) {
		for _, p := range s.Floats {
			v.times = append(v.times, p.T-start)
		}
	}
	return v
}
