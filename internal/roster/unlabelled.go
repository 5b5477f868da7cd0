package roster

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/rosterview"
	"vouch/internal/roster/sources"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// Sources that no label tells apart are named as a conflict. Package sources weighs the evidence, and this file gathers it.

func conflictIn(span batch.Span) absence.Extent {
	return absence.Extent{Cause: Gap, Span: span, Reason: absence.Conflict}
}

// witnessed yields the samples of each of a batch's series that speaks for others: every up or, if its sender has none, the first.
func (in *intake) witnessed(yield func([]Sample) bool) {
	scrapes := in.sender.HasUp()
	for i := range in.samples {
		column := in.samples[i].Series
		if scrapes && !in.sender.IsUp(column) || i > 0 && in.samples[i-1].Series == column {
			continue
		}
		if !scrapes && in.producer.Labels.Shapes()[column].Get(model.MetricNameLabel) == rosterview.InfoName { // It comes with each request of a resource.
			continue
		}
		end := i + 1
		for end < len(in.samples) && in.samples[end].Series == column {
			end++
		}
		if !yield(in.samples[i:end]) || !scrapes {
			return
		}
	}
}

func (in *intake) isLivePush() bool { return in.batch.Kind == batch.Push && !in.batch.Imported }

func (in *intake) traits() sources.Traits {
	return sources.Traits{Scraped: in.sender.HasUp(), Exported: in.sender.Sender.Kind == evidence.Export, Loopback: in.batch.Machine != 0,
		Labelled: isReplica(in.sender) && in.sender.GoesBy(format.OddScrapesAreNoConflict)}
}

// hearAddresses learns from where a batch has come. It goes before the replays are dropped, since two senders may have the same times.
func (in *intake) hearAddresses() {
	if in.batch.Machine != 0 {
		in.compareMachines()
	}
	if !in.isLivePush() {
		return
	}
	is := in.traits()
	for samples := range in.witnessed {
		w := in.sender.witnesses.Of(samples[0].Series, samples[0].T, is)
		if w == nil {
			continue
		}
		isSaved := func(t int64) bool { return len(in.sentIn(w.Column, batch.Span{From: t - 1, To: t})) > 0 }
		grown := false
		for i := range samples {
			if s := &samples[i]; !s.Start && !s.IsMarker() {
				grown = w.Hear(s.T, in.batch.Origin, isSaved, is) || grown
			}
		}
		in.heed(w, grown)
	}
}

// judgeSchedules comes after a batch's samples are stored, and before its lane learns from them. A sender that is regular costs no read.
func (in *intake) judgeSchedules() {
	if !in.isLivePush() {
		return
	}
	from, is := in.sender, in.traits()
	for samples := range in.witnessed {
		if from.CarriesOnEvenly(samples) {
			continue
		}
		column, span := samples[0].Series, lane.SpanOf(samples)
		if w := from.witnesses.Of(column, span.To, is); w != nil && w.Minds(span.To, is) {
			timesIn := func(span batch.Span) []int64 { return publish.TimesOf(in.sentIn(column, span)) }
			in.heed(w, w.Judge(span, len(samples), from.LastTwoGaps(column), timesIn, is))
		}
	}
	in.compareCounters()
	if from.mixedUntil != 0 {
		in.nameDoubtfulRemovals()
		in.nameDoubtfulFalls()
	}
}

// holdConflicts carries a lane's conflicts on over a batch, which may be from the sender that is ahead of the others. The lane has learned from it.
func (in *intake) holdConflicts() {
	from := in.sender
	if !from.contested || !in.isLivePush() {
		return
	}
	is := in.traits()
	own := in.firstWitness()
	for i := range from.witnesses {
		w := &from.witnesses[i]
		speaksForBatch := is.Scraped || is.Exported || w.Column == own
		if !w.IsHeld() || !speaksForBatch {
			continue
		}
		grown := w.Hold(in.roster.clock, from.Progress().Newest, from.Standing(w.Column).Interval, from.Times.Retire.Milliseconds(), is)
		if in.showsOneTarget(w) {
			w.Release()
		}
		if w.IsHeld() && (grown || len(in.roster.change.born) > 0) {
			conflict := conflictIn(w.Conflict())
			conflict.Untimed = w.HasLapsed(is)
			in.nameWitnessed(w.Column, conflict)
		}
	}
	from.contested = from.witnesses.AnyHeld()
}

// showsOneTarget reports whether the senders of a conflict that has just lapsed had scraped the same target. The silent one then hides nothing.
func (in *intake) showsOneTarget(w *sources.Witness) bool {
	shared, found := w.LastShared(in.sender.Progress().Newest, in.traits())
	if !found || !in.sender.IsUp(w.Column) {
		return false
	}
	source := spliceSource{in.roster, in.producer}
	counter := in.largestCounter(source, func(column int32) bool { return source.mayBeOf(column, w.Column) })
	return counter.F != 0 && sources.ReadOneCounter(in.sentIn(counter.Series, shared), in.sender.Standing(w.Column).Interval)
}

// firstWitness returns -1 for a batch that has none.
func (in *intake) firstWitness() int32 {
	for samples := range in.witnessed {
		return samples[0].Series
	}
	return -1
}

// witnessOf returns the one that speaks for a series at a time, or nil.
func (in *intake) witnessOf(column int32, t int64) *sources.Witness {
	is := in.traits()
	witness := spliceSource{in.roster, in.producer}.Target(column)
	if !is.Scraped {
		witness = in.firstWitness()
	}
	if witness < 0 || is.Scraped && !in.sender.IsUp(witness) {
		return nil
	}
	return in.sender.witnesses.Of(witness, t, is)
}

// proveConflict tells the witness of a series that the values at a time have shown several senders.
func (in *intake) proveConflict(column int32, t, period int64) {
	if w := in.witnessOf(column, t); w != nil {
		in.heed(w, w.Prove(t, t, period, in.traits()))
	}
}

// nameSecondValue is for a sample whose time has another value. That may be another host's, since clones scrape at the same times.
// Under a name like localhost it is. Otherwise the addresses must show two senders as well.
func (in *intake) nameSecondValue(s *Sample) {
	if !in.isLivePush() || s.IsMarker() {
		return
	}
	is := in.traits()
	if is.Loopback {
		interval := cmp.Or(in.sender.Standing(s.Series).Interval, lane.FirstInterval)
		in.roster.noted.Add(conflictIn(batch.Span{From: s.T - 1, To: s.T + 2*interval}), s.Series)
		in.roster.holdAcks(in.producer)
		in.proveConflict(s.Series, s.T, interval)
	}
	if !is.Scraped {
		return
	}
	if w := in.witnessOf(s.Series, s.T); w != nil {
		in.heed(w, w.HearSecondValue(s.T, is))
	}
}

// sentIn returns what a batch's sender has sent of a series in a span.
func (in *intake) sentIn(column int32, span batch.Span) []publish.Sample {
	span.From = max(span.From, in.roster.surelyKept())
	if in.producer.splice != nil {
		return in.producer.splice.Sent(in.sender.number, column, span)
	}
	return spliceSource{in.roster, in.producer}.Read(column, "", span)
}

func (in *intake) heed(w *sources.Witness, conflictHasGrown bool) {
	in.sender.mixedUntil = max(in.sender.mixedUntil, w.DoubtedUntil(in.traits()))
	in.sender.contested = in.sender.contested || w.IsHeld()
	if conflictHasGrown {
		in.nameWitnessed(w.Column, conflictIn(w.Conflict()))
	}
}

// nameWitnessed names a conflict in all the series for which one speaks: its target's, its OTLP resource's, or else its batch's.
func (in *intake) nameWitnessed(witness int32, conflict absence.Extent) {
	r := in.roster
	p := in.producer
	from := in.sender
	r.holdAcks(p)
	named := &r.noted.Find(conflict).Series
	named.Add(witness)
	if is := in.traits(); !is.Scraped && !is.Exported {
		for i := range in.samples {
			named.Add(in.samples[i].Series)
		}
		return
	}
	for i := range int32(p.columns.size) {
		last := from.Standing(i).Last
		current := from.Has(i) && (last == batch.Never || last > conflict.From || from.Standing(i).Open)
		if current && (!from.IsUp(witness) || spliceSource{r, p}.mayBeOf(i, witness)) {
			named.Add(i)
		}
	}
}

// mayBeOf reports whether a series may be from the target of an up. One whose own labels override its target's may be from any of its job's.
func (s spliceSource) mayBeOf(column, up int32) bool {
	shapes := s.producer.Labels.Shapes()
	if shapes[column].Get(model.JobLabel) != shapes[up].Get(model.JobLabel) || shapes[column].Get(model.MetricNameLabel) == "up" {
		return false
	}
	return hasLabelsOf(shapes[column], shapes[up]) || s.Target(column) == column
}

// Target takes the up with the most labels, of those that have no label which the series lacks.
func (s spliceSource) Target(column int32) int32 {
	const mostCompared = 64
	shapes := s.producer.Labels.Shapes()
	target := column
	most := -1
	for from := range s.producer.lanes {
		if len(from.Ups()) > mostCompared {
			return column
		}
		for _, up := range from.Ups() {
			if n := shapes[up].Len(); n > most && hasLabelsOf(shapes[column], shapes[up]) {
				target, most = up, n
			}
		}
	}
	return target
}

func hasLabelsOf(series, up labels.Labels) bool {
	has := true
	up.Range(func(l labels.Label) { has = has && (l.Name == model.MetricNameLabel || series.Get(l.Name) == l.Value) })
	return has
}

// nameDoubtfulRemovals names the turn after an up's marker while its lane may be two scrapers'. The other may still have the target.
func (in *intake) nameDoubtfulRemovals() {
	is := in.traits()
	for samples := range in.witnessed {
		s := &samples[len(samples)-1]
		if !is.Scraped || !s.IsMarker() {
			continue
		}
		w := in.sender.witnesses.Of(s.Series, s.T, is)
		if w == nil || s.T > w.DoubtedUntil(is) {
			continue
		}
		lately := in.sentIn(s.Series, batch.Span{From: s.T - 5*w.LongestGap(), To: s.T})
		if !sources.KeepsOneSchedule(publish.TimesOf(slices.DeleteFunc(lately, publish.Sample.IsMarker))) { // vmagent's markers are out of turn.
			conflict := conflictIn(batch.Span{From: s.T - 1, To: s.T + w.LongestGap()})
			conflict.Untimed = true
			in.nameWitnessed(w.Column, conflict)
		}
	}
}

// nameDoubtfulFalls names each fall of a counter while its lane may be two scrapers'. It may be no more than two readings in the wrong order.
func (in *intake) nameDoubtfulFalls() {
	r := in.roster
	for samples := range lane.BySeries(in.samples) {
		s := &samples[0]
		if s.T > in.sender.mixedUntil {
			continue
		}
		kind := publish.KindOf(spliceSource{r, in.producer}, s.Series, s.Sample)
		if kind == model.MetricTypeGauge {
			continue
		}
		near := lane.SpanOf(samples)
		reach := 2 * in.sender.LastTwoGaps(s.Series)
		near = batch.Span{From: near.From - reach, To: near.To + reach}
		falls := publish.Falls(in.sentIn(s.Series, near))
		lately := batch.Span{From: near.From - 3*reach, To: near.To}
		if falls != nil && kind == model.MetricTypeUnknown && !publish.MayBeCounter(in.sentIn(s.Series, lately)) {
			continue
		}
		for _, fall := range falls {
			if kind == model.MetricTypeUnknown && in.isInOrder(fall) {
				continue
			}
			r.noted.Add(conflictIn(fall), s.Series)
			r.holdAcks(in.producer)
		}
	}
}

// isInOrder reports whether one of the batch's sure counters has risen between two times, so that those scrapes were read in order.
func (in *intake) isInOrder(between batch.Span) bool {
	const mostRead = 32
	source, read := spliceSource{in.roster, in.producer}, 0
	for samples := range lane.BySeries(in.samples) {
		s := &samples[0]
		if s.F <= 0 || publish.KindOf(source, s.Series, s.Sample) != model.MetricTypeCounter {
			continue
		}
		sent := in.sentIn(s.Series, batch.Span{From: between.From - 1, To: between.To})
		if hasBoth := len(sent) == 2 && sent[0].T == between.From && sent[1].T == between.To; hasBoth && sent[1].F > sent[0].F {
			return true
		}
		if read++; read == mostRead {
			break
		}
	}
	return false
}
