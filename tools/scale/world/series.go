package world

import (
	"math"
	"slices"
	"strconv"
)

type kind int

const (
	info kind = iota
	gauge
	counter
	bucket // of a histogram
	total  // a histogram's sum
)

// A Metric is one series that every host has.
type Metric struct {
	Name   string
	labels []string // names and values in turn

	kind          kind
	source        uint64
	typical       float64 // a gauge's value, or a counter's increase in a second
	octaves       float64 // over which hosts' sizes spread
	swing         float64 // how much of itself a gauge moves
	precision     float64 // values are multiples of its inverse
	life          int64
	median, bound float64 // of a histogram's observations, and of a bucket
}

// Up stands for the series that a collector adds.
var Up = Metric{Name: "up"}

// Label returns the value of a label that is the same on every host.
func (m *Metric) Label(name string) string {
	if name == "__name__" {
		return m.Name
	}
	for pair := range slices.Chunk(m.labels, 2) {
		if pair[0] == name {
			return pair[1]
		}
	}
	return ""
}

// A Series is a metric on one host.
type Series struct {
	*Metric
	host   *Host
	key    uint64
	size   float64
	offset int64   // of its life
	share  float64 // of a histogram's count
}

// Series returns the host's instance of m.
func (h *Host) Series(m *Metric) Series {
	s := Series{Metric: m, host: h, key: mix(h.key, m.source), offset: int64(mix(h.key, saltAge) % machineLife), share: 1}
	s.size = m.typical * spread(s.key, m.octaves)
	switch median := m.median * spread(mix(h.key, saltLatency), 2); {
	case m.kind == total:
		s.share = 1.5 * median
	case m.kind == bucket:
		s.share = 1 / (1 + float64(median*median)/float64(m.bound*m.bound))
	}
	return s
}

// Generation changes when the series' labels do, as its pod is replaced.
func (s Series) Generation(scrape int64) int64 {
	if s.life != podLife {
		return 0
	}
	return (scrape + s.offset) / podLife
}

// Labels returns names and values in turn, less the metric's name and the host's labels.
func (s Series) Labels(generation int64) []string {
	switch {
	case s.life == podLife:
		return slices.Concat(s.labels, []string{"pod", strconv.FormatUint(mix(s.host.key, uint64(generation))>>24, 36)})
	case s.Name == "release_info":
		return []string{"release", s.host.release}
	}
	return s.labels
}

// Value returns the series' sample in any scrape. It must give the same bits on every processor,
// so it calls nothing transcendental, and conversions keep products from being fused into sums.
func (s Series) Value(scrape int64) float64 {
	noise := unit(mix(s.key, uint64(scrape)))
	period := int64(s.key>>8%150) + 50
	var v float64
	switch s.kind {
	case info:
		return 1
	case gauge:
		drift := triangle(scrape+s.offset, period) / float64(period)
		v = s.size * (1 + float64(s.swing*(float64(3*drift)+float64(0.5*noise)-1)))
	default: // The drift and the noise together move by less than one in a scrape, so it never falls.
		age := (scrape + s.offset) % s.life
		v = s.size * (Interval / 1000) * (float64(age) + float64(0.3*triangle(age, period)) + float64(0.5*noise)) * s.share
	}
	return math.Floor(v*s.precision) / s.precision
}

// triangle rises from 0 with a slope of 1 for half of each period, and falls back.
func triangle(x, period int64) float64 { return float64(min(x%period, period-x%period)) }

// spread is around 1, and about uniform in its logarithm.
func spread(random uint64, octaves float64) float64 {
	exponent := float64(octaves * (unit(random) - 0.5))
	whole := math.Floor(exponent)
	return math.Ldexp(1+exponent-whole, int(whole))
}
