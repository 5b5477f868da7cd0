package receive

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"vouch/internal/wire/batch"
)

func TestOneTextThatManyProducersShareIsNotCopiedWithoutBound(t *testing.T) {
	g := newGateway(t)
	push := &writev2.Request{Symbols: []string{"", "__name__", "x", "instance", strings.Repeat("words ", 5000)}}
	for i := range uint32(8000) {
		push.Symbols = append(push.Symbols, fmt.Sprint("h:", i))
		push.Timeseries = append(push.Timeseries, writev2.TimeSeries{LabelsRefs: []uint32{1, 2, 3, 5 + i},
			Samples: []writev2.Sample{{Timestamp: g.now}}, Metadata: writev2.Metadata{HelpRef: 4}})
	}
	described := 0
	g.handler = Handler(clusterFunc(func(encoded [][]byte) ([]batch.Verdict, error) {
		var b batch.Batch
		for _, e := range encoded {
			if b.Decode(e) == nil && len(b.Metadata) > 0 {
				described += len(b.Metadata[0].Help)
			}
		}
		return slices.Repeat([]batch.Verdict{{Outcome: batch.Saved}}, len(encoded)), nil
	}), DefaultReplicaLabel)
	g.post("/api/v1/write", compress(push), http.StatusNoContent, "", "Content-Type", contentType2)
	if described == 0 || described > 9<<20 {
		t.Errorf("its batches have %d KiB of descriptions", described>>10)
	}
}
