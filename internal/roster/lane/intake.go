package lane

import (
	"cmp"
	"iter"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/dated"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
)

// A Sample is one that may be saved.
type Sample struct {
	Series int32 // its column
	// Doubtful means that its series already has a sample this new, so perhaps this very one.
	Doubtful bool
	SameHole bool    // no saved sample lies between it and the one before
	Found    Finding // a lane may take a sample as new though it is not Vacant; see the roster's doubt.go
	Start    bool    // it is a zero for the time at which its series began to count; see markStarts
	final    bool    // it is a late stale marker
	stated   int32   // the time to its series' next sample unless that is missing, if an import says so
	resumes  int64   // when a stale marker's series has its next sample, or 0 if that is not known
	publish.Sample
}

// A Finding is what the raw store has in a doubtful sample's place.
type Finding uint8

// The findings.
const (
	Vacant    Finding = iota
	Present           // that sample
	Conflicts         // another value
)

// IsZero reports whether it is the value of an up whose scrape failed.
func (s Sample) IsZero() bool { return s.H == nil && s.F == 0 }

// Compare orders samples by series, and then by time.
func Compare(a, b Sample) int { return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.T, b.T)) }

// Sort puts samples in that order. Most come in it.
func Sort(samples []Sample) {
	for i := 1; i < len(samples); i++ {
		if a, b := &samples[i-1], &samples[i]; a.Series > b.Series || a.Series == b.Series && a.T > b.T {
			slices.SortStableFunc(samples, Compare)
			return
		}
	}
}

// BySeries yields the samples of each series in turn.
func BySeries(samples []Sample) iter.Seq[[]Sample] {
	return func(yield func([]Sample) bool) {
		for from, to := 0, 0; from < len(samples); from = to {
			for to < len(samples) && samples[to].Series == samples[from].Series {
				to++
			}
			if !yield(samples[from:to]) {
				return
			}
		}
	}
}

// SpanOf returns the times of some samples. From is after To if there are none.
func SpanOf(samples []Sample) batch.Span {
	span := batch.Span{From: batch.Forever, To: batch.Never}
	for i := range samples {
		span.From = min(span.From, samples[i].T-1)
		span.To = max(span.To, samples[i].T)
	}
	return span
}

// An Intake carries one batch into its sender's lane:
//
//	Begin    puts its samples in order, and tells new ones from doubtful ones
//	         (the roster then drops the repeats, and stores the rest)
//	Take     learns from them
//	Finish   applies the rest of the batch
//
// The zero value is ready, and keeps its memory from one batch to the next.
type Intake struct {
	*Lane
	Samples []Sample // by series, then time
	Refused int      // samples of the batch that are not among those
	Unsure  bool     // replicas may differ on that number
	Events  []Event  // after Take

	batch      *batch.Batch
	columns    []int32      // of the batch's series; -1 for one that was refused
	notes      []batch.Note // by series, then time
	stamped    absence.Set  // the series that have notes on their scrapes
	datedBack  absence.Set  // those that are dated far back, and have missed no scrape
	wereStrays absence.Set  // those whose earlier samples are all strays that have shown no schedule
	carried    int          // the samples that were steady
	starts     bool         // some sample is a Start
	early      bool         // a sample has come out of turn
	filled     bool         // a sample has shrunk an absence
	news       bool         // a sample is the newest of its series
	strayNews  bool         // so is a stray
	failsAnew  bool         // so is a failed scrape whose up is not saved
	urgent     bool         // one has shown its series where it seemed to be away
	eventful   bool         // one has done more than carry its series on
	newcomer   bool         // see noteNewcomer
	turned     bool         // a target has not simply gone on as it was
	reopened   bool         // late samples have changed how a series is judged

	ownerOf      map[int32]*Lane            // by series, of those that the batch has strays of
	proven       map[int32]provenPace       // by series
	verdicts     map[int32][]verdict        // by series, in order
	resumed      map[int32][]absence.Extent // what stamped series have missed, until their next samples
	judged       *scrapes.Judge             // nil until needed; see wasLacked
	awayOf       map[int32][]awayTime       // likewise
	lackedReport bool                       // see noteOmission
	exportPace   int64                      // the interval of an OTLP export's series: 0 until it is needed, and -1 if they have none

	replayed    bool          // it is the replay of a series, whose up may be late too; see rejudge.go
	changedUps  []Sample      // those that begin or end a failure; see showFailures
	hearings    []hearing     // in order; see scrapecount.go
	full        dated.Hearing // the one in hand
	original    bool          // it has a new sample, and so is no request that is sent again
	latestHeard int64         // the time of its newest sample
}

// An Event is a sample that begins a series, ends it or brings it back.
type Event struct {
	Column int32
	T      int64
}

// Carried is what CarryOn has taken of a batch.
type Carried struct {
	Samples int
	Late    bool
}

// Begin takes a batch's samples, whose series the lane must have. Others were steady, and have been carried on.
func (in *Intake) Begin(l *Lane, b *batch.Batch, columns []int32, samples []Sample, steady Carried) {
	*in = Intake{Lane: l, Samples: samples, batch: b, columns: columns, hearings: in.hearings[:0], full: in.full, Events: in.Events[:0]}
	in.carried = steady.Samples
	in.eventful = steady.Late
	in.news = steady.Samples > 0
	in.original = steady.Samples > 0
	in.join()
	Sort(samples)
	in.takeHint()
	in.markStarts()
	in.listen()
	in.readNotes()
	for i := range samples {
		s := &samples[i]
		s.Doubtful = s.T <= max(l.at(s.Series).last, l.Forgotten)
		if !s.Start {
			l.oldest = min(l.oldest, s.T)
		}
	}
	if b.Imported {
		in.readIntervals()
	}
}

// Take makes the samples a part of their series.
func (in *Intake) Take() {
	in.dropStarts()
	in.undoRetirement()
	in.setStraysAside()
	in.hearUps()
	in.followScrapes()
	in.markFinal()
	in.hearBreaks()
	in.offerTimes()
	in.learnStated()
	in.divideFirstGaps()
	in.takeLate()
	in.noteMissedScrapes()
	in.extendAll(true) // First, since the others are counted against them.
	in.countHearings()
	in.extendAll(false)
	in.clearGaps()
	in.applyVerdicts()
	in.showFailures()
	if len(in.away) > 2*(leastAway+in.size) {
		in.trimAway()
	}
}

// takeLate moves the absences and the times away in which the batch has samples.
func (in *Intake) takeLate() {
	opened := in.resumeGaps()
	in.urgent = in.urgent || opened
	in.filled = in.fill(in.Samples) || opened || in.filled
	in.noteBeneath(in.Samples)
}

// An Outcome is what a batch has meant for its lane.
type Outcome struct {
	News   bool // it shows that the sender is there now, as a replay or a sample that fills a hole does not
	Review bool // the lane needs a review
	// MayWait says that it is a small piece of a scrape. But for its Events, nothing that was clean has become wrong by it. So
	// as long as the seal stays where it is, the review and the verdict can wait for more.
	MayWait bool
	// Drains says that it is a piece of a backlog, whose series nobody waits for and are still overdue.
	Drains bool
}

// Finish applies the rest of the batch.
func (in *Intake) Finish() Outcome {
	if in.news {
		in.arrears.origin = int64(in.batch.Origin)
		in.noteProgress()
	}
	switch {
	case in.batch.Kind == batch.Sequenced:
		in.advance()
		in.news = true
	case in.Sender.Kind == evidence.Export && len(in.batch.Turns) == 0: // Those come from a server.
		in.stream.heard = in.Clock
		in.leaveOut()
	}
	ofOthers := in.scrapes.NeedsWholeReview()
	if in.derive() {
		in.reopened = in.reopened || ofOthers || !in.news || in.hasLate()
		in.eventful = true
	}
	in.leaving = false
	if in.turned {
		in.inheritAll()
		in.endReplacedUps()
	}
	in.record()
	if in.news || in.failsAnew {
		in.heard = in.Clock
	}
	drains := in.onlyDrains()
	if drains { // It brings no review nearer.
		in.unreviewed = max(in.unreviewed, 1)
	} else if in.news || in.filled {
		in.unreviewed += int64(len(in.Samples) + in.carried)
	}
	return Outcome{Drains: drains, News: in.news || in.strayNews || in.failsAnew, MayWait: in.mayWait(), Review: in.reopened || in.news && !in.mayPutOffReview()}
}

// onlyDrains holds for more of a backlog if the producer has several senders, whose verdict costs many times what a scrape does:
// for whole scrapes and eventful ones too, and for those that are waited for only because the cluster has held them up.
func (in *Intake) onlyDrains() bool {
	isPart := 2*len(in.columns) <= in.size || len(in.columns) < in.open // Several queues' pieces may have been gathered.
	isPiece := in.news && (len(in.Events) == 0 && isPart || in.Shared) && in.size > manySeries
	carriesOn := in.state == Live && !in.eventful && !(in.Shared && in.Changed)
	if !isPiece || !in.isRemoteWrite() || in.state == Retired || carriesOn {
		return false
	}
	newest := slices.Max(in.batch.Samples.Times)
	isAwaited := func(column int32) bool {
		if !in.Has(column) {
			return false
		}
		s := in.peek(column)
		due := newest + s.usual(FirstInterval) + s.delay.millis() + in.Times.Overdue.Milliseconds()
		return in.Clock <= due || in.state == Live && s.status != overdue && !in.Shared
	}
	return !slices.ContainsFunc(in.columns, isAwaited)
}

// mayPutOffReview reports whether the batch is a piece of an uneventful scrape, and a review would not be worth its cost yet.
func (in *Intake) mayPutOffReview() bool {
	if !in.isRemoteWrite() || in.state != Live || in.eventful || in.turned || in.opening.at != 0 || in.early || in.Changed {
		return false
	}
	return in.unreviewed < in.holders || !in.hasPaidForReview()
}

func (l *Lane) hasPaidForReview() bool {
	return l.unreviewed*visitsPerSample+fewSeries >= int64(l.size)
}

// MayBeWhole reports whether enough samples have come since the last review for the next to move the seal.
func (l *Lane) MayBeWhole() bool { return l.Awaited() <= 0 }

// Awaited counts the samples that must still come for that.
func (l *Lane) Awaited() int {
	if l.state != Live || l.holders == 0 {
		return max(l.open, 1) - int(l.unreviewed)
	}
	return int(l.holders - l.unreviewed)
}

func (in *Intake) hasLate() bool {
	return slices.ContainsFunc(in.Samples, func(s Sample) bool { return s.Doubtful })
}

func (in *Intake) mayWait() bool {
	if !in.isRemoteWrite() || in.size <= manySeries || in.state == Retired || in.MayBeWhole() && in.hasPaidForReview() {
		return false
	}
	concernsOthers := in.urgent || in.turned || in.reopened
	return !concernsOthers && (in.news || in.filled || len(in.Samples) == 0)
}
