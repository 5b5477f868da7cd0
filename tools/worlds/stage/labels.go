package stage

import (
	"math"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/tools/worlds/world"
)

// The target's instance, and that of its series in a world with Via. They are in different shards of two.
const target, behind = "t", "h"

func (s *stage) labelsOf(series world.Series) labels.Labels {
	pairs := []string{"__name__", series.Metric, "instance", target, "job", "j"}
	if series.Exposed() {
		if s.Via == 1 {
			pairs = []string{"__name__", series.Metric, "instance", behind, "job", "pushed"}
		}
		pairs = append(pairs, "i", strconv.Itoa(series.Index))
	}
	if series.Relabelled {
		pairs = append(pairs, "team", "new")
	}
	return labels.FromStrings(pairs...)
}

func seriesOf(set labels.Labels) world.Series {
	index, _ := strconv.Atoi(set.Get("i")) // up has none
	return world.Series{Metric: set.Get("__name__"), Index: index, Relabelled: set.Has("team")}
}

func valueOf(s world.Sample) float64 {
	if s.V == world.Marker {
		return math.Float64frombits(value.StaleNaN)
	}
	return float64(s.V)
}
