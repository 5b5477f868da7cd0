package roster

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/roster/absence"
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
		case len(b.Producer) > batch.MaxProducerBytes:
			return nil, batch.Verdict{Outcome: batch.Invalid, Detail: batch.CheckProducer(b.Producer).Error()}, 0
		case r.noRoomFor(b.Producer) == "":
		case b.Kind == batch.Open: // Its collector keeps the samples, and asks again.
			return nil, batch.Verdict{Outcome: batch.Busy}, 0
		default:
			p = r.standInFor(b.Producer)
			return p, batch.Verdict{Outcome: batch.Saved}, p.revisedAt
		}
		p = r.add(b.Producer, r.indexFor(b.Producer))
		p.heard, p.arrived = r.clock, r.clock
	}
	v.Outcome = batch.Saved
	number, c := p.findStream(b)
	if c == nil && b.Kind == batch.Open {
		number, c = r.addStream(p, b)
	} else if c == nil {
		c = new(stream)
	}
	switch {
	case b.Kind == batch.Open:
		if c.nonce != b.Seq || c.epoch == 0 {
			c.epoch, c.seq, c.nonce = max(c.epoch, r.epochFloor, r.doubtFloor)+1, 0, b.Seq
			p.foreign = max(p.foreign, p.through) // Another stream's partials may still count a sample that was refused as too far ahead.
			c.opened = r.clock
		}
	case b.Kind == batch.Push || b.Kind == batch.Resend:
		take = p
	case b.Kind == batch.Retire && b.Epoch == 0:
		if p.state != Retired {
			r.retire(p, r.clock)
		}
		r.revise(p, unrevised)
	case b.Kind == batch.Retire && b.Epoch == c.epoch:
		r.signOff(p, number)
	case b.Epoch < c.epoch:
		v.Outcome = batch.Fenced
	case b.Nonce != 0 && b.Nonce != c.nonce:
		v.Outcome = batch.Gap // Another cluster gave out its epoch, so its number says nothing.
	case b.Epoch > c.epoch || b.Epoch == 0 || b.Seq > c.seq+1:
		v.Outcome = batch.Gap // Applying it would hide the missing batch for good.
	case b.Seq == c.seq+1:
		take = p
	}
	v.Epoch, v.Seq = c.epoch, c.seq
	if take == nil {
		r.tellOfOthers(p, b, &v)
	}
	return take, v, p.revisedAt
}

// signOff ends one collector's series, where its last seal left them.
func (r *Roster) signOff(p *Producer, stream uint8) {
	c := &p.streams[stream-1]
	at := min(c.sealed, r.clock)
	if c.seq == 0 { // It has come back and made no seal, so the last one says nothing of the time in which it was away.
		at = max(at, c.opened)
	}
	r.bequeath(p, stream)
	p.eachOf(stream, func(i int32, s *series) {
		if s.wasLeft() && s.status < failing && !s.has(stale) {
			// It was only left to this collector, which had no marker for it. It must be named while its last value is in answers.
			s.stream, s.flags = 0, s.flags&^inherited
			return
		}
		since, interval := at-s.lastScrape(), s.interval()
		missed := s.has(unsealed) && interval > 0 && since > interval+jitter(interval)+s.slack()
		if s.status != expected { // The seal speaks for the others.
			r.end(p, i, at)
		} else if missed || s.skips(since, p.times.Overdue.Milliseconds()) { // But not for the time in which no collector ran.
			r.noted.Add(s.missing(Overdue, at), i)
		}
		p.setStatus(s, ended)
	})
	if p.active > 0 {
		r.review(p, false)
	} else if p.state != Retired {
		r.retire(p, at)
	}
	r.record(p)
	r.revise(p, unrevised)
}

// resolve returns the producer's series for each of a batch's, or -1 where it has none yet. The
// labels are nil if the batch came with a digest that is known. It changes nothing.
func (r *Roster) resolve(p *Producer, b *batch.Batch) (series []int32, names []labels.Labels, v batch.Verdict) {
	s := &b.Samples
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
			if l.Get(r.label) != b.Producer || l.IsEmpty() {
				return nil, nil, invalid("series %.500s does not belong to producer %.200q", l.String(), b.Producer)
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
	r.account(p)
	if b.Kind == batch.Sequenced {
		r.advance(in)
	} else if in.stream != nil && b.Kind == batch.Push {
		in.stream.heard = r.clock
		r.leaveOut(in)
	}
	// A certificate that names a producer gives its newest sample, so every query node must have that before the ack.
	named := p.slow() || p.lacking || len(p.absences)+len(p.refused)+len(r.noted) > 0 || in.filled
	r.record(p)
	// A replay, or a sample that fills a hole, does not show that the producer is there now.
	if in.news || b.Kind == batch.Sequenced {
		in.revision = in.revision || p.state != Live
		if p.arrived == p.heard {
			p.arrived = r.clock
		}
		p.heard = r.clock
		r.review(p, true)
	} else if in.reopened {
		r.review(p, false)
	}
	if in.failed { // Only now have its markers been read.
		p.trimFailures(failuresInBacklog, batch.Forever)
	}
	if named {
		p.revisedAt = r.position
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
	v = batch.Verdict{Outcome: batch.Saved, Refused: in.refused, Detail: in.detail()}
	if in.stream != nil {
		v.Epoch, v.Seq = in.stream.epoch, in.stream.seq
	}
	r.tellOfOthers(p, b, &v)
	return v, p.revisedAt
}

// advance moves a collector's stream past a batch, and notes what the collector says that it has lost.
func (r *Roster) advance(in *Intake) {
	p, b, c := in.Producer, in.batch, in.stream
	c.seq, c.heard = b.Seq, r.clock
	c.held = 0
	if b.Held <= maxDelay { // Beyond that it is no delay, but a collector that is stuck.
		c.held = max(b.Held, 0)
	}
	if b.Seal <= r.clock+r.limits.Ahead.Milliseconds() { // Else its samples were refused: it is not complete.
		c.sealed = max(c.sealed, b.Seal)
	}
	for _, lost := range r.fewSpans(p, b.Lost) {
		if lost.From < batch.Never || lost.To >= batch.Forever {
			continue
		}
		p.foreign = max(p.foreign, lost.To)
		p.eachOf(in.number, func(i int32, s *series) {
			if s.status != ended || s.last > lost.From {
				r.noted.Add(absence.Extent{Cause: Gap, Span: lost}, i)
			}
		})
	}
}

// fewSpans joins a batch's lost spans if they are many, since each costs a pass over the producer's series. That names
// more and never less. A collector sends one.
func (r *Roster) fewSpans(p *Producer, lost []batch.Span) []batch.Span {
	const most = 8
	if len(lost) <= most {
		return lost
	}
	all := batch.Span{From: batch.Forever, To: batch.Never}
	for _, s := range lost {
		if s.From >= batch.Never && s.To < batch.Forever {
			all = batch.Span{From: min(all.From, s.From), To: max(all.To, s.To)}
		}
	}
	return []batch.Span{all}
}

// slow reports whether the producer's usual delay is long enough for a request to leave it behind.
func (p *Producer) slow() bool { return p.state == Live && p.delay.millis() > leastDelay }

// LoseUntil is for a roster from a backup. Any producer may have had samples acknowledged since, which
// it will not send again, so no series is complete from where it had got to until the restore.
func (r *Roster) LoseUntil(restored int64) {
	r.lost.sure = withLost(r.lost.sure, r.lostUntil(restored))
	// No epoch may be given out twice. A batch of the first use would take a place in the sequence,
	// and the rightful one then be acknowledged as a replay. None has counted as fast as the clock.
	r.epochFloor = max(r.epochFloor, uint64(max(restored, 0)))
	for _, p := range r.producers {
		for i := range p.series {
			if s := &p.series[i]; s.status != ended {
				e := p.missingOf(int32(i), Gap, restored)
				e.OnlyImported = s.imported()
				if !p.steady(s) {
					// Its interval may be a pause, and says neither when a sample was due nor which makes that good.
					e.From, e.Interval, e.Untimed = min(e.From, max(s.last, min(p.seal, r.clock))), 0, false
				}
				r.noted.Add(e, int32(i))
			}
		}
		p.foreign = max(p.foreign, restored)
		r.record(p)
	}
}

// steady reports whether a series' last two gaps show its schedule, and not two pauses of about one length.
func (p *Producer) steady(s *series) bool {
	interval, longer := s.interval(), int64(max(s.gaps[0], s.gaps[1]))
	if s.gaps[1] == 0 || longer >= min(interval, maxInterval)*3/2 {
		return false
	}
	paused := p.missingUntil > s.last-interval-longer
	return s.stream == 0 || !paused && longer-interval <= jitter(interval)
}
