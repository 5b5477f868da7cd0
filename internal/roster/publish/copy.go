package publish

import (
	"cmp"
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A turn that has waited is published by copying its samples from its sender's hidden series.

// moveTurns is how many intervals a target may take to move from one sender to another, as it may to come back failing.
const moveTurns = 3

// A run is some turns in a row that have been given to one lane.
type run struct {
	lane       Lane
	span       batch.Span
	begins     bool  // a term
	beside     bool  // see term
	cut        bool  // see opening
	besideUp   int64 // the time of the up that its first turn is beside
	prev, next term  // around it.
}

// copyLater gathers runs, so that a backlog costs one read of each series.
func (r *round) copyLater(more run) {
	adjoins := r.run.lane == more.lane && r.run.span.To == more.span.From
	if adjoins && !more.begins && more.beside == r.run.beside {
		r.run.span.To, r.run.next = more.span.To, more.next
		return
	}
	r.flush()
	r.run = more
}

// hasRoom reports whether no rival has a value within half an interval of a time, nor any sample at it.
func (r *reader) hasRoom(lane Lane, t, interval int64) bool {
	for _, s := range r.published(batch.Span{From: t - leastGapBefore(interval), To: t + leastGapBefore(interval) - 1}) {
		if (s.T == t || s.isValue()) && r.isRivals(lane, s.T) {
			return false
		}
	}
	return true
}

// cutOffAt returns the time of the first published stale marker in the step before a good scrape, or batch.Forever.
// If only some of the target's own series have one, it names those, and the step lacks nothing else.
func (r *round) cutOffAt(step batch.Span) int64 {
	if !r.goesBy(format.BacklogsBesideFailures) {
		return r.firstMarker(step)
	}
	first, someStand, areOwn := batch.Forever, false, len(r.ups) > 0
	var marked []Point
	for _, i := range r.target.columns {
		published := r.source.Read(i, "", batch.Span{From: step.From - widestGap(r.intervalOf(nobody)), To: step.To})
		inStep, isOwn := within(published, step), r.Splice.columns[i].role == exposed && !r.Splice.columns[i].dated
		if n := slices.IndexFunc(inStep, Sample.IsMarker); n >= 0 {
			marked, first, areOwn = append(marked, Point{i, inStep[n]}), min(first, inStep[n].T), areOwn && isOwn
		} else if before, _ := neighbours(published, step.From+1); isOwn && before.isValue() {
			someStand = true
		}
	}
	if isStep := step.To-step.From <= widestGap(r.intervalOf(nobody)); !isStep || !someStand || !areOwn {
		return first
	}
	for _, marker := range marked {
		r.source.Name(marker.Column, batch.Span{From: marker.T - 1, To: step.To}, absence.Plain)
	}
	return batch.Forever
}

// firstMarker is cutOffAt in format 8.
func (r *round) firstMarker(span batch.Span) int64 {
	first := batch.Forever
	for _, i := range r.target.columns {
		published := r.source.Read(i, "", span)
		if n := slices.IndexFunc(published, Sample.IsMarker); n >= 0 {
			first = min(first, published[n].T)
		}
	}
	return first
}

// flush copies the run that has been gathered.
func (r *round) flush() {
	job := r.run
	r.run = (run{})
	if job.span.From >= job.span.To {
		return
	}
	wanted := []window{{sender: r.name(job.lane), span: job.span}}
	if job.begins || job.next != noneAfter {
		interval := cmp.Or(r.intervalOf(job.lane), guessedInterval)
		wanted = append(wanted, window{span: batch.Span{From: job.span.From - engine.Lookback.Milliseconds(), To: job.span.To + 2*interval}})
	}
	points := make([]Point, 0, len(r.target.columns))
	isHistory := r.copied != nil && r.fillsIn(job.lane)
	for read := range r.readers(r.target.columns, wanted...) {
		i := read.column
		if r.isUnordered(i) {
			continue
		}
		series := copier{reader: read, round: r, run: job, standing: r.standingOf(job.lane, i)}
		series.interval = cmp.Or(series.standing.Interval, r.intervalOf(job.lane), guessedInterval)
		if series.standing.Dated {
			series.interval = cmp.Or(r.intervalOf(job.lane), series.interval)
		}
		series.copy()
		if isHistory {
			r.copied[i] = append(r.copied[i], series.added)
		}
		for _, s := range series.added {
			points = append(points, Point{i, s})
		}
	}
	r.source.Publish(points)
}

// A copier takes one series through a run.
type copier struct {
	*reader
	run
	round    *round
	standing Standing
	interval int64
}

func (c *copier) copy() {
	first, name := c.span.From+1, c.name(c.lane)
	isReport := c.columns[c.column].role != exposed
	if isReport && c.beside {
		c.endIfOverdue()
		return
	}
	// The markers that a lane has sent between two of its own terms may have been withheld, or be of turns that were not its own.
	followsMarkers := !isReport || c.prev.beside
	mayInheritValues := c.cut || c.prev.lane != c.lane || followsMarkers
	changesHands := c.begins && mayInheritValues && c.prev != noneBefore
	var samples []Sample
	if c.standing.First <= c.span.To && c.standing.Last >= first {
		samples = c.read(name, c.span)
	}
	if c.standing.Dated {
		samples = slices.DeleteFunc(slices.Clone(samples), Sample.isValue)
		c.pushDated()
	}
	isOvertaken := func(s Sample) bool {
		return s.IsMarker() && s.T < c.standing.Last && c.comesTooLate(c.lane, c.column, s.T)
	}
	if slices.ContainsFunc(samples, isOvertaken) {
		samples = slices.DeleteFunc(slices.Clone(samples), isOvertaken)
	}
	if len(samples) == 0 && !changesHands {
		return
	}
	endsLater := false
	if n := len(samples) - 1; n >= 0 && samples[n].IsMarker() {
		if moved := c.movedMarker(samples[n].T); moved != samples[n].T {
			endsLater = moved > samples[n].T
			defer c.end(moved)
			samples = samples[:n:n]
		}
	}
	if !isReport && slices.ContainsFunc(samples, Sample.IsMarker) && c.mayGoOn(c.round.target, c.lane, c.column, first) {
		samples = slices.DeleteFunc(slices.Clone(samples), c.withholds)
	}
	appends := c.columns[c.column].tail == c.lane && first > c.newest(c.column)
	if appends && !changesHands { // The usual case reads nothing more.
		c.added = samples
	} else {
		c.published(batch.Span{From: first - engine.Lookback.Milliseconds() - 1, To: c.span.To + 2*c.interval})
		if hasOnlyEnding := endsLater && len(samples) == 0; changesHands && !hasOnlyEnding {
			c.takeOver(len(samples) > 0 && samples[0].T == first && !c.standing.Dated)
		}
		for _, s := range samples {
			c.insert(s)
		}
	}
	if n := len(c.added); n > 0 && c.added[n-1].isValue() && !c.standing.Dated {
		c.endBeforeClean(c.added[n-1].T)
	}
	rivalFollows := c.next.lane != c.lane && c.next.lane != nobody && c.next.first > c.span.To
	if n := len(c.added); n > 0 && c.added[n-1].isValue() && rivalFollows {
		c.handOver(c.added[n-1].T)
	}
}

// endIfOverdue ends a report that is not of the failed scrape beside which a term begins, as after a change of labels.
func (c *copier) endIfOverdue() {
	if !c.begins {
		return
	}
	last, _ := neighbours(c.published(batch.Span{From: c.besideUp - engine.Lookback.Milliseconds(), To: c.besideUp}), c.besideUp+1)
	if last.isValue() && last.T < c.besideUp && len(c.round.ups) > 1 {
		c.end(c.besideUp)
	}
}

// withholds reports whether a sample is the marker of a failed scrape, and then keeps it for later.
func (c *copier) withholds(s Sample) bool {
	awaitsUp := c.standing.Last == s.T && c.standing.isAwaited()
	failed := s.IsMarker() && (awaitsUp || c.isLackedBy(c.lane, s.T))
	if failed {
		c.doubtEnding(c.lane, c.column, s.T)
	}
	return failed
}

// insert publishes a sample unless its place is taken.
func (c *copier) insert(s Sample) {
	near := c.published(batch.Span{From: s.T - c.interval, To: s.T + widestGap(c.interval)})
	before, after := neighbours(near, s.T)
	there, taken := sampleAt(near, s.T)
	replacesMadeUp := there.IsMarker() && !s.IsMarker() && c.publisher(s.T) == ""
	if taken && !replacesMadeUp {
		return
	} else if c.givesWay(c.lane, s) || c.isRefilled(c.lane, s) {
		return
	}
	endsReport := s.IsMarker() && c.columns[c.column].role != exposed && before.isValue()
	endsRivalsReport := endsReport && before.T > c.prev.last && c.isRivals(c.lane, before.T)
	if endsRivalsReport && !c.isFreeAt(c.column, s.T) {
		return // That is of another lane's failed scrape, and in clean answers.
	}
	c.put(c.lane, s, min(after.T, s.T+widestGap(c.interval)+1))
	isCutShort := s.isValue() && after.IsMarker() && after.T < absence.ShortOf(s.T, c.interval)
	if isCutShort && c.publisher(after.T) != c.name(c.lane) {
		// The last owner's failure had been published, and hides this value until the next.
		_, next := neighbours(valuesOf(near), after.T)
		c.source.Name(c.column, batch.Span{From: after.T - 1, To: min(next.T, s.T+c.interval) - 1}, absence.Plain)
	}
}

// put gives a lane, or nobody, the time from a sample until the next that is published, and adds that sample.
func (r *reader) put(lane Lane, s Sample, next int64) {
	newest := r.newest(r.column)
	if n := len(r.added); n > 0 {
		newest = max(newest, r.added[n-1].T)
	}
	if s.T > newest {
		next = batch.Forever
	} else if lane == nobody {
		next = s.T + 1
	} else {
		next = min(next, newest+1) // The newest may have been deleted, and the time after it is still its sender's.
	}
	r.assign(lane, r.column, s.T, next)
	r.owners = nil
	r.add(s)
}

// takeOver comes before a new owner's first scrape, which may have the series. Otherwise that has ended, or has other turns.
func (c *copier) takeOver(inScrape bool) {
	first := c.span.From + 1
	before, _ := neighbours(c.published(batch.Span{From: first - engine.Lookback.Milliseconds() - 1, To: first}), first)
	lives := c.round.claims.of(c.lane).Lives(c.column)
	mayBeInPiece := c.standing.First > first && !c.source.Sender(c.lane).Collects // A collector's turn waits for its seal.
	switch {
	case before.T == batch.Never:
	case inScrape && before.IsMarker():
		c.nameMove(before.T, lives)
	case inScrape || before.IsMarker() || c.isPushed(before.T):
	case c.isLeftByPiece(c.prev.lane, c.lane, first):
	case c.goesBy(format.BacklogsBesideFailures) && c.failsAt(first) && c.mayGoOn(c.round.target, c.lane, c.column, first): // A failed scrape ends nothing that a backlog may have.
		c.doubtEnding(c.lane, c.column, first)
	case mayBeInPiece && !c.isRespelled() && c.isFreeAt(c.column, first-1):
		c.end(first - 1) // It may be in a piece of this very scrape. Until that is known, the last owner's lane names it.
	case !lives.Has(first) && !c.round.claims.of(c.lane).Lacks(c.column).Has(first):
		c.end(c.markerTime(first))
	default:
		c.catchUp(before, first)
		c.doubtEnding(c.lane, c.column, first)
		if len(c.round.ups) > 1 && !c.standing.Dated { // Its up may have got other labels, and then this is not the new owner's answer.
			c.source.Name(c.column, batch.Span{From: first - 1, To: first + c.interval}, absence.Plain)
		}
	}
}

// failsAt reports whether the lane's scrape of a time has failed, and so says nothing of one of the target's own series.
func (c *copier) failsAt(t int64) bool {
	from := c.round.contender(c.lane)
	isScraped := c.columns[c.column].role == exposed && !c.standing.Dated && c.hasUp(from)
	return isScraped && Spans(c.round.claims.of(c.lane).Failures(from.witness)).Has(t)
}

func (c *copier) isLackedBy(lane Lane, t int64) bool {
	return lane != nobody && c.round.claims.of(lane).Lacks(c.column).Has(t)
}

// isLeftByPiece reports whether a term begins with only a piece of a scrape, which has no up, while the last owner has not ended the series.
// A piece ends nothing, so the audit names the series until the rest has come.
func (c *copier) isLeftByPiece(from, to Lane, first int64) bool {
	if from == nobody || len(c.round.ups) == 0 || c.round.claims.of(to).Lives(c.column).Has(first) {
		return false
	}
	hadEnded := !c.isLackedBy(from, first) && !c.round.claims.of(from).Lives(c.column).Has(first)
	return !hadEnded && !c.hasUpAt(to, first)
}

// nameMove names the time from one sender's removal of a target until another has begun to scrape it. It has only moved.
func (c *copier) nameMove(removed int64, lives Spans) {
	if scrapes.IsAlert(c.source.Metric(c.column)) && c.goesBy(format.EitherBringsResultsBack) { // That has fired again, and nobody had it in between.
		return
	}
	hole := batch.Span{From: removed - 1, To: c.span.From}
	soon := moveTurns * max(c.interval, c.round.intervalOf(c.prev.lane))
	isNew := lives.Within(batch.Span{From: hole.From - soon, To: hole.To}) == nil
	followsSoon := isNew && hole.To <= hole.From+soon && !c.source.Sender(c.lane).Imports
	if followsSoon && c.prev.lane != nobody && c.round.viewOf(c.prev.lane).at(removed) == removal {
		c.source.Name(c.column, hole, absence.Plain)
	}
}

// catchUp is for a series that has turns of its own. The new owner's last value before its term stands in for the old owner's next, unless a
// clean answer lacks it.
func (c *copier) catchUp(before Sample, first int64) {
	if c.standing.Dated { // See pushDated.
		return
	}
	own := c.read(c.name(c.lane), batch.Span{From: before.T, To: first - 1})
	if len(own) == 0 {
		return
	}
	s := own[len(own)-1]
	turns := contender{interval: c.round.intervalOf(c.lane), phase: first}
	isOnTurn := len(c.round.ups) > 0 && !turns.isOffTurn(s.T) // Its up may be in a slower queue.
	isNew := c.next == noneAfter && s.T > c.round.answered()
	isFree := isNew || c.prev.isNamedAt(s.T) || c.isLackedBy(c.prev.lane, s.T)
	switch {
	case s.T < before.T+leastGap(c.interval), c.isLackedBy(c.lane, first):
	case isOnTurn, c.hasUpAt(c.lane, s.T): // It is of a scrape that was passed over, and the next one's piece is still to come.
	case isFree && (s.IsMarker() || c.fits(c.lane, s, c.interval)):
		c.insert(s)
		c.nameHole(before.T, s.T)
	default:
		c.nameHole(before.T, s.T+c.interval)
	}
}

func (c *copier) hasUpAt(lane Lane, t int64) bool {
	return slices.ContainsFunc(c.round.ups, func(up int32) bool { return len(c.Sent(lane, up, around(t, 0))) > 0 })
}

// nameHole names the time between two values, if a scrape is missing there.
func (c *copier) nameHole(last, next int64) {
	if next-last > widestGap(c.interval) {
		c.source.Name(c.column, batch.Span{From: absence.ShortOf(last, c.interval), To: next - 1}, absence.Plain)
	}
}

// handOver follows a value before another lane's term. It ends the series if that lane lacks it.
func (c *copier) handOver(last int64) {
	if c.isLeftByPiece(c.lane, c.next.lane, c.next.first) {
		return
	}
	if _, after := neighbours(c.published(batch.Span{From: last, To: c.next.first}), last); after.T > c.next.first && c.next.first-last <= engine.Lookback.Milliseconds() {
		c.doubtEnding(c.next.lane, c.column, c.next.first)
	}
}

// end publishes a stale marker that no sender has sent.
func (c *copier) end(t int64) {
	if _, taken := sampleAt(c.published(around(t, 0)), t); taken {
		return
	}
	c.put(nobody, markerAt(t), t+1)
	if c.isRespelled() {
		// A rate over this moment is in two parts, which can lack an interval between them.
		c.source.Name(c.column, batch.Span{From: t - 1, To: t}, absence.Guessed)
	}
}

// movedMarker returns the time at which to publish a stale marker that the lane has sent.
func (c *copier) movedMarker(t int64) int64 {
	followsSample := c.standing.First < t || !c.goesBy(format.SeamsOfShortLives)
	isSecondSample := followsSample && c.standing.Last == t && c.standing.Gaps[1] == 0
	followsFirst := isSecondSample && c.round.contender(c.lane).interval == 0
	mayChangeAnswers := c.source.Sender(c.lane).Imports
	followsOwnTurn := !c.begins || (c.prev.lane == c.lane && c.prev.beside)
	if followsFirst && followsOwnTurn && !mayChangeAnswers && !c.isFreeAt(c.column, t) { // A rival's longer interval was taken for this lane's, so clean answers have its only value.
		c.source.Name(c.column, batch.Span{From: t - 1, To: c.round.answered()}, absence.Plain)
		return c.round.answered() + 1
	}
	if c.comesTooLate(c.lane, c.column, t) {
		return c.round.answered() + 1
	}
	if c.source.Sender(c.lane).Collects && len(c.round.ups) == 0 && !c.isLackedBy(c.lane, t) {
		return t // A target without an up seems to fail when its last series ends. But a collector says which scrapes have failed.
	}
	return c.markerTime(t)
}

func (c *copier) markerTime(t int64) int64 {
	return c.Splice.markerTime(c.column, c.lane, t, c.round.claims)
}

func (c *copier) isRespelled() bool {
	_, found := c.respelled(c.round.target, c.column)
	return found
}
