package roster

import (
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/format7"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// While the tail of an older format's log is applied, a producer with several senders has a former Splice, which decides and
// names as that format did. Its own Splice is idle meanwhile, and shares the schedule. See package format7.

// ExpectOlder comes before the Begin of each record, and says whether that is of an older format.
func (r *Roster) ExpectOlder(older bool) { r.inTail = older }

// A formerSource shows a producer to its format7.Splice.
type formerSource struct{ spliceSource }

func (s formerSource) Group(column int32) uint64 {
	l := s.producer.name(column)
	hash, _ := l.HashForLabels(nil, model.MetricNameLabel, model.JobLabel, batch.SenderShardLabel)
	return hash + s.producer.Members.Key(l)
}

func (s formerSource) Sender(number publish.Lane) format7.Sender {
	l, is := s.producer.senders[number], s.spliceSource.Sender(number)
	return format7.Sender{Name: is.Name, Scrapes: is.Scrapes, Replica: isReplica(l), Collects: is.Collects, Exports: is.Exports,
		Imports: is.Imports, Gone: is.Collects && !is.Live, Claimed: is.Claimed, HeldUp: l.LastHeldUp()}
}

func (s formerSource) Standing(number publish.Lane, column int32) format7.Standing {
	own := s.spliceSource.Standing(number, column)
	complete, due, lastGap, counted := s.lane(number).Counted(column)
	return format7.Standing{Standing: own, Slowing: !counted && own.Gaps[0] > own.Interval*5/4, Count: format7.Count{Complete: complete, Due: due, LastGap: lastGap}}
}

func (s formerSource) EndedBy(number publish.Lane, column int32, marker int64) bool {
	l := s.lane(number)
	return l != nil && l.EndedBy(column, marker)
}

func (r *Roster) setFormer(p *Producer, former *format7.Splice) {
	p.former, r.hasFormer = former, true
	p.splice = publish.Idle(spliceSource{r, p}, former.Schedule(), p.columns.size)
	p.splice.SetDue(former.Due())
}

// startFormer is startSplice in a tail.
func (r *Roster) startFormer(p *Producer) {
	schedule := publish.NewSchedule(p.senders[0].Name)
	if p.past != nil {
		schedule = p.past.schedule
	}
	r.setFormer(p, format7.New(formerSource{spliceSource{r, p}}, schedule, p.past != nil, p.columns.size, &r.rivals))
	p.past = nil
}

// offerToFormer reports whether a sample goes straight into the published series.
func (r *Roster) offerToFormer(p *Producer, from *sender, s *Sample) bool {
	if s.T <= p.Forgotten {
		p.former.Recall(s.Series, s.T, p.Forgotten)
	}
	straight := p.former.Offer(from.number, s.Series, s.T, s.IsMarker(), r.clock)
	p.splice.SetDue(p.former.Due())
	return straight
}

// decideAsFormerly is decide in a tail.
func (r *Roster) decideAsFormerly(p *Producer) {
	for s := range p.lanes {
		for _, e := range s.TakeEndings() {
			p.former.End(s.number, e.Column, e.T, r.clock)
		}
	}
	var decided []Sample
	if p.former.Due() <= r.clock {
		decisions := p.former.Settle(r.clock, r.limits.Ahead.Milliseconds(), nil)
		r.nameUnpublished(p, decisions)
		for _, d := range decisions {
			if d.Action == format7.Publish {
				decided = append(decided, Sample{Series: d.Column, Sample: d.Sample})
			}
		}
	}
	p.splice.SetDue(p.former.Due())
	if decided != nil {
		r.publishOwn(p, decided)
		p.Changed = true
	}
}

// judgeAsFormerly is needed only before a verdict is kept, since nobody reads a shard in its tail.
func (r *Roster) judgeAsFormerly(p *Producer) format7.Verdict {
	of := format7.Producer{Interval: p.interval, ShownUntil: p.shownUntil, First: p.columns.first, MayBeOf: spliceSource{r, p}.mayBeOf}
	for _, s := range p.senders {
		of.Lanes = append(of.Lanes, s.orNil())
	}
	verdict := p.former.Judge(of)
	p.unshownGaps = verdict.Unshown
	return verdict
}

// tidyFormer comes before what is unshown is settled.
func (r *Roster) tidyFormer(p *Producer) {
	r.nameUnpublished(p, p.former.CloseEnded(nil))
	r.judgeAsFormerly(p)
	p.former.ForgetBreaks(r.clock - longestBacklog - cutLife.Milliseconds())
}

// endTail leaves each producer as a checkpoint of the older format would, if that had been taken now. It reads no samples.
func (r *Roster) endTail() {
	for i := 0; r.hasFormer && i < len(r.producers); i++ {
		p := r.producers[i]
		if p.former == nil {
			continue
		}
		was := r.judgeAsFormerly(p)
		for s := range p.lanes { // Today's rule would name more of the steps from one sender's times to another's.
			s.SetAbsences(absence.Bounded(was.Closed[s.number], r.clock))
		}
		var open absence.Builder
		for i, span := range p.former.Unpublished {
			open.Add(unpublished(span), i)
		}
		r.keepPast(p, slices.Concat(open.Done(), was.Unshown))
		var e encoding.Encbuf
		p.former.Encode(&e)
		d := codec.NewDecoder(e.Get())
		p.splice = publish.DecodeByMetric(&d, spliceSource{r, p}, p.columns.size, &r.rivals)
		p.former, p.unshownGaps = nil, nil
		r.convertSplice(p)
		p.verdict, p.formerVerdict, p.Changed = p.judgeLanes(p.weigh()), was.Lacked, true
		r.keepPast(p, onlyIn(was.Lacked, p.verdict))
	}
	r.hasFormer = false
}

// keepPast keeps some gaps for good. One that is open ends where answers have not been yet.
func (r *Roster) keepPast(p *Producer, gaps []*Absence) {
	isOpen := func(a *Absence) bool { return a.To >= unbounded }
	r.keepGaps(p, gaps, max(p.Through, min(p.seal, r.clock)), nil)
	r.keepGaps(p, slices.DeleteFunc(slices.Clone(gaps), isOpen), r.clock, nil)
}

// onlyIn returns the times that one verdict names, and another does not.
func onlyIn(one, other []*Absence) []*Absence {
	var rest absence.Builder
	for _, a := range one {
		part := a.Extent
		if part.Cause == Delayed {
			continue
		} else if part.Cause == Overdue { // Another sender has gone on, so the series has not ended there.
			part.Cause = Gap
		}
		for i := range a.Series.All {
			times := publish.Spans{a.Span}
			for _, b := range other {
				if b.Cause != Delayed && b.Series.Has(i) {
					times = times.Without(b.Span)
				}
			}
			for _, part.Span = range times {
				rest.Add(part, i)
			}
		}
	}
	return rest.Done()
}

func unpublished(span batch.Span) absence.Extent {
	return absence.Extent{Cause: Gap, Span: span, Reason: absence.Unpublished}
}

// nameUnpublished follows what a producer's Splice has decided about the holes in its published series.
func (r *Roster) nameUnpublished(p *Producer, decisions []format7.Decision) {
	withheld := map[int32]publish.Spans{}
	filled := map[int32][]batch.Span{}
	changed := false
	for _, d := range decisions {
		switch d.Action {
		case format7.Split:
			r.noted.Add(absence.Extent{Cause: Gap, Span: d.Span}, d.Column)
		case format7.Withhold:
			withheld[d.Column] = withheld[d.Column].With(d.Span)
		case format7.Fill:
			if named := withheld[d.Column]; named != nil {
				withheld[d.Column] = named.Without(d.Span)
			}
			if d.Span.From < p.missingUntil {
				filled[d.Column] = append(filled[d.Column], d.Span)
			}
		case format7.Conflict:
			r.noted.Add(absence.Extent{Cause: Gap, Span: d.Span, Reason: absence.Conflict}, d.Column)
		case format7.LeaveOpen:
			changed = true
		}
	}
	changed = r.fillUnpublished(p, filled) || changed
	for _, column := range slices.Sorted(maps.Keys(withheld)) {
		for _, span := range withheld[column] {
			r.noted.Add(unpublished(span), column)
		}
	}
	if changed || len(r.noted) > 0 {
		r.record(p)
		r.touch(p)
		p.recatalog = true
		r.holdAcks(p)
		r.tell(p, evidence.Effect{Kind: evidence.Named, Late: true})
	}
}

// fillUnpublished takes some spans, by column, out of the holes that have been named. It reports whether there were any.
func (r *Roster) fillUnpublished(p *Producer, filled map[int32][]batch.Span) (changed bool) {
	if len(filled) == 0 {
		return false
	}
	var kept []*Absence
	columns := slices.Sorted(maps.Keys(filled))
	for _, a := range p.absences {
		rest := a
		for _, i := range columns {
			if a.Reason != absence.Unpublished || !a.Series.Has(i) || !slices.ContainsFunc(filled[i], a.Overlaps) {
				continue
			}
			left := publish.Spans{a.Span}
			for _, span := range filled[i] {
				left = left.Without(span)
			}
			for _, span := range left {
				r.noted.Add(unpublished(span), i)
			}
			if rest == a {
				rest = &Absence{Extent: a.Extent, Series: slices.Clone(a.Series), Unlisted: a.Unlisted}
				changed = true
			}
			rest.Series.Remove(i)
		}
		if len(rest.Series) > 0 || rest.Unlisted != nil {
			kept = append(kept, rest)
		}
	}
	if changed {
		r.setAbsences(p, kept)
	}
	return changed
}
