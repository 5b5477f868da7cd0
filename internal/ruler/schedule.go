package ruler

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/query"
	"vouch/internal/query/ownseries"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/ruler/rule"
	"vouch/internal/ruler/whatif"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/ration"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
)

const (
	// The scheduler looks at the steps that wait for their producers at least so often, and at most. Between those
	// bounds, it rests so many times as long as a round has taken. With many rules, each round then frees a batch of them.
	longestPoll, shortestPoll = 200 * time.Millisecond, 25 * time.Millisecond
	pollRest                  = 100
	// idleFor bounds the scheduler's sleep, and so the time to notice that a server has gone.
	idleFor = 250 * time.Millisecond
	// regroupEvery bounds the time for which a rule waits for a step that another server has decided.
	regroupEvery = 5 * time.Second
)

// A slot is a rule that this server owns or may stand in for. It goes from the scheduler to a worker to the committer
// and back, and only whoever has it may use the fields from reservation on.
type slot struct {
	rule    *rule.Rule
	rank    int                          // 0 for its owner, and else this server's place among its stand-ins
	watch   atomic.Pointer[whatif.Watch] // nil until a worker has found its producers
	dropped bool                         // the scheduler's: the rule has changed, or has gone to another server

	reservation *reservation // nil until a worker has found it one
	due         int64        // there is no need to look before this
	last        int64        // the rule's last step, as this server last saw or decided it
	excused     time.Time    // when a stand-in last saw a reason not to take the next
	completed   int64        // when its step was first seen to be complete, or 0
	tries       int          // at that step
	book        uint64       // the ID of the recording rules beside which its watch was last found right
	task        evaluate.Task
	dispatched  time.Time // when it was last found ready
	decisions   []alert.Decision
	before      map[rule.ID]progress // of the rules that it has waited for; see inTurn
}

// A progress is a rule's last step, and when that was first seen.
type progress struct{ last, seen int64 }

// A scheduler hands out each step once it is complete.
type scheduler struct {
	*Ruler
	agenda
	slots     map[rule.ID]*slot
	shared    *rule.Set // of which those are this server's share,
	owners    []string  // among these servers
	regrouped time.Time
}

func (r *Ruler) schedule(ctx context.Context) {
	c := scheduler{Ruler: r}
	for ctx.Err() == nil {
		c.reshare()
		if c.shared == nil || len(c.shared.Alerting) == 0 {
			c.agenda = agenda{}
			r.awaitAlerting(ctx)
			continue
		}
		shards, err := r.cfg.Engine.ShardsAtHand(ctx)
		r.sightless.Store(err != nil)
		if err != nil {
			pause.For(ctx, idleFor)
			continue
		}
		c.wake(shards)
		began := time.Now()
		ready := c.poll(shards)
		rest := min(max(shortestPoll, pollRest*time.Since(began)), longestPoll)
		c.handOut(ctx, ready, shards)
		pause.For(ctx, rest)
		pause.Until(ctx, r.freed, c.idleTime())
	}
}

// idleTime is how long there will be nothing to do, unless a slot comes back.
func (c *scheduler) idleTime() time.Duration {
	switch {
	case len(c.waiting) > 0:
		return 0
	case len(c.resting) > 0:
		return min(idleFor, millis(c.resting[0].due-c.now()))
	}
	return idleFor
}

// reshare follows the rules and the servers. It keeps the slots of the rules that have not changed. One that is dropped may
// still deliver a decision, which the ledger takes if it is the first.
func (c *scheduler) reshare() {
	c.mu.RLock()
	_, able := c.ledger.Live()
	c.mu.RUnlock()
	rules := c.rules.Load()
	if rules == nil || rules == c.shared && slices.Equal(able, c.owners) {
		return
	}
	c.shared = rules
	c.owners = able
	c.stopWaiting(func(*party) bool { return true }) // An edit of the recording rules may have changed whom any rule waits for.
	former := c.slots
	c.slots = make(map[rule.ID]*slot, len(former))
	var share []*slot
	rankOf := alert.Ranks(c.cfg.Name, able)
	isAble := slices.Contains(able, c.cfg.Name)
	for _, each := range rules.Rules {
		rank := rankOf(each.Home)
		if each.Records || !isAble || rank > standIns {
			continue
		}
		s := former[each.ID]
		if s == nil || s.rule != each || s.rank != rank {
			s = c.newSlot(each, rank, s)
		}
		c.slots[each.ID] = s
		if rank == 0 {
			share = append(share, s)
		}
	}
	for id, s := range former {
		s.dropped = c.slots[id] != s
	}
	c.share.Store(&share)
}

// newSlot takes the rule's producers from its former slot, which may be nil, if that has found them.
func (c *scheduler) newSlot(each *rule.Rule, rank int, former *slot) *slot {
	s := &slot{rule: each, rank: rank}
	if former != nil && asksTheSame(former.rule, each) && former.watch.Load() != nil {
		s.inherit(former)
	}
	c.rest(s)
	return s
}

// asksTheSame reports whether two rules have one query, with one shift.
func asksTheSame(a, b *rule.Rule) bool {
	return a.Expr == b.Expr && a.Group.Interval == b.Group.Interval && a.Group.Offset == b.Group.Offset
}

func (s *slot) equip(watch *whatif.Watch) {
	watch.Every, watch.InShadow = s.rule.Group.Interval, s.rule.Shadow
	s.task = evaluate.Task{Rule: s.rule, Watch: watch}
	s.watch.Store(watch)
}

// wake looks at the slots that have come back, and those whose time has come.
func (c *scheduler) wake(shards []shard.Reader) {
	if time.Since(c.regrouped) > regroupEvery {
		c.regrouped = time.Now()
		c.stopWaiting(func(p *party) bool { return !p.beingComputed }) // Those would lose their cut, and wait only briefly.
	}
	now := c.now()
	for _, s := range append(c.released.takeAll(), c.due(now)...) {
		s.makeWay()
		switch {
		case s.dropped:
		case s.due > now, s.rank > 0 && !c.neglected(s, shards, now):
			c.rest(s)
		case s.task.Watch == nil:
			c.begin(c.unprepared, s)
		case s.rank > 0:
			c.begin(c.standInFast, s)
		case c.isDue(s, now):
			c.wait(s, s.step())
		default:
			c.rest(s)
		}
	}
}

// poll takes out the waiting slots whose producers have reached their step, once the summaries have it.
func (c *scheduler) poll(shards []shard.Reader) (ready []*slot) {
	now := c.now()
	for key, p := range c.waiting {
		asked := key.step - key.shift
		if !p.vigil.Arrive(shards, asked) {
			continue
		}
		p.completed = cmp.Or(p.completed, now)
		var cut []uint64
		if key.awaitsWriters {
			cut = p.vigil.Computed(shards, asked)
			if p.beingComputed = cut == nil; p.beingComputed {
				continue
			}
		}
		left := p.slots[:0]
		for _, s := range p.slots {
			s.completed = cmp.Or(s.completed, p.completed)
			if c.inTurn(s, key.step) {
				s.task.Watch.CutAt(asked, cut)
				ready = append(ready, s)
			} else {
				left = append(left, s)
			}
		}
		p.slots = left
		if len(left) == 0 {
			delete(c.waiting, key)
		}
	}
	return ready
}

// handOut waits for the other servers' echo once, where each worker would otherwise wait for itself.
func (c *scheduler) handOut(ctx context.Context, ready []*slot, shards []shard.Reader) {
	queue, dispatched := c.fast, time.Now()
	if query.AnyElsewhere(shards) {
		queue = c.far
	}
	if len(ready) > 1 && c.cfg.Awake != nil {
		c.cfg.Awake(lease.AskedAt(ctx, dispatched), rulesTerm)
	}
	isRationed := c.cfg.Engine.Rations().Bounds(ration.LateRules)
	mayBeLate := len(ready) > 0 && (isRationed || c.manyAreReturning(shards))
	for _, s := range ready {
		s.dispatched = dispatched
		switch {
		case !mayBeLate || !s.task.Watch.HasBacklog(shards):
			c.hand(queue, s)
		case isRationed && !s.task.Watch.ReadsOnlyUp(): // That is one series a host, and says who has not come back.
			c.hand(c.rationed, s)
		default:
			c.hand(c.mending, s)
		}
	}
}

// manyAreReturning reports whether some shard is taking in the backlogs of many hosts, or has yet to summarize them.
func (r *Ruler) manyAreReturning(shards []shard.Reader) bool {
	return slices.ContainsFunc(shards, func(s shard.Reader) bool {
		return s != shard.Omitted && s.Roster().ServedFor(s.Served(), r.now(), s.Roster().ManyReturning()) != 0
	})
}

func (r *Ruler) begin(q *queue, s *slot) {
	s.dispatched = time.Now()
	r.hand(q, s)
}

// step is the one that the slot is to decide.
func (s *slot) step() int64 { return s.rule.Next(s.last) }

// isDue brings a slot up to date with the ledger, and reports whether the time of its step has come.
func (r *Ruler) isDue(s *slot, now int64) bool {
	state := r.state(s.rule.ID)
	if state == nil {
		return false
	}
	if s.last != state.Last {
		s.moveTo(state.Last)
	}
	s.task.Watch.MaxStaleness = cmp.Or(millis(state.StalenessBound), r.cfg.Options.MaxStaleness) // A step that needs a longer bound finds that out.
	s.due = s.step() + s.rule.Group.Offset
	return s.due <= now
}

func (s *slot) moveTo(last int64) {
	s.last = last
	s.completed = 0
	s.tries = 0
}

// inTurn lets a rule on ALERTS see what the rules before it in its group have made of the same step, as in Prometheus.
// It also sees the earlier steps of any other rule that is catching up.
func (r *Ruler) inTurn(s *slot, step int64) bool {
	if !s.watch.Load().Reads(ownseries.Alerts) {
		return true
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	passed := false
	for _, other := range r.ledger.Rules().Rules {
		state := r.ledger.States[other.ID]
		now := r.ledger.Now
		if other.ID == s.rule.ID {
			passed = true
			continue
		} else if state == nil || state.Last >= step {
			continue
		} else if other.Shadow && !s.rule.Shadow { // It does not see that one's alerts.
			continue
		}
		goesFirst := !passed && other.File == s.rule.File && other.Group.Name == s.rule.Group.Name
		isBehind := other.Next(state.Last)+max(0, other.Group.Offset-s.rule.Group.Offset) < step
		if !goesFirst && !(isBehind && s.watch.Load().ReadsAlertsOf(other.Name)) {
			continue
		}
		if s.before == nil {
			s.before = map[rule.ID]progress{}
		}
		if s.before[other.ID].last != state.Last {
			s.before[other.ID] = progress{state.Last, now}
		}
		// One that is catching up is waited for. One that waits for late producers, or is stalled, must not keep the others waiting for as long.
		catchingUp := state.StalenessBound == 0 && now-s.before[other.ID].seen < evaluate.BehindAfter
		if catchingUp || goesFirst && now-step-s.rule.Group.Offset < evaluate.BehindAfter {
			return false
		}
	}
	return true
}
