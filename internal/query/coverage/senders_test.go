package coverage_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/roster"
	"vouch/internal/roster/rostertest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// A sender works as Prometheus does: it divides its hosts' series among queues, of which each may fall behind by itself.
type sender struct {
	hosts   []scraped
	through []int64 // by queue, the time up to which it has sent
	held    []int64 // by queue, until when it sends nothing
}

type scraped struct {
	phase  int64
	queues [][]labels.Labels
}

// A sendingFleet has teams of uneven sizes, with eight services each. A quarter of its hosts are behind senders with many queues.
type sendingFleet struct {
	rosters           []*roster.Roster
	now, interval     int64
	rng               *rand.Rand
	teams             int
	limits            roster.Limits
	healthy, troubled []*sender
}

func newSendingFleet(rng *rand.Rand, shards, hosts, teams int) *sendingFleet {
	f := &sendingFleet{now: rostertest.Start, interval: 10_000, rng: rng, teams: teams, limits: roster.DefaultLimits()}
	for range shards {
		f.rosters = append(f.rosters, roster.New("instance"))
	}
	const senders = 40
	for i := range senders {
		queues, region, list := 1, 1+i%7, &f.healthy
		if i < senders/4 {
			queues, region, list = 16, 0, &f.troubled
		}
		s := &sender{through: make([]int64, queues), held: make([]int64, queues)}
		for q := range s.through {
			s.through[q] = f.now
		}
		for n := range hosts / senders {
			h := scraped{phase: rng.Int64N(f.interval), queues: make([][]labels.Labels, queues)}
			for _, l := range f.seriesOf(fmt.Sprint("host-", i, "-", n), region) {
				q := l.Hash() % uint64(queues)
				h.queues[q] = append(h.queues[q], l)
			}
			s.hosts = append(s.hosts, h)
		}
		*list = append(*list, s)
	}
	return f
}

func (f *sendingFleet) seriesOf(id string, region int) (series []labels.Labels) {
	team := int(float64(f.teams) * math.Pow(f.rng.Float64(), 1.7))
	common := []string{"instance", id, "region", fmt.Sprint(region), "team", fmt.Sprint(team), "service", fmt.Sprint(team, "-", f.rng.IntN(8)), "env", fmt.Sprint(f.rng.IntN(10) / 8)}
	add := func(name string, own ...string) {
		series = append(series, labels.FromStrings(append(append(own, "__name__", name), common...)...))
	}
	add("up")
	add("build_info", "version", fmt.Sprint(f.rng.IntN(6)))
	callee := fmt.Sprint(f.rng.IntN(60))
	for i := range 20 {
		add("requests_total", "route", fmt.Sprint(i/4), "code", []string{"200", "404", "500", "503"}[i%4])
		add(fmt.Sprint("team_", team, "_total"), "op", fmt.Sprint(i/5), "kind", fmt.Sprint(i%5))
		if i < 18 {
			add("seconds_bucket", "method", fmt.Sprint(i/9), "le", fmt.Sprint(i%9))
		}
		if i < 3 {
			add("calls_total", "callee", callee, "result", fmt.Sprint(i))
			add("memory_bytes", "container", fmt.Sprint(i), "pod", fmt.Sprint(id, "-", i))
		}
	}
	return series
}

// second has each troubled queue send at most so many milliseconds' worth, and holds up a share of them for a while.
func (f *sendingFleet) second(most int64, heldUp float64) {
	f.now += 1000
	for _, r := range f.rosters {
		r.Begin(r.Position()+1, f.now)
		r.Tick(f.limits, false)
	}
	for _, s := range f.healthy {
		f.send(s, 0, f.now)
	}
	for _, s := range f.troubled {
		for q := range s.through {
			if s.held[q] <= f.now && f.rng.Float64() < heldUp {
				s.held[q] = f.now + int64(min(45_000, 6000*math.Exp(0.8*f.rng.NormFloat64())))
			}
			if s.held[q] <= f.now && most > 0 {
				f.send(s, q, min(f.now, s.through[q]+most/2+f.rng.Int64N(most)))
			}
		}
	}
	for _, r := range f.rosters {
		r.Publish()
	}
}

// replacePod gives some series of a host a new pod, and some another version.
func (f *sendingFleet) replacePod() {
	s := f.troubled[f.rng.IntN(len(f.troubled))]
	for _, series := range s.hosts[f.rng.IntN(len(s.hosts))].queues {
		for i, l := range series {
			if name := []string{"pod", "version"}[i%2]; l.Has(name) {
				series[i] = labels.NewBuilder(l).Set(name, fmt.Sprint(f.rng.IntN(6))).Labels()
			}
		}
	}
}

func (f *sendingFleet) send(s *sender, queue int, to int64) {
	for _, h := range s.hosts {
		series := h.queues[queue]
		for t := to - (to-h.phase)%f.interval; t > s.through[queue] && len(series) > 0; t -= f.interval {
			defer rostertest.Push(f.rosters[batch.ShardOf(series[0].Get("instance"), len(f.rosters))], t, series, rostertest.One) // The oldest goes first.
		}
	}
	s.through[queue] = to
}

// shapesOf returns a team's queries, as its dashboards and rules have them.
func shapesOf(team int) (all []string) {
	for service := range 8 {
		for _, text := range []string{
			`sum by (code) (rate(requests_total{$service,region=~".*"}[1m]))`,
			`sum(rate(requests_total{$service,code=~"5.."}[5m])) / sum(rate(requests_total{$service}[5m]))`,
			`histogram_quantile(0.99, sum by (le, method) (rate(seconds_bucket{$service}[5m])))`,
			`sum by (callee) (rate(calls_total{$service,result!="0"}[5m]))`,
			`max by (container) (memory_bytes{$service,pod=~".+"})`,
			`sum by (version) (rate(calls_total{$service}[5m]) * on (instance) group_left (version) build_info{$service})`,
			`sum by (region, op) (rate($own{$service}[5m]))`,
		} {
			all = append(all, strings.ReplaceAll(text, "$service", fmt.Sprintf(`service="%d-%d"`, team, service)))
		}
	}
	all = append(all, `sum(increase($own[5m]))`, `sum by (env, kind) (rate($own{op!="0"}[1m]))`, `sum by (op) (rate($own[1m] offset 30s))`,
		`topk(10, sum by (instance) (rate($own[5m])))`, `sum by (service) (rate(requests_total{team="$team"}[5m]))`, `min_over_time($own{op="1",kind="1"}[5m])`,
		`histogram_quantile(0.5, sum by (le, region) (rate(seconds_bucket{team="$team"}[5m])))`, `sum by (region) (rate(calls_total{callee="$team"}[5m]))`)
	for i := range all {
		all[i] = strings.NewReplacer("$own", fmt.Sprint("team_", team, "_total"), "$team", fmt.Sprint(team)).Replace(all[i])
	}
	return all
}

// Each queue of a sender leaves an absence of its own, so a host lacks other times in each of its groups.
func TestHostsBehindQueuesAreJudgedAsTheNaiveTwinDoes(t *testing.T) {
	for seed := range (*seeds + 9) / 10 {
		rng := rand.New(rand.NewPCG(seed, 0))
		f := newSendingFleet(rng, 2, 40, 1)
		f.limits.Down = 90 * time.Second
		var panels []*panel
		for _, text := range append(shapesOf(0)[:7], shapesOf(0)[56:]...) {
			panels = append(panels, newPanel(t, strings.ReplaceAll(text, `service="0-0"`, `service!="0-0"`), len(f.rosters)))
		}
		room := &coverage.Room{Limit: rng.Int64N(400_000)} // Only some counts fit.
		caches, report, withheld := make([]coverage.Cache, len(panels)), new(rosterview.Completeness), 0
		for second := range 240 {
			most := []int64{60_000, 60_000, 0, 0, 0, 0, 3000, 6000}[second/30]
			f.second(most, 0.15*float64(min(1, second/30)))
			if rng.IntN(5) == 0 {
				f.replacePod()
			}
			i := rng.IntN(len(panels))
			p, g := panels[i], engine.Grid{End: f.now - rng.Int64N(20_000), Step: rng.Int64N(3) * 3500}
			g.Start = g.End - g.Step*rng.Int64N(20)
			p.read(t, f.rosters, uint64(rng.IntN(2)), g, 60_000, report)
			found, blank := p.rule.Withhold(caches[i].In(room), report, 0.9, g, nil)
			if got, want := fmt.Sprint(coverage.AsTheTwinKnows(found, blank)), fmt.Sprint(p.rule.NaiveWithhold(report, 0.9, g)); got != want {
				t.Fatalf("seed %d: %s on %+v:\n got %s\nwant %s", seed, p.expr, g, got, want)
			} else if room.Used() > room.Limit {
				t.Fatalf("seed %d: %d bytes are kept in a room of %d", seed, room.Used(), room.Limit)
			}
			withheld += len(found)
		}
		if withheld < 200 {
			t.Errorf("seed %d: only %d groups were withheld", seed, withheld)
		}
	}
}

func TestARoomCountsWhatItsCachesTake(t *testing.T) {
	f := newSendingFleet(rand.New(rand.NewPCG(1, 0)), 2, 400, 1)
	for second := range 70 {
		f.second(60_000*int64(1-second/40), 0.15*float64(min(1, second/20)))
	}
	g := engine.Grid{Start: f.now - 300_000, End: f.now, Step: 15_000}
	for _, text := range []string{`sum by (instance) (up or build_info)`, `sum by (instance) (memory_bytes)`, `sum by (le, method, region) (seconds_bucket)`, `calls_total`,
		`sum by (version) (calls_total * on (instance) group_left (version) build_info)`} {
		p, report := newPanel(t, text, len(f.rosters)), new(rosterview.Completeness)
		p.read(t, f.rosters, 0, g, 60_000, report)
		p.rule.Withhold(new(coverage.Cache), report, 0.9, g, nil)
		room, caches := &coverage.Room{Limit: 1 << 30}, make([]coverage.Cache, 20)
		kept := -testkit.LiveHeap()
		for i := range caches {
			p.rule.Withhold(caches[i].In(room), report, 0.9, g, nil)
		}
		kept += testkit.LiveHeap()
		if counted := room.Used(); counted < kept*3/4 || counted > kept*2 {
			t.Errorf("%s keeps %d bytes, and counts for %d", text, kept, counted)
		}
		for range 5 {
			for i := range caches {
				caches[i].Sweep()
			}
		}
		if room.Used() != 0 {
			t.Errorf("%s still counts for %d bytes once it is idle", text, room.Used())
		}
		runtime.KeepAlive(report)
	}
}
