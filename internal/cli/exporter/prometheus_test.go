package exporter

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb"

	"vouch/internal/promql/engine"
	"vouch/tools/testkit"
)

// A prometheus is a data folder. It scrapes every ten minutes from two hours before the start, where a range of six hours begins.
type prometheus struct {
	*testing.T
	data string
}

func (p prometheus) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

// restart lets it compact as version 2 does, and counts the samples of a metric.
func (p prometheus) restart(metric string, scrapes int) (samples int) {
	options := tsdb.DefaultOptions()
	options.StripeSize, options.MaxBlockDuration = 16, 36*hour
	db, err := tsdb.Open(p.data, nil, nil, options, nil)
	p.must(err)
	defer p.dropHintsOfMerged()
	defer db.Close()
	to := db.Appender(p.Context())
	for i := range int64(scrapes) {
		_, err := to.Append(0, labels.FromStrings("__name__", metric), start-2*hour+i*hour/6, 1)
		p.must(err)
	}
	p.must(to.Commit())
	p.must(db.Compact(p.Context()))
	q, err := db.Querier(math.MinInt64, math.MaxInt64)
	p.must(err)
	defer q.Close()
	for set := q.Select(p.Context(), true, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)); set.Next(); {
		samples += len(engine.AppendSamples(promql.Series{}, set.At().Iterator(nil)).Floats)
	}
	return samples
}

func (p prometheus) dropHintsOfMerged() {
	files, _ := filepath.Glob(filepath.Join(p.data, "*", "meta.json"))
	for _, file := range files {
		meta, err := readJSON[tsdb.BlockMeta](file)
		p.must(err)
		if meta.Compaction.Level > 1 {
			meta.Compaction.Hints = nil
			p.must(writeJSON(file, meta))
		}
	}
}

// take gives it an export of three hours that begin later than the start, and returns how many samples that has.
func (p prometheus) take(later int64, blockLength time.Duration) int {
	from, job, dir := newPretence(), hourly(), p.TempDir()
	from.later, job.BlockLength = later, blockLength
	from.state.Taken, from.state.Watermark = start+later+3*hour-hour/6, start+later+4*hour
	result, err := run(p.Context(), from, dir, job)
	p.must(err)
	p.must(os.RemoveAll(filepath.Join(dir, notesName)))
	p.must(os.CopyFS(p.data, os.DirFS(dir)))
	return result.Samples
}

func (p prometheus) keeps(own int) error {
	for range 2 { // The first start merges blocks.
		if got := p.restart("own", 0); got != own {
			return fmt.Errorf("it had %d samples of its own, and has %d", own, got)
		}
	}
	return nil
}

func TestAPrometheusKeepsItsOwnSamplesBesideAnExport(t *testing.T) {
	for _, c := range []struct {
		scrapes     int // Its blocks then end two hours after the start, and the rest is in its log.
		later       int64
		blockLength time.Duration
	}{{32, hour / 3, 24 * time.Hour}, {41, 2 * hour, 30 * time.Minute}} {
		p := prometheus{t, t.TempDir()}
		if own := p.restart("own", c.scrapes); own != c.scrapes {
			t.Fatalf("it has scraped %d samples", own)
		}
		exported := p.take(c.later, c.blockLength)
		if err := p.keeps(c.scrapes); err != nil {
			t.Errorf("with blocks of %s, %v", c.blockLength, err)
		} else if got := p.restart("x", 0); got != exported {
			t.Errorf("it has %d of %d exported samples", got, exported)
		}
	}
}

func TestAPrometheus2KeepsItsOwnSamplesBesideTwoExports(t *testing.T) {
	p := prometheus{t, t.TempDir()}
	own := p.restart("own", 32)
	p.take(hour/3, 24*time.Hour)
	p.take(hour/3, 24*time.Hour)
	testkit.KnownIssue(t, "two-exports-wipe-a-prometheus-2-head", p.keeps(own))
}
