package roster

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// Check decides what a batch's header decides. It returns the producer if the batch's samples
// are to be taken, and else the final verdict.
//
// after is the position that every query node must have seen before the verdict is given. It
// holds for replays too: the first copy's ack may still be waiting.
func (r *Roster) Check(b *batch.Batch) (take *Producer, v batch.Verdict, after uint64) {
	p := r.byID[b.Producer]
	if p == nil {
		switch {
		case b.Kind == batch.Retire && b.Epoch == 0:
			return nil, batch.Verdict{Outcome: batch.Invalid, Detail: fmt.Sprintf("there is no producer %q", b.Producer)}, 0
		case b.Kind == batch.Retire || b.Kind == batch.Sequenced:
			return nil, batch.Verdict{Outcome: batch.Gap}, 0
		}
		p = r.add(b.Producer)
		p.heard, p.arrived = r.clock, r.clock
	}
	outcome := batch.Saved
	switch {
	case b.Kind == batch.Open:
		if p.nonce != b.Seq || p.epoch == 0 {
			p.epoch, p.seq, p.nonce, p.foreign = p.epoch+1, 0, b.Seq, p.through
		}
	case b.Kind == batch.Push || b.Kind == batch.Resend:
		take = p
	case b.Kind == batch.Retire && (b.Epoch == 0 || b.Epoch == p.epoch):
		r.setState(p, Retired)
		r.revise(p, unrevised)
	case b.Epoch < p.epoch:
		outcome = batch.Fenced
	case b.Epoch > p.epoch || b.Epoch == 0 || b.Seq > p.seq+1:
		outcome = batch.Gap // Applying it would hide the missing batch for good.
	case b.Seq == p.seq+1:
		take = p
	}
	return take, batch.Verdict{Outcome: outcome, Epoch: p.epoch, Seq: p.seq}, p.revisedAt
}

// resolve returns the producer's series for each of a batch's, or -1 where it has none yet. The
// labels are nil if the batch came with a digest that is known. It changes nothing.
func (r *Roster) resolve(p *Producer, s *batch.Samples) (series []int32, names []labels.Labels, v batch.Verdict) {
	if len(s.Ends) == 0 {
		return nil, nil, v
	}
	invalid := func(format string, args ...any) batch.Verdict {
		return batch.Verdict{Outcome: batch.Invalid, Detail: fmt.Sprintf(format, args...)}
	}
	if len(s.SeriesList) > 0 {
		s.Digest = s.SeriesList.Digest()
	}
	if i := slices.IndexFunc(p.lists, func(l seriesList) bool { return l.digest == s.Digest }); i >= 0 {
		series = p.lists[i].series
	} else if len(s.SeriesList) == 0 {
		return nil, nil, batch.Verdict{Outcome: batch.UnknownSeriesList}
	} else {
		var err error
		if names, err = s.SeriesList.Decode(); err != nil {
			return nil, nil, invalid("bad series: %v", err)
		}
		for _, l := range names {
			if l.Get(r.label) != p.ID || l.IsEmpty() {
				return nil, nil, invalid("series %s does not belong to producer %q", l, p.ID)
			}
			i, ok := p.Find(l)
			if !ok {
				i = -1
			}
			series = append(series, i)
		}
	}
	if len(series) != len(s.Ends) {
		return nil, nil, invalid("the batch has samples for %d series and labels for %d", len(s.Ends), len(series))
	}
	return series, names, v
}

// remember lets later batches leave out their series list, if all of its series exist by now.
func (p *Producer) remember(digest batch.Digest, series []int32) {
	if i := slices.IndexFunc(p.lists, func(l seriesList) bool { return l.digest == digest }); i >= 0 {
		p.lists = slices.Delete(p.lists, i, i+1)
	}
	if len(series) == 0 || slices.Contains(series, -1) {
		return
	}
	if len(p.lists) == maxSeriesLists {
		p.lists = slices.Delete(p.lists, 0, 1)
	}
	p.lists = append(p.lists, seriesList{digest, series})
}

// Finish applies the rest of a batch once its samples are saved.
func (r *Roster) Finish(in *Intake) (v batch.Verdict, after uint64) {
	p, b := in.Producer, in.batch
	p.remember(b.Samples.Digest, in.series)
	r.describe(b.Metadata)
	if b.Kind == batch.Sequenced {
		p.seq = b.Seq
		if b.Seal <= r.clock+r.limits.Ahead.Milliseconds() { // Else its samples were refused: it is not complete.
			p.sealed = max(p.sealed, b.Seal)
		}
		if in.expired != (batch.Span{}) {
			p.addGap(in.expired)
			in.revision = true
		}
		for _, lost := range b.Lost {
			p.addGap(lost)
			in.revision = true
		}
	}
	// A replay, or a sample that fills a hole, does not show that the producer is there now.
	if in.news || b.Kind == batch.Sequenced {
		in.revision = in.revision || p.state != Live
		r.welcome(p)
	}
	if in.revision {
		from := unrevised
		for i := range in.Samples {
			from = min(from, in.Samples[i].T)
		}
		if p.state == Live { // What it sends above its seal is no revision, even where answers have been.
			from = min(from, p.seal+1)
		}
		r.revise(p, from)
	}
	return batch.Verdict{Outcome: batch.Saved, Epoch: p.epoch, Seq: p.seq, Refused: in.refused, Detail: in.detail()}, p.revisedAt
}

// LoseUntil is for a roster from a backup. Any producer may have had samples acknowledged since, which
// it will not send again, so none is complete from where it had got to until the restore.
func (r *Roster) LoseUntil(restored int64) {
	for _, p := range r.producers {
		from := r.clock
		if r.clock <= p.through+r.limits.Down.Milliseconds() {
			from = min(from, p.seal)
		}
		if p.state != Retired {
			p.addGap(batch.Span{From: from, To: restored})
			r.touch(p)
		}
	}
}

func (p *Producer) addGap(lost batch.Span) {
	if lost.From >= lost.To || lost.From < batch.Never || lost.To > batch.Forever {
		return
	}
	gaps := slices.Clone(p.gaps) // Readers hold the old list.
	if n := len(gaps); n == maxGaps || n > 0 && gaps[n-1].To >= lost.From {
		gaps[n-1] = batch.Span{From: min(gaps[n-1].From, lost.From), To: max(gaps[n-1].To, lost.To)}
	} else {
		gaps = append(gaps, lost)
	}
	p.gaps, p.foreign, p.recatalog = gaps, max(p.foreign, lost.To), true
}
