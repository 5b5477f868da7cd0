package sim

import (
	"fmt"
	"slices"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/roster"
	"vouch/tools/sim/oracle"
)

// realShare is one in how many seeds use the real raw store, which takes several times as long.
const realShare = 16

var expressions = []struct {
	text   string
	judged oracle.Judged
}{
	{`sum by (depot) (rate(requests_total[1m]))`, oracle.Groups},
	{`sum by (code) (increase(requests_total{depot="d0"}[2m]))`, oracle.Groups},
	{`sum(count_over_time(load[45s]))`, oracle.Groups},
	{`sum(sum_over_time(queue[30m]))`, oracle.Groups},
	{`max by (depot) (load)`, oracle.Groups},
	{`max(load)`, oracle.Groups},
	{`min(min_over_time(queue[1m]))`, oracle.Groups},
	{`avg(load)`, oracle.Groups},
	{`count by (job) (queue)`, oracle.Groups},
	{`stddev(load)`, oracle.Groups},
	{`quantile(0.5, load)`, oracle.Groups},
	{`load > 50`, oracle.Groups},
	{`rate(requests_total{instance="host-1"}[1m])`, oracle.Groups},
	{`sum(resets(requests_total[2m]))`, oracle.Groups},
	{`histogram_count(sum by (depot) (rate(latency[1m])))`, oracle.Groups},
	{`sum by (depot) (up)`, oracle.Presence},
	{`absent_over_time(load{instance="host-0"}[30s])`, oracle.Presence},
	{`sum(rate(requests_total{code="500"}[1m])) / sum(rate(requests_total[1m]))`, oracle.Loosely},
	{`sum by (depot) (load offset 1m)`, oracle.Loosely},
	{`max_over_time(sum(load)[1m:15s])`, oracle.Loosely},
	{`avg(sum by (instance) (queue))`, oracle.Groups},
}

// A scenario is a world in which everything is drawn from the seed.
type scenario struct {
	*world
	panels []panel
	faults []fault // each seed has only some, which finds more than having all in all
}

func newScenario(seed uint64, dir string) *scenario {
	return &scenario{world: newWorld(setupOf(seed, dir))}
}

func setupOf(seed uint64, dir string) setup {
	s := setup{seed: seed, shards: 1 + int(seed%2), servers: 2 + int(seed%5/4), limits: roster.DefaultLimits(), realStore: seed/2%realShare == 0, dir: dir}
	if seed%3 == 0 {
		s.limits.Down, s.limits.Retire, s.limits.Late = time.Minute, 2*time.Minute, 3*time.Minute
	}
	return s
}

func (s *scenario) happen() {
	s.populate()
	s.replan()
	s.stepClocks()
	s.every(5*second, 4*second+s.between(0, 999), s.visit)
	s.every(20*second, 41*second, func() bool {
		pick(s.world, s.servers...).checkpoint()
		return true
	})
	for _, f := range faults {
		if s.chance(0.35) {
			s.faults = append(s.faults, f)
		}
	}
	s.run(30 * second)
	rounds := 16
	if s.chance(0.04) {
		rounds = 70 // long enough for a cut to expire, and a depot to return, with no suspension
	}
	for range rounds {
		if len(s.faults) > 0 {
			pick(s.world, s.faults...)(s)
		}
		s.run(s.between(0, 30*second))
	}
	s.run(minute)
}

func (s *scenario) populate() {
	s.servers[1].lag = pick[int64](s.world, 200, 800, 2*second)
	for i := range s.between(3, 6) {
		h := &host{id: fmt.Sprint("host-", i), depot: fmt.Sprint("d", i%2), noisy: true, pushes: s.chance(0.4), histograms: s.chance(0.3),
			interval: pick(s.world, 5*second, 10*second, 15*second, 15*second)}
		if h.pushes && s.chance(0.2) {
			h.interval = minute
		}
		if s.chance(0.3) {
			h.spoolBytes = 2000
		}
		s.after(pick(s.world, 0, 0, 0, s.between(0, 3*minute)), func() {
			s.tell("%s starts, every %s, pushing: %t", h.id, duration(h.interval), h.pushes)
			s.addHost(h, s.between(0, h.interval))
		})
	}
	s.addHost(&host{id: "first", depot: "d1", noisy: true, interval: 15 * second}, 0)
	for range 5 {
		e := pick(s.world, expressions...)
		p := panel{plan.Query{Expr: e.text, Step: 15 * time.Second}, e.judged}
		switch s.between(0, 5) {
		case 0, 1, 2:
			p.Range = 3 * time.Minute
		case 3:
			p.Step, p.Range = time.Minute, 30*time.Minute
		}
		s.panels = append(s.panels, p)
	}
}

func (s *scenario) replan() {
	s.declare(slices.DeleteFunc(slices.Clone(s.panels), func(panel) bool { return s.chance(0.25) }), 3*second)
	s.tell("plan %d is %v", s.plan.Version, s.planned)
}

// visit is a client's turn. It asks one panel, and may come back for the same cut.
func (s *scenario) visit() bool {
	server, p := pick(s.world, s.servers...), pick(s.world, s.panels...)
	if !server.up() {
		return true
	}
	req := s.request(p)
	req.MinCoverage, req.MaxStaleness = pick(s.world, 0, 0.5, 0.9, 0.9, 1), pick(s.world, time.Minute, time.Minute, time.Minute, 20*time.Second)
	if s.chance(0.2) {
		req.Encode = nil // which passes the results cache by
	}
	if s.chance(0.15) {
		req.Source = certificate.Exact
	}
	x := server.ask(p, req)
	if x.Refused != "" {
		return true
	}
	if x.Answer.Source == certificate.Summary && s.chance(0.2) {
		server.again(x, certificate.Exact)
	}
	if s.chance(0.4) {
		s.after(pick(s.world, second, 20*second, s.between(0, 4*minute)), func() {
			if other := pick(s.world, s.servers...); other.reaches(x) {
				other.again(x, certificate.Auto)
			}
		})
	}
	return true
}
