package roster

import (
	"cmp"
	"fmt"

	"vouch/internal/roster/evidence"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// Admit decides on a batch of the current record, and stores its samples. taken is the producer, if it got as far as those.
//
// after is the position that every query node must have seen before the verdict is given. It
// holds for replays too: the first copy's ack may still be waiting.
func (r *Roster) Admit(b *batch.Batch) (taken *Producer, v batch.Verdict, after uint64) {
	return r.admit(b, false)
}

// admit is Admit, also for a batch that has been acknowledged before.
func (r *Roster) admit(b *batch.Batch, acknowledged bool) (taken *Producer, v batch.Verdict, after uint64) {
	r.showUnsavedUps(b)
	p, v := r.producerFor(b, acknowledged)
	if p == nil {
		return nil, v, 0
	}
	if b.Kind != batch.Push {
		r.admitGathered(p)
		r.wake(p)
	}
	v.Outcome = r.checkHeader(p, b)
	if v.Outcome == 0 {
		v = r.take(p, b, acknowledged)
		if v.Outcome == batch.Saved {
			taken = p
		}
	}
	if p.IsGathering() {
		return taken, v, p.revisedAt
	}
	from := p.senderOf(evidence.SenderOf(b))
	r.learnName(from, b)
	v.Epoch, v.Seq, _ = from.orNil().Sequence()
	if from != nil && p.Shared {
		v.FailsElsewhere = b.Kind == batch.Sequenced && from.FailsElsewhere()
		v.Ambiguous = b.Kind == batch.Sequenced && from.IsAmbiguous()
		v.Succeeded = b.Kind == batch.Retire && from.IsSucceeded()
	}
	return taken, v, p.revisedAt
}

// producerFor adds a batch's producer if it is new. Without one, the verdict is final.
func (r *Roster) producerFor(b *batch.Batch, acknowledged bool) (*Producer, batch.Verdict) {
	p := r.ahead.find(r, b.Producer)
	switch {
	case p != nil:
	case b.Kind == batch.Retire && b.Epoch == 0:
		return nil, batch.Verdict{Outcome: batch.Invalid, Detail: fmt.Sprintf("there is no producer %q", b.Producer)}
	case b.Kind == batch.Retire || b.Kind == batch.Sequenced:
		return nil, batch.Verdict{Outcome: batch.Gap}
	case len(b.Turns) > 0 && len(b.Samples.Ends) == 0: // No lane could use them.
		return nil, batch.Verdict{Outcome: batch.Saved}
	case len(b.Producer) > batch.MaxProducerBytes:
		return nil, batch.Verdict{Outcome: batch.Invalid, Detail: batch.CheckProducer(b.Producer).Error()}
	case r.noRoomFor(b) == "":
		if !r.quotas.TakeProducer() && !acknowledged && !r.lacksMemoryForProducer(b) { // A later tick says whether it fits.
			return nil, batch.Verdict{Outcome: batch.Busy}
		}
		p = r.add(b.Producer, r.indexFor(b.Producer))
		p.heard = r.clock
		p.Arrived = r.clock
	case b.Kind == batch.Open: // Its collector keeps the samples, and asks again.
		return nil, batch.Verdict{Outcome: batch.Busy}
	default:
		p = r.standInFor(b.Producer)
	}
	return p, batch.Verdict{}
}

// checkHeader decides what a batch's header decides. It returns 0 if the batch's samples are to be taken.
func (r *Roster) checkHeader(p *Producer, b *batch.Batch) batch.Outcome {
	if b.Kind == batch.Push || b.Kind == batch.Resend {
		return 0
	}
	collector := p.senderOf(evidence.SenderOf(b))
	switch epoch, seq, nonce := collector.orNil().Sequence(); {
	case b.Kind == batch.Open:
		if collector == nil {
			collector = r.join(p, b)
		}
		if collector == nil {
			return batch.Busy
		}
		collector.OpenEpoch(b.Seq, max(r.epochFloor, r.doubtFloor), b.Machine)
		if p.Changed { // Another lane has made room for it.
			r.conclude(p)
		}
	case b.Kind == batch.Retire && b.Epoch == 0 && b.Seal > 0 && p.cameBackAfter(b.Seal):
		return batch.Fenced // The order was held up, and is about an earlier life.
	case b.Kind == batch.Retire && (b.Epoch == 0 || b.Epoch == epoch):
		if b.Epoch != 0 {
			collector.SignOff()
		} else if p.state != Retired {
			r.retire(p)
		}
		r.conclude(p)
		r.revise(p, unrevised)
	case b.Epoch < epoch:
		return batch.Fenced
	case b.Nonce != 0 && b.Nonce != nonce:
		return batch.Gap // Another cluster gave out its epoch, so its number says nothing.
	case b.Epoch > epoch || b.Epoch == 0 || b.Seq > seq+1:
		return batch.Gap // Applying it would hide the missing batch for good.
	case b.Seq == seq+1:
		return 0
	}
	return batch.Saved
}

// take carries a batch's samples through admission.
func (r *Roster) take(p *Producer, b *batch.Batch, acknowledged bool) batch.Verdict {
	series, v := r.resolve(p, b)
	if v.Outcome != 0 {
		return v
	}
	series.acknowledged = acknowledged
	g := r.gatheringOf(p, b, timeOfPiece(&b.Samples))
	if g != nil && r.gather(p, g, b, series.columns) {
		r.finishGathered(p, g, b, series.columns, series.list)
		return batch.Verdict{Outcome: batch.Saved}
	}
	r.admitBefore(p, b)
	v = r.takeResolved(p, b, series)
	p.noteAdmitted(g, series.columns)
	r.admitExposed(p)
	return v
}

// mayBeNamed reports whether a certificate may give the producer's newest sample.
func (p *Producer) mayBeNamed() bool {
	return p.slow() || p.Clock < p.catchesUpUntil || len(p.verdict)+len(p.absences)+len(p.refused) > 0
}

// takeResolved takes what resolve has returned.
func (r *Roster) takeResolved(p *Producer, b *batch.Batch, series resolved) batch.Verdict {
	in := &r.intake
	*in = intake{roster: r, producer: p, sender: p.senderOf(evidence.SenderOf(b)), batch: b, resolved: series, samples: in.samples[:0], steady: in.steady[:0]}
	in.at = timeOfPiece(&b.Samples)
	if p.state == Retired {
		p.departedAt = 0
	}
	if in.sender != nil {
		in.sender.NoteArrival(b.Samples.Times)
	}
	in.grant()
	in.takeSteady()
	in.sift()
	if mostlyNew := 2*len(r.change.born) > p.columns.size; mostlyNew {
		p.Labels.Share()
	}
	if b.Oversized {
		in.noteOversized()
	}
	if in.names != nil {
		p.lists.remember(seriesList{digest: b.Samples.Digest, columns: in.columns, used: r.position}, p.columns.size)
		r.adoptScopes(p, in.columns)
		in.list = p.lists.find(b.Samples.Digest, r.position)
	}
	r.descriptions.describe(b, r.clock)
	if b.Imported {
		r.noteImport(p, b.Import)
	}

	// A certificate that names a producer gives its newest sample, so every query node must have that before the ack.
	named := p.mayBeNamed() || len(r.noted) > 0
	if len(in.samples)+len(in.steady) > 0 {
		in.noteOrigin()
	}
	if in.sender != nil {
		in.passToLane()
	}
	r.account(p)
	r.conclude(p)
	if named || len(p.verdict) > 0 {
		r.holdAcks(p)
	}
	return batch.Verdict{Outcome: batch.Saved, Refused: in.refused + in.dropped.samples, RefusedAt: in.refusedAt(), Detail: cmp.Or(in.detail(), in.dropped.detail)}
}

// passToLane stores the samples that the limits have let through, and has their sender's lane learn from them.
func (in *intake) passToLane() {
	r := in.roster
	p := in.producer
	b := in.batch
	learner := &r.learner
	if b.Kind == batch.Sequenced && p.lastCollector != b.Stream { // This collector's partials lack what another has sent.
		p.lastCollector = b.Stream
		p.Foreign = max(p.Foreign, p.Through)
	}
	in.weighMadeUp()
	r.recallPast(p, in.samples)
	learner.Begin(in.sender.Lane, b, in.columns, in.samples, in.carried)
	in.hearAddresses()
	learner.Unsure = in.dropReplays()
	in.refuseOverlaps()
	in.retractRetirement()
	if p.Shared && in.sender.Sender.Kind == evidence.Anonymous {
		learner.Samples = in.samples
		learner.FindStrays()
		if begins := learner.BeginsToScrape(); begins && p.former != nil {
			r.nameUnpublished(p, p.former.Doubles(in.sender.number))
		} else if begins {
			p.splice.NameDoubles(in.sender.number)
		}
	}
	in.save()
	in.noteSaved()
	in.judgeSchedules()
	in.endRefusals()
	learner.Samples = in.samples
	learner.Refused = in.refused
	newestBefore := in.sender.Progress().Newest
	learner.Take()
	in.samples = learner.Samples
	in.rejudgeYoung()
	outcome := learner.Finish()
	in.holdConflicts()
	in.nameShardConflicts()
	if p.Shared && !b.Imported {
		p.reopenUnshown(in.samples, newestBefore)
	}
	if outcome.News {
		r.change.revises = r.change.revises || p.state != Live
		if p.Arrived == p.heard {
			p.Arrived = r.clock
		}
		p.heard = r.clock
	}
	r.change.mayWait = outcome.MayWait
	r.change.drains = outcome.Drains
	if outcome.MayWait {
		r.noteUnjudged(p, in.sender, learner.Events)
	}
	if outcome.Review && outcome.MayWait {
		p.Changed = true
	} else if outcome.Review {
		r.review(p, in.sender, outcome.News)
	}
	if outcome.News {
		in.noteBacklog()
	}
}

func (p *Producer) cameBackAfter(t int64) bool {
	for s := range p.lanes {
		if s.CameBack() > t {
			return true
		}
	}
	return false
}

// slow reports whether the producer's usual delay is long enough for a request to leave it behind.
func (p *Producer) slow() bool {
	return p.state == Live && p.delay.Millis() > rosterview.LeastDelay
}

// LoseUntil is for a roster from a backup. Any producer may have had samples acknowledged since, which
// it will not send again, so no series is complete from where it had got to until the restore.
func (r *Roster) LoseUntil(restored int64) {
	r.lost.Sure = withLost(r.lost.Sure, r.lostUntil(restored))
	// No epoch may be given out twice. A batch of the first use would take a place in the sequence,
	// and the rightful one then be acknowledged as a replay. None has counted as fast as the clock.
	r.epochFloor = max(r.epochFloor, uint64(max(restored, 0)))
	r.tellLanes()
	for _, p := range r.producers {
		for s := range p.lanes {
			s.LoseUntil(restored, p.seal, p.excusedNow())
		}
		p.Foreign = max(p.Foreign, restored)
		r.addUp(p, publish.Verdict{})
	}
}
