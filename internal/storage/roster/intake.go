package roster

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/storage/roster/absence"
	"vouch/internal/wire/batch"
)

const (
	maxReasons  = 5
	secondValue = "another value is already saved for that time"
	// strayPushes is how many samples in a row others may add to a scraped series while its collector is still
	// waited for. One more shows the interval of a sender that has taken it over.
	strayPushes = 2
)

// An Intake carries one batch's samples through admission:
//
//	Sort     applies the limits, and tells new samples from doubtful ones
//	Settle   drops the doubtful ones that are already saved
//	Save     hands the rest to the raw store
//	Finish   moves the seal and gives the verdict
//
// The zero value is ready, and keeps its memory from one batch to the next.
type Intake struct {
	Producer *Producer
	Samples  []Sample // by series, then time

	batch    *batch.Batch
	series   []int32
	names    []labels.Labels // of those, unless all are known
	failures map[int64]bool  // nil until needed; see hasFailure
	notes    []batch.Note    // by series, then time
	stamped  absence.Set     // those that have notes on their scrapes
	refused  int
	reasons  []string
	stream   *stream // nil for remote write
	number   uint8   // of the stream
	ending   int     // series that the batch ends, or -1 until a limit makes it matter
	early    bool    // a sample has come out of turn
	filled   bool    // a sample has shrunk an absence
	news     bool    // a sample is the newest of its series
	revision bool
	unsure   bool                 // replicas may differ on how many of its samples they refuse; see Settle
	failed   bool                 // it has news of a failure
	reopened bool                 // late samples have changed how a series is judged, as when one that had ended is failing
	targets  *targetIndex         // nil until needed
	proven   map[int32]provenPace // by series
	verdicts map[int32][]verdict  // by series, in order
	endings  map[lateEnding]bool
	// exportPace is the interval of an OTLP export's series. It is 0 until it is needed, and -1 if they have none.
	exportPace int64
	wasDown    absence.Set // the ups whose standbyDown was this replica's before the batch
	standby    []Sample    // the zeros of ups that follow another replica
	marked     []Sample    // the stale markers that the shard has added; see forgotten.go

	left      absence.Set // by a collector that signs off, to another stream; see moved.go
	successor uint8       // that stream

	hearings []hearing // by series, if it is from remote write; see scrapecount.go
	original bool      // it has a new sample of the replica that is followed

	resumed map[int32][]absence.Extent // what stamped series have missed, until their next samples
}

// A Sample is one that may be saved.
type Sample struct {
	Series int32 // in Producer.Names
	// Doubtful means that its series already has a sample this new, so perhaps this very one.
	Doubtful bool
	sameHole bool // no saved sample lies between it and the one before
	final    bool // it is a late stale marker from a scrape that succeeded
	replay   bool // it is not to be saved, and yet the roster takes it as if it were; see Settle
	found    finding
	// rival is 0 unless another replica may have supplied the same scrape at a time of its own. Then it is the series' interval.
	rival  int32
	stated int32 // the time to its series' next sample unless that is missing, if an import says so
	// resumes is when a stale marker's series has its next sample, or 0 if that is not known.
	resumes int64
	follows int64 // the time of its series' newest sample until it came, if it has extended one
	T       int64
	F       float64
	H       *histogram.FloatHistogram
}

func (s Sample) isMarker() bool {
	if s.H != nil {
		return value.IsStaleNaN(s.H.Sum)
	}
	return value.IsStaleNaN(s.F)
}

func (s Sample) sameValue(o Sample) bool {
	switch {
	case s.isMarker() || o.isMarker():
		return s.isMarker() && o.isMarker()
	case s.H != nil && o.H != nil: // Storage pads buckets to the shape of their neighbours.
		return s.H.Copy().Compact(0).Equals(o.H.Copy().Compact(0))
	}
	return s.H == o.H && math.Float64bits(s.F) == math.Float64bits(o.F)
}

// Sort starts an intake. A verdict with an outcome is final, and nothing was taken.
func (r *Roster) Sort(in *Intake, p *Producer, b *batch.Batch) batch.Verdict {
	series, names, v := r.resolve(p, b)
	if v.Outcome != 0 {
		if _, c := p.findStream(b); c != nil {
			v.Epoch, v.Seq = c.epoch, c.seq
		}
		return v
	}
	*in = Intake{Producer: p, batch: b, series: series, names: names, Samples: in.Samples[:0], hearings: in.hearings[:0], ending: -1}
	p.recatalog = p.recatalog || p.state != Live && p.hasRecentRefusals()
	if p.through == batch.Never {
		r.hearUnsaved(p)
	}
	r.join(in)
	late := r.limits.Late
	if b.Imported {
		late = cmp.Or(r.limits.Keep, math.MaxInt64)
	}
	oldest, newest := r.clock-late.Milliseconds(), r.clock+r.limits.Ahead.Milliseconds()
	next, tooMany := 0, r.isReplicaTooMany(p, b.HAReplica)
	for i, end := range b.Samples.Ends {
		// These take time by the length of the series' labels, so they are worked out once, and not for each sample.
		var l, brief labels.Labels
		var unenrolled string
		for ; next < int(end); next++ {
			s := Sample{T: b.Samples.Times[next], F: b.Samples.Floats[next]}
			if b.Samples.Histograms != nil {
				s.H = b.Samples.Histograms[next]
			}
			why, limited := "", false
			switch {
			case s.T < oldest:
				why, limited = fmt.Sprintf("more than %s old", late), true
			case s.T > newest:
				why = fmt.Sprintf("more than %s ahead; check the sender's clock", r.limits.Ahead)
			case s.H != nil && batch.CheckHistogram(s.H) != nil:
				why = batch.CheckHistogram(s.H).Error()
			case s.H != nil && batch.CheckBuckets(s.H) != nil:
				why, limited = batch.CheckBuckets(s.H).Error(), true
			case tooMany:
				why, limited = fmt.Sprintf("its producer already has %d other replicas; give each sender one value of the replica label", maxReplicas), true
			case series[i] < 0:
				if unenrolled == "" {
					series[i], unenrolled = r.enroll(in, names[i])
				}
				why, limited = unenrolled, true
			}
			s.Series = series[i]
			if why == "" {
				in.Samples = append(in.Samples, s)
				continue
			}
			if l.IsEmpty() {
				if s.Series < 0 {
					l = names[i]
				} else {
					l = p.name(s.Series)
				}
				brief = absence.Brief(l)
			}
			if in.refused == 0 {
				r.refusal.Store(&Refusal{r.clock, b.Producer, why})
			}
			in.refuse(l, s.T, why)
			if limited {
				r.noteRefused(in, s, brief, r.nextTaken(p, s, b.Samples.Times[next+1:end], oldest))
			}
		}
	}
	r.listen(in)
	r.hearPusher(in)
	if b.HAReplica != 0 && !tooMany {
		r.elect(in)
	}
	r.readNotes(in)
	in.order()
	if b.Imported {
		in.readIntervals()
		in.markRivals()
	}
	return batch.Verdict{}
}

// enroll adds a series, unless the same batch already has. At a limit it returns -1, and says which.
func (r *Roster) enroll(in *Intake, l labels.Labels) (_ int32, why string) {
	p := in.Producer
	if p.ID != in.batch.Producer {
		return -1, cmp.Or(r.noRoomFor(in.batch.Producer), "there was no room for its producer")
	}
	if i, ok := p.Find(l); ok {
		return i, ""
	}
	if p.active >= r.limits.MaxSeries && in.ending < 0 {
		in.ending = in.countEnding()
	}
	if why := r.overLimit(p, l, max(0, in.ending)); why != "" {
		return -1, why
	}
	defer r.account(p)
	in.revision = true
	r.classify(p, shape.Of(l))
	r.touch(p)
	return p.addSeries(l, series{first: batch.Forever, last: batch.Never, added: r.position, flags: flagsOf(l), status: overdue}), "" // It is waited for once it is on time.
}

// countEnding counts the series to which the batch gives a stale marker. New ones may take their places at once.
func (in *Intake) countEnding() (n int) {
	samples := &in.batch.Samples
	for i, place := range in.series {
		from, to := samples.Bounds(i)
		if place >= 0 && from < to && in.Producer.series[place].status < failing && value.IsStaleNaN(samples.Floats[to-1]) {
			n++
		}
	}
	return n
}

func bySeriesThenTime(a, b Sample) int {
	return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.T, b.T))
}

// order sorts the samples, and marks the doubtful ones.
func (in *Intake) order() {
	p := in.Producer
	if !slices.IsSortedFunc(in.Samples, bySeriesThenTime) {
		slices.SortStableFunc(in.Samples, bySeriesThenTime)
	}
	for i := range in.Samples {
		s := &in.Samples[i]
		p.recatalog = p.recatalog || s.T < p.earliest
		s.Doubtful, p.earliest = s.T <= max(p.series[s.Series].last, p.forgotten), min(p.earliest, s.T)
		if in.batch.Kind != batch.Sequenced || s.Doubtful {
			p.foreign = max(p.foreign, s.T)
		}
	}
	in.dropRepeats(false)
}

// dropRepeats keeps the first of each series and time. Among doubtful samples that must wait
// until Settle, since the first of all may be in the raw store.
func (in *Intake) dropRepeats(doubtful bool) {
	kept := in.Samples[:0]
	for _, s := range in.Samples {
		if n := len(kept); n > 0 && s.Doubtful == doubtful && kept[n-1].Series == s.Series && kept[n-1].T == s.T {
			in.compare(kept[n-1], s)
		} else {
			kept = append(kept, s)
		}
	}
	in.Samples = kept
}

// compare refuses a second value for a time. The same value again is a replay, and no error.
func (in *Intake) compare(first, second Sample) {
	if !first.sameValue(second) {
		in.refuse(in.nameForReason(first.Series), first.T, secondValue)
	}
}

// nameForReason spares the copy of a series' labels once the verdict has no room for them.
func (in *Intake) nameForReason(series int32) labels.Labels {
	if len(in.reasons) >= maxReasons {
		return labels.EmptyLabels()
	}
	return in.Producer.name(series)
}

func (in *Intake) refuse(l labels.Labels, t int64, why string) {
	in.refused++
	if len(in.reasons) < maxReasons {
		in.reasons = append(in.reasons, fmt.Sprintf("%.500s at %s: %s", l.String(), time.UnixMilli(t).UTC().Format(time.RFC3339Nano), why))
	}
	if in.batch.Kind == batch.Sequenced { // The collector's partials include it.
		in.Producer.foreign = max(in.Producer.foreign, min(t, batch.Forever))
	}
}

func (in *Intake) detail() string {
	if more := in.refused - len(in.reasons); more > 0 {
		in.reasons = append(in.reasons, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(in.reasons, "; ")
}

// Span returns the times of the samples that satisfy keep. From is after To if there are none.
func (in *Intake) Span(keep func(*Sample) bool) batch.Span {
	span := batch.Span{From: batch.Forever, To: batch.Never}
	for i := range in.Samples {
		if s := &in.Samples[i]; keep(s) {
			span = batch.Span{From: min(span.From, s.T-1), To: max(span.To, s.T)}
		}
	}
	return span
}

// Save passes each sample to put, which must not show it to readers before Save returns. An error
// from put refuses that sample. It gets labels only if there is no reference, or once it has returned
// storage.ErrNotFound for the reference.
func (r *Roster) Save(in *Intake, put func(storage.SeriesRef, labels.Labels, *Sample) (storage.SeriesRef, error)) {
	p := in.Producer
	r.noteLate(in)
	saved := in.Samples[:0]
	for i := range in.Samples {
		s := &in.Samples[i]
		state := &p.series[s.Series]
		ref, err := state.ref, storage.ErrNotFound
		if s.replay {
			err = nil
		} else if ref != 0 {
			ref, err = put(ref, labels.EmptyLabels(), s)
		}
		if err == storage.ErrNotFound {
			ref, err = put(0, p.name(s.Series), s)
		}
		if err != nil {
			in.refuse(in.nameForReason(s.Series), s.T, err.Error())
			continue
		}
		state.ref, saved = ref, append(saved, *s)
		in.revision = in.revision || s.T <= p.seal || p.state != Live
	}
	in.Samples = saved
	in.noteMixing()
	failed, ups := r.noteFailures(in), in.upSpan()
	r.followScrapes(in)
	r.markFinal(in)
	in.learnStated()
	r.divideFirstGaps(in)
	opened := r.resumeGaps(in)
	in.filled = r.fill(p, saved) || opened || in.filled
	r.noteBeneath(p, saved)
	if ups.From < ups.To {
		r.extendAll(in, isUp, isUp) // First, since they say what the others' stale markers mean.
		if in.batch.Kind == batch.Push && !in.batch.Imported {
			r.doubtMarkers(in, failed)
		}
	}
	r.reopen(in, failed)
	r.explain(in, failed)
	r.countHearings(in)
	r.extendAll(in, isUp, 0)
	r.clearMarkers(in, ups)
	r.clearGaps(in)
	r.endGaps(in)
	r.applyVerdicts(in)
	r.endWaits(in)
	if len(p.away) > 2*(leastAway+len(p.series)) {
		r.trimAway(p)
	}
	if in.speaksOfOthers() {
		r.noteBareEndings(in)
	}
	in.passToSuccessor()
	in.failed = failed.From < failed.To
}

// extendAll takes the saved samples of the series that have, among some flags, just those wanted.
func (r *Roster) extendAll(in *Intake, among, wanted seriesFlags) {
	last := int32(-1)
	for i := range in.Samples {
		switch s, state := &in.Samples[i], &in.Producer.series[in.Samples[i].Series]; {
		case state.flags&among != wanted:
		case s.T > state.last:
			s.follows = max(state.last, 0)
			r.extendNoted(in, s, s.Series != last)
			last = s.Series
		default:
			if state.status == ended { // It must not be forgotten while cached points can depend on this revision.
				state.hear(r.clock)
			}
			if s.isMarker() {
				r.noteLateMarker(in, *s)
			}
		}
	}
}

// extend makes a sample the newest of its series. first says that it is the batch's first to do so.
func (r *Roster) extend(in *Intake, sample *Sample, first bool) {
	p, b, s := in.Producer, in.batch, &in.Producer.series[sample.Series]
	if len(p.refused) > 0 && (!s.timed() || s.last == batch.Never) { // A note may have given a new series its interval.
		r.endRefused(p, absence.Brief(p.name(sample.Series)), sample.T)
	}
	flags, gap, export := s.flags&isUp, sample.T-s.last, b.Kind == batch.Push && in.stream != nil
	if s.last != batch.Never {
		young, settled, noted := s.gaps[1] == 0, in.isSettled(sample.Series), r.noted
		if settled { // Its timestamps are only learned from.
			r.noted = nil
		}
		if b.Kind == batch.Push && !b.Imported && (s.status == ended || s.has(stale)) {
			r.noteReturn(in, sample)
		}
		if !r.hasNextTurn(in, sample) && !r.holdToPace(in, sample) && (s.status > overdue || s.has(stale|leftOut) || young || gap > s.interval()*3/2) {
			r.resume(in, sample)
		}
		// A collector that has changed its schedule around a restore may have taken the lost samples at any time.
		if restored := int64(r.epochFloor); max(s.last, p.arrived) < restored && b.Kind != batch.Push && s.status != ended && !s.keepsTime(gap) {
			r.noted.Add(absence.Extent{Cause: Gap, Span: batch.Span{From: s.last, To: min(sample.T-1, restored)}}, sample.Series)
		}
		switch {
		case s.replica != b.HAReplica:
			flags, p.handover = flags|inherited, max(p.handover, sample.T)
			if s.replica != 0 && b.HAReplica != 0 {
				r.noteTakeover(s, sample)
			}
		case s.has(stale): // It was away, which says nothing of its interval.
		case b.Kind != batch.Push && (s.stream != in.number || in.changesCollector(s)) && s.gaps[0] != 0: // Two collectors scrape it, each at times of its own.
		case b.Kind != batch.Push && s.pushes > 0 && s.gaps[0] != 0 && p.isSharedAt(sample.T):
			s.rejoinGaps(gap)
		case export && !first && gap < oneRound: // OTLP gives target_info the first and the last time of an export.
		case (b.Kind != batch.Push || in.isRemoteWrite() && s.former != 0) && !s.has(early) && s.returnsToSchedule(gap):
			s.gaps = [2]int32{s.gaps[1], s.gaps[0]}
		case b.Kind != batch.Push && !s.has(early) && s.gaps[0] > s.gaps[1] && s.gaps[1] >= oneRound && gap < oneRound/10: // It may scrape twice as it thaws.
			s.gaps[0] = min(s.gaps[0]+int32(gap), maxGap)
		case export && in.early && s.gaps[1] == 0 && gap < cmp.Or(int64(s.gaps[0]), p.interval): // It is too young to tell for itself.
			s.gaps, s.flags = [2]int32{cmp.Or(s.gaps[0], int32(p.interval)), int32(gap)}, s.flags|early
		case s.status != ended || !s.has(leftOut):
			s.slow = s.isSlow(gap)
			takesOver := s.pushes == strayPushes && p.collectorOf(s) != nil // It owes nothing to the collector's schedule.
			s.learnGap(gap, b.Kind == batch.Push, p.steady(s) && p.missingUntil <= s.last-2*s.interval() && !takesOver)
			in.early = in.early || s.has(early)
			if young && s.gaps[1] != 0 {
				r.judgeFirstGap(in, sample)
			}
		default:
			s.learnReturn(gap)
		}
		if settled {
			r.noted = noted
		}
	}
	if !in.isHeard(sample.Series) {
		p.dropCount(sample.Series)
	}
	// A sample under its collector's seal has the target's own timestamp, and the next may well too.
	if b.Kind != batch.Sequenced || sample.T <= in.stream.sealed {
		flags |= unsealed
	}
	if s.last == batch.Never { // A late sender's new series are as late as its others.
		s.delay = min(centisOf(r.clock-sample.T), max(p.delay, p.lateDelay))
		r.borrowPace(in, sample)
	}
	if flags&unsealed == 0 {
		s.delay, s.lastDelay = 0, 0
	} else if first && b.Kind != batch.Resend && r.clock > r.listening+p.times.Overdue.Milliseconds() {
		s.learnDelay(r.clock - sample.T)
	} else if first && b.Kind != batch.Resend { // Just after an outage, the delay is ours. Those before and after it are not two in a row.
		s.lastDelay = s.delay
	}
	if sample.isMarker() {
		flags |= stale
	} else if b.Kind == batch.Sequenced && b.Seal > sample.T+s.usual(firstInterval)+p.times.Overdue.Milliseconds() {
		flags |= unsealed // It may be the last from before a freeze, in which scrapes were missed.
	}
	if s.status > overdue {
		p.setStatus(s, overdue) // It is waited for again once it is on time.
	}
	p.recatalog = p.recatalog || s.status == overdue
	if b.Kind == batch.Push && s.pushes < strayPushes && p.collectorOf(s) != nil {
		s.pushes++
	} else {
		s.stream, s.pushes = in.number, 0
	}
	s.last, s.flags, s.replica = sample.T, flags|s.flags&(early|regular), b.HAReplica
	s.hear(r.clock)
	p.through, in.news = max(p.through, sample.T), true
}

// resume notes what a series has missed before a sample that does not simply follow its last.
func (r *Roster) resume(in *Intake, sample *Sample) {
	p, i := in.Producer, sample.Series
	s, gap := &p.series[i], sample.T-p.series[i].last
	onTime := s.usual(p.interval) * 3 / 2
	// One that is slower than the exports may simply have waited for the next.
	onTime = min(onTime, s.usual(p.interval)+p.interval/2)
	// An export that was held up says nothing of the next, which has overtaken it, and may rightly have left the series out.
	heldUp := centisOf(r.clock-sample.T-p.interval/2) > s.lastDelay
	if s.has(leftOut) && in.stream != nil && s.stream == in.number && gap <= onTime {
		if !heldUp {
			r.proveSplit(in) // It came on time after all.
		}
	} else if s.has(leftOut) && s.status == ended && in.stream != nil && s.stream == in.number && !in.stream.splits {
		p.unexplained.Add(absence.Extent{Cause: Delayed, Span: s.missing(Gap, sample.T-1).Span, Interval: s.interval()}, i)
	}
	long := p.times.Overdue.Milliseconds()
	if in.batch.Kind != batch.Push && s.delay == 0 { // A collector does not drift.
		long = 0
	} else if stated := int64(sample.stated); stated != 0 && stated == s.interval() { // An import has seen it keep that on both sides of the gap.
		long = min(long, stated*3/4)
	}
	switch {
	case s.status == ended && s.has(stale) && !s.has(isUp) && r.targetsOf(in).givenUp(r.targetsOf(in).of(i), s.last):
		r.noteMarker(in, i, s.last, sample.T)
	case s.status == ended:
		if s.has(stale) && !s.has(isUp) {
			r.keepUnexplained(in, i, afterMarker(s.last, sample.T))
		}
		revive := func(all []*Absence) { // It had not ended after all, so later steps' windows lack that time too.
			for _, a := range all {
				if a.Cause == Overdue && a.From >= s.last && sample.T > a.To && a.Series.Has(i) {
					r.noted.Add(absence.Extent{Cause: Gap, Span: a.Span, Interval: a.Interval, Untimed: a.Untimed}, i)
				}
			}
		}
		revive(p.absences)
		// A sample from before it was given up has just cut its absence short.
		revive(r.noted)
	case s.has(stamped) && s.status == failing: // This sample has no note, as in a spool of the older format.
		r.noted.Add(s.missing(Failing, sample.T-1), i)
	case s.has(stale):
		if !s.has(isUp) {
			r.noteMarker(in, i, s.last, sample.T)
		}
	case s.gaps[1] == 0 && s.gaps[0] != 0 && s.gaps[0] < oneRound && gap <= long: // A sender that has stalled sends two at once.
	case s.skips(gap, long), r.flaps(p, i, gap, long),
		s.gaps[0] == 0 && (p.interval != 0 || in.batch.Kind == batch.Push) && gap > max(p.times.firstWait(), p.interval*3/2),
		s.replica != in.batch.HAReplica && hasRoom(gap, s.interval()): // Each replica has a schedule of its own.
		e := s.missing(Gap, sample.T-1)
		e.Unproven = s.former != 0
		r.noted.Add(e, i)
	}
}

// flaps reports whether a long gap follows another that was noted as one, and so is no measure of what is usual.
func (r *Roster) flaps(p *Producer, i int32, gap, long int64) bool {
	s := &p.series[i]
	recent := func(a *Absence) bool { // Its interval is from before the outage. The series' own may since have had a scrape out of turn.
		return a.To >= s.last-int64(s.gaps[0])-1 && a.Cause != Limited && a.Series.Has(i) && gap > a.Interval*3/2
	}
	return s.interval() > oneRound && gap > s.interval()*3/2+long &&
		(slices.ContainsFunc(p.absences, recent) || slices.ContainsFunc(r.noted, recent))
}
