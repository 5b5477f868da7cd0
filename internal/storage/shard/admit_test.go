package shard_test

import (
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
)

// Prometheus takes such a histogram, and then loops for ever in rate: here, on every replica, at every replay.
func TestAZeroThresholdThatIsNoNumberIsRefused(t *testing.T) {
	b, h := batch.Batch{Producer: "a"}, &histogram.FloatHistogram{ZeroThreshold: math.NaN()}
	b.Samples.Add(labels.FromStrings("__name__", "x", label, "a"), nil, []promql.HPoint{{T: start, H: h}})
	if verdict := openReplica(t).apply(t, start, [][]byte{b.AppendTo(nil)}, map[string]uint64{}); !strings.Contains(verdict, "zero threshold is NaN") {
		t.Errorf("the verdict is %s", verdict)
	}
}
