package publish

import (
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A Splice decides what one producer's lanes publish. A producer with one lane needs none.
type Splice struct {
	source   Source
	rivals   *Rivals
	schedule *Schedule

	columns  []column // one for each of the producer's series
	targets  []*target
	byKey    map[uint64][]*target
	dividers map[uint64][]string // by Source.Member, the labels that tell its targets apart; see divide
	byMetric bool                // see convert.go
	rejoins  bool                // see MustRejoin
	scrapers laneSet             // the lanes whose series have all been given targets

	pushes  []push // see pushes.go
	doubted []push // endings that hold only if their lanes come to say so, the falls of overlaps.go, and the values of leftout.go
	endings []push // those that lanes have found without a stale marker

	due     int64 // no wait runs out before this
	changed bool  // see TakeChanged
}

// A Clock is what a Splice knows of its log at the current record.
type Clock struct {
	Format int   // whose rules it goes by
	Now    int64 // its time
	Ahead  int64 // how far a sender's clock may be fast
}

type laneSet [LaneNumbers / 64]uint64

func (set *laneSet) has(lane Lane) bool { return set[lane/64]&(1<<(lane%64)) != 0 }
func (set *laneSet) add(lane Lane)      { set[lane/64] |= 1 << (lane % 64) }
func (set *laneSet) remove(lane Lane)   { set[lane/64] &^= 1 << (lane % 64) }

// A column is what is known of one published series.
type column struct {
	target  int32 // its place among the targets, from 1. It is 0 until a scraper has sent the series
	tail    Lane  // to which the schedule gives the time after its newest sample, if that is known
	role    role
	deleted bool // it has lost samples in some of its target's deleted times
	dated   bool // its samples do not have the times of its up
}

// A role is what a series is to its target.
type role uint8

const (
	exposed role = iota // the target itself has it
	report              // a scraper adds it to each scrape, also to one that has failed
	up                  // the report that says whether the scrape has succeeded
)

func roleOf(metric string) role {
	switch {
	case metric == "up":
		return up
	case scrapes.IsReport(metric):
		return report
	}
	return exposed
}

// New returns the Splice of a producer that is about to get another lane. All that first has sent is published.
// rivals are the same for all producers of a shard.
func New(source Source, first Lane, columns int, rivals *Rivals) *Splice {
	s := newSplice(source, rivals, newSchedule(source.Sender(first).Name), columns)
	s.start(first)
	return s
}

// Resume is New for a producer that has had a Splice before, and has had only one lane since LeaveTo. Others had samples through a time.
func Resume(source Source, only Lane, columns int, rivals *Rivals, schedule *Schedule, through int64) *Splice {
	s := newSplice(source, rivals, schedule, columns)
	s.start(only)
	for _, t := range s.targets {
		t.settle(min(through, t.lastTerm().last-1)) // It stays the owner.
	}
	return s
}

// LeaveTo ends a Splice. Whatever is published from a time on is one lane's, of any series. It returns the schedule, which readers still need.
func (s *Splice) LeaveTo(lane Lane, from int64) *Schedule {
	s.schedule.assignAll(s.name(lane), from)
	return s.schedule
}

func newSplice(source Source, rivals *Rivals, schedule *Schedule, columns int) *Splice {
	s := &Splice{source: source, rivals: rivals, schedule: schedule, byKey: map[uint64][]*target{}, dividers: map[uint64][]string{}, due: batch.Forever}
	for range columns {
		s.AddColumn()
	}
	return s
}

func (s *Splice) start(first Lane) {
	for i := range s.columns {
		if s.standingOf(first, int32(i)).Last != batch.Never {
			s.columns[i].tail = first
		}
	}
	s.scrapes(first)
	s.divideAll()
}

// AddColumn must follow each new series of the producer, whether or not any sample of it is ever offered.
func (s *Splice) AddColumn() { s.columns = append(s.columns, column{tail: nobody}) }

func (s *Splice) now() int64 { return s.source.Clock().Now }

// goesBy reports whether the log has a rule.
func (s *Splice) goesBy(rule format.Gate) bool { return rule.IsOpenIn(s.source.Clock().Format) }

// Due is the log time from which Settle may have something to do, though no lane has had news.
func (s *Splice) Due() int64 { return s.due }

// TakeChanged reports whether Counted or Unshown may say otherwise than at its last call, even if no lane does.
func (s *Splice) TakeChanged() (changed bool) {
	changed, s.changed = s.changed, false
	for n := 0; changed && n < len(s.targets); n++ {
		s.targets[n].muted = false
	}
	return changed
}

func (s *Splice) name(lane Lane) string { return s.source.Sender(lane).Name }

func (s *Splice) standingOf(lane Lane, i int32) Standing {
	standing := s.source.Standing(lane, i)
	if i >= 0 { // A lane goes by one sample, and may be wrong. Within a target that would cost turns; see learnDating.
		standing.Dated = s.columns[i].dated || standing.Dated && s.columns[i].target == 0
	}
	return standing
}

// targetOf is nil for a series that no scraper has sent.
func (s *Splice) targetOf(i int32) *target {
	if i < 0 || s.columns[i].target == 0 {
		return nil
	}
	return s.targets[s.columns[i].target-1]
}

// TargetOf returns the series that change hands with one, which the caller must not change. They are none if no scraper has sent it.
func (s *Splice) TargetOf(i int32) []int32 {
	if t := s.targetOf(i); t != nil {
		return t.columns
	}
	return nil
}

// Schedule says who has published what.
func (s *Splice) Schedule() *Schedule { return s.schedule }

// Owners is Schedule.Of for a column.
func (s *Splice) Owners(i int32) Owners { return s.schedule.Of(s.source.Labels(i)) }

// assign comes before samples of a column are published from one time until before another, in which it has none.
// They are a lane's, or nobody's if Vouch has made them up.
func (s *Splice) assign(lane Lane, i int32, from, until int64) {
	if until == batch.Forever && lane != nobody && s.columns[i].tail == lane {
		return
	} else if until == batch.Forever {
		s.columns[i].tail = lane
	}
	sender := ""
	if lane != nobody {
		sender = s.name(lane)
	}
	s.schedule.assign(s.source.Labels(i), sender, from, until)
}

// newest is a time after which a published series has no sample. A series that was forgotten may be back under another column.
func (s *Splice) newest(i int32) int64 { return max(s.source.Stored(i).To, s.source.Forgotten().To) }
