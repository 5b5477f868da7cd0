package exporter

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb"

	"vouch/internal/promql/engine"
)

func TestAPrometheusKeepsItsOwnSamplesBesideAnExport(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	data, dir := t.TempDir(), t.TempDir()
	// restart lets it compact, and counts the samples of a metric.
	restart := func(metric string, scrapes int) (samples int) {
		options := tsdb.DefaultOptions()
		options.StripeSize = 16
		db, err := tsdb.Open(data, nil, nil, options, nil)
		must(err)
		defer db.Close()
		to := db.Appender(t.Context())
		for i := range int64(scrapes) {
			_, err := to.Append(0, labels.FromStrings("__name__", metric), start-2*hour+i*hour/6, 1)
			must(err)
		}
		must(to.Commit())
		must(db.Compact(t.Context()))
		q, err := db.Querier(math.MinInt64, math.MaxInt64)
		must(err)
		defer q.Close()
		for set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)); set.Next(); {
			samples += len(engine.AppendSamples(promql.Series{}, set.At().Iterator(nil)).Floats)
		}
		return samples
	}
	own := restart("own", 32) // Its blocks then end two hours into the export, and the rest is in its log.

	p, job := newPretence(), hourly()
	p.state.Taken, p.state.Watermark, job.BlockLength = start+3*hour+hour/6, start+4*hour, 24*time.Hour
	result, err := run(t.Context(), p, dir, job)
	must(err)
	must(os.RemoveAll(filepath.Join(dir, notesName)))
	must(os.CopyFS(data, os.DirFS(dir)))
	for range 2 { // The first start merges the blocks that overlap.
		if got := restart("own", 0); got != own || own != 32 {
			t.Fatalf("it had %d samples of its own, and has %d", own, got)
		}
	}
	if got := restart("x", 0); got != result.Samples {
		t.Errorf("it has %d of %d exported samples", got, result.Samples)
	}
}
