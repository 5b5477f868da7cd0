package scraper

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/scrape"

	"vouch/internal/collector/stream"
	"vouch/internal/wire/batch"
)

const (
	// stampedFor is for how many scrapes a series counts as dated by its target after it last proved to be.
	// Now and then the target's timestamp is the loop's by chance.
	stampedFor = 3
	// lookback is for how many milliseconds a query sees a sample.
	lookback = 5 * 60_000
)

// A target is what the sink knows of one. It outlasts the scrape loops, and the process.
type target struct {
	identity
	scraped *scrape.Target // nil if it is from an earlier run
	scrapes atomic.Int32   // in flight
	born    int            // how many reviews had begun when the sink first met it
	home    uint64         // that of the sink which scraped it
	part    part           // that listed it last, once it is an orphan of this run

	mu       sync.Mutex // guards the rest
	job      string
	config   *config.ScrapeConfig // of that job, once a review has listed it
	tracks   bool                 // its job has track_timestamps_staleness
	interval int64
	series   map[labels.Labels]*series
	ended    map[labels.Labels]ending // lately, so that they are still saved
	changed  bool                     // since it was saved
	saved    bool
	succeeds bool // an orphan has passed its series on to it

	alignment      // whose last is the time of its last scrape in this run, or 0
	first     bool // that scrape was
	failed    bool // that scrape did
	reached   bool // one in this run has succeeded
	// dropped counts the samples which that scrape had and we never saw, and droppedBefore those of the good
	// scrape before. As many are usual if nothing is lacking for it.
	dropped, droppedBefore, usuallyDropped int

	producers []string         // of its up and its series. With honor_labels or relabeling, there may be any number
	failures  map[failure]bool // that their streams know of
	next      *stream.Hold     // for its next scrape
	orphaned  int64            // when it was found to have no loop
	unsure    int64            // the last time at which discovery might yet have found it
	waited    int64            // when it had been an orphan for long enough to end

	watched map[labels.Labels]watch // of the series that have ended with it
}

// A watch says from when a series has been failing, should a verdict by a later time show that its target has moved.
type watch struct{ since, until int64 }

// An identity tells a target from the others.
type identity struct {
	labels labels.Labels // those of its up, but for the name
	url    uint64        // a hash, since parameters can be secret
}

type series struct {
	seen     int64 // the last scrape that had a sample of it that can be saved
	failedAt int64 // the first that has lacked one since without its having ended, or 0
	newest   int64 // of its samples in this run
	ahead    int64 // the last scrape that dated it too far ahead
	behind   *setback
	becomes  labels.Labels // what it is called since its target's labels changed, if its target dates it
	marked   bool          // this run has told of its failure
	doubted  bool          // its samples may be among those that are dropped
	stamped  uint8         // counts down from stampedFor
}

// A setback is that of a series whose target dates a sample before one that it has already.
type setback struct {
	stamp       int64
	first, last int64 // the scrapes that had this stamp
}

// An ending is that of a series. Its stale marker would die with the collector until it is delivered or spooled.
type ending struct {
	stamped uint8
	noticed int64 // by a review, or 0
}

type failure struct {
	producer string
	at       int64
}

func (t *target) empty() bool { return len(t.series)+len(t.ended) == 0 }

// see takes the series of the last scrape, and drops the samples that are of no use.
func (t *target) see(found scrapes) {
	for _, scrape := range found {
		kept := scrape.Samples[:0]
		for _, sample := range scrape.Samples {
			s := t.series[sample.Labels]
			if s == nil {
				s = new(series)
				t.series[sample.Labels] = s
				delete(t.ended, sample.Labels)
			}
			if sample.Stamped && t.isBehind(s, sample.T) {
				continue
			}
			now := series{seen: t.last, newest: max(s.newest, sample.T), behind: s.behind, stamped: max(s.stamped, 1) - 1}
			if sample.Stamped {
				now.stamped = stampedFor
			}
			sample.Stamped = now.stamped > 0
			t.changed = t.changed || s.seen == 0 || s.failedAt != 0 || sample.Stamped != (s.stamped > 0)
			*s, kept = now, append(kept, sample)
		}
		scrape.Samples = kept
	}
}

// seeAhead takes a series whose sample was dated too far ahead to be saved. It is failing, even if it has never had a good one.
// The cluster names only series that it has, so such a one begins with a stale marker.
func (t *target) seeAhead(scrape *stream.Scrape, l labels.Labels) {
	if s := t.series[l]; s != nil && s.seen == t.last { // It has a good sample too.
		return
	} else if s == nil {
		t.series[l] = new(series)
		delete(t.ended, l)
		if !t.tracks { // Else lack adds it.
			scrape.Samples = append(scrape.Samples, markerOf(l, t.last))
		}
	}
	t.series[l].stamped, t.series[l].ahead = stampedFor, t.last
}

func markerOf(l labels.Labels, at int64) stream.Sample {
	return stream.Sample{Labels: l, T: at, F: math.Float64frombits(value.StaleNaN)}
}

// isBehind reports whether a sample is lost for being older than its series' newest, or than the stale marker of its failure.
// Nothing is lost for a timestamp that has stood still for so long that no query would see it.
func (t *target) isBehind(s *series, stamp int64) bool {
	if stamp >= s.newest && (!t.tracks || stamp > s.failedAt || stamp < t.last-lookback) {
		s.behind = nil
		return false
	}
	if s.behind == nil || s.behind.stamp != stamp {
		s.behind = &setback{stamp: stamp, first: t.last}
	}
	s.behind.last = t.last
	s.stamped = stampedFor
	return t.last <= s.behind.first+lookback
}

// account adds to what a target's last scrape has found the series that it lacks, and hands all over.
func (s *sink) account(t *target, hold *stream.Hold, found scrapes) {
	// The library only logs which samples it drops for being dated far ahead, so any that goes as they grow in number may be one.
	inDoubt := false
	for l, state := range t.series {
		if !t.failed && state.seen != t.last && state.stamped > 0 {
			state.doubted = t.dropped > t.droppedBefore || state.doubted && t.dropped > t.usuallyDropped
			inDoubt = inDoubt || state.doubted
		}
		switch {
		case state.seen == t.last:
		case t.failed || state.doubted || state.ahead == t.last || state.behind != nil && state.behind.last == t.last:
			if !state.marked {
				state.failedAt = t.last
				t.changed = true
			}
			t.lack(found.of(l.Get(s.ProducerLabel)), l, t.last, batch.Failed)
		default:
			t.giveWay(found.of(l.Get(s.ProducerLabel)), l)
			t.lack(found.of(l.Get(s.ProducerLabel)), l, t.last, batch.Gone)
		}
	}
	if !t.failed {
		t.droppedBefore = t.dropped
	}
	if !t.failed && !inDoubt && t.usuallyDropped != t.dropped {
		t.usuallyDropped = t.dropped
		t.changed = true
	}
	s.handOver(t, hold, found, t.last, t.last+t.interval)
}

// giveWay ends a dated series at the first sample that it has under other labels. Its usual marker would be
// later than that, or there would be none, and both would be counted.
func (t *target) giveWay(scrape *stream.Scrape, l labels.Labels) {
	s := t.series[l]
	next := t.series[s.becomes]
	if next == nil || next.newest == 0 || s.marked && t.tracks {
		return
	}
	at := max(next.newest, cmp.Or(s.newest, next.newest)+1) // An earlier run may have had that very sample.
	scrape.Samples = append(scrape.Samples, markerOf(l, at))
	s.marked = true
}

// lack gives a series that a scrape does not have its stale marker, or its note, or both. Unless it is failing, it has ended.
func (t *target) lack(scrape *stream.Scrape, l labels.Labels, at int64, why batch.NoteKind) {
	s := t.series[l]
	if !s.marked && (s.stamped == 0 || t.tracks) {
		scrape.Samples = append(scrape.Samples, markerOf(l, at))
	}
	if s.stamped > 0 || why == batch.Removed || why == batch.Left {
		scrape.Lacking = append(scrape.Lacking, stream.Lack{Labels: l, Why: why})
	}
	s.marked = true
	if why != batch.Failed {
		delete(t.series, l)
		t.ended[l], t.changed = ending{stamped: s.stamped}, true
	}
}

// handOver ends a hold with what was found at a time, and with the failures that have begun or ended. No seal
// passes due, unless that is batch.Never. The series are saved first, so the cluster never has one that we could forget.
func (s *sink) handOver(t *target, hold *stream.Hold, found scrapes, at, due int64) {
	if t.changed {
		s.tellFailures(t, found)
		s.save(t)
	}
	for _, scrape := range found {
		scrape.At = at
		scrape.Interval = t.interval
		scrape.First = t.first && at == t.last
	}
	before := t.next
	t.next = nil
	if due != batch.Never {
		t.next = s.streams.Expect(t.producers, due)
	}
	if hold == nil {
		hold = s.streams.Expect(nil, batch.Forever)
	}
	hold.Commit(found)
	if before != nil {
		before.Commit(nil)
	}
}

// tellFailures brings a target's producers and failures up to date with its series.
func (s *sink) tellFailures(t *target, found scrapes) {
	producers := map[string]bool{t.labels.Get(s.ProducerLabel): true}
	failures := map[failure]bool{}
	for l, state := range t.series {
		producer := l.Get(s.ProducerLabel)
		producers[producer] = true
		if state.failedAt != 0 {
			failures[failure{producer, state.failedAt}] = true
		}
	}
	for f := range failures {
		if !t.failures[f] {
			found.of(f.producer).Failed = append(found.of(f.producer).Failed, f.at)
		}
	}
	for f := range t.failures {
		if !failures[f] {
			found.of(f.producer).Recovered = append(found.of(f.producer).Recovered, f.at)
		}
	}
	t.producers = slices.Collect(maps.Keys(producers))
	t.failures = failures
}
