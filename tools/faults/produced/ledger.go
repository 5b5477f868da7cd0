// Package produced holds answers to what a fleet produced, whether or not it ever reached the cluster.
//
// An oracle of acknowledged samples cannot see the worst wrong answer: a host whose samples are stuck
// on the way is left out of a sum, and the sum is exactly right for what was saved. So a Ledger is told of
// every sample that a series has at its usual interval, even one that no scrape fetched. It then demands:
//
//   - Whatever differs from the answer over all those samples is named or withheld. So a clean answer is right,
//     and a sample that never arrives stays named for ever.
//   - Whoever is named lacks something that the query reads, and whatever is withheld lacks enough at that very
//     step. So naming everybody does not pass, and a short gap cannot withhold a long window.
//
// It is written from the public interface, and imports nothing of Vouch's. All times are Unix milliseconds.
package produced

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
)

// The default times of the public interface.
const (
	overdue   = 10_000
	endAfter  = 5 * 60_000
	downAfter = 15 * 60_000
	lookback  = 5 * 60_000
)

// Never is the time of what has not happened.
const Never int64 = math.MaxInt64 / 2

// Stale is the value of a stale marker.
var Stale = math.Float64frombits(value.StaleNaN)

// A Ledger is all that a fleet has produced. Any goroutine may use it.
type Ledger struct {
	mu        sync.Mutex // guards the rest, and every Series
	series    map[string]*Series
	all       []*Series // in the order that they came
	producers map[string]*producer
	tally     Tally
}

type producer struct {
	series   []*Series
	silences []span // in which it may be called absent, though no sample of its own was due
	lapsing  span   // see Ledger.Lapsing
	replaced bool

	refusals     []span
	refusedNames map[string]bool
}

// lag is how far its slowest series may be behind its collector's seal, for timestamps of its own. See docs/collectors.md.
func (p *producer) lag() (most int64) {
	for _, s := range p.series {
		if s.Lag > 0 {
			most = max(most, min(s.Every, 30_000)+s.Lag)
		}
	}
	return most
}

// A span is the times between two, both left out.
type span struct{ from, to int64 }

func (s span) overlaps(o span) bool { return s.from < o.to && o.from < s.to }

// Habits are how a series usually arrives.
type Habits struct {
	Every, Delay int64
	Scraped      bool // by one of Vouch's collectors
	Exported     bool // by OTLP
	// Lag is for a target that dates its own samples. What it lacks is known by the times of its scrapes, and
	// so may be thought to begin this much sooner, and to end this much later.
	Lag int64
}

// A Series is the samples of one set of labels.
type Series struct {
	Habits
	Labels labels.Labels

	ledger   *Ledger
	producer *producer
	samples  []sample // by time
	ended    *sample  // the complete export that first left it out
	failures []int64  // the first scrape of each, if the ledger is told
	removed  int64    // when its target was, likewise
	marked   int64    // the last stale marker that a failure or a shard has added
}

type sample struct {
	t           int64
	v           float64
	sent, acked int64 // the first of each
	refused     bool  // perhaps: the ack said that some samples were not taken
}

// New returns an empty ledger.
func New() *Ledger {
	return &Ledger{series: map[string]*Series{}, producers: map[string]*producer{}}
}

func (l *Ledger) producer(id string) *producer {
	if l.producers[id] == nil {
		l.producers[id] = &producer{refusedNames: map[string]bool{}}
	}
	return l.producers[id]
}

// Series finds a series, or adds it with these habits.
func (l *Ledger) Series(set labels.Labels, h Habits) *Series {
	l.mu.Lock()
	defer l.mu.Unlock()
	key := set.String()
	if l.series[key] == nil {
		p := l.producer(set.Get("instance"))
		l.series[key] = &Series{Habits: h, Labels: set, ledger: l, producer: p}
		p.series, l.all = append(p.series, l.series[key]), append(l.all, l.series[key])
	}
	return l.series[key]
}

// Silent notes a time in which one of a producer's collectors was not heard.
func (l *Ledger) Silent(id string, from, to int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.producer(id).silences = append(l.producer(id).silences, span{from, to})
}

// Lapsing notes a time after a producer's removal in which its former collector, which has lost its folder, may pass for cut off.
func (l *Ledger) Lapsing(id string, from, to int64) {
	l.Silent(id, from, to)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.producer(id).lapsing = span{from, to}
}

// Replaced notes that another producer has taken this one's place, so that it is no cause for withholding.
func (l *Ledger) Replaced(id string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.producer(id).replaced = true
}

// Add notes a sample that the series has, whatever becomes of it.
func (s *Series) Add(t int64, v float64) {
	s.ledger.mu.Lock()
	defer s.ledger.mu.Unlock()
	if i, had := s.search(t); !had {
		s.samples = slices.Insert(s.samples, i, sample{t: t, v: v, sent: Never, acked: Never})
		s.ended = nil
	}
}

// LeftOut notes that the complete export of a time lacks the series.
func (s *Series) LeftOut(t int64) {
	s.ledger.mu.Lock()
	defer s.ledger.mu.Unlock()
	s.ended = &sample{t: t, sent: Never, acked: Never}
}

// Failed notes the first of some scrapes that failed. After a gap or a reload, that is not one interval after the last sample.
func (s *Series) Failed(t int64) {
	s.ledger.mu.Lock()
	defer s.ledger.mu.Unlock()
	s.failures, s.marked = append(s.failures, t), t
}

// Marked notes a stale marker that a shard has written for a collector. A series that its target dates has none
// of its own, and so that is its marker, if it had really been left out by then. If the series had not ended, its
// scrape must have failed, which counts against coverage from then on. The checks of answers find any that did not.
func (s *Series) Marked(t int64) {
	s.ledger.mu.Lock()
	defer s.ledger.mu.Unlock()
	s.marked = t
	i, _ := s.search(t + 1)
	switch n := len(s.samples); {
	case i > 0 && s.samples[i-1].marker():
	case n > 0 && s.ended != nil && s.ended.t <= t+s.Lag && s.samples[n-1].t < t: // It may have the date of the series that takes its place.
		s.samples = append(s.samples, sample{t: t, v: Stale, sent: Never, acked: Never})
	default:
		s.failures = append(s.failures, t)
	}
}

// Removed notes when its target was removed. Its stale marker has the time of the next scrape.
func (s *Series) Removed(t int64) {
	s.ledger.mu.Lock()
	defer s.ledger.mu.Unlock()
	s.removed = cmp.Or(s.removed, t)
}

// Sent notes that the sample of a time has left its sender.
func (s *Series) Sent(t, now int64) {
	s.update(t, func(x *sample) { x.sent = min(x.sent, now) })
}

// Acked notes that the cluster has answered for the sample of a time, or for the export that left the series out.
func (s *Series) Acked(t, now int64, someRefused bool) {
	s.update(t, func(x *sample) {
		if now < x.acked {
			x.sent, x.acked, x.refused = min(x.sent, now), now, someRefused
		}
		if someRefused {
			s.noteRefusal(t)
		}
	})
}

// noteRefusal lasts until after the next is due, at an interval that may not be known yet.
func (s *Series) noteRefusal(t int64) {
	p, every := s.producer, s.Every
	for _, other := range p.series {
		every = max(every, other.Every)
		if i, _ := other.search(t + 1); i > 1 { // A series that has paused seems slower than it is.
			every = max(every, min(60_000, other.samples[i-1].t-other.samples[i-2].t))
		}
	}
	if t < s.samples[0].t+2*every || s.samples[0].refused && s.Labels.Get("__name__") == "up" {
		every = max(every, 60_000)
	}
	p.refusedNames[s.Labels.Get("__name__")] = true
	if refusal := (span{t - 1, t + every*3/2 + 1}); !slices.Contains(p.refusals, refusal) {
		p.refusals = append(p.refusals, refusal)
	}
}

// refusals are the times at which a limit may be said to concern the series. The cluster cannot remember
// every series that it refuses, but only their names and what they have in common.
func (s *Series) refusals() []span {
	if !s.producer.refusedNames[s.Labels.Get("__name__")] {
		return nil
	}
	return s.producer.refusals
}

func (s *Series) update(t int64, change func(*sample)) {
	s.ledger.mu.Lock()
	defer s.ledger.mu.Unlock()
	if i, ok := s.search(t); ok {
		change(&s.samples[i])
	} else if s.ended != nil && s.ended.t <= t {
		change(s.ended)
	}
}

func (s *Series) search(t int64) (int, bool) {
	return slices.BinarySearchFunc(s.samples, t, func(x sample, t int64) int { return cmp.Compare(x.t, t) })
}

func (x sample) marker() bool { return value.IsStaleNaN(x.v) }
