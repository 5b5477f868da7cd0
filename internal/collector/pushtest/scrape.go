// Package pushtest makes the scrapes of a fleet, and the bodies in which senders push them, for tests and benchmarks.
package pushtest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
)

// SeriesOfHost is the size of each scrape.
const SeriesOfHost = 225

// A family is a metric of which every host has the same series.
type family struct {
	name     string
	labels   []string
	series   int
	size     float64 // of a usual value
	decimals float64
}

// families have SeriesOfHost series in all. Their names, labels and values are as uneven as a real host's, so that a processor cannot learn them.
var families = []family{
	{"node_cpu_seconds_total", []string{"cpu", "mode"}, 24, 1e4, 2},
	{"node_memory_bytes", []string{"state"}, 5, 2e9, 0},
	{"node_load1", nil, 1, 1, 2},
	{"node_filesystem_used_ratio", []string{"device", "fstype", "mountpoint"}, 4, 0.5, 3},
	{"node_network_bytes_total", []string{"device", "direction"}, 14, 1e11, 0},
	{"node_vmstat_events_total", []string{"event"}, 40, 1e3, 0},
	{"node_kernel_setting", []string{"setting"}, 38, 1, 0},
	{"up", nil, 1, 1, 0},
	{"http_requests_total", []string{"code", "handler"}, 24, 1e5, 0},
	{"http_request_duration_seconds_bucket", []string{"le", "method"}, 48, 1e5, 0},
	{"http_request_duration_seconds_sum", []string{"method"}, 4, 1e4, 11},
	{"parcels_scanned_total", []string{"lane", "result"}, 16, 1e4, 0},
	{"container_cpu_seconds_total", []string{"container", "pod"}, 6, 1e3, 3},
}

func familyAt(i int) (_ family, place int) {
	for _, f := range families {
		if i < f.series {
			return f, i
		}
		i -= f.series
	}
	panic("a host has fewer series")
}

// A Scrape is one of a host's. Its counters rise with the turn.
type Scrape struct {
	Host, Turn int
	Time       int64
	Replica    string // the value of __replica__, or ""
	Histograms int    // how many of the last series are native histograms
}

// Deal appends each series to a queue, which is the same at every turn.
func (s Scrape) Deal(queues [][]prompb.TimeSeries) {
	dealer := rand.New(rand.NewPCG(uint64(s.Host), 1))
	for _, series := range s.Series() {
		q := dealer.IntN(len(queues))
		queues[q] = append(queues[q], series)
	}
}

// Series returns all of the scrape.
func (s Scrape) Series() []prompb.TimeSeries {
	common := []prompb.Label{
		{Name: "depot", Value: fmt.Sprint("depot-", s.Host*7%400)},
		{Name: "instance", Value: fmt.Sprint("host-", s.Host*37)},
		{Name: "job", Value: "scanner"},
		{Name: "region", Value: "region-3"},
		{Name: "service", Value: fmt.Sprint("service-", s.Host*11%160)},
	}
	if s.Replica != "" {
		common = append(common, prompb.Label{Name: "__replica__", Value: s.Replica})
	}
	random := rand.New(rand.NewPCG(uint64(s.Host), 0))
	all := make([]prompb.TimeSeries, SeriesOfHost)
	for i := range all {
		f, _ := familyAt(i)
		all[i].Labels = slices.Concat(ownLabels[i], common)
		slices.SortFunc(all[i].Labels, func(a, b prompb.Label) int { return strings.Compare(a.Name, b.Name) })
		value := f.value(random, s.Turn)
		if i < SeriesOfHost-s.Histograms {
			all[i].Samples = []prompb.Sample{{Timestamp: s.Time, Value: value}}
			continue
		}
		h := &histogram.Histogram{Schema: 3, Count: 210, Sum: value, PositiveSpans: []histogram.Span{{Length: 20}}, PositiveBuckets: slices.Repeat([]int64{1}, 20)}
		all[i].Histograms = []prompb.Histogram{prompb.FromIntHistogram(s.Time, h)}
	}
	return all
}

// ownLabels are those that tell a host's series apart.
var ownLabels = func() (all [SeriesOfHost][]prompb.Label) {
	for i := range all {
		f, place := familyAt(i)
		all[i] = []prompb.Label{{Name: "__name__", Value: f.name}}
		for n, name := range f.labels {
			all[i] = append(all[i], prompb.Label{Name: name, Value: fmt.Sprint(name[:1+n], place/(1+3*n))})
		}
	}
	return all
}()

func (f family) value(random *rand.Rand, turn int) float64 {
	if f.name == "up" {
		return 1
	}
	unit := math.Pow10(int(f.decimals))
	growth := 1 + float64(turn)/1000
	return math.Round(f.size*math.Exp(2*random.NormFloat64())*growth*unit) / unit
}
