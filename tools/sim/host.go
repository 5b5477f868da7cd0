package sim

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/collector/stream"
	"vouch/internal/wire/batch"
)

// A host is a producer: an application, and either a collector or an agent that pushes.
type host struct {
	*world
	machine
	id, depot  string
	interval   int64
	pushes     bool
	histograms bool
	noisy      bool // else its load is constant and its counters rise evenly, which suits a script
	load       float64

	troubles
	link  link
	skew  int64 // of its timestamps, which nothing corrects
	split int64 // a pusher sends each scrape's second half this much later
	piece int   // if not 0, the most samples in a pusher's request

	requests float64
	job      int  // the label of a series that churns
	churned  bool // the next scrape ends that series and starts another
	taken    []stream.Sample

	dead       bool
	collectors []*collector
	spools     int             // how many it has had
	backlog    []stream.Sample // that its agent has yet to send
	pushing    bool
}

func (w *world) addHost(h *host, phase int64) {
	h.world, w.hosts = w, append(w.hosts, h)
	h.startClock()
	if !h.pushes {
		h.startCollector(h.newSpool())
		return
	}
	w.every(phase, h.interval, func() bool {
		if !h.dead {
			h.pushScrape()
		}
		return true
	})
}

func (h *host) time() time.Time { return h.clock.Now().Add(duration(h.skew)) }

func (h *host) series(name string, more ...string) labels.Labels {
	return labels.FromStrings(append(more, model.MetricNameLabel, name, producerLabel, h.id, "depot", h.depot)...)
}

// scrape reads the application.
func (h *host) scrape() (samples []stream.Sample) {
	t := h.time().UnixMilli()
	add := func(f float64, name string, more ...string) {
		samples = append(samples, stream.Sample{Labels: h.series(name, more...), T: t, F: f})
	}
	h.requests += float64(h.interval / second)
	if h.noisy {
		h.requests += float64(h.between(0, 50)) / 7
		h.load = float64(h.between(1, 1000)) / 10
	}
	add(1, "up")
	add(h.load, "load")
	add(h.requests, "requests_total", "code", "200")
	if h.churned {
		add(math.Float64frombits(value.StaleNaN), "queue", "job", strconv.Itoa(h.job))
		h.job, h.churned = h.job+1, false
	}
	add(h.load+1, "queue", "job", strconv.Itoa(h.job))
	add(math.Floor(h.requests/5), "requests_total", "code", "500")
	n := math.Floor(h.requests)
	if h.histograms {
		samples = append(samples, stream.Sample{Labels: h.series("latency"), T: t, H: &histogram.FloatHistogram{
			Count: 3*n + 2, Sum: 5 * n, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{n + 1, 2*n + 1}}})
	}
	h.taken = append(h.taken, samples...)
	return samples
}

func (h *host) pushScrape() {
	samples := h.scrape()
	for _, s := range samples {
		h.oracle.Took(h.id, s.Labels, s.T, h.interval)
	}
	half := len(samples)
	if h.split > 0 {
		half = 3 // between the two counters
		h.after(h.split, func() { h.push(samples[half:]) })
	}
	h.push(samples[:half])
}

// push sends as remote write does: in order, one request at a time, again until it is acknowledged.
func (h *host) push(samples []stream.Sample) {
	if h.backlog = append(h.backlog, samples...); h.pushing || len(h.backlog) == 0 {
		return
	}
	n := len(h.backlog)
	if n > 20 {
		n = min(n, int(h.between(10, 200)))
	}
	if h.piece > 0 {
		n = min(n, h.piece)
	}
	h.pushing = true
	h.send(encode(h.id, batch.Push, h.backlog[:n]), h.link, func(verdicts []batch.Verdict) {
		wait := second
		if verdicts != nil {
			h.backlog, wait = h.backlog[n:], 0
		}
		h.after(wait, func() {
			h.pushing = false
			h.push(nil)
		})
	})
}

func encode(producer string, kind batch.Kind, samples []stream.Sample) [][]byte {
	b := batch.Batch{Producer: producer, Kind: kind}
	samples = slices.Clone(samples)
	slices.SortStableFunc(samples, func(a, b stream.Sample) int { return labels.Compare(a.Labels, b.Labels) })
	for i, s := range samples {
		b.Samples.Append(s.T, s.F, s.H)
		if i+1 == len(samples) || !labels.Equal(s.Labels, samples[i+1].Labels) {
			b.Samples.SeriesList, b.Samples.Ends = b.Samples.SeriesList.Append(s.Labels), append(b.Samples.Ends, uint32(i+1))
		}
	}
	return [][]byte{b.AppendTo(nil)}
}
