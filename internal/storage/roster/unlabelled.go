package roster

import (
	"github.com/prometheus/common/model"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/storage/roster/evidence"
	"vouch/internal/storage/roster/lane"
	"vouch/internal/storage/roster/publish"
	"vouch/internal/wire/batch"
)

// nameMixedCounters names each fall of a counter as a conflict, while its lane seems to be two scrapers'; see publish.KeepsOneSchedule.
// It comes after a batch's samples are stored, and before its lane learns from them. A lane whose ups are regular costs no read.
func (r *Roster) nameMixedCounters(in *intake) {
	from, source := in.sender, spliceSource{r, in.producer}
	if kind := from.Sender.Kind; kind != evidence.Anonymous && kind != evidence.Replica || !from.HasUp() {
		return
	}
	sent := func(samples []Sample) []publish.Sample {
		span, reach := lane.SpanOf(samples), 2*from.LastTwoGaps(samples[0].Series)
		span = batch.Span{From: max(span.From-reach, r.surelyKept()), To: span.To + reach}
		if in.producer.splice != nil {
			return in.producer.splice.Sent(from.number, samples[0].Series, span)
		}
		return source.Read(samples[0].Series, "", span)
	}
	for i := range in.samples {
		s := &in.samples[i]
		if !from.IsUp(s.Series) || i > 0 && in.samples[i-1].Series == s.Series {
			continue
		}
		for samples := range lane.BySeries(in.samples[i:]) {
			if !from.CarriesOnEvenly(samples) && !publish.KeepsOneSchedule(sent(samples)) {
				newest := max(samples[len(samples)-1].T, from.Standing(s.Series).Last)
				from.mixedUntil = max(from.mixedUntil, newest+from.LastTwoGaps(s.Series))
			}
			break
		}
	}
	if from.mixedUntil == 0 {
		return
	}
	for samples := range lane.BySeries(in.samples) {
		s := &samples[0]
		if s.T > from.mixedUntil || publish.KindOf(source, s.Series, s.Sample) != model.MetricTypeCounter {
			continue
		}
		for _, fall := range publish.Falls(sent(samples)) {
			r.noted.Add(absence.Extent{Cause: Gap, Span: fall, Reason: absence.Conflict}, s.Series)
			in.producer.revisedAt = r.position
		}
	}
}
