// Package workload defines what the fault suite's producers emit and what its clients ask. Every value
// is a function of the producer and the ordinal of its scrape, so a record need not hold any.
package workload

import (
	"fmt"
	"hash/fnv"
	"math"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
)

// Interval is the time between a producer's scrapes, in milliseconds.
const Interval = 2000

// Depots is the number of depots over which producers are spread.
const Depots = 3

// Ordinal names the series that tells which scrape a timestamp belongs to.
const Ordinal = "scrape_ordinal"

// A Producer is a host that a collector scrapes, or a pusher that writes to the gateways.
type Producer struct {
	ID, Job, Depot string
	Pushes         bool
	Origin         int64 // the timestamp of a pusher's scrape 0
	Skew           int64 // how far a pusher's clock is ahead, in milliseconds
	Splits         bool  // the pusher sends each scrape as two requests
}

// A Reading is one series' value in one scrape.
type Reading struct {
	Labels labels.Labels
	V      float64
}

// Fleet returns hosts and then pushers, whose history starts at origin.
func Fleet(hosts, pushers int, origin int64) []Producer {
	var fleet []Producer
	depot := func(i int) string { return "d" + strconv.Itoa(i%Depots) }
	for i := range hosts {
		fleet = append(fleet, Producer{ID: "host-" + strconv.Itoa(i), Job: "host", Depot: depot(i)})
	}
	for i := range pushers {
		fleet = append(fleet, Producer{
			ID: "pusher-" + strconv.Itoa(i), Job: "push", Depot: depot(i),
			Pushes: true, Origin: origin + int64(i*317%Interval), Splits: i == 0,
		})
	}
	return fleet
}

// Time is the timestamp of a pusher's nth scrape. A host's timestamps are chosen by its collector.
func (p Producer) Time(n int) int64 { return p.Origin + int64(n)*Interval }

// Series returns the labels of one of the producer's series.
func (p Producer) Series(name string, more ...string) labels.Labels {
	return labels.FromStrings(append([]string{"__name__", name, "job", p.Job, "instance", p.ID, "depot", p.Depot}, more...)...)
}

// Gauge is the series to which late and conflicting samples are written.
func (p Producer) Gauge() labels.Labels { return p.Series("queue_depth", "lane", "a") }

// Scrape returns the nth scrape in two halves, which part a histogram's buckets. Counters reset about
// once a minute. Gauges span twelve decimal orders, so that a sum in the wrong order rounds differently.
func (p Producer) Scrape(n int) [2][]Reading {
	age := float64(n % (23 + int(p.noise("life", 0)*17)))
	counter := func(name string, slope float64) float64 { return math.Floor(slope * (age + p.noise(name, n))) }
	gauge := func(name string) float64 { return math.Pow(10, 12*p.noise(name, n)-3) }
	halves := [2][]Reading{{
		{p.Series(Ordinal), float64(n)},
		{p.Series("jobs_total", "code", "200"), counter("ok", 100+900*p.noise("slope", 0))},
		{p.Gauge(), gauge("a")},
		{p.Series("wait_seconds_bucket", "le", "0.5"), counter("wait", 30)},
	}, {
		{p.Series("wait_seconds_bucket", "le", "2.5"), counter("wait", 70)},
		{p.Series("wait_seconds_bucket", "le", "+Inf"), counter("wait", 80)},
		{p.Series("jobs_total", "code", "500"), counter("failed", 20)},
		{p.Series("queue_depth", "lane", "b"), gauge("b")},
	}}
	if p.Pushes { // A series that gives way to a new one every ten scrapes.
		rows := func(batch int) labels.Labels { return p.Series("batch_rows", "batch", strconv.Itoa(batch)) }
		halves[0] = append(halves[0], Reading{rows(n / 10), float64(n)})
		if n > 0 && n%10 == 0 {
			halves[0] = append(halves[0], Reading{rows(n/10 - 1), math.Float64frombits(value.StaleNaN)})
		}
	}
	return halves
}

// noise is in [0, 1).
func (p Producer) noise(name string, n int) float64 {
	h := fnv.New64a()
	fmt.Fprint(h, n, p.ID, name, n, "stir")
	return float64(h.Sum64()*0x9e3779b97f4a7c15>>11) / (1 << 53)
}
