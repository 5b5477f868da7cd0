package format

import (
	"runtime"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

// BuildInfo returns the metric by which servers and collectors say what they run.
func BuildInfo(release string) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vouch_build_info", Help: "Always 1. The labels have the release, and the newest format that it knows.",
		ConstLabels: prometheus.Labels{"version": release, "format": strconv.Itoa(Current), "goversion": runtime.Version()},
	}, func() float64 { return 1 })
}
