package scrapes

import (
	"slices"

	"vouch/internal/wire/batch"
)

const (
	// lookback is for how long a query sees a sample.
	lookback = 5 * 60_000
	// startingUp is for how long a target that had been removed may fail before that counts against coverage.
	// A new pod refuses its first scrapes.
	startingUp = 60_000
	// maxStrangers bounds the targets that are asked about a series whose labels do not point to them.
	maxStrangers = 64
)

// A State is that of a series in a break. Of several targets' verdicts, the greatest holds.
type State uint8

// The states.
const (
	Ended   State = iota
	Pending       // the up of its marker's scrape is still to come
	Failing
)

// A Verdict says what a break means.
type Verdict struct {
	State   State
	Missing []Absence // shared
	// Recovered is the scrape that succeeded after a failure, or 0. The series' sample of it may be on its way.
	Recovered int64
	// Replaced is the first scrape of its target under new labels, if that is before its marker. Otherwise it is 0.
	Replaced int64
	// Member says that no scrape has succeeded without the series, so it is still among its target's last known ones.
	Member bool
	// Bare says that none of the producer's own targets speaks for the series.
	Bare bool

	guessed bool // the verdict takes another target for the series' own under new labels, and may have to be taken back
}

// A Cause says why a series is named.
type Cause uint8

// The causes.
const (
	Failure     Cause = iota // its target's scrapes failed, or nothing shows that they did not
	Starting                 // likewise, but the target is only just back, so this counts against no group
	Gap                      // it came back later than its target
	Unconfirmed              // its target came back without it. It has probably ended, so this counts against no group
)

// An Absence is a time for which a series is named. To is batch.Forever while it is open.
type Absence struct {
	Cause Cause
	batch.Span
	Interval int64 // of a Gap, if it is known
}

// A Judge derives verdicts. It remembers them, so it must not outlast a change to its lane.
type Judge struct {
	lane *Lane
	src  Source

	// Each of these is nil until it is needed.
	known         map[question]Verdict
	began         map[int64][]int32          // the targets, by the times at which their failures began
	down          []int32                    // see failing
	stated        map[uint64]timeline[int32] // by targetKey
	sizes         map[scrape]scrapeSize
	proofs        map[scrape]int64 // see firstProof
	countedSeries countedSeries
	witnesses     map[int64]Lack // by the time of the series' last sample
}

type question struct {
	pause
	own  targetList
	team uint32
}

// Judge costs nothing until it is asked.
func (l *Lane) Judge(src Source) Judge { return Judge{lane: l, src: src} }

// Verdict is for the break that a series is in. It is Ended if there is none.
func (j *Judge) Verdict(c Column) Verdict {
	if p := j.lane.open(c); p != nil {
		return j.verdict(c, *p)
	}
	return Verdict{}
}

func (j *Judge) verdict(c Column, p pause) Verdict {
	if p.isHearsay() {
		return j.hearsay(p)
	}
	if p.Proven || len(j.lane.targets)+len(j.lane.words) == 0 && !j.lane.Attested {
		return Verdict{Bare: !p.Proven}
	}
	if _, marker := searchPauses(j.lane.pauses.of(c), p.Follows); marker { // Only a value shows whose series it is.
		p.Follows = batch.Never
	}
	q := question{p, j.labelled(c), j.teamOf(c)}
	v, known := j.known[q]
	if known {
		return v
	}
	d := derivation{Judge: j, pause: p, team: q.team}
	unsaved := j.unsavedTargets(q.team, p)
	d.run(q.own.all(), unsaved.all())
	if j.known == nil {
		j.known = map[question]Verdict{}
	}
	j.known[q] = d.Verdict
	return d.Verdict
}

// hearsay is for a series that another sender's scrape has ended while this one was silent. If this one soon has it again,
// it may have had it all along. The marker then hides a value, and cannot be taken back.
func (j *Judge) hearsay(p pause) Verdict {
	d := derivation{Judge: j, pause: p}
	if p.Next <= p.At+lookback {
		d.name(Gap, p.At, p.Next)
	}
	return d.Verdict
}

// A derivation gathers one break's verdict.
type derivation struct {
	*Judge
	pause
	Verdict
	team uint32 // of the series, if that matters
}

// A tie is how sure it is that a series belongs to a target.
type tie uint8

const (
	stranger  tie = iota // it may, since honor_labels and relabelling can give a series any labels
	bystander            // the same, but its labels point to another
	byLabels
	byTime // it has had a timestamp of the target's up
)

func (d *derivation) run(own, unsaved []int32) {
	sure := false
	for _, place := range own {
		if d.sharesTime(place) {
			d.follow(place, byTime)
			sure = true
		}
	}
	if len(unsaved) > 0 {
		d.followUnsaved(unsaved)
		d.Bare = len(own) == 0
	} else if !sure {
		d.followAll(own)
	}
	told := d.lane.ToldOf(d.At)
	switch {
	case told != 0 && !sure && !d.hasRecoveredElsewhere(), told != 0 && d.lane.Attested && len(d.Missing) == 0:
		d.fail(Failure, d.At, told)
		d.recover(told)
		d.Member = told == batch.Forever
	case d.lane.Attested && d.lane.sealed < d.At && !sure:
		d.wait()
	}
	if d.until != batch.Forever || d.Next != batch.Forever {
		d.State = Ended
	}
}

// hasRecoveredElsewhere reports whether a target has shown the end of the failure, which a pusher's word alone never would.
func (d *derivation) hasRecoveredElsewhere() bool { return d.Recovered != 0 && !d.lane.Attested }

func (d *derivation) sharesTime(place int32) bool { return d.lane.targets[place].sharesTime(d.pause) }

func (t *target) sharesTime(p pause) bool {
	_, marked := t.turns.at(p.At)
	_, had := t.turns.at(p.Follows)
	return marked || had
}

// followUnsaved is for a series that has such targets. Others are then asked only if they have its timestamps too.
func (d *derivation) followUnsaved(own []int32) {
	for place := range d.strangers {
		t := &d.lane.targets[place]
		isAnothers := t.unsaved && t.team() != d.lane.targets[own[0]].team()
		if !isAnothers && d.sharesTime(place) && !d.outlives(place) {
			d.follow(place, byTime)
		}
	}
}

// outlives reports whether the series has had a value while a target was failing, and so is none of its.
func (d *derivation) outlives(place int32) bool {
	turns := d.lane.targets[place].turns
	outcome, _ := turns.at(d.Follows)
	before, _ := turns.at(turns.before(d.Follows))
	return turns.has(d.Follows) && outcome == Failed && before == Failed && !d.lane.Attested
}

// followAll is for a series that has no timestamp of the targets that its labels point to.
func (d *derivation) followAll(own []int32) {
	loose := stranger
	d.Bare = len(own) == 0
	for _, place := range own {
		d.follow(place, byLabels)
		loose = bystander
	}
	ask := func(place int32) {
		switch {
		case slices.Contains(own, place), d.outlives(place):
		case d.sharesTime(place):
			d.follow(place, byTime)
			d.Bare = d.Bare && d.lane.targets[place].up == elsewhere
		case d.lane.targets[place].isAwaited():
			d.follow(place, loose)
		}
	}
	for place := range d.strangers {
		ask(place)
	}
	if len(d.lane.targets) > maxStrangers {
		for _, place := range d.beganToFail(d.At) {
			ask(place)
		}
	}
}

// beganToFail returns some of the targets whose failures began at a time.
func (j *Judge) beganToFail(at int64) []int32 {
	if j.began != nil {
		return j.began[at]
	}
	j.began = map[int64][]int32{}
	for place, t := range j.lane.targets {
		for _, r := range t.turns {
			if r.value == Failed && len(j.began[r.first]) < maxStrangers {
				j.began[r.first] = append(j.began[r.first], int32(place))
			}
		}
	}
	return j.began[at]
}

// follow adds what one target says of the break.
func (d *derivation) follow(place int32, by tie) {
	t := &d.lane.targets[place]
	if outcome, found := t.turns.at(d.At); found {
		if by >= byLabels && outcome != OK {
			d.walk(place, d.At, t.turns.nearest(d.At))
		}
		return
	}
	before := t.turns.before(d.At)
	after := t.turns.after(d.At)
	next, _ := t.turns.at(after)
	was, _ := t.turns.at(before)
	onTurn := d.mayLackTurn(t, by, before, after)
	owed := onTurn && t.isAwaited()
	switch {
	case after == batch.Forever && owed && t.givenUp == 0:
		d.wait()
	case by == bystander, by == stranger && !owed:
	case after == batch.Forever:
		d.followSilent(place, before, owed)
	case before == batch.Never && (next != Failed || after > d.At+lookback && !d.Inherited):
		if owed && d.Next != batch.Forever { // Or else the series is from before its sender had this target.
			d.name(Failure, d.At, after)
		}
	case next == OK && was == OK && after-d.At < (d.At-before)*9/10: // It has a new address, and so other turns.
		if owed {
			d.name(Failure, d.At, after)
		}
	case t.up == elsewhere && was == OK && !onTurn:
	case owed, next == Failed, next == forgotten, was == Failed && (t.up == elsewhere || d.Inherited): // An inherited break has another sender's time.
		d.walk(place, d.At, after)
	}
}

// mayLackTurn reports whether a target may have had a scrape at the time of the marker, between two that are known.
func (d *derivation) mayLackTurn(t *target, by tie, before, after int64) bool {
	switch was, _ := t.turns.at(before); {
	case d.lane.Attested && d.lane.sealed >= d.At:
		return false
	case before == batch.Never:
		return by >= byLabels
	case was == forgotten:
		return true
	case was == Removed: // Its next life may not have arrived yet.
		return by >= byLabels && d.Follows > before && after != batch.Forever
	}
	step := t.turns.stepBefore(before)
	if later := t.turns.after(after); later != batch.Forever {
		step = min(step, later-after)
	}
	if t.up == elsewhere { // The lane has only some of its turns, so those near the marker need not be in a row.
		step = min(step, t.turns.shortestStep(before))
	}
	switch {
	case step == batch.Forever:
		return by >= byLabels
	case by == byTime:
		return d.At-before >= step/3
	}
	return d.At-before >= step-jitter(step) && after-before > step*3/2
}

func jitter(interval int64) int64 { return min(interval/10, 1000) }

// followSilent is for a target of which nothing has come since before the marker, and nothing is awaited.
func (d *derivation) followSilent(place int32, last int64, owed bool) {
	t := &d.lane.targets[place]
	switch was, _ := t.turns.at(last); {
	case t.givenUp == 0 && was != OK:
		d.walk(place, d.At, last)
	case owed && d.Next != batch.Forever: // The queue that has its up may yet come unstuck.
		d.name(Failure, d.At, d.Next)
	case owed:
		d.name(Failure, d.At, t.givenUp+1)
	}
}

// wait is for a marker whose scrape's outcome is still to come.
func (d *derivation) wait() {
	d.State = max(d.State, Pending)
	d.Member = true
	if d.Next != batch.Forever || d.until != batch.Forever {
		d.name(Failure, d.At, batch.Forever)
	}
}

// walk follows a target from one of its turns until a scrape succeeds. The series is unaccounted for since a time.
func (d *derivation) walk(place int32, since, turn int64) {
	member := true
	starting := d.Released
	for range maxRuns { // It is a bound for targets that succeed each other.
		t := &d.lane.targets[place]
		i := t.turns.search(turn)
		end := t.turns.until(i)
		switch t.turns[i].value {
		case OK:
			if turn > d.At && since != batch.Forever {
				d.name(Failure, since, turn)
				d.recoverAfter(turn, starting)
			}
			member = false
		case Removed:
			d.name(Failure, since, turn)
			if newcomer, guessed := d.lane.newcomerAt(t, turn); guessed {
				since = max(turn, d.At)
				if outcome, isBack := t.turns.at(end); !isBack || outcome != Failed { // Or else its own next turn has undone the guess.
					place, end, d.guessed = newcomer, turn, true
				}
				break
			}
			was := place
			place, since, end = d.afterRemoval(place, turn, end)
			starting = starting || since == batch.Forever || place != was
		default:
			since = min(since, max(turn, d.At))
			d.failRun(t, since, turn, end, starting)
			since = end
		}
		turn = end
		if !member || turn == batch.Forever || min(since, turn) >= d.Next {
			break
		}
	}
	d.Member = d.Member || member
}

// failRun names a run of failed scrapes, and the time before it that nothing accounts for.
func (d *derivation) failRun(t *target, since, first, end int64, starting bool) {
	if end == batch.Forever && t.givenUp != 0 { // It was removed, and left no marker.
		end = t.givenUp + 1
	}
	if starting {
		d.name(Starting, since, min(end, first+startingUp))
		since = first + startingUp
	}
	d.fail(Failure, since, end)
}

// afterRemoval returns the target and the turn with which a removed one goes on, if it does, and since when the series is
// unaccounted for should that scrape have failed. That is batch.Forever if the removal stands.
func (d *derivation) afterRemoval(place int32, removed, back int64) (next int32, since, turn int64) {
	turns := d.lane.targets[place].turns
	step := min(turns.stepBefore(removed), lookback)
	next = place
	turn = back
	// Another producer's target may have been removed by a guess, which its next failure undoes; see RemoveFormer.
	outcome, isBack := turns.at(back)
	failsOn := isBack && outcome == Failed && d.lane.targets[place].up == elsewhere
	if other, began, found := d.successor(place, removed); found && began < back && !failsOn {
		next = other
		turn = began
	}
	later := d.lane.targets[next].turns
	switch outcome, returns := later.at(turn); {
	case !returns:
	case outcome == Failed && turn <= removed+3*step+jitter(step): // It has only got a new address, or new labels.
		return next, max(removed, d.At), turn
	case outcome == OK && d.Follows != batch.Never && d.Follows < turn && turn < d.At:
		d.Replaced = turn
	case outcome == OK && next == place && d.Next <= turn+jitter(step) && !d.lane.Attested:
		// A Prometheus marks a target whose interval is raised as if it had been removed.
		following := later.after(turn)
		if raised := following - turn; following != batch.Forever && raised > step+jitter(step) && turn-removed <= 2*raised+jitter(step) {
			d.name(Gap, removed, turn)
		}
	}
	return next, batch.Forever, turn
}

func (d *derivation) recoverAfter(turn int64, starting bool) {
	if starting || d.Inherited {
		d.Recovered = max(d.Recovered, turn)
	} else {
		d.recover(turn)
	}
}

// recover is for the scrape that ends a failure. A series that it lacks has mostly ended with a restart, but its queue may have stalled.
func (d *derivation) recover(turn int64) {
	if turn >= d.Next || d.gone || d.lane.Attested {
		return
	}
	d.Recovered = max(d.Recovered, turn)
	if d.Next == batch.Forever {
		d.name(Unconfirmed, turn, turn+lookback+1)
	} else {
		d.name(Gap, turn, turn+lookback+1)
	}
}

func (d *derivation) fail(cause Cause, from, until int64) {
	d.name(cause, from, until)
	if until == batch.Forever {
		d.State = Failing
	}
}

// name adds the part of the break from one time up to, and not including, another.
func (d *derivation) name(cause Cause, from, until int64) {
	a := Absence{Cause: cause, Span: batch.Span{From: max(from, d.At) - 1, To: min(until, d.Next)}}
	if a.To != batch.Forever {
		a.To--
	}
	a.To = min(a.To, d.until)
	if cause == Gap && d.Follows != batch.Never {
		a.Interval = min(d.At-d.Follows, lookback)
	}
	if a.From < a.To && !slices.Contains(d.Missing, a) {
		d.Missing = append(d.Missing, a)
	}
}
