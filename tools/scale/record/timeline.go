package record

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// Tick is a timeline's resolution.
const Tick = 5 * time.Second

// What a timeline sums.
const (
	Asked        = "asked" // panels
	Answered     = "answered"
	Summarized   = "summarized" // of the answered
	Excused      = "excused"    // refused, because their hosts were really cut off
	Failed       = "failed: "   // followed by why
	Refreshes    = "refreshes"  // of all dashboards
	Spoiled      = "spoiled"    // those with a panel that failed other than as incomplete
	MovedOn      = "moved on"   // times that a panel tried another server
	ReplyBytes   = "reply bytes"
	Required     = "required" // producers, over all certificates
	Repaired     = "repaired"
	Acked        = "acked scrapes"
	Requests     = "requests"
	Replays      = "replays"
	BytesUp      = "bytes up"
	BytesDown    = "bytes down"
	HostCPU      = "host CPU seconds"
	HostMemory   = "host private byte-seconds"
	Audited      = "audited samples"
	AuditedHosts = "audited hosts"
	Behind       = "hosts behind" // that had not caught up when the audit began
)

// What it keeps histograms of. Times are in seconds.
const (
	Dashboard    = "dashboard"
	Undeclared   = "undeclared dashboard"  // these are also counted in Dashboard
	Rush         = "dashboard of the rush" // and these are not
	OneOff       = "one-off query"
	Poke         = "one-off query of the rush"
	Ruinous      = "ruinous query"
	SentLate     = "sent late" // by the load's own machine
	WatermarkAge = "watermark age"
	Ack          = "ack"
)

// A Timeline holds sums and histograms by name and tick.
type Timeline struct {
	Origin     time.Time
	Sums       map[Cell]float64
	Histograms map[Cell]Histogram
}

// A Cell is one name at one tick.
type Cell struct {
	Name string
	Tick int
}

// A Span is the ticks from From, up to but not including To.
type Span struct{ From, To int }

// Seconds is the span's length.
func (s Span) Seconds() float64 { return float64(s.To-s.From) * Tick.Seconds() }

// TickOf is negative before the origin.
func (l Timeline) TickOf(t time.Time) int {
	return int(math.Floor(float64(t.Sub(l.Origin)) / float64(Tick)))
}

// Add adds to a sum.
func (l Timeline) Add(name string, t time.Time, v float64) { l.Sums[Cell{name, l.TickOf(t)}] += v }

// Observe adds to a histogram.
func (l Timeline) Observe(name string, t time.Time, v float64) {
	l.histogram(Cell{name, l.TickOf(t)})[binOf(v)]++
}

func (l Timeline) histogram(c Cell) Histogram {
	if l.Histograms[c] == nil {
		l.Histograms[c] = Histogram{}
	}
	return l.Histograms[c]
}

// Sum returns a sum over some spans.
func (l Timeline) Sum(name string, spans ...Span) (sum float64) {
	for _, s := range spans {
		for tick := s.From; tick < s.To; tick++ {
			sum += l.Sums[Cell{name, tick}]
		}
	}
	return sum
}

// Histogram returns a histogram over some spans.
func (l Timeline) Histogram(name string, spans ...Span) Histogram {
	h := Histogram{}
	for _, s := range spans {
		for tick := s.From; tick < s.To; tick++ {
			h.merge(l.Histograms[Cell{name, tick}])
		}
	}
	return h
}

// Failures counts the panels that failed in a span, by why.
func (l Timeline) Failures(s Span) map[string]int {
	counts := map[string]int{}
	for c, n := range l.Sums {
		if why, ok := strings.CutPrefix(c.Name, Failed); ok && s.From <= c.Tick && c.Tick < s.To {
			counts[why] += int(n)
		}
	}
	return counts
}

func (l Timeline) merge(other Timeline) {
	for c, v := range other.Sums {
		l.Sums[c] += v
	}
	for c, h := range other.Histograms {
		l.histogram(c).merge(h)
	}
}

// A Histogram counts values in bins that are 2% wide. Infinity has its own.
type Histogram map[int]int

const (
	binWidth = 1.02
	smallest = 1e-6
)

func binOf(v float64) int {
	if math.IsInf(v, 1) {
		return math.MaxInt32
	}
	return int(math.Ceil(math.Log(max(v, smallest)) / math.Log(binWidth)))
}

func (h Histogram) merge(other Histogram) {
	for bin, n := range other {
		h[bin] += n
	}
}

// Finite returns the histogram without its infinities, and their share.
func (h Histogram) Finite() (_ Histogram, infinite float64) {
	all, finite := 0, maps.Clone(h)
	for _, n := range h {
		all += n
	}
	delete(finite, binOf(math.Inf(1)))
	return finite, float64(h[binOf(math.Inf(1))]) / float64(all)
}

// Quantile is never too low, and is NaN if there are no values.
func (h Histogram) Quantile(q float64) float64 {
	all := 0
	for _, n := range h {
		all += n
	}
	rank := int(math.Ceil(q * float64(all)))
	for _, bin := range slices.Sorted(maps.Keys(h)) {
		if rank -= h[bin]; rank <= 0 {
			return math.Pow(binWidth, float64(bin))
		}
	}
	return math.NaN()
}
