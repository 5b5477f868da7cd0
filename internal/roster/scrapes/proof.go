package scrapes

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// Not every series that ends gets a stale marker: a scraper that restarts has forgotten the series, and a restore can lose the
// marker. This file is for a series that has stopped without one. It has ended if a whole scrape lacks it, or its target was removed.

const (
	// CountName is the series in which a Prometheus states how many samples a scrape had.
	CountName = "scrape_samples_post_metric_relabeling"
	// maxWhole bounds a lane's spans of whole scrapes, and maxCounts the runs of a target's counts. The oldest go.
	maxWhole, maxCounts = 8, 8
)

// reports are the series that a scraper adds to a scrape, and leaves out of its count.
var reports = []string{"up", CountName, "scrape_duration_seconds", "scrape_samples_scraped", "scrape_series_added",
	"scrape_timeout_seconds", "scrape_sample_limit", "scrape_body_size_bytes", "scrape_response_size_bytes"}

// IsReport reports whether a scraper sends a series of that name at every scrape, even one that fails.
func IsReport(name string) bool { return slices.Contains(reports, name) }

// A count is one series of CountName.
type count struct {
	column Column
	stated timeline[int32]
}

// A scrape is one turn of the target at a place.
type scrape struct {
	place int32
	at    int64
}

func (l *Lane) findCount(c Column) (int, bool) {
	return slices.BinarySearchFunc(l.counts, c, func(n count, c Column) int { return cmp.Compare(n.column, c) })
}

// IsCount reports whether Counted has had a series. It is asked for every sample.
func (l *Lane) IsCount(c Column) bool {
	if n := len(l.counts); n == 0 || c < l.counts[0].column || c > l.counts[n-1].column {
		return false
	}
	_, known := l.findCount(c)
	return known
}

// Counted takes a sample of CountName.
func (l *Lane) Counted(c Column, at int64, samples int32) {
	i, known := l.findCount(c)
	if !known {
		l.counts = slices.Insert(l.counts, i, count{column: c})
	}
	addCount(&l.counts[i].stated, at, samples)
}

func addCount(stated *timeline[int32], at int64, samples int32) {
	stated.add(at, samples)
	if extra := len(*stated) - maxCounts; extra > 0 {
		*stated = slices.Delete(*stated, 0, extra)
	}
}

// Lacked comes before the sample with which a series is back, if nothing may be left of its break. The counts of that time were without it.
func (l *Lane) Lacked(c Column, from, next int64) {
	if _, kept := l.BreakAfter(c, from); l.hasCounts() && !kept && l.open(c) == nil && from < next {
		l.Stop(c, Break{Follows: batch.Never, At: from, Next: next, Proven: true})
	}
}

// forgetCounts drops those of the times, by job, for which it is no longer known which series the scrapes had.
func (l *Lane) forgetCounts(src Source, unknown map[string]batch.Span) {
	for _, job := range slices.Sorted(maps.Keys(unknown)) {
		for i := range l.others() { // Their jobs are not known.
			l.targets[i].stated.remove(unknown[job])
		}
	}
	for i := 0; len(unknown) > 0 && i < len(l.counts); i++ {
		if span, found := unknown[src.Label(l.counts[i].column, model.JobLabel)]; found {
			l.counts[i].stated.remove(span)
		}
	}
}

// Whole takes an attesting sender's word that the lane has all of every scrape in a span.
func (l *Lane) Whole(span batch.Span) {
	if span.From >= span.To {
		return
	}
	l.whole = slices.DeleteFunc(l.whole, func(s batch.Span) bool {
		touches := s.From <= span.To && span.From <= s.To
		if touches {
			span = batch.Span{From: min(s.From, span.From), To: max(s.To, span.To)}
		}
		return touches
	})
	i, _ := slices.BinarySearchFunc(l.whole, span, func(a, b batch.Span) int { return cmp.Compare(a.From, b.From) })
	l.whole = slices.Insert(l.whole, i, span)
	l.whole = slices.Delete(l.whole, 0, max(0, len(l.whole)-maxWhole))
}

// A Lack is a scrape that surely did not have a series.
type Lack struct {
	At      int64
	Outcome Outcome
	// Dated says that the series' last sample had no timestamp of that target. Either its target dates it, or another sender had it.
	Dated bool
	// Witnessed says that the series has no up, and the scrape is that of another series.
	Witnessed bool
}

// Lacks returns the first scrape after a time that proves a series not to have been there, given that the lane has no later sample of it.
// If its labels fit several targets, each must show that. If they fit none, a series that was in its last scrape stands in for its up.
func (j *Judge) Lacks(c Column, last int64, wasBeside func(Column) bool) (lack Lack, found bool) {
	own := j.agreeing(c, last)
	if own.n == 0 {
		own = j.unsavedTargets(j.teamOf(c), pause{Break: Break{Follows: last, At: last}})
	}
	if own.n == 0 {
		return j.witnessed(last, wasBeside)
	}
	lack.Dated = true
	for _, place := range own.all() {
		turns := j.lane.targets[place].turns
		at := j.firstAttested(place, last)
		if !IsReport(j.src.Label(c, model.MetricNameLabel)) { // A scrape meets its count without those.
			at = j.firstProof(place, last)
		}
		if at == batch.Forever {
			return Lack{}, false
		}
		if at > lack.At {
			lack.At = at
			lack.Outcome, _ = turns.at(at)
		}
		for _, t := range [...]int64{last, j.src.Life(c).Last} { // A thaw can have had it counted as a dated one.
			lack.Dated = lack.Dated && !turns.has(t) && !turns.hasLost(t)
		}
	}
	return lack, true
}

// agreeing returns the targets that a series' labels agree with, and that had not been removed for good by its last sample. If some have that
// sample's timestamp, it returns only those.
func (j *Judge) agreeing(c Column, last int64) (own targetList) {
	if j.src.Life(c).Heard != 0 { // It has been counted against that target's turns.
		if place, found := j.nearest(c); found {
			own.add(place)
			return own
		}
	}
	var onTime targetList
	labelled := j.labelled(c)
	for _, place := range labelled.all() {
		turns := j.lane.targets[place].turns
		final := turns[len(turns)-1]
		switch {
		case turns.has(last):
			onTime.add(place)
		case final.last < last && (final.value == Removed || j.lane.targets[place].givenUp != 0):
		case j.agrees(place, c):
			own.add(place)
		}
	}
	if onTime.n > 0 {
		return onTime
	}
	return own
}

// firstAttested returns a target's first turn after a time that its sender calls whole or a removal, or else batch.Forever.
func (j *Judge) firstAttested(place int32, after int64) int64 {
	turns := j.lane.targets[place].turns
	first := batch.Forever
	for _, r := range turns[turns.search(after+1):] {
		if r.value != Removed || r.first <= after {
			continue
		}
		if _, guessed := j.lane.newcomerAt(&j.lane.targets[place], r.first); !guessed {
			first = r.first
			break
		}
	}
	for n, span := range j.lane.whole {
		if span.From < after && n+1 < len(j.lane.whole) { // The run that had the series would have marked it.
			continue
		}
		if at := turns.after(max(after, span.From)); at <= span.To && turns.has(at) {
			first = min(first, at)
		}
	}
	return first
}

// firstProof also takes a turn that meets its count.
func (j *Judge) firstProof(place int32, after int64) int64 {
	first := j.firstAttested(place, after)
	if !j.lane.hasCounts() {
		return first
	}
	at, known := j.proofs[scrape{place, after}]
	if !known {
		at = j.firstMet(place, after, first)
		if j.proofs == nil {
			j.proofs = map[scrape]int64{}
		}
		j.proofs[scrape{place, after}] = at
	}
	return at
}

// firstMet returns a target's first turn between two times that meets its count, or else the second time.
func (j *Judge) firstMet(place int32, after, first int64) int64 {
	stated := j.statedBy(place)
	for n, at := 0, stated.after(after); n < maxCounts && at < first; n, at = n+1, stated.after(at) {
		if j.meetsCount(scrape{place, at}, after) {
			return at
		}
	}
	return first
}

// statedBy returns a target's counts, which have the labels of its up.
func (j *Judge) statedBy(place int32) timeline[int32] {
	if t := &j.lane.targets[place]; t.unsaved || len(j.lane.counts) == 0 {
		return t.stated
	}
	if j.stated == nil {
		j.stated = map[uint64]timeline[int32]{}
		for _, n := range j.lane.counts {
			j.stated[targetKey(j.src.Labels(n.column))] = n.stated
		}
	}
	return j.stated[j.index().keys[place]]
}

func targetKey(l labels.Labels) uint64 {
	key, _ := l.HashWithoutLabels(nil)
	return key
}

// meetsCount reports whether a scrape has succeeded, and the lane has as many of its samples as it states, and those that its sender
// leaves out of its counts. An earlier scrape shows how many those are. Failing that, any target_info is taken for one, since an
// OpenTelemetry Collector adds its own.
func (j *Judge) meetsCount(s scrape, earlier int64) bool {
	short, known := j.shortBy(s)
	if !known || short > 0 {
		return false
	}
	if usual, known := j.shortBy(scrape{s.place, earlier}); known && usual <= 0 {
		return short == usual
	}
	return -short == j.sizes[s].infos
}

// IsShort reports whether a scrape has succeeded, and its count or some of its samples have not come.
func (j *Judge) IsShort(up Column, at int64) bool {
	place, _ := j.lane.find(up)
	outcome, _ := j.lane.targets[place].turns.at(at)
	short, known := j.shortBy(scrape{int32(place), at})
	return outcome == OK && (!known || short > 0)
}

// shortBy returns how many more samples a successful scrape states than the lane has with its timestamp.
func (j *Judge) shortBy(s scrape) (_ int, known bool) {
	outcome, scraped := j.lane.targets[s.place].turns.at(s.at)
	stated, counted := j.statedBy(s.place).at(s.at)
	if !scraped || !counted || outcome != OK {
		return 0, false
	}
	size, known := j.size(s)
	return int(stated) - size.series, known
}

// maxSized bounds the scrapes that one Judge counts the series of, since each is a pass over the lane.
const maxSized = 16

// A scrapeSize counts some series, and those among them that are a target_info.
type scrapeSize struct{ series, infos int }

// size counts the series that a scrape had, as far as their first and last samples, their breaks and their holes show.
func (j *Judge) size(s scrape) (size scrapeSize, known bool) {
	size, known = j.sizes[s]
	if known || len(j.sizes) == maxSized {
		return size, known
	}
	turns := j.lane.targets[s.place].turns
	for c := range Column(j.src.Columns()) {
		life := j.src.Life(c)
		if max(life.Last, life.Heard) < s.at {
			continue
		}
		_, onTurn := turns.at(life.Last)
		onTurn = onTurn || life.Last > turns.last() && life.isInStepWith(s.at) // Its up's next sample is in another queue.
		had := onTurn && life.Last >= s.at || life.Heard >= s.at
		endsThere := life.Marked && life.Last == s.at
		if life.First > s.at || !had || endsThere || j.lane.PausedAt(c, s.at) {
			continue
		}
		if _, missed := j.src.MissedUntil(c, s.at); missed && life.Heard == 0 || !j.isCountedBy(s.place, c) || j.fitsOtherBetter(s.place, c, life) {
			continue
		}
		size.series++
		if j.src.Label(c, model.MetricNameLabel) == "target_info" {
			size.infos++
		}
	}
	if j.sizes == nil {
		j.sizes = map[scrape]scrapeSize{}
	}
	j.sizes[s] = size
	return size, true
}

// A countedSeries is what has been found out about the series of one target. In a backlog, each of its queues is at another scrape to count.
type countedSeries struct {
	place          int32
	asked, counted absence.Set
}

// isCountedBy reports whether a series' labels make it one of those whose number a target states.
func (j *Judge) isCountedBy(place int32, c Column) bool {
	if j.countedSeries.place != place {
		j.countedSeries = countedSeries{place: place}
	}
	if !j.countedSeries.asked.Has(c) {
		j.countedSeries.asked.Add(c)
		if j.isOf(place, c) && !IsReport(j.src.Label(c, model.MetricNameLabel)) {
			j.countedSeries.counted.Add(c)
		}
	}
	return j.countedSeries.counted.Has(c)
}

// fitsOtherBetter reports whether a series' labels point to another target, and its newest sample is of no scrape of this one.
func (j *Judge) fitsOtherBetter(place int32, c Column, life Life) bool {
	if _, onTurn := j.lane.targets[place].turns.at(life.Last); onTurn || life.Heard != 0 {
		return false
	}
	own := j.labelled(c)
	return own.n > 0 && !slices.Contains(own.all(), place)
}

// PausedAt reports whether a series was in a break at a time.
func (l *Lane) PausedAt(c Column, at int64) bool {
	return slices.ContainsFunc(l.pauses.of(c), func(p pause) bool { return p.At <= at && at < p.Next })
}

// Confirm is for a series that has not come back with its target. It reports whether the scrape of the
// recovery has proved whole, in which case the series is named no further.
func (j *Judge) Confirm(c Column, recovered int64) bool {
	p := j.lane.open(c)
	own := j.agreeing(c, recovered)
	if p != nil && own.n == 0 {
		own = j.unsavedTargets(j.teamOf(c), *p)
	}
	if p == nil || own.n == 0 {
		return false
	}
	for _, place := range own.all() {
		if !j.meetsCount(scrape{place, recovered}, p.Follows) {
			return false
		}
	}
	j.lane.ownOpen(c).gone = true
	j.lane.changed = append(j.lane.changed, c)
	return true
}

func (j *Judge) witnessed(last int64, wasBeside func(Column) bool) (_ Lack, found bool) {
	lack, known := j.witnesses[last]
	if known || len(j.lane.whole) == 0 || len(j.witnesses) == maxSized {
		return lack, known && lack.At != batch.Forever
	}
	lack = Lack{At: batch.Forever, Witnessed: true}
	for w := range Column(j.src.Columns()) {
		life := j.src.Life(w)
		if life.Last <= last || life.Interval == 0 || !wasBeside(w) {
			continue
		}
		if place, isUp := j.lane.find(w); isUp {
			lack.At = j.firstProof(int32(place), last)
			lack.Outcome, _ = j.lane.targets[place].turns.at(lack.At)
			break
		} else if !life.Marked && !IsReport(j.src.Labels(w).Get(model.MetricNameLabel)) {
			lack.At = min(lack.At, j.firstWitnessed(w, life, last))
		}
	}
	if j.witnesses == nil {
		j.witnesses = map[int64]Lack{}
	}
	j.witnesses[last] = lack
	return lack, lack.At != batch.Forever
}

// firstWitnessed is firstWhole for the scrapes that a witness really has. A turn in one of its own holes shows nothing.
func (j *Judge) firstWitnessed(w Column, life Life, last int64) int64 {
	if _, missed := j.src.MissedUntil(w, last); missed {
		return batch.Forever
	}
	at := j.lane.firstWhole(life, last)
	for at != batch.Forever {
		until, missed := j.src.MissedUntil(w, at)
		if !missed {
			break
		}
		at = j.lane.firstWhole(life, min(until, life.Last))
	}
	return at
}

// firstWhole returns the first of a series' scrapes after a time that is whole, going back from its newest by its interval.
func (l *Lane) firstWhole(w Life, after int64) int64 {
	for _, span := range l.whole {
		from := max(after, span.From, w.First-1)
		if at := w.Last - (w.Last-from-1)/w.Interval*w.Interval; from < w.Last && at <= span.To {
			return at
		}
	}
	return batch.Forever
}

// Fails reports whether the target of a series that has stopped at a time, without a marker, is failing now, under any labels.
// A scraper gives no marker to a series that its target dates, nor to one that it has not seen since it started.
func (j *Judge) Fails(c Column, last int64) bool {
	if len(j.failing()) == 0 {
		return false
	}
	own := j.labelled(c)
	for _, place := range own.all() {
		next, _, found := j.successor(place, j.lane.targets[place].turns.last()+1)
		if j.lane.targets[place].fails() || found && j.lane.targets[next].fails() {
			return true
		}
	}
	return own.n == 0 && slices.ContainsFunc(j.failing(), func(place int32) bool {
		turns := j.lane.targets[place].turns
		began := turns.since(len(turns) - 1)
		// A collector that has come back without its folder no longer knows the series, however long it was away.
		return began > last && (j.lane.Attested || turns.before(began) <= last+lookback/5)
	})
}

// failing returns some of the targets that are failing now.
func (j *Judge) failing() []int32 {
	if j.down == nil {
		j.down = []int32{}
		for place := range j.lane.targets {
			if j.lane.targets[place].fails() && len(j.down) < maxStrangers {
				j.down = append(j.down, int32(place))
			}
		}
	}
	return j.down
}

func (t *target) fails() bool { return t.givenUp == 0 && t.turns[len(t.turns)-1].value == Failed }
