package importer

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func TestABacklogAwaitsNoSeriesOfAnImportThatEndedLongBefore(t *testing.T) {
	const turns = 40
	scrapes := func(from int64, turns int, metrics ...string) (s batch.Samples) {
		for _, metric := range metrics {
			var points []promql.FPoint
			for n := range int64(turns) {
				points = append(points, promql.FPoint{T: from + n*step, F: 1})
			}
			s.Add(labels.FromStrings("__name__", metric, "instance", "h", "job", "node"), points, nil)
		}
		return s
	}
	rig := querytest.New(t, 1, querytest.Epoch+6*hour)
	send := func(b batch.Batch) {
		b.Producer = "h"
		if v := rig.Send(&b); v.Outcome != batch.Saved || v.Refused > 0 {
			t.Fatalf("a batch has the verdict %+v", v)
		}
	}
	send(batch.Batch{Imported: true, Samples: scrapes(querytest.Epoch, turns, "gone", "m", "up")})
	rig.Advance(2 * time.Second)
	from := rig.Now() - turns*step
	for n := int64(0); n < turns; n += 4 {
		send(batch.Batch{Samples: scrapes(from+n*step, 4, "m", "up")})
	}
	answer, err := rig.Ask("m[1h]", querytest.At(from+29*step), querytest.MinCoverage(0))
	check(t, err)
	if got := engine.ToMatrix(answer.Value); len(got) != 1 || len(got[0].Floats) != 30 {
		t.Errorf("the answer is %v", got)
	}
}
