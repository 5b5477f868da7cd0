// Package oracle says what Vouch may answer, given only what was sent and acknowledged.
//
// It is written from the public interface, and shares no code with the core but the types of a
// batch and a certificate. It keeps everything, and works each answer out from the start.
//
// All times are Unix milliseconds.
package oracle

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/wire/batch"
)

// outage is a silence of a whole log that is the cluster's fault, not the producers'.
const outage = 2500

// cutLife is how long a cut can be asked at. A gap is known for that much longer than a sample is taken.
const cutLife = 15 * 60_000

// Limits are the configured times of the public interface.
type Limits struct{ Overdue, Down, Retire, Late, Ahead int64 }

// An Oracle is the history of one cluster.
type Oracle struct {
	limits      Limits
	logs        [][]moment // by shard, then position
	producers   map[string]*producer
	seriesLists map[batch.Digest][]labels.Labels
}

// A moment is a position of a log.
type moment struct {
	clock    int64
	listened int64 // for how long the log has worked, in all
	since    int64 // when its last outage ended
}

type producer struct {
	id       string
	shard    int
	series   []*series
	arrivals []arrival
	unstored []arrived
	interval int64                   // of its scrapes
	turns    map[int64]bool          // the timestamps of those
	admitted map[[3]uint64]admission // the samples of each stream, epoch and sequence number
	owed     []debt
	scrapes  []batch.Span // from just before each began, by its collector's clock, until it returned
	promised int64        // the highest seal that it has sent
	rewound  bool         // and its shard has had no record since
	resumed  int64        // the time of the first record after that
}

type admission struct {
	position uint64
	content  string
}

type series struct {
	labels  labels.Labels
	samples []sample // by time: the first to arrive for each, from any sender, but for what is pushed ahead of a collector
	kept    []sample // likewise, each sender's
	shown   []sample // those that queries read, with the position from which they do

	withdrawn []withdrawal
}

type sample struct {
	t        int64
	f        float64
	h        *histogram.FloatHistogram
	position uint64
	pushed   bool
	stream   batch.Stream
	acked    bool
	unsent   bool // it is a stale marker that the shard has written
	retires  bool // it did so as it retired the series
}

func (s sample) marker() bool { return s.h == nil && value.IsStaleNaN(s.f) }

// An arrival is a batch that was answered with Saved.
type arrival struct {
	position uint64
	kind     batch.Kind
	stream   batch.Stream
	replay   bool
	news     bool // it had a seal, or a series' newest sample
	seal     int64
	held     int64 // how far a scrape in flight held that back
	lost     []batch.Span
	expired  []debt // scrapes that its seal was the first to claim, but that had grown too old
	tooOld   []debt // samples that were refused for their age, or as ahead in a new series, each with the longest interval that it may seem to have
	givenUp  []debt // samples that came after it, and that a restore has lost
}

// A debt is a sample that has been taken, so that its producer is not complete without it.
type debt struct {
	labels labels.Labels
	t      int64
	every  int64 // a pusher's interval; 0 for a collector
}

// New returns the oracle of an empty cluster.
func New(shards int, limits Limits) *Oracle {
	o := &Oracle{limits: limits, producers: map[string]*producer{}, seriesLists: map[batch.Digest][]labels.Labels{}}
	for range shards {
		o.logs = append(o.logs, []moment{{}})
	}
	return o
}

func (o *Oracle) producer(id string) *producer {
	if o.producers[id] == nil {
		o.producers[id] = &producer{id: id, shard: batch.ShardOf(id, len(o.logs)), admitted: map[[3]uint64]admission{}, turns: map[int64]bool{}, promised: batch.Never}
	}
	return o.producers[id]
}

// Record notes the time of a log's next record, and whether producers were being turned away.
func (o *Oracle) Record(shard int, clock int64, refusing bool) {
	m := o.logs[shard][len(o.logs[shard])-1]
	if refusing || clock-m.clock > outage {
		m.since = clock
	} else {
		m.listened += clock - m.clock
	}
	for _, p := range o.producers {
		if p.shard == shard {
			p.resume(clock)
		}
	}
	m.clock = clock
	o.logs[shard] = append(o.logs[shard], m)
}

// Sent notes a batch as it leaves its sender.
func (o *Oracle) Sent(b *batch.Batch) (err error) {
	p := o.producer(b.Producer)
	if b.Kind == batch.Sequenced {
		p.promised = max(p.promised, b.Seal)
	}
	if len(b.Samples.SeriesList) > 0 {
		o.seriesLists[b.Samples.Digest], err = b.Samples.SeriesList.Decode()
	}
	return err
}

func (o *Oracle) each(b *batch.Batch, visit func(labels.Labels, sample)) {
	for i, l := range o.seriesLists[b.Samples.Digest] {
		for j, end := b.Samples.Bounds(i); j < end; j++ {
			s := sample{t: b.Samples.Times[j], f: b.Samples.Floats[j], pushed: b.Kind == batch.Push, stream: b.Stream}
			if b.Samples.Histograms != nil {
				s.h = b.Samples.Histograms[j]
			}
			visit(l, s)
		}
	}
}

// Decided takes the verdict on a batch in the log, in the log's order, and checks its count of refusals.
func (o *Oracle) Decided(b *batch.Batch, position uint64, v batch.Verdict) error {
	if v.Outcome == batch.Invalid || v.Outcome != batch.Saved && b.Kind == batch.Push {
		return fmt.Errorf("a sound batch of %s got %+v", b.Producer, v)
	} else if v.Outcome != batch.Saved {
		return nil
	}
	p := o.producer(b.Producer)
	a := arrival{position: position, kind: b.Kind, stream: b.Stream, seal: b.Seal, held: b.Held, lost: b.Lost}
	if b.Kind == batch.Sequenced {
		key, content := [3]uint64{uint64(b.Stream), b.Epoch, b.Seq}, fmt.Sprint(b.Samples.Digest, b.Samples.Times)
		if first, ok := p.admitted[key]; ok && first.content != content {
			return fmt.Errorf("%s had two different batches acknowledged as %v", p.id, key)
		}
		_, a.replay = p.admitted[key]
		a.news = !a.replay
		if !a.replay {
			p.admitted[key] = admission{position, content}
		}
		if _, later := p.admitted[[3]uint64{uint64(b.Stream), b.Epoch, v.Seq + 1}]; later || v.Seq < b.Seq {
			return fmt.Errorf("the sequence of %s has gone back to %d", p.id, v.Seq)
		}
	}
	refused, clock := 0, o.logs[p.shard][position].clock
	late := o.limits.Late
	if b.Kind == batch.Resend { // A spool is taken for 30 days.
		late = max(late, 30*24*3600_000)
	}
	var belied error
	o.each(b, func(l labels.Labels, s sample) {
		if in := p.find(l); in != nil && !s.marker() && !s.pushed {
			if i, had := in.search(s.t); had && in.samples[i].unsent {
				belied = fmt.Errorf("%s was marked stale at %d, but that scrape had it", l, s.t)
			}
		}
		s.position = position
		switch {
		case a.replay:
		case s.t < clock-late || s.t > clock+o.limits.Ahead:
			refused++
			if s.t < clock {
				a.tooOld = append(a.tooOld, debt{labels: l, t: s.t, every: max(firstRhythm, p.longestGap())})
			} else if s.t > clock && p.find(l) == nil { // Nothing else would show that it is missing.
				a.tooOld = append(a.tooOld, debt{labels: l, t: clock, every: firstRhythm})
			}
			if b.Kind == batch.Sequenced && s.t < clock && s.t > o.sealed(p) {
				a.expired = append(a.expired, debt{labels: l, t: s.t})
			}
			p.owed = slices.DeleteFunc(p.owed, func(d debt) bool { return d.t == s.t })
		case !p.keep(l, s, &a):
			refused++
		}
	})
	if b.Kind == batch.Push && a.news && !o.collected(p, clock) && !o.awaitsScrape(p) {
		// It is a pusher now, for all that the cluster can tell, and a pusher may skip samples.
		p.owed, p.promised = slices.DeleteFunc(p.owed, func(d debt) bool { return d.every == 0 }), max(p.promised, clock+longestRhythm)
	}
	p.arrivals = append(p.arrivals, a)
	if refused != v.Refused {
		return fmt.Errorf("%d samples of %s should be refused at position %d, but the verdict is %+v", refused, p.id, position, v)
	}
	return belied
}

// sealed is the highest seal that has been taken from the producer's collector.
func (o *Oracle) sealed(p *producer) int64 {
	sealed := batch.Never
	for _, a := range p.arrivals {
		if a.kind == batch.Sequenced && !a.replay && a.seal <= o.logs[p.shard][a.position].clock+o.limits.Ahead {
			sealed = max(sealed, a.seal)
		}
	}
	return sealed
}

// collected reports whether the producer's collector is keeping up.
func (o *Oracle) collected(p *producer, clock int64) bool {
	return slices.ContainsFunc(p.arrivals, func(a arrival) bool { return a.kind == batch.Sequenced && a.seal > clock-o.limits.Overdue })
}

// awaitsScrape reports whether a series that has not ended was last scraped, not pushed. The cluster
// can then tell that a collector is missing, until the series is old enough to be presumed down.
func (o *Oracle) awaitsScrape(p *producer) bool {
	through := batch.Never
	for _, s := range p.series {
		through = max(through, s.last().t)
	}
	return slices.ContainsFunc(p.series, func(s *series) bool {
		return !s.last().pushed && !s.last().marker() && s.last().t+o.limits.Down >= through
	})
}

func (p *producer) find(l labels.Labels) *series {
	if i := slices.IndexFunc(p.series, func(s *series) bool { return labels.Equal(s.labels, l) }); i >= 0 {
		return p.series[i]
	}
	return nil
}

func (s *series) search(t int64) (int, bool) { return search(s.samples, t) }

func search(samples []sample, t int64) (int, bool) {
	return slices.BinarySearchFunc(samples, t, func(s sample, t int64) int { return cmp.Compare(s.t, t) })
}

// Acknowledged notes that a batch's sender has been told that it is saved.
func (o *Oracle) Acknowledged(b *batch.Batch) {
	o.each(b, func(l labels.Labels, s sample) {
		if in := o.producer(b.Producer).find(l); in != nil {
			for i, _ := search(in.kept, s.t); i < len(in.kept) && in.kept[i].t == s.t; i++ {
				in.kept[i].acked = in.kept[i].acked || s.sameSender(in.kept[i])
			}
		}
	})
}

// Took notes a sample that a producer has taken and is yet to send. every is its interval, if it pushes.
func (o *Oracle) Took(id string, l labels.Labels, t, every int64) {
	if p := o.producer(id); every > 0 || t > p.promised { // Else a clock was set back, and the promise is already broken.
		p.owed = append(p.owed, debt{l, t, every})
	}
}

// Scrapes notes that one of a producer's collectors begins a scrape, and how long that will take.
func (o *Oracle) Scrapes(id string, t, takes, interval int64) {
	p := o.producer(id)
	p.interval = max(p.interval, interval)
	p.turns[t] = true
	p.scrapes = append(p.scrapes, batch.Span{From: t - 1, To: t + takes})
}

// Forgive drops a producer's debts after a time: the samples are gone, and nobody can know of them.
func (o *Oracle) Forgive(id string, after int64) {
	p := o.producer(id)
	p.owed = slices.DeleteFunc(p.owed, func(d debt) bool { return d.t > after })
}
