package promapi

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
)

func TestRemoteReadGivesAHistogramsStaleMarkerAsAHistogram(t *testing.T) {
	h, marker := &histogram.FloatHistogram{Sum: 1}, promql.FPoint{T: 2, F: math.Float64frombits(value.StaleNaN)}
	stored := promql.Series{Floats: []promql.FPoint{marker}, Histograms: []promql.HPoint{{T: 1, H: h}, {T: 3, H: h}}}
	got, err := readSeries(t.Context(), promql.NewStorageSeries(stored), storage.SelectHints{End: 9})
	if err != nil || len(got.Samples) != 0 || len(got.Histograms) != 3 || got.Histograms[1].Timestamp != 2 || !value.IsStaleNaN(got.Histograms[1].Sum) {
		t.Errorf("got %v, %v", got, err)
	}
	stored.Floats = append(stored.Floats, promql.FPoint{T: 4, F: 1})
	got, err = readSeries(t.Context(), promql.NewStorageSeries(stored), storage.SelectHints{End: 9})
	if err != nil || len(got.Samples) != 2 || len(got.Histograms) != 2 {
		t.Errorf("with a float, got %v, %v", got, err)
	}
}
