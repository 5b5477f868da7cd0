package rosterview_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/roster"
	"vouch/internal/roster/rostertest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// The fleet is one shard of the judge's teams.yaml. Its senders divide each scrape among their queues.
const (
	shardHosts, teams, servicesPerTeam, queues = 2500, 60, 8, 8
	scrapeEvery, tickEvery                     = 15_000, 250
)

// teamOf makes the first teams ten times as large as the last.
func teamOf(rng *rand.Rand) int { return int(teams * rng.Float64() * (0.3 + 0.7*rng.Float64())) }

func teamsHost(rng *rand.Rand, host int) (series []labels.Labels) {
	team := teamOf(rng)
	common := []string{"instance", fmt.Sprint("host-", host), "region", fmt.Sprint(host % 8), "env", "prod",
		"team", fmt.Sprint(team), "service", fmt.Sprint(team, "-", rng.IntN(servicesPerTeam))}
	family := func(name string, size int, own ...string) {
		for i := range size {
			series = append(series, labels.FromStrings(slices.Concat(common, own,
				[]string{"__name__", name, "result", []string{"ok", "error", "timeout"}[i%3], "op", fmt.Sprint(i / 3)})...))
		}
	}
	for i, size := range []int{1, 16, 3, 3, 34, 20, 18, 2, 2, 3, 1, 9} {
		family(fmt.Sprint("fleet_", i), size)
	}
	for i, size := range []int{24, 12, 36, 4, 4, 12, 4} {
		family(fmt.Sprint("team", team, "_", i), size)
	}
	family("container_cpu", 4, "pod", fmt.Sprint("pod-", host))
	family("rpc_calls", 3, "callee", fmt.Sprint(rng.IntN(60)))
	family("account_requests", 3, "account", fmt.Sprint(rng.IntN(400)))
	return series
}

func teamsSelector(rng *rand.Rand) rosterview.Selector {
	team := teamOf(rng)
	own, service := fmt.Sprint("team", team, "_", rng.IntN(7)), fmt.Sprint(team, "-", rng.IntN(servicesPerTeam))
	switch n := rng.IntN(100); {
	case n < 35:
		return selector("__name__", own, "service", service)
	case n < 65:
		return selector("__name__", own, "op", fmt.Sprint(rng.IntN(2)), "result", "error")
	case n < 75:
		return selector("__name__", fmt.Sprint("fleet_", rng.IntN(12)), "team", fmt.Sprint(team))
	case n < 85:
		return selector("__name__", fmt.Sprint("fleet_", rng.IntN(12)), "instance", fmt.Sprint("host-", rng.IntN(16*shardHosts)))
	case n < 93:
		return selector("__name__", "account_requests", "account", fmt.Sprint(rng.IntN(400)))
	case n < 99:
		return selector("__name__", "rpc_calls", "callee", fmt.Sprint(rng.IntN(60)), "result", "ok")
	}
	return selector("__name__", fmt.Sprint("fleet_", rng.IntN(12)), "env", "prod")
}

// phases say, for a quarter of the hosts, how late a scrape may be sent, and how many go at once. The others have a late one now and then.
var phases = []struct {
	name    string
	seconds int64
	late    float64 // the share of scrapes that are held for 15 s
	sends   int
}{
	{"start", 60, 0, 1}, {"calm", 30, 0, 1}, {"limping", 30, 0.3, 2}, {"going", 30, 0, 0}, {"dark", 45, 0, 0}, {"backlog", 30, 0, 2},
}

// A tick is what one publication tells a mirror.
type tick struct {
	phase  string
	now    int64
	deltas []rosterview.Delta
}

var badDay = sync.OnceValue(func() (ticks []tick) {
	type queue struct {
		series []labels.Labels
		next   int64 // the time of its first unsent scrape
	}
	rng := rand.New(rand.NewPCG(1, 0))
	hosts, held := make([][queues]queue, shardHosts), make([]int64, shardHosts)
	for host := range hosts {
		for i, l := range teamsHost(rng, host) {
			q := &hosts[host][(i+rng.IntN(queues)*min(1, i/queues))%queues]
			q.series, q.next = append(q.series, l), rostertest.Start+int64(host)*7919%scrapeEvery
		}
	}
	r, now := roster.New("instance"), int64(rostertest.Start)
	for _, phase := range phases {
		for end := now + 1000*phase.seconds; now < end; now += tickEvery {
			after := r.Position()
			r.Begin(after+1, now)
			r.Tick(roster.DefaultLimits(), false)
			for host := range hosts {
				late, sends := 0.01*float64(min(1, phase.late+float64(1-phase.sends%2))), 2
				if host%4 == 0 {
					late, sends = phase.late, phase.sends
				}
				if (now+int64(host)*7919)%scrapeEvery < tickEvery && rng.Float64() < late {
					held[host] = now + scrapeEvery
				}
				for i := range hosts[host] {
					q := &hosts[host][i]
					flushes := (now/tickEvery+int64(host%3+2*i))%16 == 0
					for n := 0; n < min(1, sends) && flushes && q.next <= now && held[host] <= now; n++ {
						if rng.IntN(4000) == 0 { // A pod is replaced.
							q.series = append(q.series, labels.NewBuilder(q.series[0]).Set("__name__", "container_cpu").Set("pod", fmt.Sprint(now)).Labels())
						}
						b := batch.Batch{Producer: q.series[0].Get("instance"), Kind: batch.Push}
						for _, l := range q.series {
							b.Samples.Add(l, []promql.FPoint{{T: q.next, F: 1}}, nil)
						}
						rostertest.Admit(r, &b)
						q.next += scrapeEvery
					}
				}
			}
			r.Publish()
			deltas, _ := r.View().Deltas(nil, after)
			ticks = append(ticks, tick{phase.name, now, deltas})
		}
	}
	return ticks
})

// A panel reads the rosters as a recurring query does, and lists the first absentees as its certificate does.
type panel struct {
	scopes []*rosterview.Scope
	read   uint64
}

func newPanel(s rosterview.Selector, shards int) *panel {
	p := new(panel)
	for range shards {
		p.scopes = append(p.scopes, rosterview.NewScope([]rosterview.Selector{s}))
	}
	return p
}

// refresh cuts up to a second behind the mirrors. In the backlog that is up to 6 s, and the summaries are further behind still.
func (p *panel) refresh(b *testing.B, rng *rand.Rand, mirrors []*rosterview.Mirror, t tick, report *rosterview.Completeness) {
	report.Reset()
	d := rosterview.Demand{Reads: batch.Span{From: t.now - 300_000, To: t.now}, Time: t.now, Taken: t.now, Staleness: 60_000}
	newest := mirrors[0].Position()
	position := newest - rng.Uint64N(1000/tickEvery)
	if t.phase == "backlog" {
		position, d.Served = newest-rng.Uint64N(6000/tickEvery), newest/8*8-10_000/tickEvery
	}
	for i, m := range mirrors {
		m.Roster().Await(p.scopes[i], newest, t.now-20_000, d.Staleness)
		if _, err := m.Roster().Read(p.scopes[i], position, d, report); err != nil {
			b.Fatal(err)
		}
		m.Roster().FirstAdded(p.scopes[i], p.read)
	}
	p.read = position
	left := min(20, report.Count())
	for a := range report.Absent {
		a.Describe()
		if left--; left == 0 {
			break
		}
	}
}

// BenchmarkABadDay has 4,000 selectors read eight mirrors of that shard, each every 10 s. It gives the microseconds of a refresh
// in each phase, and of the first of a new selector in the dark. Run it with -benchtime 1x.
func BenchmarkABadDay(b *testing.B) {
	const shards, selectors, refreshEvery = 8, 4000, 10_000 / tickEvery
	ticks := badDay()
	for b.Loop() {
		rng := rand.New(rand.NewPCG(2, 0))
		var mirrors []*rosterview.Mirror
		var panels []*panel
		for range shards {
			mirrors = append(mirrors, rosterview.NewMirror("instance"))
		}
		for range selectors {
			panels = append(panels, newPanel(teamsSelector(rng), shards))
		}
		took, done := map[string]time.Duration{}, map[string]int{}
		timed := func(name string, times int, work func()) {
			began := time.Now()
			pprof.Do(b.Context(), pprof.Labels("phase", name), func(context.Context) { work() })
			took[name], done[name] = took[name]+time.Since(began), done[name]+times
		}
		var report rosterview.Completeness
		for n, t := range ticks {
			timed("publish", 1, func() {
				for _, m := range mirrors {
					for _, delta := range t.deltas {
						if err := m.Apply(delta); err != nil {
							b.Fatal(err)
						}
					}
				}
			})
			if t.now < rostertest.Start+50_000 {
				continue
			}
			timed(t.phase, selectors/refreshEvery, func() {
				for i := n % refreshEvery; i < selectors; i += refreshEvery {
					panels[i].refresh(b, rng, mirrors, t, &report)
				}
			})
			if t.phase == "dark" {
				timed("new", 4, func() {
					for range 4 {
						newPanel(teamsSelector(rng), shards).refresh(b, rng, mirrors, t, &report)
					}
				})
			}
		}
		for name := range took {
			b.ReportMetric(float64(took[name].Microseconds())/float64(done[name]), name+"-µs")
		}
	}
}

// BenchmarkSomeSeriesAreDelayed has 300 hosts that each send one series 50 s late, which requests wait for if they select it. Each
// second one host begins another series. It gives the microseconds of a read that selects none of the late ones.
func BenchmarkSomeSeriesAreDelayed(b *testing.B) {
	const hosts, selectors = 300, 100
	r, now := roster.New("instance"), int64(rostertest.Start)
	second := func() {
		now += 1000
		r.Begin(r.Position()+1, now)
		r.Tick(roster.DefaultLimits(), false)
		for host := int(now / 1000 % 10); host < hosts; host += 10 {
			of := func(name string) labels.Labels {
				return labels.FromStrings("__name__", name, "instance", fmt.Sprint(host))
			}
			punctual := []labels.Labels{of("x"), of("y")}
			for n := range (now - rostertest.Start + 1000*int64(host)) / (1000 * hosts) {
				punctual = append(punctual, of(fmt.Sprint("new", n)))
			}
			rostertest.Push(r, now, punctual, rostertest.One)
			rostertest.Push(r, now-50_000, []labels.Labels{of("late")}, rostertest.One)
		}
		r.Publish()
	}
	for range 200 {
		second()
	}
	var scopes []*rosterview.Scope
	for range selectors {
		scopes = append(scopes, rosterview.NewScope([]rosterview.Selector{selector("__name__", "x")}))
	}
	var took time.Duration
	var report rosterview.Completeness
	for b.Loop() {
		second()
		began, d := time.Now(), rosterview.Demand{Reads: batch.Span{From: now - 300_000, To: now}, Time: now, Taken: now, Staleness: 120_000}
		for _, s := range scopes {
			report.Reset()
			if _, err := r.View().Read(s, r.Position(), d, &report); err != nil {
				b.Fatal(err)
			}
		}
		took += time.Since(began)
	}
	b.ReportMetric(float64(took.Microseconds())/float64(b.N*selectors), "read-µs")
}
