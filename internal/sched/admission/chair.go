package admission

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A panel that has just been opened costs a hundred refreshes, but only once. So a line of such panels ends by itself, as does the one after an
// election or a pause, and refusing them would spare no work. So panels wait in chairs, apart from the crowd, and for nearly as long as a client does.
//
// A line that lasts only takes the client's connections, and the declared panels would wait for those. So the chairs go as the overload
// grows older. It ages while the server has more queries than a crowd, seated or not, and is forgotten at a third of that pace.
const (
	chairsPerCore, mostChairs = 128, 1024
	// seatedWait is less than the 30 s after which Grafana gives up.
	seatedWait = 25 * time.Second
	// These are the ages from which a HeldRefresh and a NewPanel have no chair.
	stallFor, burstFor = 6 * time.Second, 20 * time.Second
)

// A Claim is what a panel's query is.
type Claim uint8

// The claims.
const (
	HeldRefresh Claim = iota // of a panel that nobody has declared
	NewPanel                 // likewise, but its first load
	Planned                  // it always has a chair, and a further quarter of them to itself
)

var chairsUntil = [...]time.Duration{HeldRefresh: stallFor, NewPanel: burstFor, Planned: math.MaxInt64}

// chairs are those of one gate.
type chairs struct {
	most     int64
	taken    atomic.Int64
	overload atomic.Int64 // its age, up to burstFor

	mu     sync.Mutex // guards the next, and the changes of the above
	agedAt time.Time
}

func (c *chairs) areFor(claim Claim) bool {
	return time.Duration(c.overload.Load()) < chairsUntil[claim]
}

// ageOverload brings its age up to the present. The caller holds the chairs' lock.
func (g *Gate) ageOverload() {
	c, now := &g.chairs, time.Now()
	passed := min(now.Sub(c.agedAt), time.Hour)
	if !g.HasMany() || c.agedAt.IsZero() {
		passed /= -3
	}
	c.agedAt = now
	c.overload.Store(int64(min(max(time.Duration(c.overload.Load())+passed, 0), burstFor)))
}

// A Chair is a query's place outside the crowd. The zero value is none.
type Chair struct {
	gate    *Gate
	claim   Claim
	arrived time.Time
}

// TakeChair is for a query that has arrived at some time, and has yet to depart. It may return none.
func (g *Gate) TakeChair(arrived time.Time, claim Claim) Chair {
	if g == nil {
		return Chair{}
	}
	c := &g.chairs
	c.mu.Lock()
	defer c.mu.Unlock()
	g.ageOverload()
	most := c.most
	if claim == Planned {
		most += most / 4
	}
	if !c.areFor(claim) || c.taken.Load() >= most {
		return Chair{}
	}
	c.taken.Add(1)
	g.Depart()
	return Chair{g, claim, arrived}
}

// CheckChairs refuses a query that may never come again, if panels are about to be refused for want of the cores that it would take.
func (g *Gate) CheckChairs() error {
	if g != nil && g.chairs.taken.Load() >= g.chairs.most*3/4 {
		return overloaded()
	}
	return nil
}

// Seated counts the chairs that are taken.
func (g *Gate) Seated() int { return int(g.chairs.taken.Load()) }

// IsTaken is false for the zero value, which has no other method but Leave.
func (c Chair) IsTaken() bool { return c.gate != nil }

// Leave comes once, before the query departs.
func (c Chair) Leave() {
	if g := c.gate; g != nil {
		g.chairs.mu.Lock()
		defer g.chairs.mu.Unlock()
		g.ageOverload()
		g.chairs.taken.Add(-1)
		g.Arrive()
	}
}

// MayWait is like the gate's.
func (c Chair) MayWait() bool {
	waited, isWelcome := time.Since(c.arrived), c.gate.chairs.areFor(c.claim) || !c.gate.HasMany()
	return waited < crowdedWait || (waited < seatedWait && isWelcome)
}

// LimitWait is like the gate's.
func (c Chair) LimitWait(ctx context.Context) (_ context.Context, done func()) {
	return limitWait(ctx, c.arrived, func() bool { return !c.MayWait() })
}

// Enter is like the gate's.
func (c Chair) Enter(ctx context.Context, kind Kind, rank int64) (Pass, error) {
	return c.gate.enter(ctx, kind, rank, c)
}
