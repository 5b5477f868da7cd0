package publish

import (
	"cmp"
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// An import is history, and no rival. It takes the turns that nobody has, as any scraper does. But whatever it has beyond those is
// decided series by series, by what is published: see Comparison. So it does not matter what the lanes and the terms still remember,
// nor why a time is empty: a sender may never have had the series, or have lost it, or it may have been dropped or deleted.

// filledAtOnce bounds the time of one read.
const filledAtOnce = 6 * 3600_000

// fillsIn reports whether a lane is an import's, whose samples are decided here.
func (s *Splice) fillsIn(lane Lane) bool {
	return lane != nobody && s.source.Sender(lane).Imports && s.goesBy(format.ImportedHistory)
}

// Fill has an imported sample decided, which the caller adds to the import's hidden series. It need not have been offered.
func (o *Offering) Fill(i int32, at int64) {
	o.push(push{t: at, arrived: o.now(), column: i, lane: o.lane})
}

// meetsPushes reports whether an imported sample is near those of a sender that takes no turns at its series.
func (o *Offering) meetsPushes(i int32, at int64) bool {
	return o.sender.Imports && o.fillsIn(o.lane) && slices.ContainsFunc(o.source.Lanes(), func(other Lane) bool {
		theirs := o.standingOf(other, i)
		takesNone := !o.scrapers.has(other) || theirs.Stray || theirs.Dated
		isNear := theirs.Last != batch.Never && theirs.First-apart < at
		return other != o.lane && takesNone && isNear
	})
}

// copies are the runs of an import's samples that one Settle has published with their turns, by column.
type copies map[int32][][]Sample

// dropCopied spares those the reads that would only find them published.
func (s *Splice) dropCopied(copied copies) {
	if len(copied) == 0 {
		return
	}
	s.pushes = slices.DeleteFunc(s.pushes, func(p push) bool {
		isCopied := slices.ContainsFunc(copied[p.column], func(run []Sample) bool {
			sample, found := sampleAt(run, p.t)
			return found && sample.isValue()
		})
		return isCopied && !p.ends && !p.fills && s.fillsIn(p.lane)
	})
}

// settleHistory decides the imported samples among some pushes, which are in order, and returns the others.
func (s *Splice) settleHistory(all []push) (others []push) {
	var imported []push
	others = slices.DeleteFunc(all, func(p push) bool {
		if p.ends || !s.fillsIn(p.lane) {
			return false
		}
		if s.targetOf(p.column).hasWaiting(p.lane, p.t) { // Its turn may yet be given whole.
			s.push(p)
		} else {
			imported = append(imported, p)
			s.changed = s.changed || p.fills
		}
		return true
	})
	f := filler{claims: claims{source: s.source}}
	for len(imported) > 0 {
		first := imported[0]
		n := slices.IndexFunc(imported, func(p push) bool { return p.column != first.column || p.t >= first.t+filledAtOnce })
		if n < 0 {
			n = len(imported)
		}
		if f.Splice != nil && f.column == first.column { // It must see what it has just decided.
			f.publish()
		}
		f.reader, f.lane = reader{Splice: s, column: first.column}, first.lane
		f.fill(imported[:n])
		imported = imported[n:]
	}
	f.publish()
	return others
}

func (t *target) hasWaiting(lane Lane, at int64) (found bool) {
	if t != nil {
		_, found = t.firstWaiting(lane, around(at, 0))
	}
	return found
}

// A filler decides an import's samples, of one series at a time.
type filler struct {
	reader
	lane      Lane
	claims    claims
	points    []Point
	strangers map[memberMetric]*strangers // nil until they are needed; see aliases.go
}

func (f *filler) publish() {
	if f.points != nil {
		f.source.Publish(f.points)
		f.points, f.changed = nil, true
	}
}

func (f *filler) fill(pushes []push) {
	name := f.name(f.lane)
	span := batch.Span{From: pushes[0].t - ComparedReach, To: pushes[len(pushes)-1].t + ComparedReach}
	published := f.published(span)
	own := f.sentBy(name, span)
	others := slices.DeleteFunc(slices.Clone(published), func(s Sample) bool { return f.publisher(s.T) == name })
	compared := f.comparison(f.lane, own, others)
	var (
		shown       []Sample
		runs, named Spans
		aliased     = f.aliased()
	)
	for _, p := range slices.CompactFunc(pushes, func(a, b push) bool { return a.t == b.t }) {
		sample, sent := sampleAt(own, p.t)
		there, taken := sampleAt(published, p.t)
		if replacesMadeUp := there.IsMarker() && !sample.IsMarker() && f.publisher(p.t) == ""; !sent || (taken && !replacesMadeUp) {
			continue
		}
		interval := compared.Interval(p.t)
		before, after := neighbours(published, p.t)
		followsOwn := before.T != batch.Never && f.publisher(before.T) == name
		if n := len(shown) - 1; n >= 0 && shown[n].T >= before.T {
			before, followsOwn = shown[n], true
		}
		stands := batch.Span{From: p.t - 1, To: p.t + interval}
		if sample.IsMarker() {
			if n := len(f.pushes) - 1; n >= 0 && f.pushes[n].column == f.column && f.pushes[n].fills {
				f.push(p) // The value before it waits.
				continue
			} else if goesOn := after.isValue() && after.T <= before.T+widestGap(interval); !followsOwn || !before.isValue() || goesOn {
				continue
			}
		} else if fit := compared.Fit(sample); fit == Adjoins || fit == Doubles {
			continue
		} else if alias, found := aliased(shownUntilNext(own, p.t), interval); found || fit == Unordered {
			if !found || alias.isNamed {
				named = named.With(stands)
			}
			if found && followsOwn && before.isValue() { // That lingers beside the alias.
				named = named.WithAll(Spans{shownUntilNext(published, before.T)}.Without(batch.Span{From: batch.Never, To: p.t - 1}))
			}
			continue
		} else if f.awaitsRival(p, interval) {
			p.fills = true
			f.push(p)
			f.due, f.changed = min(f.due, f.now()+TurnWait), true
			continue
		} else if fit == CutShort {
			named = named.With(batch.Span{From: after.T - 1, To: stands.To})
		}
		named = named.WithAll(f.lackedAfter(sample, own, published, interval))
		run := batch.Span{From: p.t - 1, To: p.t}
		if followsOwn && p.t <= before.T+widestGap(interval) {
			run.From = before.T
		}
		shown, runs = append(shown, sample), runs.With(run)
	}
	f.show(shown, runs)
	for _, span := range named {
		f.source.Name(f.column, span, absence.Plain)
	}
}

// lackedAfter returns the steps for which a sample is shown while its own lane lacks the series. No term lets that lane say so.
func (f *filler) lackedAfter(s Sample, own, published []Sample, interval int64) Spans {
	shown := shownUntilNext(published, s.T)
	_, next := neighbours(own, s.T)
	shown.To = min(shown.To, next.T-1)
	if next.T == batch.Forever && s.IsMarker() {
		shown.To = min(shown.To, s.T+interval)
	} else if next.T == batch.Forever || (s.isValue() && next.T <= s.T+widestGap(interval)) { // The next batch may go on.
		return nil
	}
	return f.claims.of(f.lane).Lacks(f.column).Within(shown)
}

// shownUntilNext returns the steps for which a value would be shown among some samples.
func shownUntilNext(samples []Sample, t int64) batch.Span {
	_, next := neighbours(samples, t)
	return batch.Span{From: t - 1, To: min(next.T-1, t+engine.Lookback.Milliseconds())}
}

// show gives the import some runs of time, and adds its samples of those.
func (f *filler) show(samples []Sample, runs Spans) {
	newest := f.newest(f.column)
	for _, run := range runs {
		until := run.To + 1
		if run.To > newest {
			until = batch.Forever
		}
		f.assign(f.lane, f.column, run.From+1, until)
	}
	for _, s := range samples {
		f.points = append(f.points, Point{f.column, s})
	}
}

// awaitsRival reports whether a live sender's scrape of a time is due, or has yet to be decided. Live samples go first.
func (f *filler) awaitsRival(p push, interval int64) bool {
	if f.now() > p.arrived+apart {
		return false
	}
	for other, theirs := range f.standings {
		isDue := theirs.isAwaited() && theirs.Last < p.t
		if other != f.lane && isDue && f.source.Sender(other).Live {
			return true
		}
	}
	t := f.targetOf(f.column)
	return t != nil && len(t.waiting) > 0 && t.mayFill(f.lane, around(p.t, interval))
}

// nameUnfilled names the imported values that wait for that.
func (v *Verdict) nameUnfilled(found *absence.Builder) {
	for _, p := range v.pushes {
		if p.fills && !p.ends && v.fillsIn(p.lane) {
			stands := batch.Span{From: p.t - 1, To: p.t + cmp.Or(v.standingOf(p.lane, p.column).Interval, guessedInterval)}
			found.Add(absence.Extent{Cause: absence.Gap, Span: stands, Reason: absence.Unpublished}, p.column)
		}
	}
}

// Filled returns the steps for which answers have a series from a lane, if that is an import's.
func (v *Verdict) Filled(lane Lane, i int32) (filled Spans) {
	if v == nil || !v.fillsIn(lane) {
		return nil
	}
	return v.filled(lane, i)
}

func (v *Verdict) filled(lane Lane, i int32) (filled Spans) {
	stored, own := v.source.Stored(i), v.standingOf(lane, i)
	if stored.From >= stored.To || own.Last == batch.Never {
		return nil
	}
	for sender, part := range v.Owners(i).During(stored) {
		if sender == v.name(lane) {
			stands := v.claims.of(lane).Cover(i).Within(batch.Span{From: part.To - 1, To: part.To + cmp.Or(own.Interval, guessedInterval)})
			if stands != nil && stands[0].From < part.To { // A run may end with its last value.
				part.To = stands[0].To
			}
			filled = filled.With(part)
		}
	}
	return filled
}

// filledIn returns those for which they have it from an import, in other lanes' terms.
func (v *Verdict) filledIn(t *target, i int32) (filled Spans) {
	for _, lane := range v.source.Lanes() {
		if !v.fillsIn(lane) {
			continue
		}
		parts := v.filled(lane, i)
		for place := -1; parts != nil && place < len(t.terms); place++ {
			if t.term(place).lane != lane {
				filled = filled.WithAll(parts.Within(t.spanOf(place)))
			}
		}
	}
	return filled
}
