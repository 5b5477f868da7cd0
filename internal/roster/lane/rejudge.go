package lane

import (
	"slices"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// A gap is judged by the gaps before it. So if a series' samples come out of order while it is young, some of its gaps are
// judged before it has an interval, and a hole there would stay clean. After a late sample, a young series is therefore judged
// again from its stored samples, just as if they had come in order.

// youngFor is how many intervals a series is young for.
const youngFor = 128

// Young reports whether one of a batch's series is to be judged again if the batch has a late sample of it, and the times of its samples.
func (in *Intake) Young(column int32) (_ batch.Span, young bool) {
	s := in.at(column)
	inferred := in.batch.Kind == batch.Push && !in.batch.Imported && !s.has(stray)
	return batch.Span{From: s.first - 1, To: s.last}, inferred && !in.isCounted(column) && s.last-s.first <= youngFor*s.usual(FirstInterval)
}

// Rejudge takes all that the sender has sent of a young series, after Take. It names the gaps that would have been named in order.
func (in *Intake) Rejudge(column int32, sent []publish.Sample) {
	s := in.at(column)
	samples := make([]Sample, len(sent))
	for i := range sent {
		samples[i].Sample = sent[i]
	}
	// Late samples may also be extra ones between the others. So only the pace that most gaps have is believed.
	pace := medianGap(samples)
	if pace == 0 || sent[len(sent)-1].T != s.last || !keepsPace(samples, pace) {
		return
	}
	ordered := in.replay(column, sent)
	if again := ordered.series[0]; Similar(again.interval(), pace) && s.gaps != again.gaps {
		s.gaps = again.gaps
		s.former = again.former
		s.alike = again.alike
		s.flags = s.flags&^(early|regular) | again.flags&(early|regular)
		in.reopened = true
		in.Changed = true
	}
	for _, gap := range slices.Concat(ordered.absences, ordered.noted) {
		if gap.Cause == absence.Gap && Similar(gap.Interval, pace) && gap.To-gap.From > pace/2+jitter(pace) && !in.explains(column, gap.Extent) {
			in.noted.Add(gap.Extent, column)
		}
	}
}

func keepsPace(samples []Sample, pace int64) bool {
	alike := 0
	for i := 1; i < len(samples); i++ {
		alike += int(bit(Similar(samples[i].T-samples[i-1].T, pace)))
	}
	return alike >= 2 && 2*alike >= len(samples)-1
}

// replay returns a lane that has had only some samples of one series, in order.
func (in *Intake) replay(column int32, sent []publish.Sample) *Lane {
	common := &Common{Log: in.Log, Labels: shape.NewSet(new(shape.Pool)), Times: in.Times}
	again := Intake{Lane: New(common, in.Sender, in.Name, 0), batch: in.batch, replayed: true}
	again.Enroll(common.Labels.Add(in.name(column)))
	for _, sample := range sent {
		again.extend(&Sample{Sample: sample}, true)
		again.clearGaps()
		again.applyVerdicts()
		clear(again.proven)
		clear(again.verdicts)
	}
	return again.Lane
}

// explains reports whether a series' gap is named already, or is a time in which it had ended.
func (l *Lane) explains(column int32, gap absence.Extent) bool {
	slack := gap.Interval / 2
	within := func(from, to int64) bool { return from <= gap.From+slack && gap.To-slack <= to }
	named := func(a *absence.Absence) bool {
		return a.Cause != absence.Overdue && a.Series.Has(column) && within(a.From, a.To)
	}
	away := func(a awayTime) bool { return a.series == column && within(a.last, a.next) }
	return slices.ContainsFunc(l.absences, named) || slices.ContainsFunc(l.noted, named) || slices.ContainsFunc(l.away, away)
}
