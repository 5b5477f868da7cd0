package sim

import (
	"fmt"
	"slices"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/roster"
	"vouch/internal/storage/slabs"
	"vouch/tools/sim/oracle"
)

// tallies read every host, and change if one sample is in twice or not at all.
var tallies = []string{
	`sum by (depot) (count_over_time(load[45s]))`,
	`sum(sum_over_time(load[2m]))`,
	`sum by (depot, code) (sum_over_time(requests_total[1m]))`,
}

// A homecoming is a world in which hosts go dark and return with their backlogs, while servers are killed.
// A client watches one server at every cut of a return. The others see few queries, so their jobs stay under way.
type homecoming struct {
	leastRest int64 // between those rounds that serveLater brings
	*scenario
	watched     *server
	tally       panel
	minCoverage float64
	last        exchange // of the tally, on the watched server
	killAtEnd   bool     // the watched server dies as soon as it shows that an absence has ended
}

func newHomecoming(seed uint64, dir string) *homecoming {
	s := setup{seed: seed, shards: 1 + int(seed%2), servers: 2 + int(seed/2%2), limits: roster.DefaultLimits(), realStore: seed%realShare == 1, dir: dir}
	if seed%4 != 3 { // So few would never be named as catching up.
		s.manyReturning = func() int { return 1 }
	}
	if seed%5 == 4 {
		s.limits.Down = time.Minute
	}
	return &homecoming{scenario: &scenario{world: newWorld(s)}}
}

func (c *homecoming) happen() {
	c.settleIn()
	c.every(5*second, 3*second+c.between(0, 999), c.visit)
	c.after(0, c.serveLater)
	c.run(minute)
	c.every(turnEvery/2, turnEvery, c.watch)
	for range 3 {
		c.goAndReturn()
		c.demandWhole()
	}
}

// settleIn makes a depot that can lack a tenth, one that can lack one host, and one that can lack none.
func (c *homecoming) settleIn() {
	c.servers[1].lag = pick[int64](c.world, 0, 200, 800)
	for depot, size := range []int{10, 3, 1} {
		for range size {
			h := &host{id: fmt.Sprint("host-", len(c.hosts)), depot: fmt.Sprint("d", depot), noisy: true, pushes: c.chance(0.6),
				histograms: c.chance(0.2), interval: pick(c.world, 10*second, 15*second)}
			c.addHost(h, c.between(0, h.interval))
		}
	}
	for _, expr := range tallies {
		c.panels = append(c.panels, panel{plan.Query{Expr: expr, Step: 15 * time.Second, Range: 3 * time.Minute}, oracle.Groups})
	}
	for range 4 {
		e := pick(c.world, expressions...)
		c.panels = append(c.panels, panel{plan.Query{Expr: e.text, Step: 15 * time.Second, Range: pick(c.world, 0, 3*time.Minute)}, e.judged})
	}
	c.declare(c.panels, 0)
	c.aim()
}

// serveLater has a server finish a round now and then. Some come too late to end a catching up, which must then end by itself.
func (c *homecoming) serveLater() {
	if s := c.anyServer(); s.up() && s.replicas[0].plan != nil {
		s.serveReaders()
	}
	c.after(max(c.leastRest, pick(c.world, second, 3*second, 3*second, 20*second)), c.serveLater)
}

func (c *homecoming) aim() {
	c.leastRest = pick(c.world, 0, 0, 0, 3*minute)
	c.watched, c.tally, c.last = c.anyServer(), pick(c.world, c.panels[:len(tallies)]...), exchange{}
	c.minCoverage = pick(c.world, 0, 0.5, 0.9, 0.9)
}

// goAndReturn ends when every backlog has had time to arrive.
func (c *homecoming) goAndReturn() {
	c.aim()
	dark, flaps := c.chooseDark(), c.chance(0.5)
	if len(dark) == 1 && c.chance(0.8) { // Its groups are shown by default.
		c.minCoverage = 0.9
	}
	for _, h := range dark {
		c.tell("%s goes dark, pushing: %t", h.id, h.pushes)
		h.link.cut = true
	}
	c.run(c.between(30*second, 100*second))
	c.anyServer().checkpoint()
	for _, h := range dark {
		h.piece, h.link.delay = int(c.between(4, 16)), c.between(0, 400)
		c.after(c.between(second, 3*second), func() { c.comeBack(h, flaps) })
	}
	c.after(c.between(second, 5*second), c.anyServer().checkpoint)
	c.planKill()
	c.run(3 * second)
	for slices.ContainsFunc(dark, func(h *host) bool { return h.piece > 0 }) {
		c.run(second)
	}
	c.killAtEnd = false
}

func (c *homecoming) chooseDark() []*host {
	lone, depot := c.anyHost(), pick(c.world, "d0", "d1", "d2")
	wholeDepot := c.chance(0.5)
	return slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool {
		inDarkDepot := wholeDepot && h.depot == depot
		return h != lone && !inDarkDepot
	})
}

// comeBack opens a host's link. If hosts flap, it may close in the middle of the backlog, or just after it.
func (c *homecoming) comeBack(h *host, flaps bool) {
	c.tell("%s returns", h.id)
	h.link.cut, h.link.lostAcks = false, pick(c.world, 0, 0, 0.1)
	if !flaps || c.chance(0.5) {
		c.after(15*second, func() { h.piece, h.link = 0, link{} })
		return
	}
	c.after(c.between(200, 3*second), func() {
		c.tell("%s goes dark again", h.id)
		c.reached["flaps"]++
		h.link.cut = true
		c.after(pick(c.world, second, 8*second, 30*second), func() { c.comeBack(h, flaps) })
	})
}

// planKill picks a moment of the return. Every replica here does a writer's work, so any server is one.
func (c *homecoming) planKill() {
	switch c.between(0, 4) {
	case 0:
		c.after(c.between(0, 5*second), func() { c.kill(c.anyServer(), "around a return") })
	case 1:
		c.after(c.between(second, 5*second), func() {
			for _, s := range c.world.servers {
				c.kill(s, "with all others")
			}
		})
	case 2:
		until := c.now + 10*second
		c.every(second, turnEvery, func() bool {
			i := slices.IndexFunc(c.world.servers, (*server).isRepairing)
			if i >= 0 {
				c.kill(c.world.servers[i], "in a repair")
			}
			return i < 0 && c.now < until
		})
	case 3:
		c.killAtEnd = true
	}
}

func (s *server) isRepairing() bool {
	return s.up() && slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.jobs[slabs.Repairs] != nil })
}

func (c *homecoming) kill(s *server, when string) {
	if !s.up() {
		return
	}
	c.tell("%s is killed %s", s.name, when)
	c.reached["kills "+when]++
	s.stop()
	c.after(pick(c.world, 100, 2*second, 6*second), s.start)
}

// away lists the hosts that an answer names for anything but a gap.
func (x exchange) away() (ids []string) {
	for _, a := range x.Producers.Absent {
		if a.State != "gap" {
			ids = append(ids, a.ID)
		}
	}
	return ids
}

// watch asks for the tally at each new cut while a named host is sending, and seldom otherwise.
func (c *homecoming) watch() bool {
	s, before := c.watched, c.last
	if !s.leased() || slices.Equal(s.positions(), before.Positions) {
		return true
	}
	named := before.away()
	returning := slices.ContainsFunc(c.hosts, func(h *host) bool { return !h.link.cut && slices.Contains(named, h.id) })
	if !returning && c.now < before.at+5*second {
		return true
	}
	c.last = c.compare(s, c.tally, c.minCoverage)
	stillNamed := c.last.away()
	ended := slices.ContainsFunc(named, func(id string) bool { return !slices.Contains(stillNamed, id) })
	if ended && c.last.Refused == "" {
		c.noteEnd(before)
	}
	return true
}

// noteEnd follows the first cut without some absence. The last cut with it must still give what it gave, on every server.
func (c *homecoming) noteEnd(before exchange) {
	c.tell("%s named %v, and now names %v", c.watched.name, before.away(), c.last.away())
	if before.isFromSummaries() && c.last.isFromSummaries() && c.now-before.at <= second {
		c.reached["ends between two summary answers"]++
		if before.CatchesUp {
			c.reached["ends of a catching up"]++
		}
	}
	for _, s := range c.world.servers {
		if before.Refused == "" && s.reaches(before) {
			s.again(before, certificate.Auto)
		}
	}
	c.compare(c.watched, pick(c.world, c.panels...), pick(c.world, 0, 0.9))
	if c.killAtEnd {
		c.killAtEnd = false
		c.kill(c.watched, "as an absence ends")
	}
}

func (x exchange) isFromSummaries() bool {
	return x.Refused == "" && x.Answer.Source == certificate.Summary
}

// compare holds an answer to the oracle, and to the exact answer at its cut.
func (c *homecoming) compare(s *server, p panel, minCoverage float64) exchange {
	req := c.request(p)
	req.MinCoverage = minCoverage
	if c.chance(0.3) {
		req.Encode = nil // which passes the results cache by
	}
	x := s.ask(p, req)
	if x.isFromSummaries() {
		s.again(x, certificate.Exact)
		if c.showsPartOfABacklog(x) {
			c.reached[fmt.Sprint("backlogs shown in part at min_coverage ", minCoverage)]++
		}
	}
	return x
}

// showsPartOfABacklog reports whether the tally has a group in full, though a host in it has sent more and is still named.
func (c *homecoming) showsPartOfABacklog(x exchange) bool {
	if x.Expr != c.tally.Expr || x.WithheldCount > 0 {
		return false
	}
	return slices.ContainsFunc(x.Producers.Absent, func(now certificate.Absent) bool {
		return slices.ContainsFunc(c.last.Producers.Absent, func(was certificate.Absent) bool { return was.ID == now.ID && was.Through < now.Through })
	})
}

// demandWhole allows for the last request, and for the 30 s in which a backlog is added to the summaries.
func (c *homecoming) demandWhole() {
	c.run(verdictWait + 30*second)
	for _, s := range c.world.servers {
		for _, p := range c.panels[:len(tallies)] {
			x := c.compare(s, p, 1)
			if !x.isFromSummaries() || x.Producers.AbsentCount+x.WithheldCount > 0 {
				c.fail("every backlog is in, and %s answered %s", s.name, x)
			}
		}
	}
}
