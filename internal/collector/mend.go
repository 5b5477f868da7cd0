package collector

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/collector/spool"
	"vouch/internal/collector/stream"
	"vouch/internal/wire/batch"
)

// mendSpool is for when the cluster has turned out to have another label or another time than scrapes were made by.
// It makes of them what they would have been with the right ones, and drops only those that nothing can date.
func mendSpool(ctx context.Context, cfg Config, link labelled, sp *spool.Spool) (err error) {
	runs := misdatedRuns(link.earlier, thisRun(link.Clock(), sp.FirstOfThisRun()))
	if link.Clock().Misdated() != link.misdated {
		runs = append(runs, misdatedRun{sp.FirstOfThisRun(), math.MaxUint64, link.Clock().StartedOff().Milliseconds()})
	}
	m := mending{spool: sp}
	for _, run := range runs {
		if run.by == 0 {
			cfg.Logger.Error("dropping spooled samples that the cluster cannot use; nothing needs doing unless this recurs", "why", link.confirm(ctx))
			err = errors.Join(err, sp.Drop(run.first, run.end))
			continue
		}
		cfg.Logger.Warn("this host's clock was wrong when the collector started; correcting the times of what it has spooled since; check the time service", "by_ms", run.by)
		m.runs = append(m.runs, run)
	}
	if link.ProducerLabel() != link.label {
		m.label = link.ProducerLabel()
		cfg.Logger.Info("dividing the spool by the cluster's producer label", "label", m.label, "was", link.label)
	}
	if err == nil && (m.runs != nil || m.label != "") {
		saveLoneRuns(cfg.Dir, append(readLoneRuns(cfg.Dir), thisRun(link.Clock(), sp.Next()))) // After a crash, nothing is moved twice.
		m.rewrite()
	}
	return err
}

type mending struct {
	spool *spool.Spool
	runs  []misdatedRun
	label string // by which to divide, or "" if that was right
}

func (m mending) rewrite() {
	before := m.spool.Producers()
	var unsure []batch.Span
	m.spool.Rewrite(func(segment uint64, encoded []byte) {
		var by int64
		if i := slices.IndexFunc(m.runs, func(r misdatedRun) bool { return r.first <= segment && segment < r.end }); i >= 0 {
			by = m.runs[i].by
		}
		for _, b := range mendBatch(encoded, by, m.label) {
			m.spool.Queue(b.Producer).Append(b.AppendTo(nil), stream.SpanOf(&b.Samples))
			if times := scrapeTimes(&b.Samples); by > 0 && len(times) > 0 {
				unsure = append(unsure, batch.Span{From: times[0] - 1, To: times[len(times)-1]})
			}
		}
	})
	lostByAny := m.spool.Lost()
	for _, producer := range m.spool.Producers() {
		q := m.spool.Queue(producer)
		lost := q.Lost()
		if m.label != "" {
			lost = lostByAny
		}
		for _, span := range lost { // It may be of any run.
			q.Lose(span)
			for _, run := range m.runs {
				q.Lose(batch.Span{From: span.From + run.by, To: span.To + run.by})
			}
		}
		// A clock that is behind may have stood still in a pause, after dating some scrapes rightly. Nothing tells which.
		if len(unsure) > 0 {
			q.Lose(slices.MinFunc(unsure, func(a, b batch.Span) int { return cmp.Compare(a.From, b.From) }))
			q.Lose(slices.MaxFunc(unsure, func(a, b batch.Span) int { return cmp.Compare(a.To, b.To) }))
		}
	}
	for _, producer := range before {
		if q := m.spool.Queue(producer); m.label != "" && q.Empty() {
			q.Clear()
		}
	}
}

// mendBatch moves a spooled batch in time, and divides it by a label unless that is "". One that cannot be read leaves a hole, which the cluster names.
func mendBatch(encoded []byte, by int64, label string) map[string]*batch.Batch {
	b := new(batch.Batch)
	if b.Decode(encoded) != nil {
		return nil
	}
	names, err := b.Samples.SeriesList.Decode()
	if err != nil || len(names) != len(b.Samples.Ends) {
		return nil
	}
	if by != 0 {
		redate(b, by)
	}
	if label == "" {
		return map[string]*batch.Batch{b.Producer: b}
	}
	return divide(b, names, label)
}

// divide returns a part for each producer. None claims to have whole scrapes, since other batches may have more of that time.
func divide(b *batch.Batch, names []labels.Labels, label string) map[string]*batch.Batch {
	parts, places, was := map[string]*batch.Batch{}, make([]uint32, len(names)), &b.Samples
	for i, l := range names {
		producer := l.Get(label)
		if parts[producer] == nil {
			parts[producer] = &batch.Batch{Producer: producer, Kind: batch.Resend, Stream: b.Stream, Failing: b.Failing, Partial: true}
		}
		part := &parts[producer].Samples
		for j, end := was.Bounds(i); j < end; j++ {
			if was.Histograms == nil {
				part.Append(was.Times[j], was.Floats[j], nil)
			} else {
				part.Append(was.Times[j], was.Floats[j], was.Histograms[j])
			}
		}
		places[i] = uint32(len(part.Ends))
		part.Add(l, nil, nil)
	}
	for _, n := range was.Notes {
		part := &parts[names[n.Series].Get(label)].Samples
		n.Series = places[n.Series]
		part.Notes = append(part.Notes, n)
	}
	for _, part := range parts {
		part.Samples.Digest = part.Samples.SeriesList.Digest()
	}
	return parts
}
