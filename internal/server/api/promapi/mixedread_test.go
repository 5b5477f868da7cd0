package promapi_test

import (
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage/remote"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// The reply has both samples. Prometheus's engine seeks after it has begun to read, and its reader of replies that are not streamed then skips one.
func TestPrometheusItselfLosesASampleOfARemoteSeriesWithFloatsAndHistograms(t *testing.T) {
	set := remote.FromQueryResult(false, &prompb.QueryResult{Timeseries: []*prompb.TimeSeries{{Labels: []prompb.Label{{Name: "__name__", Value: "x"}},
		Samples: []prompb.Sample{{Timestamp: 1}}, Histograms: []prompb.Histogram{{Timestamp: 2}}}}})
	if !set.Next() {
		t.Fatal(set.Err())
	}
	it := set.At().Iterator(nil)
	it.Next()
	it.Seek(1)
	if it.Next() != chunkenc.ValNone {
		t.Error("Prometheus has mended its reader; take that out of docs/differences.md")
	}
}
