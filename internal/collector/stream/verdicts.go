package stream

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"vouch/internal/wire/batch"
)

const (
	// Two collectors with copies of one folder fence each other in turn, and each new epoch costs the shard
	// repairs. So the wait before reopening doubles, and starts afresh only after a quiet hour.
	minFenceWait, maxFenceWait = 30 * time.Second, 10 * time.Minute
	fenceMemory                = time.Hour

	warnEvery = time.Minute
)

var errUndecided = errors.New("the cluster gave no verdict in time")

func undecided(v batch.Verdict) bool { return v.Outcome == batch.Unknown || v.Outcome == batch.Busy }

// settle acts on the verdicts for a request. After an error, the next request should wait.
func (o *outbox) settle(req *Request, verdicts []batch.Verdict, now time.Time) error {
	err := o.act(req, verdicts, now)
	o.welcome = err == nil && req.kind != batch.Open // That is small enough to get through any crowd.
	return err
}

func (o *outbox) act(req *Request, verdicts []batch.Verdict, now time.Time) error {
	first := verdicts[0]
	switch {
	case undecided(first):
		return errUndecided
	case req.probe:
		if first.Outcome == batch.Invalid {
			return fmt.Errorf("the cluster refuses the backlog: %s", first.Detail)
		}
	case req.kind == batch.Open:
		if first.Outcome != batch.Saved {
			return fmt.Errorf("the cluster refuses to open an epoch: %s", first.Detail)
		}
		o.epoch = first.Epoch
		if o.scraping {
			o.spool.Claim()
		}
	case req.kind == batch.Resend:
		return o.settleResend(req, verdicts, now)
	case req.era != o.era: // The epoch was abandoned meanwhile, and these batches are in the backlog.
	case req.kind == batch.Retire:
		o.settleSignOff(first, now)
	default:
		return o.settleSequenced(verdicts, now)
	}
	return nil
}

// settleSignOff remembers a producer that nobody has any more. One that has moved stays owed, should a restore lose its next sender.
func (o *outbox) settleSignOff(v batch.Verdict, now time.Time) {
	if v.Outcome == batch.Saved && !v.Succeeded {
		o.spool.Release(max(now.UnixMilli(), int64(v.Epoch)))
	} else {
		o.spool.Claim()
	}
	o.restates = false
	o.abandon()
}

func (o *outbox) settleResend(req *Request, verdicts []batch.Verdict, now time.Time) error {
	// A batch that the token does not cover is called invalid too, and must be kept. After an error comes a
	// probe, which only a good token gets through. So it takes a second such verdict to show that the batch is to blame.
	invalid := slices.IndexFunc(verdicts, func(v batch.Verdict) bool { return v.Outcome == batch.Invalid })
	o.suspect = invalid >= 0 && !o.suspect
	if o.suspect {
		return fmt.Errorf("the cluster refuses the backlog: %s", verdicts[invalid].Detail)
	}
	saved := true
	for _, v := range verdicts {
		if v.Outcome != batch.Saved && v.Outcome != batch.Invalid {
			return errUndecided
		}
		saved = saved && v.Outcome == batch.Saved && v.Refused == 0 // they may have grown too old in the spool
		o.warnIfRefused(v, now)
	}
	o.spool.Remove(req.segment, saved)
	return nil
}

// settleSequenced stops at the first batch that was not saved, since those after it only met a gap.
func (o *outbox) settleSequenced(verdicts []batch.Verdict, now time.Time) error {
	for _, v := range verdicts {
		switch {
		case v.Outcome == batch.Saved && v.Seq > o.seq+uint64(o.sent):
			// It was taken for a replay, in a sequence that is not ours: another cluster gave out the epoch, or we were rolled back.
			o.abandon()
			return fmt.Errorf("the cluster has batch %d of epoch %d, which this collector has not sent, so a new epoch is needed", v.Seq, v.Epoch)
		case v.Outcome == batch.Saved:
			o.warnIfRefused(v, now)
			o.acknowledge()
		case undecided(v):
			return errUndecided
		case v.Outcome == batch.UnknownSeriesList && len(o.seriesLists) > 0:
			o.seriesLists = nil
			return nil
		case v.Outcome == batch.Fenced && v.Epoch > o.epoch:
			o.yield(now)
			return nil
		default:
			err := fmt.Errorf("the cluster does not take batch %d of epoch %d, so a new epoch is needed: %s", o.seq+1, o.epoch, v.Detail)
			o.abandon()
			return err
		}
	}
	return nil
}

func (o *outbox) acknowledge() {
	o.seriesLists = withSeriesList(o.seriesLists, o.queue[0].batch.Samples.Digest)
	o.seq++
	o.sent--
	o.queue = slices.Delete(o.queue, 0, 1)
	if len(o.queue) == 0 || !o.queue[0].spooled {
		o.spool.Clear() // it holds only copies of acknowledged batches, and losses that have been reported
	}
}

// yield leaves the seal to the collector that has fenced this one, for a while.
func (o *outbox) yield(now time.Time) {
	if now.Sub(o.reopenAt) > fenceMemory {
		o.fenceWait = 0
	}
	o.fenceWait = min(max(2*o.fenceWait, minFenceWait), maxFenceWait)
	o.reopenAt = now.Add(jitter(o.random, o.fenceWait))
	o.logger.Error("a collector with a copy of this one's folder has taken over this producer; samples are still saved, "+
		"but give each collector a folder of its own", "reopen_at", o.reopenAt)
	o.abandon()
}

func (o *outbox) warnIfRefused(v batch.Verdict, now time.Time) {
	if (v.Refused > 0 || v.Outcome == batch.Invalid) && now.Sub(o.warnedAt) >= warnEvery {
		o.warnedAt = now
		o.logger.Warn("the cluster refused samples, and they are lost; see VouchSamplesRefused in the runbook", "detail", v.Detail)
	}
}
