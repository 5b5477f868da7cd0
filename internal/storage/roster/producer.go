package roster

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/wire/batch"
)

const (
	// maxInterval caps how long a pusher's next sample is waited for: a longer gap may be a pause.
	maxInterval = 5 * 60_000
	// maxGap is the longest interval at which replicas are told apart.
	maxGap = 24 * 3600_000
	// oneRound is how far apart a pusher may stamp the samples that it takes together.
	oneRound       = 1000
	maxSeriesLists = 4
	maxGaps        = 64
)

// A Producer is one value of the producer label.
type Producer struct {
	ID    string
	Index int

	epoch, seq, nonce uint64
	state             State
	seal              int64 // it is complete up to here
	due               int64 // when more was to be expected
	sealed            int64 // what its collector has promised
	through           int64 // its newest saved sample
	earliest          int64 // its oldest
	heard             int64 // the log time of its last news
	arrived           int64 // the same until it is first live, and from then on just before that
	interval          int64 // the shortest usual interval among the series that it pushes
	foreign           int64 // the newest sample that its collector's epoch and the shard may disagree on
	forgotten         int64 // the newest sample of any series that the roster has dropped
	gaps              []batch.Span
	names             []labels.Labels // only appended to, or replaced whole: catalogs share it
	series            []series
	lists             []seriesList // newest last
	haState

	byHash     map[uint64]int32
	revisedAt  uint64 // the position of its last revision
	generation uint64 // counts changes to names
	renumbered uint64 // counts the times that names lost some
	touched    bool
	recatalog  bool
	repaired   bool

	history []Progress // published, guarded by the roster's lock, like the next three
	turned  uint64     // the position at which its state last changed
	undos   []catalogUndo
	late    lateLog
}

type series struct {
	ref   storage.SeriesRef
	last  int64    // its newest sample
	added uint64   // the position at which it first came
	gaps  [2]int32 // between its newest three samples; 0 if unknown
	flags seriesFlags

	replica batch.HAReplica // that its newest sample came from
}

type seriesFlags uint8

const (
	pushed    seriesFlags = 1 << iota // its newest sample came from a third party
	stale                             // its newest sample is a stale marker
	lapsed                            // it is overdue while the producer has gone on, and is not waited for
	gone                              // it has lapsed, and not just because the producer stopped in mid-scrape
	inherited                         // its newest sample is the first from its replica
)

// A seriesList is a list of the producer's series that batches refer to by digest.
type seriesList struct {
	digest batch.Digest
	series []int32
}

func newProducer(id string, index int) *Producer {
	return &Producer{ID: id, Index: index, byHash: map[uint64]int32{}, recatalog: true, repaired: true,
		seal: batch.Never, due: batch.Never, sealed: batch.Never, through: batch.Never, earliest: batch.Forever,
		foreign: batch.Never, forgotten: batch.Never, haState: haState{handover: batch.Never}}
}

// Names returns the labels of the producer's series, and a number that changes when they do.
func (p *Producer) Names() (names []labels.Labels, generation uint64) { return p.names, p.generation }

// AppendRefs appends what the raw store last gave for each of Names, or zero.
func (p *Producer) AppendRefs(refs []storage.SeriesRef) []storage.SeriesRef {
	for i := range p.series {
		refs = append(refs, p.series[i].ref)
	}
	return refs
}

// Find returns a series' position in Names.
func (p *Producer) Find(l labels.Labels) (int32, bool) {
	i, _, ok := p.probe(l)
	return i, ok
}

// probe also returns the key that the series has or would get: the next free one after its hash.
func (p *Producer) probe(l labels.Labels) (i int32, key uint64, ok bool) {
	for key = l.Hash(); ; key++ {
		if i, ok = p.byHash[key]; !ok || labels.Equal(p.names[i], l) {
			return i, key, ok
		}
	}
}

func (p *Producer) addSeries(l labels.Labels, s series) int32 {
	_, key, _ := p.probe(l)
	p.byHash[key] = int32(len(p.names))
	p.names, p.series = append(p.names, l), append(p.series, s)
	p.generation++
	p.recatalog = true
	return p.byHash[key]
}

// Settled returns the time up to which answers may cover the producer, given the log's time:
// its seal if it is waited for, and everything so far if it is not.
func (p *Producer) Settled(clock int64) int64 {
	if p.state == Live {
		return p.seal
	}
	return max(p.seal, clock)
}

// State is never Down.
func (p *Producer) State() State { return p.state }

// Saved bounds the times of its saved samples.
func (p *Producer) Saved() batch.Span { return batch.Span{From: p.earliest - 1, To: p.through} }

// Forgotten is the time up to which it has samples in series that are no longer in Names.
func (p *Producer) Forgotten() int64 { return p.forgotten }

// Vouches reports whether the saved samples after a time are exactly those that the producer's
// collector has sent in its current epoch, so that its partials over them count.
func (p *Producer) Vouches(after int64) bool { return after >= p.foreign }

// SetRepaired records whether the cluster, rather than a collector, computed its latest partials.
func (p *Producer) SetRepaired(repaired bool) { p.repaired = repaired }

// usual is the time that a pushed series is expected to take for its next sample.
func (s *series) usual(otherwise int64) int64 {
	if s.gaps[0] == 0 {
		return otherwise
	}
	return min(s.interval(), maxInterval)
}

// interval is the shorter of two gaps, so that one missed scrape does not seal the time of the next. It is 0 if unknown.
func (s *series) interval() int64 {
	if s.gaps[1] == 0 {
		return int64(s.gaps[0])
	}
	return int64(min(s.gaps[0], s.gaps[1]))
}

// reseal works out how far the producer is complete: to just short of the first sample that is
// still to come in any of its series. A series that has missed its turn while others have kept
// theirs is waited for until it is overdue at time now, and no longer.
func (r *Roster) reseal(p *Producer, now int64) {
	const none = batch.Forever
	overdue, down := r.limits.Overdue.Milliseconds(), r.limits.Down.Milliseconds()
	seal, due, interval, ended := none, none, none, len(p.series) > 0
	for i := range p.series {
		s := &p.series[i]
		if s.flags&stale != 0 {
			continue
		}
		ended = false
		mark, next, usual := p.sealed, p.sealed, s.usual(p.interval)
		stopped := s.last+down < p.through
		if s.flags&pushed != 0 {
			next = s.last + usual
			mark = next - min(usual/10, 1000)
			passedOver := p.through > mark && (usual > 0 || p.through > s.last+oneRound)
			stopped = passedOver && now > next+overdue
		}
		if stopped {
			s.flags |= lapsed
		}
		if s.flags&lapsed != 0 {
			if s.flags&gone == 0 && (s.flags&pushed == 0 || p.through > mark+usual) {
				s.flags |= gone
				p.recatalog = true
			}
			continue
		}
		seal, due = min(seal, mark), min(due, next)
		if s.flags&pushed != 0 && s.gaps[0] != 0 {
			interval = min(interval, usual)
		}
	}
	if seal == none {
		seal, due = p.sealed, p.sealed
	}
	if interval != none {
		p.interval = interval
	}
	// No answer has covered the future, so that part of a seal can be taken back when a pusher
	// turns out to be quicker than its first gap suggested.
	kept := min(p.seal, r.clock)
	p.seal, p.due = max(kept, seal), max(kept, due)
	r.touch(p)
	if ended {
		p.seal = max(p.seal, p.through)
		r.setState(p, Retired)
	}
}

// welcome is called on news from a producer. It is required again once it has caught up.
func (r *Roster) welcome(p *Producer) {
	newcomer := p.arrived == p.heard
	p.heard = r.clock
	if newcomer {
		p.arrived = r.clock
	}
	if p.state == Retired {
		r.setState(p, Absent)
	}
	r.reseal(p, p.through)
	if p.state == Absent && r.clock < p.due+r.limits.Overdue.Milliseconds()*3/4 {
		r.setState(p, Live)
		p.arrived = min(p.arrived, r.clock-1)
	}
}

// judge runs a producer's timers. before is the time of the previous record.
func (r *Roster) judge(p *Producer, before int64) {
	overdue := func(since int64) bool { return r.clock > max(since, r.listening)+r.limits.Overdue.Milliseconds() }
	if len(p.held) > 0 && r.late(p.heldDue) {
		r.handovers = append(r.handovers, p)
	}
	switch p.state {
	case Live:
		if overdue(p.due) {
			r.reseal(p, r.clock)
		}
		// A producer whose clock runs fast has sealed the future, so its silence counts too.
		if p.state == Live && (overdue(p.due) || overdue(p.heard+p.interval)) {
			r.setState(p, Absent)
		}
	case Absent:
		// A pusher of history was never live, so this is when its missing samples become overdue.
		quiet := (max(p.heard, r.listening) + r.limits.Overdue.Milliseconds()) / sweepEvery
		if p.seal < p.through && before/sweepEvery <= quiet && quiet < r.clock/sweepEvery {
			r.reseal(p, r.clock)
		}
		if r.clock > p.heard+r.limits.Retire.Milliseconds() {
			r.setState(p, Retired)
		}
	}
}

// forget drops the series that are too old to get another sample without our noticing.
func (r *Roster) forget(p *Producer) {
	horizon := r.clock - max(r.limits.Late, r.limits.Retire).Milliseconds() - CutLife.Milliseconds()
	old := func(s series) bool { return s.last < horizon }
	if !slices.ContainsFunc(p.series, old) {
		return
	}
	names, all := p.names, p.series
	p.names, p.series, p.lists, p.byHash = nil, nil, nil, map[uint64]int32{}
	for i, s := range all {
		if old(s) {
			p.forgotten = max(p.forgotten, s.last)
		} else {
			p.addSeries(names[i], s)
		}
	}
	p.renumberHeld(names)
	p.gaps = slices.DeleteFunc(slices.Clone(p.gaps), func(g batch.Span) bool { return g.To < horizon })
	p.generation++
	p.renumbered++
	p.recatalog = true
	r.touch(p)
}
