package lane

import (
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/dated"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/member"
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A Log is what all lanes of a shard know of it at the current record.
type Log struct {
	Format    int // whose rules it goes by
	Position  uint64
	Clock     int64
	Listening int64        // timers count from here at the earliest
	Outages   []batch.Span // the last few times that it was not listening
	Restored  int64        // at least the time of the last restore

	Wait, Late, Ahead int64 // see roster.Limits
	MaxSeries         int

	OnEnd  func(series labels.Labels)        // if not nil, it is told of each that ends for its last sender
	TeamOf func(series labels.Labels) string // nil if the cluster has no teams

	NoShortcuts bool // for the tests that compare steady.go with the whole way
}

// GoesBy reports whether the log has a rule.
func (l *Log) GoesBy(rule format.Gate) bool { return rule.IsOpenIn(l.Format) }

// Times are the limits that may differ from one producer to the next.
type Times struct{ Overdue, Down, Retire time.Duration }

// FirstWait is how long a series whose interval is not known may be silent and yet healthy.
func (t Times) FirstWait() int64 { return FirstInterval + t.Overdue.Milliseconds() }

// Common is the part of a producer that its lanes share.
type Common struct {
	// Revived is set when an ended series is expected again, and cleared by whoever has looked at that.
	Revived bool

	*Log
	Producer string
	Lanes    []*Lane // all of its own; see lapse.go and inherit.go
	Members  member.Labels
	Labels   shape.Set // by column
	Times    Times

	Through   int64 // its newest published sample
	Forgotten int64 // the newest sample of any series that the roster has dropped
	Foreign   int64 // the newest sample that its collector's partials and the shard may disagree on
	Arrived   int64 // the log time of its last news until it is first live, and from then on just before that
	Returned  int64 // when it last became live, or just before one of its collectors came back

	Shared  bool // it has more than one lane
	Changed bool // some lane has changed what it has or lacks, since the roster last looked

	history *Lane   // that of imports, or nil
	senders []uint8 // by column: the lanes for which it has not ended
	active  int
}

// Active counts the series that have not ended for every sender.
func (c *Common) Active() int { return c.active }

// Ended reports whether a series has ended for every sender that had it.
func (c *Common) Ended(column int32) bool {
	return int(column) >= len(c.senders) || c.senders[column] == 0
}

func (c *Common) addSender(column int32) {
	c.senders = grown(c.senders, int(column)+1)
	if c.senders[column] == 0 {
		c.active++
	}
	c.senders[column]++
}

func (c *Common) removeSender(column int32) {
	c.senders[column]--
	if c.senders[column] == 0 {
		c.active--
		if c.OnEnd != nil {
			c.OnEnd(c.Labels.At(int(column)))
		}
	}
}

// Renumber is like Lane.Renumber.
func (c *Common) Renumber(places []int32) {
	c.senders = kept(c.senders, func(i int) bool { return places[i] >= 0 })
}

// A State says whether a sender is waited for.
type State uint8

// The states.
const (
	Absent  State = iota // none of its series is on time
	Live                 // some are
	Retired              // all have ended
)

// A Lane is all that one sender has said of one producer.
type Lane struct {
	*Common
	Sender evidence.Sender
	Name   string // its value of the label __sender__

	state    State
	complete int64 // just short of the first sample that is waited for
	due      int64 // when more was to be expected
	arrivalStats
	oldest, newest int64 // of its samples
	heard          int64 // the log time of its last news
	revived        int64 // when it last became live
	interval       int64 // the shortest usual interval among its series; at first its producer's
	promised       int64 // the newest sample that an import has announced, or 0

	arrears    arrears
	drain      drain
	retirement retirement

	// See scrapecount.go.
	counts []dated.Count // by place; nil until a pushed series has had timestamps of its own
	habits dated.Habits
	losses dated.Losses

	// See review.go.
	reviewed   int64 // the log time of its last review
	holders    int64 // the series that must each have a sample before another review can find anything new
	unreviewed int64 // the samples since

	stream *stream // nil unless it is a collector or an OTLP resource
	seriesTable
	rhythms   []rhythm           // by place; nil until a pushed series has jittered
	away      []awayTime         // see away.go
	absences  []*absence.Absence // the closed ones; replaced, never changed
	omissions absence.Builder    // see proveSplit
	scrapes   scrapes.Lane
	opening   opening
	confined  bool // its last samples came with a host's token
	succeeded bool // its last review found a target that may have been replaced

	// The rest follows from the above, or is empty between records.
	ups          absence.Set
	upList       []int32            // the same, for a lane of so many series that a set is slow to go through
	allScraped   bool               // every series is known to have the job of an up
	reports      int                // series that a scraper adds to its scrapes
	derived      []*absence.Absence // see breaks.go
	open         int                // series that have not ended
	missingUntil int64              // the end of the last of its absences
	noted        absence.Builder
	endings      []Ending
	leaving      bool // the batch in hand lets a target go
	shown
}

// An arrivalStats is what a lane's last review found out about how its series arrive.
type arrivalStats struct {
	delay     centis // the longest usual delay of those that hold its seal
	lateDelay centis // the same of those that are delayed,
	lateSeal  int64  // and how far they are complete
	young     bool   // none of those series has had three samples
	untimed   bool   // it is absent, and its interval is not known yet
}

// New returns the lane of a sender that has sent nothing yet. interval is the producer's, or 0.
func New(producer *Common, sender evidence.Sender, name string, interval int64) *Lane {
	l := &Lane{Common: producer, Sender: sender, Name: name, interval: interval, heard: producer.Clock,
		complete: batch.Never, due: batch.Never, oldest: batch.Forever, newest: batch.Never, missingUntil: batch.Never}
	l.lateSeal = batch.Forever
	l.scrapes.Attested = sender.Kind == evidence.Collector || sender.Kind == evidence.Import
	if sender.Kind == evidence.Import {
		l.scrapes.Sealed(batch.Forever)
	}
	if sender.Kind == evidence.Collector || sender.Kind == evidence.Export {
		l.stream = &stream{heard: producer.Clock, sealed: batch.Never}
	}
	return l
}

// Release comes before a retired lane is dropped.
func (l *Lane) Release() {
	if l.history == l {
		l.history = nil
	}
}

// Has reports whether the sender has ever sent a series. The lane may be nil, and the column negative.
func (l *Lane) Has(column int32) bool {
	return l != nil && uint(column) < uint(len(l.places)) && l.places[column] != 0
}

// HasUp reports whether any of them is a target's up.
func (l *Lane) HasUp() bool { return len(l.ups) > 0 }

func (l *Lane) name(column int32) labels.Labels { return l.Labels.At(int(column)) }

// Grow makes room for so many more series.
func (l *Lane) Grow(n int) {
	l.disband()
	l.series = slices.Grow(l.series, n)
}

// Enroll adds a series of which the sender is about to have its first sample. It is waited for once it is on time.
func (l *Lane) Enroll(column int32) {
	l.add(series{column: column, first: batch.Forever, last: batch.Never, added: uint32(l.Position), flags: flagsOf(l.Labels.Shapes()[column]), status: overdue})
}

func (l *Lane) add(s series) {
	s.sender = l.Sender.Kind
	if s.imported() {
		l.history = l
	}
	l.disband()
	l.series = append(l.series, s)
	l.locate(l.size)
	l.size++
	if s.status != ended {
		l.open++
		l.addSender(s.column)
	}
	l.Changed = true
}

func (l *Lane) locate(place int) {
	s := &l.series[place]
	l.allScraped = false
	l.places = grown(l.places, int(s.column)+1)
	l.places[s.column] = int32(place + 1)
	if s.has(isUp) {
		l.ups.Add(s.column)
		l.upList = slices.Insert(l.upList, sort.Search(len(l.upList), func(i int) bool { return l.upList[i] > s.column }), s.column)
	}
	if l.Sender.Kind != evidence.Collector && scrapes.IsReport(l.metric(s.column)) {
		l.reports++
	}
}

func (l *Lane) setStatus(s *series, to status) {
	switch {
	case s.status == to:
		return
	case s.status == ended:
		l.open++
		l.addSender(s.column)
		l.Revived = true
	case to == ended:
		l.open--
		l.removeSender(s.column)
	}
	s.status = to
	l.Changed = true
}

// An Ending says that a sender has not had a series since a time, though it has sent no stale marker.
type Ending struct {
	Column  int32
	T       int64
	Hearsay bool // it goes by another sender's scrape
}

// endAt ends a series, and asks the roster for a stale marker, which it writes unless another sender has the series.
func (l *Lane) endAt(column int32, t int64) {
	l.setStatus(l.at(column), ended)
	l.endings = append(l.endings, Ending{Column: column, T: t})
}

// HasEndings reports whether TakeEndings would return any.
func (l *Lane) HasEndings() bool { return len(l.endings) > 0 }

// TakeEndings returns those since the last call.
func (l *Lane) TakeEndings() []Ending {
	endings := l.endings
	l.endings = nil
	return endings
}

func grown[T any](list []T, length int) []T {
	return append(list, make([]T, max(0, length-len(list)))...)
}

// kept returns a new list, so that the memory of a long one is freed.
func kept[T any](list []T, keep func(int) bool) (rest []T) {
	for i, item := range list {
		if keep(i) {
			rest = append(rest, item)
		}
	}
	return rest
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}
