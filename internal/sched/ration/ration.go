// Package ration bounds the time that a server gives to readers, for as long as a backlog is short of cores.
//
// # The problem
//
// A sender's queue has one push in flight, so it makes up ground only while acknowledgements are quick. Its late samples make every
// reader dearer, and readers then take the cores that acknowledging needs. Bounding how many of them run at once does not end
// that: one that always runs has a core. So what is bounded here is their time.
//
// # How it works
//
// Whoever sees late samples wait for cores calls [Rations.Tighten], which halves the share of the cores that each [Line] may use. The
// shares double again by themselves, and soon there is no bound. While cores idle they are not halved, and double as fast as they
// had fallen, since whatever the backlog waits for then is not readers. The round after the backlog is a backlog too: see [Rations.Favor].
// Work is charged once it has run, and the next waits until that is paid off.
//
// # What must hold
//
//  1. However many readers there are, a line takes its share and what it had begun, and no more.
//  2. People give way before rules and rounds do, and no line is ever stopped.
//  3. Only rules whose own hosts are sending the backlog are in a line.
//  4. No line has a bound for more than two seconds while an eighth of the cores are idle, or a quarter in a [Rations.Sprint].
//
// See journal/decisions/queries/rations.md.
package ration

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/sched/pause"
)

// A Line is some work that has one share.
type Line int

// The lines.
const (
	People    Line = iota // their queries, and all long work that is done for those
	LateRules             // whose own hosts are sending a backlog
	Rounds                // of repairs, which the backlog puts out of date again at once, and held views' new steps
	lines
)

const (
	// halveEvery lets a smaller share take effect before the next, and doubleEvery is how fast shares come back.
	halveEvery, doubleEvery = 250 * time.Millisecond, 2 * time.Second
	// A share is halved so many times at most, and any but people's so many times less.
	mostHalvings, peopleLead = 7, 2
	// lookAgain bounds a wait, during which the share grows.
	lookAgain = 100 * time.Millisecond
)

// Rations are one server's. A nil one bounds nothing. It is safe for concurrent use.
type Rations struct {
	cores          float64
	idleCores      func() float64 // or nil
	asked, refused atomic.Int64   // people's queries, since they were counted
	areOn          atomic.Bool    // some share has yet to come back

	mu           sync.Mutex       // guards the rest, and changes of the above
	until        [lines]time.Time // when each share will have come back
	tightened    [lines]time.Time
	owed         [lines]float64 // in seconds of one core
	paid         time.Time
	looked       time.Time // at the cores
	idle         float64   // then
	counted      time.Time // the refusals
	failsMany    bool      // then
	sprintsUntil time.Time
}

// New returns those of a server with so many cores. idleCores, which may be nil, says how many have been idle since its last call.
func New(cores int, idleCores func() float64) *Rations {
	return &Rations{cores: float64(cores), idleCores: idleCores}
}

// Tighten says that a backlog which shrinks too slowly has just had to wait for cores.
func (r *Rations) Tighten() { r.halve(People, LateRules, Rounds) }

// Favor is for a round, which spares all readers their mends. Once that has taken a time, people's share halves whenever they hold it up,
// until it is done. That is only if they fail anyway: every held view needs this server, so all servers' dashboards fail with its own.
func (r *Rations) Favor(ctx context.Context, after time.Duration, isHeldUp func() bool) (done func()) {
	ctx, cancel := context.WithCancel(ctx)
	overdue := time.AfterFunc(after, func() {
		for pause.For(ctx, lookAgain) {
			if isHeldUp() && r.areManyRefused() {
				r.halve(People)
			}
		}
	})
	return func() {
		overdue.Stop()
		cancel()
	}
}

func (r *Rations) halve(some ...Line) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.settle(now)
	if r.hasIdle(now) {
		return
	}
	for _, line := range some {
		if now.Sub(r.tightened[line]) >= halveEvery {
			halvings := min(r.halvings(line, now)+1, mostHalvings)
			r.tightened[line], r.until[line] = now, now.Add(time.Duration(halvings*float64(doubleEvery)))
		}
	}
	r.areOn.Store(true)
}

func (r *Rations) halvings(line Line, now time.Time) float64 {
	return float64(max(0, r.until[line].Sub(now))) / float64(doubleEvery)
}

// settle pays off what the time since the last call allows, and returns each line's share, in cores. The caller holds the lock.
func (r *Rations) settle(now time.Time) (shares [lines]float64) {
	r.lookAtCores(now)
	areOn := false
	for line := range lines {
		halvings := r.halvings(line, now)
		areOn = areOn || halvings > 0
		if line != People {
			halvings = max(0, halvings-peopleLead)
		}
		shares[line] = r.cores / math.Exp2(halvings)
		if halvings > 0 {
			r.owed[line] = max(0, r.owed[line]-shares[line]*now.Sub(r.paid).Seconds())
		} else {
			r.owed[line] = 0
		}
	}
	r.paid = now
	r.areOn.Store(areOn)
	return shares
}

// lookAtCores doubles the shares if cores have been idle. The caller holds the lock.
func (r *Rations) lookAtCores(now time.Time) {
	if r.idleCores == nil || now.Sub(r.looked) < halveEvery {
		return
	}
	r.looked, r.idle = now, r.idleCores()
	for line := range lines {
		if r.hasIdle(now) && r.until[line].After(now) {
			r.until[line] = r.until[line].Add(-doubleEvery)
		}
	}
}

// hasIdle wants more in a sprint. Each of an acknowledgement's twenty hops must then find a core at once.
func (r *Rations) hasIdle(now time.Time) bool {
	const least, usualShare, sprintShare = 0.4, 1.0 / 8, 1.0 / 4
	if now.Before(r.sprintsUntil) {
		return r.idle >= max(least, sprintShare*r.cores)
	}
	return r.idle >= max(least, usualShare*r.cores)
}

func (r *Rations) areOff() bool { return r == nil || !r.areOn.Load() }

// Bounds reports whether a line has less than all the cores.
func (r *Rations) Bounds(line Line) bool { return r.Share(line) < 1 }

// Share is the part of the cores that a line may use.
func (r *Rations) Share(line Line) float64 {
	if r.areOff() {
		return 1
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.settle(time.Now())[line] / r.cores
}

// Charge takes the time for which some of a line's work has had a core, or has stood in line for one.
func (r *Rations) Charge(line Line, took time.Duration) {
	if r.areOff() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.settle(time.Now())
	r.owed[line] += took.Seconds()
}

// Rest is 0 if a line may begin more work, and otherwise says when to ask again.
func (r *Rations) Rest(line Line) time.Duration {
	if r.areOff() {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	share := r.settle(time.Now())[line]
	return min(time.Duration(r.owed[line]/share*float64(time.Second)), lookAgain)
}

// An Alarm belongs to whoever hands out some work, and cannot sleep through a rest itself.
type Alarm struct {
	Ring  func()
	isSet atomic.Bool
}

// MustRest reports whether a line may begin no work, and then has an alarm rung when it is worth asking again.
func (r *Rations) MustRest(line Line, a *Alarm) bool {
	rest := r.Rest(line)
	if rest > 0 && !a.isSet.Swap(true) {
		time.AfterFunc(rest, func() {
			a.isSet.Store(false)
			a.Ring()
		})
	}
	return rest > 0
}

// Await returns once a line may begin more work. It reports false if ctx has ended.
func (r *Rations) Await(ctx context.Context, line Line) bool {
	for rest := r.Rest(line); rest > 0 && pause.For(ctx, rest); {
		rest = r.Rest(line)
	}
	return ctx.Err() == nil
}
