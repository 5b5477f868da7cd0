package fleet

import (
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const cpus = 4

// A workload is what happens on one host, as its programs would count it.
type workload struct {
	Host
	rng     *rand.Rand
	backlog float64       // parcels waiting for a lorry
	trouble time.Duration // what is left of a spell of errors and slowness

	requests, parcels, cpu *prometheus.CounterVec
	latency                prometheus.Histogram
	queue, memory          prometheus.Gauge
}

func newWorkload(h Host, r prometheus.Registerer, seed uint64) *workload {
	with := promauto.With(r)
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	w := &workload{
		Host: h, rng: rand.New(rand.NewPCG(seed, uint64(h.index))),
		requests: counter("http_requests_total", "Requests served.", "handler", "code"),
		parcels:  counter("parcels_total", "Parcels handled.", "event"),
		cpu:      counter("node_cpu_seconds_total", "Time that each CPU spent in each mode.", "cpu", "mode"),
		latency: with.NewHistogram(prometheus.HistogramOpts{
			Name: "http_request_duration_seconds", Help: "Time taken to serve a request.",
		}),
		queue:  with.NewGauge(prometheus.GaugeOpts{Name: "dispatch_queue_parcels", Help: "Parcels waiting for a lorry."}),
		memory: with.NewGauge(prometheus.GaugeOpts{Name: "node_memory_MemAvailable_bytes", Help: "Memory available."}),
	}
	w.advance(time.Now(), 0) // Every series exists before the first scrape.
	return w
}

// advance lets the time pass that ends at now.
func (w *workload) advance(now time.Time, elapsed time.Duration) {
	seconds, load := elapsed.Seconds(), w.load(now)*logNormal(w.rng, 0.15)
	failing, slowdown := 0.002, 1.0
	if w.trouble -= elapsed; w.trouble > 0 {
		failing, slowdown = 0.2, 6
	} else if w.rng.Float64() < seconds/3600 {
		w.trouble = 90 * time.Second
	}

	for rank, handler := range w.service.handlers {
		expected := w.service.rate * load * seconds / float64(1+rank*rank)
		for code, share := range map[string]float64{"200": 0.98 - failing, "404": 0.02, "500": failing} {
			n := w.whole(expected * share)
			w.requests.WithLabelValues(handler, code).Add(n)
			for range int(n) {
				w.latency.Observe(w.service.latency * slowdown * logNormal(w.rng, 0.8))
			}
		}
	}

	arrived, left := w.whole(4*load*seconds), 0.0
	if w.rng.Float64() < seconds/45 { // A lorry leaves.
		left = min(w.backlog, 400)
	}
	w.backlog += arrived - left
	w.parcels.WithLabelValues("received").Add(arrived)
	w.parcels.WithLabelValues("dispatched").Add(left)
	w.queue.Set(w.backlog)

	for cpu := range cpus {
		busy := min(0.25*load*logNormal(w.rng, 0.2), 1)
		for mode, share := range map[string]float64{"user": 0.8 * busy, "system": 0.2 * busy, "idle": 1 - busy} {
			w.cpu.WithLabelValues(strconv.Itoa(cpu), mode).Add(share * seconds)
		}
	}
	w.memory.Set(4096 * math.Round(3e6/(1+load+w.backlog/1000)))
}

// load is 1 for a middling host at a middling time. It follows the depot's working day, and a
// ten-minute swell of arriving lorries that all of the depot's hosts share.
func (h Host) load(now time.Time) float64 {
	hours := float64(now.UnixMilli())/3.6e6 + h.depot.hours
	day := 1 + 0.5*math.Cos(2*math.Pi*(hours-14)/24)
	swell := 1 + 0.25*math.Sin(2*math.Pi*6*hours+h.depot.size)
	return h.share * day * swell
}

// whole rounds up or down at random, so that rare events do happen.
func (w *workload) whole(expected float64) float64 { return math.Floor(expected + w.rng.Float64()) }

// logNormal has a median of 1.
func logNormal(rng *rand.Rand, sigma float64) float64 { return math.Exp(sigma * rng.NormFloat64()) }
