package querytest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// Series reads one series from each line of text, in the notation of Prometheus's own tests, such
// as `x{instance="a"} 1+1x10 _ stale`. The first value is at start.
func Series(t testing.TB, start int64, every time.Duration, text string) (all []promql.Series) {
	t.Helper()
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		if line == "" {
			continue
		}
		metric, values, err := parser.NewParser(parser.Options{}).ParseSeriesDesc(line)
		if err != nil {
			t.Fatalf("%s: %v", line, err)
		}
		s := promql.Series{Metric: metric}
		for i, v := range values {
			at := start + int64(i)*every.Milliseconds()
			if v.Histogram != nil {
				s.Histograms = append(s.Histograms, promql.HPoint{T: at, H: v.Histogram})
			} else if !v.Omitted {
				s.Floats = append(s.Floats, promql.FPoint{T: at, F: v.Value})
			}
		}
		all = append(all, s)
	}
	return all
}

// Between returns the samples in (after, through], and leaves out the series that have none.
func Between(series []promql.Series, after, through int64) (part []promql.Series) {
	for _, s := range series {
		s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return p.T <= after || p.T > through })
		s.Histograms = slices.DeleteFunc(slices.Clone(s.Histograms), func(p promql.HPoint) bool { return p.T <= after || p.T > through })
		if len(s.Floats)+len(s.Histograms) > 0 {
			part = append(part, s)
		}
	}
	return part
}
