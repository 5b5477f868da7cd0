package query_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

const localhost = "localhost:9100"

// An exporter gives the values of its metrics at a millisecond from the start.
type exporter func(at int64) (load, requests float64)

func upFor(days float64) exporter {
	return func(at int64) (_, _ float64) { return 10, days*86_400 + float64(at)/1000 }
}

// An agent reads an exporter and pushes that. Its times are milliseconds from the start.
type agent struct {
	exporter
	from, to, every    int64
	replica            batch.HAReplica
	resource           batch.Stream
	addresses          []string               // that its requests come from, in turn
	late               func(turn int64) int64 // by how much a scrape is held up
	reads              int64                  // how long after a scrape's time its values are read
	region, nextRegion string                 // its external label, before and after it reloads
	reloads            int64
	suffix             string                 // of its counter's name
	slow               func(turn int64) int64 // its clock
	noUp               bool
}

func byWayOf(addresses ...string) []string { return addresses }

// pushesOf returns what reaches the shard if some agents all give their targets one instance.
func pushesOf(instance string, agents ...agent) (all []arrival) {
	for _, a := range agents {
		for turn := range (a.to-a.from)/a.every + 1 {
			t, address := a.from+turn*a.every, a.addresses[int(turn)%len(a.addresses)]
			if a.late != nil {
				t += a.late(turn)
			}
			b := batch.Batch{Producer: instance, HAReplica: a.replica, Stream: a.resource, Origin: uint32(batch.HAReplicaOf([]byte(address)))}
			if batch.IsLoopback(instance) {
				b.Machine = batch.MachineOf(address, 0)
			}
			if a.reloads != 0 && t > a.reloads {
				a.region = a.nextRegion
			}
			dated := epoch + t
			if a.slow != nil {
				dated -= a.slow(turn)
			}
			add := func(metric string, v float64) {
				b.Samples.Add(labels.FromStrings("__name__", metric, "instance", instance, "job", "node", "region", a.region).WithoutEmpty(), []promql.FPoint{{T: dated, F: v}}, nil)
			}
			load, requests := a.exporter(t + a.reads)
			add("load", load)
			add("requests"+a.suffix, requests)
			if !a.noUp {
				add("up", 1)
			}
			all = append(all, arrival{t + a.reads, b.AppendTo(nil)})
		}
	}
	slices.SortStableFunc(all, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	return all
}

func (s *scene) decode(push arrival) *batch.Batch {
	var b batch.Batch
	if err := b.Decode(push.encoded); err != nil {
		s.t.Fatal(err)
	}
	return &b
}

func (s *scene) deliver(push arrival) {
	s.Advance(time.Duration(epoch+push.at-s.Now()) * time.Millisecond)
	if v := s.Send(s.decode(push)); v.Outcome != batch.Saved {
		s.t.Fatalf("the push at %d gets %+v", push.at, v)
	}
}

// play restarts the shards halfway.
func (s *scene) play(all []arrival) *scene {
	for n, push := range all {
		s.deliver(push)
		if n == len(all)/2 {
			s.Restart()
		}
	}
	return s
}

// conflictAt returns the advice of an answer that names a conflict, or "".
func (s *scene) conflictAt(expr string, second int) string {
	s.t.Helper()
	a, err := s.Ask(expr, querytest.At(fromStart(second)), querytest.MinCoverage(0))
	if err != nil {
		s.t.Fatalf("%s at %d: %v", expr, second, err)
	}
	for _, named := range a.Certificate.Producers.Absent {
		if named.Advice != "" && strings.Contains(a.Certificate.Warning(nil), named.Advice) {
			return named.Advice
		}
	}
	return ""
}

func (s *scene) wantConflict(expr string, from, to int, want bool) {
	s.t.Helper()
	for second := from; second <= to; second += 2 {
		if got := s.conflictAt(expr, second); got != "" != want {
			s.t.Fatalf("%s at %d has the conflict %q", expr, second, got)
		}
	}
}

func TestTwoSourcesOfOneSeriesAreAConflictForAsLongAsBothSend(t *testing.T) {
	for name, change := range map[string]func(a, b *agent){
		"two addresses":             func(a, b *agent) {},
		"half an interval apart":    func(a, b *agent) { b.from = 65_000 },
		"at the very same times":    func(a, b *agent) { b.from = 60_000 },
		"unequal intervals":         func(a, b *agent) { b.every = 15_000 },
		"one address":               func(a, b *agent) { b.addresses = a.addresses },
		"and unequal intervals":     func(a, b *agent) { b.addresses, b.every = a.addresses, 15_000 },
		"and one OTLP resource":     func(a, b *agent) { b.addresses, a.resource, b.resource, a.noUp, b.noUp = a.addresses, 1, 1, true, true },
		"two addresses, with no up": func(a, b *agent) { a.noUp, b.noUp = true, true },
	} {
		for _, instance := range []string{localhost, "node-exporter:9100"} {
			t.Run(name+"/"+instance, func(t *testing.T) {
				a := agent{exporter: upFor(1), from: 10_000, to: 330_000, every: 10_000, addresses: byWayOf("a")}
				b := agent{exporter: upFor(9), from: 63_300, to: 230_000, every: 10_000, addresses: byWayOf("b")}
				if instance == localhost { // The second host may only be stalled, and counts for as long as any dead one.
					a.to += 300_000
				}
				change(&a, &b)
				s := newScene(t, `sum(load)`).play(pushesOf(instance, a, b))
				s.wantConflict(`sum(load)`, 66, 226, true)
				s.wantConflict(`rate(requests[3m])`, 320, 320, true)
				s.want(`sum(load)`, int(a.to/1000), "10; "+instance+" conflict")
			})
		}
	}
}

func TestAFleetThatScrapesLocalhostIsAConflictFromItsSecondScrape(t *testing.T) {
	for seed := range uint64(24) {
		rng, hosts := rand.New(rand.NewPCG(seed, 0)), []int{3, 4, 7, 40}[seed%4]
		direct := seed < 12
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var fleet []agent
			for n := range hosts {
				fleet = append(fleet, agent{exporter: upFor(float64(n)), from: 1000 + rng.Int64N(15_000), to: 120_000, every: 15_000, addresses: byWayOf("nat"),
					late: func(int64) int64 { return rng.Int64N(8) }})
				if direct {
					fleet[n].addresses = byWayOf(fmt.Sprint(n))
				}
			}
			s := newScene(t)
			for n, push := range pushesOf(localhost, fleet...) {
				s.deliver(push)
				if proven := direct && n >= hosts || n >= 3*hosts; proven && !strings.Contains(s.conflictAt(`sum(load)`, int(push.at/1000)), "host's name") {
					t.Fatalf("no conflict is named after %d pushes of %d hosts", n+1, hosts)
				}
			}
		})
	}
}

func TestReplicasThatMeanDifferentMachinesByLocalhostAreAConflict(t *testing.T) {
	f := func(instance, address string, want bool) {
		t.Run(instance+" from "+address, func(t *testing.T) {
			newScene(t).play(pushesOf(instance,
				agent{exporter: upFor(1), replica: 1, from: 10_000, to: 100_000, every: 10_000, addresses: byWayOf("a")},
				agent{exporter: upFor(1), replica: 2, from: 33_000, to: 100_000, every: 10_000, addresses: byWayOf(address)},
			)).wantConflict(`sum(load)`, 34, 90, want)
		})
	}
	f(localhost, "b", true)
	f(localhost, "a", false)
	f("db-1:9100", "b", false)
}

func TestHostsBehindOneAddressAreToldApartByTheirCounters(t *testing.T) {
	restarting := func(at int64) (_, _ float64) { return 10, float64(at % 37_000) }
	for name, c := range map[string]struct {
		a, b     exporter
		conflict bool
	}{"two hosts": {upFor(1), upFor(2), true}, "one": {upFor(1), upFor(1), false}, "one that keeps restarting": {restarting, restarting, false}} {
		for replicas := range batch.HAReplica(2) {
			t.Run(fmt.Sprint(name, ", replica labels: ", replicas), func(t *testing.T) {
				newScene(t).play(pushesOf(localhost,
					agent{exporter: c.a, suffix: "_total", replica: replicas, from: 10_000, to: 300_000, every: 10_000, addresses: byWayOf("nat")},
					agent{exporter: c.b, suffix: "_total", replica: 2 * replicas, from: 15_000, to: 300_000, every: 10_000, addresses: byWayOf("nat")},
				)).wantConflict(`sum(load)`, 16, 290, c.conflict)
			})
		}
	}
}

func TestEvenlySpacedHostsAreToldApartByTheirCountersUnderAnyName(t *testing.T) {
	for _, every := range []int64{10_000, 15_000, 30_000} {
		for _, off := range []int64{0, 40, 200} {
			t.Run(fmt.Sprint(every, " ", off), func(t *testing.T) {
				newScene(t).play(pushesOf("node-exporter:9100",
					agent{exporter: upFor(1), suffix: "_total", from: 10_000, to: 400_000, every: every, addresses: byWayOf("nat")},
					agent{exporter: upFor(2), suffix: "_total", from: 10_000 + every/2 + off, to: 400_000, every: every, addresses: byWayOf("nat")},
				)).wantConflict(`sum(load)`, 26, 370, true)
			})
		}
	}
}

func TestACollectorAndAnAgentThatMeanDifferentMachinesByLocalhostAreAConflict(t *testing.T) {
	for _, host := range []string{"a", "b"} {
		t.Run(host, func(t *testing.T) {
			s := newScene(t)
			opened := s.Send(&batch.Batch{Producer: localhost, Kind: batch.Open, Stream: 1, Seq: 1})
			for n, push := range pushesOf(localhost, agent{exporter: upFor(1), from: 5000, to: 100_000, every: 5000, addresses: byWayOf("a")}) {
				s.until(int(push.at / 1000))
				b := s.decode(push)
				if n%2 == 1 {
					b = &batch.Batch{Producer: localhost, Kind: batch.Sequenced, Stream: 1, Epoch: opened.Epoch, Seq: uint64(n+1) / 2,
						Seal: s.Now(), Machine: batch.MachineOf(host, 1<<40), Samples: b.Samples}
				}
				s.Send(b)
			}
			s.wantConflict(`sum(load)`, 12, 90, host != "a")
		})
	}
}

func TestOneSenderIsNoConflictWhateverItsAddressesAndDelays(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	wavering := func(at int64) (_, _ float64) { return rng.Float64(), float64(at) }
	var pool []string
	for range 100 {
		pool = append(pool, fmt.Sprint(rng.IntN(3)))
	}
	one := func(from, to int64, addresses ...string) agent {
		return agent{exporter: wavering, from: from, to: to, every: 10_000, addresses: addresses}
	}
	busy := one(10_000, 900_000, "a")
	busy.late = func(int64) int64 { return rng.Int64N(2) * rng.Int64N(4000) }
	calm := one(10_000, 900_000, "a")
	calm.late = func(turn int64) int64 { return map[int64]int64{45: 3000, 70: 3000}[turn] }
	for name, agents := range map[string][]agent{
		"a pool of addresses":          {one(10_000, 900_000, pool...)},
		"a restart at another address": {one(10_000, 300_000, "a"), one(303_000, 600_000, "b"), one(607_000, 900_000, "a")},
		"scrapes that are held up":     {busy},
		"only a few are":               {calm},
	} {
		pushes := pushesOf("db-1:9100", agents...)
		t.Run(name, func(t *testing.T) {
			newScene(t).play(pushes).wantConflict(`sum(last_over_time({job="node"}[1h]))`, 890, 890, false)
		})
	}
}

// The overlap is too short to show a second schedule.
func TestReadingsInTheWrongOrderFakeNoResetInACounterOfUnknownType(t *testing.T) {
	s := newScene(t).play(pushesOf("db-1:9100",
		agent{exporter: upFor(1), from: 10_000, to: 100_000, every: 10_000, reads: 300, addresses: byWayOf("nat")},
		agent{exporter: upFor(1), from: 100_100, to: 200_000, every: 10_000, addresses: byWayOf("nat")}))
	s.wantConflict(`rate(requests[1m])`, 102, 158, true)
	s.wantConflict(`sum(load)`, 90, 190, false)
}

// alikeWorlds requires two worlds to send the same, and sends that.
func alikeWorlds(t *testing.T, one, other []arrival) *scene {
	if !slices.EqualFunc(one, other, func(a, b arrival) bool { return a.at == b.at && bytes.Equal(a.encoded, b.encoded) }) {
		t.Fatal("the worlds can be told apart")
	}
	return newScene(t).play(one)
}

// To name both would name every target that has one sender.
func TestTwoScrapersThatShareAnAddressAndAreEvenlySpacedAreCleanLikeOne(t *testing.T) {
	target := upFor(1)
	s := alikeWorlds(t,
		pushesOf("db-1:9100",
			agent{exporter: target, from: 5000, to: 100_000, every: 10_000, addresses: byWayOf("nat")},
			agent{exporter: target, from: 10_000, to: 100_000, every: 10_000, addresses: byWayOf("nat")}),
		pushesOf("db-1:9100", agent{exporter: target, from: 5000, to: 100_000, every: 5000, addresses: byWayOf("nat")}))
	s.want(`sum(count_over_time(up[1m]))`, 100, "12")
}

// To name both would name every job that pushes as it starts and ends.
func TestTwoWritersWithOneAddressAndNoUpAreCleanLikeOneScript(t *testing.T) {
	const every, apart, last = 2000, 600, 62_000
	writer := func(load float64, phase int64) agent {
		gauge := func(int64) (_, _ float64) { return load, 0 }
		return agent{exporter: gauge, from: every + phase, to: last, every: every, addresses: byWayOf("nat"), noUp: true}
	}
	script := writer(0, 0)
	script.every = every / 2
	script.late = func(turn int64) int64 { return turn % 2 * (apart - every/2) }
	script.exporter = func(at int64) (_, _ float64) { return float64(10 + 10*(at%every/apart)), 0 }
	s := alikeWorlds(t, pushesOf("app", writer(10, 0), writer(20, apart)), pushesOf("app", script))
	s.want(`sum(load)`, 61, "20")
}

// To name both would name every target whose turn moves at a reload.
func TestASecondHostsFirstScrapeIsCleanLikeATurnThatHasMoved(t *testing.T) {
	idle := func(int64) (_, _ float64) { return 10, 0 }
	reloaded := agent{exporter: idle, from: 10_000, to: 110_000, every: 10_000, addresses: byWayOf("nat")}
	reloaded.late = func(turn int64) int64 { return turn / 10 * -7000 }
	s := alikeWorlds(t,
		pushesOf(localhost,
			agent{exporter: idle, from: 10_000, to: 105_000, every: 10_000, addresses: byWayOf("nat")},
			agent{exporter: idle, from: 103_000, to: 105_000, every: 10_000, addresses: byWayOf("nat")}),
		pushesOf(localhost, reloaded))
	s.want(`sum(load)`, 103, "10")
}

func TestOneAgentThatAlternatesBetweenTwoAddressesIsAConflictLikeTwo(t *testing.T) {
	target := upFor(1)
	s := alikeWorlds(t,
		pushesOf("db-1:9100",
			agent{exporter: target, from: 5000, to: 100_000, every: 10_000, addresses: byWayOf("a")},
			agent{exporter: target, from: 10_000, to: 100_000, every: 10_000, addresses: byWayOf("b")}),
		pushesOf("db-1:9100", agent{exporter: target, from: 5000, to: 100_000, every: 5000, addresses: byWayOf("a", "b")}))
	s.wantConflict(`sum(load)`, 10, 100, true)
}

func TestAClockThatIsSetBackIsAConflictLikeASecondHostWithADelay(t *testing.T) {
	idle := func(int64) (_, _ float64) { return 10, 0 }
	stepped := agent{exporter: idle, from: 10_000, to: 200_000, every: 10_000, addresses: byWayOf("nat")}
	stepped.slow = func(turn int64) int64 { return turn / 10 * 53_000 }
	s := alikeWorlds(t,
		pushesOf("a",
			agent{exporter: idle, from: 10_000, to: 100_000, every: 10_000, addresses: byWayOf("nat")},
			agent{exporter: idle, from: 57_000, to: 147_000, every: 10_000, reads: 53_000, addresses: byWayOf("nat")}),
		pushesOf("a", stepped))
	s.wantConflict(`sum(load)`, 58, 100, true)
}

// To name both would name every pair that runs on one machine.
func TestReplicasOnTwoHostsWithOneAddressAndNoCounterAreCleanLikeAPairOnOneHost(t *testing.T) {
	steady := func(load float64) exporter { return func(int64) (_, _ float64) { return load, 0 } }
	swinging := func(at int64) (_, _ float64) { return 10 + float64(at%10_000)/300, 0 }
	pair := func(a, b exporter) []arrival {
		return pushesOf(localhost,
			agent{exporter: a, replica: 1, from: 10_000, to: 100_000, every: 10_000, addresses: byWayOf("nat")},
			agent{exporter: b, replica: 2, from: 13_000, to: 100_000, every: 10_000, addresses: byWayOf("nat")})
	}
	alikeWorlds(t, pair(steady(10), steady(20)), pair(swinging, swinging)).want(`sum(load)`, 90, "10")
}

// No replica has had both regions, so nothing shows that there are two. To show both would double a pair that is being relabelled.
func TestTwoRegionsThatNoReplicaHasHadBothOfAreNamedLikeARelabelledPair(t *testing.T) {
	replica := func(n batch.HAReplica, region string, of exporter, from, to int64) agent {
		return agent{exporter: of, replica: n, region: region, from: from, to: to, every: 10_000, addresses: byWayOf("nat")}
	}
	eu, us := upFor(1), upFor(1)
	relabelled := replica(2, "eu", eu, 13_000, 200_000)
	relabelled.reloads, relabelled.nextRegion = 100_000, "us"
	s := alikeWorlds(t,
		pushesOf("a", replica(1, "eu", eu, 10_000, 200_000), replica(2, "eu", eu, 13_000, 100_000), replica(2, "us", us, 103_000, 200_000)),
		pushesOf("a", replica(1, "eu", eu, 10_000, 200_000), relabelled))
	s.wantNamed(`sum(load)`, 180, true)
}

func TestAConflictOfResourcesSaysWhichAttributeToPromote(t *testing.T) {
	for instance, attribute := range map[string]string{"db-1": "process_pid", "": "host_name"} {
		t.Run(attribute, func(t *testing.T) {
			s := newScene(t)
			for second := 5; second <= 100; second += 5 {
				s.until(second)
				resource := 1 + second/5%2
				b := &batch.Batch{Producer: instance, Stream: batch.Stream(resource)}
				for _, own := range [][]string{{"__name__", "x"}, {"__name__", "target_info", "os_type", "linux", attribute, fmt.Sprint(resource)}} {
					b.Samples.Add(labels.FromStrings(append(own, "job", "j", "instance", instance)...).WithoutEmpty(), []promql.FPoint{{T: s.Now(), F: 1}}, nil)
				}
				s.Send(b)
			}
			if got := s.conflictAt(`sum(x)`, 90); !strings.HasSuffix(got, "--otlp-promote with "+attribute) {
				t.Errorf("the advice is %q", got)
			}
		})
	}
}

func TestAVersionThatReturnsWasNoUpgrade(t *testing.T) {
	s := newScene(t)
	for second := 5; second <= 200; second += 5 {
		s.until(second)
		version := 1
		if second%10 != 0 {
			version = 2
		}
		b := &batch.Batch{Producer: "a", Stream: 1, Partial: true}
		scope := batch.NewScope("lib", fmt.Sprint(version), 0)
		b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a", batch.ScopeLabel, scope.String()), []promql.FPoint{{T: s.Now(), F: float64(version)}}, nil)
		if version == 1 || second > 50 {
			s.Send(b)
		}
		if second == 55 {
			s.Restart()
		}
	}
	s.wantConflict(`sum(x)`, 55, 59, true)
	s.want(`sum(x)`, 200, "3")
}

func TestTwoResourcesWithEqualPointsAreAConflict(t *testing.T) {
	s := newScene(t)
	const points = "x{instance='a'} 2\ntarget_info{instance='a'} 1"
	s.senders["one"], s.senders["other"] = &sender{series: points, every: 10, stream: 1}, &sender{series: points, every: 10, stream: 3}
	s.until(100)
	s.want(`sum(x)`, 95, `incomplete; a conflict {__name__="x"}`)
	s.want(`sum(target_info)`, 95, "1")
}

func TestAConflictIsNamedOnlyWhileItLasts(t *testing.T) {
	s := newScene(t)
	s.senders["one"] = &sender{series: "x{instance='a'} 2", every: 10, stream: 1}
	s.until(95)
	s.senders["other"] = &sender{series: "x{instance='a'} 3", every: 10, stream: 3}
	s.until(155)
	delete(s.senders, "other")
	s.until(300)
	s.wantConflict(`sum(x)`, 20, 88, false)
	s.wantConflict(`sum(x)`, 100, 158, true)
	s.wantConflict(`sum(x)`, 180, 290, false)
}
