package world

import (
	"fmt"
	"math"
	"slices"
	"strconv"
)

// Metrics are the 224 series that every host exports. Its collector adds `up`, and four about the scrape.
var Metrics = catalog()

// Spare is how many counters app_N_total and gauges app_N there are. They have the same labels, so
// that they can stand for the metrics of any query from a corpus.
const Spare = 7

// The lives of counters, in scrapes. Each ends in a reset, at a time of the host's own.
const (
	machineLife = 30 * 24 * 600
	programLife = 6 * 600
	podLife     = 4 * 600
)

func catalog() []Metric {
	directions := dim{"direction", []option{{"in", 1}, {"out", 0.6}}}
	machine := func(perSecond, octaves, precision float64) Metric {
		return Metric{kind: counter, life: machineLife, typical: perSecond, octaves: octaves, precision: precision}
	}
	program := func(perSecond float64) Metric {
		return Metric{kind: counter, life: programLife, typical: perSecond, octaves: 4, precision: 1}
	}
	level := func(typical, octaves, swing, precision float64) Metric {
		return Metric{kind: gauge, typical: typical, octaves: octaves, swing: swing, precision: precision}
	}
	podCPU, podMemory := machine(0.2, 4, 1000), level(3e8, 3, 0.05, 1)
	podCPU.life, podMemory.life = podLife, podLife

	var spare []Metric
	for i := range Spare {
		kinds := numbered("kind", "k", 4)
		spare = slices.Concat(spare, family(fmt.Sprintf("app_%d_total", i), program(float64(1+3*i)), kinds), family(fmt.Sprintf("app_%d", i), level(float64(10+40*i), 4, 0.2, 10), kinds))
	}
	return slices.Concat(
		spare,
		family("node_cpu_seconds_total", machine(0.6, 0.5, 100), numbered("cpu", "", 4),
			dim{"mode", []option{{"idle", 1}, {"user", 0.3}, {"system", 0.1}, {"iowait", 0.03}, {"softirq", 0.006}, {"nice", 0.002}}}),
		family("node_memory_bytes", level(2e9, 3, 0.02, 1), named("use", "anonymous", "cache", "kernel", "free", "swapped")),
		family("node_load1", level(1.2, 3, 0.4, 100)),
		family("node_filesystem_fill_ratio", level(0.25, 3.8, 0, 1000), named("mount", "/", "/var", "/srv", "/tmp")),
		family("node_disk_bytes_total", machine(2e5, 6, 1), numbered("device", "vd", 3), directions),
		family("node_network_bytes_total", machine(5e5, 6, 1), numbered("device", "eth", 2), directions),
		family("node_network_drops_total", machine(0.002, 12, 1), numbered("device", "eth", 2), directions),
		family("node_kernel_events_total", machine(0.5, 16, 1), numbered("event", "e", 16)),
		family("node_kernel_limit", level(1000, 16, 0, 1), numbered("limit", "l", 6)),
		family("release_info", Metric{kind: info}),
		family("http_requests_total", program(8), named("handler", "/parcel", "/scan", "/route", "/eta", "/quote", "/label"),
			dim{"code", []option{{"200", 1}, {"404", 0.03}, {"500", 0.005}, {"503", 0.003}}}),
		histogram("http_request_seconds", program(15), 0.05, []float64{0.004, 0.008, 0.016, 0.03, 0.06, 0.12, 0.25, 0.5, 1, 2, 8},
			named("method", "GET", "POST", "DELETE")),
		histogram("db_statement_seconds", program(40), 0.008, []float64{0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1, 3}),
		family("parcels_sorted_total", program(2), numbered("belt", "b", 4), dim{"outcome", []option{{"sorted", 1}, {"jammed", 0.01}}}),
		family("backlog_parcels", level(8, 7, 0.6, 1), named("stage", "intake", "sorting", "customs", "loading")),
		family("cold_store_celsius", level(-18, 0.5, 0.05, 10), named("probe", "door", "rear")),
		family("pod_cpu_seconds_total", podCPU, named("container", "app", "proxy", "logs")),
		family("pod_memory_bytes", podMemory, named("container", "app", "proxy", "logs")),
	)
}

// A dim is a label and its values, each of which scales the series' size.
type dim struct {
	label   string
	options []option
}

type option struct {
	value  string
	weight float64
}

func named(label string, values ...string) dim {
	d := dim{label: label}
	for _, v := range values {
		d.options = append(d.options, option{v, 1})
	}
	return d
}

func numbered(label, prefix string, n int) dim {
	values := make([]string, n)
	for i := range values {
		values[i] = prefix + strconv.Itoa(i)
	}
	return named(label, values...)
}

// family returns a metric like m for each combination of the dims' values.
func family(name string, m Metric, dims ...dim) (all []Metric) {
	if len(dims) == 0 {
		m.Name = name
		for _, text := range append([]string{name}, m.labels...) {
			for _, c := range text {
				m.source = mix(m.source, uint64(c))
			}
		}
		return []Metric{m}
	}
	for _, o := range dims[0].options {
		one := m
		one.labels, one.typical = slices.Concat(m.labels, []string{dims[0].label, o.value}), m.typical*o.weight
		all = append(all, family(name, one, dims[1:]...)...)
	}
	return all
}

// histogram's series share a source, so that its buckets agree with its count.
func histogram(name string, m Metric, median float64, bounds []float64, dims ...dim) (all []Metric) {
	for _, count := range family(name+"_count", m, dims...) {
		sum := count
		sum.Name, sum.kind, sum.median, sum.precision = name+"_sum", total, median, 1e6
		all = append(all, count, sum)
		for _, bound := range append(bounds, math.Inf(1)) {
			b := count
			b.Name, b.kind, b.median, b.bound = name+"_bucket", bucket, median, bound
			b.labels = slices.Concat(count.labels, []string{"le", strconv.FormatFloat(bound, 'f', -1, 64)})
			all = append(all, b)
		}
	}
	return all
}
