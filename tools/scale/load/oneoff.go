package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"sync"
	"time"

	"vouch/internal/sched/pause"
	"vouch/tools/scale/record"
	"vouch/tools/scale/world"
)

// oneOffShare is how many one-off answers are kept for each uniform draw.
const oneOffShare = 0.2

var window = regexp.MustCompile(`\[\w+\]`)

// oneOffs are queries that are each asked once.
type oneOffs struct {
	name      string  // of their histogram
	perSecond float64 // at scale 1
	from, to  time.Time
	pace      world.Pace
	draw      func(*world.Fleet) (world.Scope, world.Panel)
}

// askOneOffs asks at random times, and never waits for an answer before the next question.
func (l *load) askOneOffs(ctx context.Context, wg *sync.WaitGroup, some oneOffs) {
	perSecond := some.perSecond * l.Scale
	if perSecond <= 0 {
		return
	}
	mean := float64(time.Second) * float64(l.Share.Count) / perSecond
	for due := some.from; due.Before(some.to) && due.Before(l.End()) && pause.For(ctx, time.Until(due)); due = due.Add(time.Duration(rand.ExpFloat64() * mean)) {
		d := undrawn
		if some.name != record.Ruinous && rand.Float64()*perSecond*l.Duration.Seconds() < oneOffShare*float64(l.Checks) {
			d = uniform
		}
		asked := due
		wg.Go(func() { l.askOneOff(ctx, some, asked, d) })
	}
}

func (l *load) askOneOff(ctx context.Context, some oneOffs, due time.Time, d draw) {
	ctx, cancel := context.WithDeadline(ctx, due.Add(world.Refresh))
	defer cancel()
	scope, panel := some.draw(l.fleet)
	o := l.ask(ctx, queryOf(panel, some.pace, due), rand.N(len(l.Gateways)), d)
	o.excused = o.claims.Refused == "incomplete" && l.cutOff(scope, due)
	l.keep(&o)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.record.Observe(some.name, due, o.seconds(due))
}

// drawOneOff gives a host's graph, or a depot's at one instant, a window of up to an hour that nobody has asked for before.
func (l *load) drawOneOff(*world.Fleet) (world.Scope, world.Panel) {
	for {
		d := l.dashboards[rand.N(len(l.dashboards))]
		p := d.Panels[rand.N(len(d.Panels))]
		if (d.Label == "instance" || d.Label == "depot") && window.MatchString(p.Expr) {
			length := time.Minute + min(time.Duration(rand.ExpFloat64()*float64(10*time.Minute)), time.Hour-time.Minute-rand.N(time.Minute))
			return d.Scope, world.Panel{Expr: window.ReplaceAllString(p.Expr, fmt.Sprintf("[%dms]", length.Milliseconds())), Instant: p.Instant || d.Label == "depot"}
		}
	}
}
