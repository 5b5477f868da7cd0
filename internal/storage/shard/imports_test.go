package shard_test

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
)

const threeDaysAgo = start - 3*24*3600_000

// history returns a value for each 15 s from threeDaysAgo, from one turn until before another.
func history(from, until int64, f float64) (points []promql.FPoint) {
	for turn := from; turn < until; turn++ {
		points = append(points, promql.FPoint{T: threeDaysAgo + turn*15_000, F: f})
	}
	return points
}

func markerAt(turn int64) []promql.FPoint {
	return history(turn, turn+1, math.Float64frombits(value.StaleNaN))
}

func seriesOfHost(metric string) labels.Labels {
	return labels.FromStrings("__name__", metric, label, "h", "job", "node")
}

// pass applies a record for each of some seconds, and leaves the last open.
func (r *replica) pass(seconds int, each func(now int64)) {
	for range seconds {
		now := max(start, r.WorkingRoster().Clock()+1000)
		r.Begin(r.WorkingRoster().Position()+1, now)
		if each != nil {
			each(now)
		}
	}
}

func TestAnImportOfAForgottenSeriesCanBeRepeatedBesideALiveSender(t *testing.T) {
	r := openReplica(t)
	runImport := func(int64) {
		b := batch.Batch{Producer: "h", Imported: true}
		b.Samples.Add(seriesOfHost("up"), history(0, 40, 1), nil)
		b.Samples.Add(seriesOfHost("x"), slices.Concat(history(0, 20, 1), markerAt(20)), nil)
		b.Samples.Add(labels.NewBuilder(seriesOfHost("x")).Set("mount", "/").Labels(), history(0, 40, 1), nil)
		r.admitOrFail(t, &b)
	}
	push := func(now int64) {
		b := batch.Batch{Producer: "h"}
		b.Samples.Add(seriesOfHost("up"), []promql.FPoint{{T: now, F: 1}}, nil)
		r.admitOrFail(t, &b)
	}
	for range 2 {
		r.pass(1, runImport)
		r.pass(75, push)
	}
	must(0, r.Publish())
	if got := len(r.secondsOf(t, "")); got != 61 {
		t.Errorf("there are %d samples, want 61", got)
	}
}

func TestASeriesThatLapsesAsItIsForgottenGetsItsOwnMarker(t *testing.T) {
	r := openReplica(t)
	r.pass(1, func(int64) {
		b := batch.Batch{Producer: "h", Imported: true}
		whole := slices.Concat(history(0, 40, 1), history(42, 120, 1), markerAt(120))
		b.Samples.Add(seriesOfHost("up"), whole, nil)
		b.Samples.Add(labels.NewBuilder(seriesOfHost("x")).Set("mount", "/").Labels(), whole, nil)
		b.Samples.Add(seriesOfHost("scrape_samples_post_metric_relabeling"), slices.Concat(history(0, 30, 1), history(30, 40, 2), whole[40:]), nil)
		r.admitOrFail(t, &b)
		b = batch.Batch{Producer: "h", Imported: true}
		b.Samples.Add(seriesOfHost("x"), history(30, 40, 7), nil)
		r.admitOrFail(t, &b)
	})
	r.pass(130, nil)
	must(0, r.Publish())
	if got := len(r.secondsOf(t, "")); got != 119+11 {
		t.Errorf("there are %d samples and markers, want 130", got)
	}
}
