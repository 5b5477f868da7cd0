package roster

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// All imports are one sender, so no splice keeps two of them apart. What would double an earlier one's scrapes is refused here, in the
// order of the log. And a shard cannot read its moved days, so the server that takes a batch notes on it what those have.

const (
	otherScrapes = "another import has other scrapes of that time, and both would count. If this is another site, give it a --label. " +
		"If it is a pair's other replica, import only the times that the first lacks, with --from and --until"
	fakesReset = "it would fake a reset beside the samples that are saved, which another scraper has read in the other order"

	// comparedAtOnce bounds the time of one read.
	comparedAtOnce = 6 * 3600_000
)

func (in *intake) isHistory() bool {
	return in.batch.Imported && format.ImportedHistory.IsOpenIn(in.roster.Format())
}

// refuseOverlaps follows dropReplays.
func (in *intake) refuseOverlaps() {
	if !in.isHistory() {
		return
	}
	had := len(in.secondValues)
	for own := range lane.BySeries(in.samples) {
		for len(own) > 0 {
			n, _ := slices.BinarySearchFunc(own, own[0].T+comparedAtOnce, func(s Sample, t int64) int { return cmp.Compare(s.T, t) })
			in.compareWithEarlier(own[:n])
			own = own[n:]
		}
	}
	if in.producer.splice == nil { // It has no hidden series to keep them in.
		noted := in.bucketNotes()
		for i := range in.samples {
			if noted.on(&in.samples[i]).Kind == batch.Unordered {
				in.refuseOverlap(&in.samples[i], fakesReset)
			}
		}
	}
	if refused := slices.SortedFunc(slices.Values(in.secondValues[had:]), lane.Compare); refused != nil {
		var series absence.Set
		in.samples = slices.DeleteFunc(in.samples, func(s Sample) bool {
			_, isRefused := slices.BinarySearchFunc(refused, s, lane.Compare)
			if isRefused {
				series.Add(s.Series)
			}
			return isRefused
		})
		for i := range in.samples { // The one before may have gone.
			in.samples[i].SameHole = false
		}
		in.withdrawEmpty(series)
	}
}

func (in *intake) refuseOverlap(s *Sample, why string) {
	in.refuseKnown(s, why)
	in.secondValues = append(in.secondValues, *s)
}

// compareWithEarlier takes some samples of one series.
func (in *intake) compareWithEarlier(samples []Sample) {
	r, p, column := in.roster, in.producer, samples[0].Series
	span := lane.SpanOf(samples)
	sent := in.sender.Standing(column)
	reach := max(publish.ComparedReach, 2*sent.Interval)
	span = batch.Span{From: max(span.From-reach, cmp.Or(r.wholeFrom, batch.Never)-1), To: span.To + reach}
	isRecorded := span.From >= in.sender.unrecorded()
	isNext := publish.IsInStep(samples[0].T-sent.Last, sent.Interval) || in.previousOf(column) == sent.Last
	carriesOn := samples[0].T > sent.Last && (sent.Marker || isNext)
	meetsNone := carriesOn || sent.Last <= span.From || sent.First > span.To
	if span.From >= span.To || (isRecorded && meetsNone) {
		return
	}
	earlier := samplesOf(&r.sentBy(p, in.sender)(column, []int64{span.From}, span.To)[0])
	if len(earlier) == 0 {
		return
	}
	source := spliceSource{r, p}
	own := in.samplesAsSent(column)
	if n, isSaved := slices.BinarySearchFunc(earlier, in.previousOf(column), compareTime); isSaved {
		own = publish.InOrder(append(own, earlier[n]))
	}
	compared := publish.Compare(source.Metric(column), source.Type(column), own, earlier).At(sent.Interval)
	var fresh []*Sample
	overlaps := false
	for i := range samples {
		s := &samples[i]
		if _, isRepeat := slices.BinarySearchFunc(earlier, s.T, compareTime); !isRepeat && s.T > span.From {
			fresh = append(fresh, s)
			overlaps = overlaps || compared.Fit(s.Sample) == publish.Doubles
		}
	}
	for _, s := range fresh {
		// A batch does not say whether it goes on from an earlier one of the same source, whose scrapes may be close at times.
		if fit := compared.Fit(s.Sample); overlaps && (fit == publish.Doubles || fit == publish.Adjoins) {
			in.refuseOverlap(s, otherScrapes)
		} else if s.IsMarker() {
			continue
		} else if compared.IsOffTurn(s.T) && compared.FakesReset(s.Sample) {
			in.refuseOverlap(s, fakesReset)
		}
	}
}

func compareTime(s publish.Sample, t int64) int { return cmp.Compare(s.T, t) }

// previousOf returns the time of the sample that a batch's source has before those of a column, or batch.Never if it does not say.
func (in *intake) previousOf(column int32) int64 {
	if in.previous == nil {
		in.previous = map[int32]int64{}
		for _, n := range in.batch.Samples.Notes {
			if n.Kind == batch.Scraped && n.Lag != 0 {
				in.previous[in.columns[n.Series]] = n.T - int64(n.Lag)
			}
		}
	}
	return cmp.Or(in.previous[column], batch.Never)
}

// samplesAsSent returns all that the batch has of a column, with the repeats, in order.
func (in *intake) samplesAsSent(column int32) (sent []publish.Sample) {
	all := &in.batch.Samples
	if in.placesOf == nil {
		in.placesOf = map[int32][]int{}
		for place, i := range in.columns {
			in.placesOf[i] = append(in.placesOf[i], place)
		}
	}
	for _, place := range in.placesOf[column] {
		sent = publish.AppendSamples(sent, all, place)
	}
	return publish.InOrder(sent)
}

// lessFilled takes from the parts of an absence the times that an import has filled, with the steps into and out of those.
func (c claim) lessFilled(parts publish.Spans, of absence.Extent, filled publish.Spans) publish.Spans {
	return slices.DeleteFunc(slices.Clone(parts.WithoutAll(filled)), func(rest batch.Span) bool {
		of.Span = rest
		return (filled.Has(rest.From) || filled.Has(rest.To+1)) && isSeam(of, c.Times)
	})
}

// bucketNotes are those on what moved days have, by column and then by time.
type bucketNotes []batch.Note

func (in *intake) bucketNotes() (notes bucketNotes) {
	for _, n := range in.batch.Samples.Notes {
		if i := in.columns[n.Series]; i >= 0 && n.Kind.IsOfBucket() {
			n.Series = uint32(i)
			notes = append(notes, n)
		}
	}
	slices.SortFunc(notes, func(a, b batch.Note) int { return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.T, b.T)) })
	return notes
}

// on returns the zero note for a sample that has none.
func (notes bucketNotes) on(s *Sample) batch.Note {
	n, found := slices.BinarySearchFunc(notes, s, func(n batch.Note, s *Sample) int {
		return cmp.Or(cmp.Compare(int32(n.Series), s.Series), cmp.Compare(n.T, s.T))
	})
	if found {
		return notes[n]
	} else if n == 0 {
		return batch.Note{}
	} else if run := notes[n-1]; run.Kind == batch.Shown && int32(run.Series) == s.Series && s.T <= run.T+int64(run.Interval) {
		return run
	}
	return batch.Note{}
}

// offerBesideBucket is offer for an import, once days have moved. The notes hold only now, so the samples that those days bear on wait for no turn.
func (in *intake) offerBesideBucket(refuse func(*Sample, error)) {
	all, notes, source := in.samples, in.bucketNotes(), spliceSource{in.roster, in.producer}
	offering := in.producer.splice.Offering(in.sender.number)
	var near, far []Sample
	for _, s := range all {
		s.SameHole = false // The one before may be in the other list.
		if len(in.roster.days.During(publish.ComparedWith(batch.Span{From: s.T - 1, To: s.T}))) == 0 {
			far = append(far, s)
			continue
		}
		near = append(near, s)
		note := notes.on(&s)
		if note.Kind == batch.Unordered || note.Kind == batch.CutShort {
			source.Name(s.Series, batch.Span{From: s.T - 1, To: s.T + int64(note.Interval)}, absence.Plain)
		}
		if note.Kind != batch.Unordered && note.Kind != batch.Shown {
			offering.Fill(s.Series, s.T)
		}
	}
	if near != nil {
		in.samples = far
	}
	in.offer(refuse)
	in.samples = all
	in.keep(near, refuse)
}
