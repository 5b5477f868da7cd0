package slabs

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"vouch/internal/sched/share"
)

// A Workroom is the memory that the jobs of all a server's shards share. A job waits for what it is expected to take, and
// while it holds any it waits for no more: what does not fit is given up, and comes again in shorter parts.
// The room is in equal parts, so that new steps never wait for a backfill. A nil one keeps nobody waiting.
type Workroom struct {
	parts     [workroomParts - 1]*semaphore.Weighted
	partBytes int64
	// Mends have the last part. Each of these lines takes its turns in one class, so none waits for a less urgent one.
	rulesMends, mends, graphsMends *share.Line
}

const workroomParts = 5

// NewWorkroom returns one of a budget's WorkBytes.
func NewWorkroom(b Budget) *Workroom {
	r := &Workroom{partBytes: b.workBytes() / workroomParts}
	for i := range r.parts {
		r.parts[i] = semaphore.NewWeighted(r.partBytes)
	}
	r.rulesMends, r.mends, r.graphsMends = share.NewLine(r.partBytes/4), share.NewLine(r.partBytes/2), share.NewLine(r.partBytes/4)
	return r
}

func (r *Workroom) lineOfMends(kind Kind) *share.Line {
	switch {
	case r == nil:
		return nil
	case kind == forRulesMend:
		return r.rulesMends
	case kind == forGraphsMend:
		return r.graphsMends
	}
	return r.mends
}

// MendsDelay is for how long the next of people's mends has waited for room.
func (r *Workroom) MendsDelay() time.Duration { return r.lineOfMends(forMend).Delay() }

func (r *Workroom) partFor(kind Kind) *semaphore.Weighted {
	switch kind {
	case NewSteps:
		return r.parts[0]
	case Repairs:
		return r.parts[1]
	case History, graphBuild, dearBuild:
		return r.parts[2]
	}
	return r.parts[3]
}

// A reservation is the memory of one core of a job. It is a cells.Room.
type reservation struct {
	from             *semaphore.Weighted // or nil
	used, held, most int64
}

// reservationFor returns one that is yet to be granted. A job that is larger than its part of the room has that to itself.
func (r *Workroom) reservationFor(j *Job) reservation {
	wanted := reservation{held: j.expected, most: max(j.expected, j.budget.jobBytes()) * 3 / 2}
	if r != nil {
		wanted.from = r.partFor(j.work.kind)
		wanted.held = min(wanted.held, r.partBytes)
	}
	return wanted
}

// await reserves the memory of the job's first core.
func (j *Job) await(ctx context.Context) error {
	r := j.work.s.help.Load().Room.reservationFor(j)
	if r.from != nil {
		if err := r.from.Acquire(ctx, r.held); err != nil {
			return err
		}
	}
	j.reserved[0] = r
	return nil
}

// admit reserves that of a further core, if it is free now.
func (j *Job) admit(core int) bool {
	r := j.work.s.help.Load().Room.reservationFor(j)
	if r.from != nil && !r.from.TryAcquire(r.held) {
		return false
	}
	j.reserved[core] = r
	return true
}

// Take implements cells.Room.
func (r *reservation) Take(bytes int64) bool {
	r.used += bytes
	if r.used > r.held && r.used <= r.most {
		more := min(r.used+r.used/4, r.most) - r.held
		if r.from == nil || r.from.TryAcquire(more) {
			r.held += more
		}
	}
	return r.used <= r.held
}

func (r *reservation) release() {
	if r.from != nil {
		r.from.Release(r.held)
	}
	*r = reservation{}
}
