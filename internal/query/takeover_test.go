package query_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// One replica fails three scrapes. The other has them all, but may be heard only later, when the first's marker is in answers for good.
func TestAFailoverIsNamedOnlyWhereItsMarkerIsPublished(t *testing.T) {
	for _, fails := range []int64{15_000, 30_000, 120_000} {
		for _, heard := range []int64{0, 200_000, 1500_000} {
			t.Run(fmt.Sprint(fails, " ", heard), func(t *testing.T) {
				const failed, end = "up{instance='a',job='j'} 0", 4000_000
				a, b := batch.Batch{HAReplica: 1}, batch.Batch{HAReplica: 2}
				all := arrivals(t, []stint{
					{series: scrapeOfA, as: a, from: 5000, to: end, every: 5000, lost: func(at int64) bool { return fails <= at && at <= fails+10_000 }},
					{series: failed + "\nx{instance='a',job='j'} stale", as: a, from: fails, to: fails, every: 5000},
					{series: failed, as: a, from: fails + 5000, to: fails + 10_000, every: 5000},
				})
				for _, push := range arrivals(t, []stint{{series: scrapeOfA, as: b, from: 7000, to: end, every: 5000}}) {
					push.at = max(push.at, heard)
					all = append(all, push)
				}
				slices.SortStableFunc(all, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
				s := newScene(t)
				for _, push := range all {
					s.deliver(push)
					if push.at != max(heard, fails)+40_000 && push.at != end {
						continue
					}
					for at := fails - 5000; at < fails+20_000; at += 1000 {
						answer, err := s.Ask(`x`, querytest.At(epoch+at), querytest.MinCoverage(0))
						shown, named := answer.Value.(promql.Vector), answer.Certificate.Producers.Absent
						if err != nil || len(shown)+len(named) == 0 || heard == 0 && len(named) > 0 {
							t.Errorf("at %d, the answer for %d is %v, and names %v (%v)", push.at, at, shown, named, err)
						}
					}
				}
			})
		}
	}
}

// Prometheus 2 keeps a bound as the target spells it, and a collector writes it as Prometheus 3 does.
func TestAHistogramThatMovesFromPrometheus2IsNeverWithheld(t *testing.T) {
	const scrape = "up{instance='a',job='j'} 1\nh_bucket{instance='a',job='j',le='%s'} 1\nh_bucket{instance='a',job='j',le='+Inf'} 2"
	for _, stops := range []int{60, 70, 200} {
		for phase := range int64(5) {
			for _, bound := range []string{"1.0", "2.0"} {
				t.Run(fmt.Sprint(stops, phase, " ", bound), func(t *testing.T) {
					s := newScene(t)
					for _, push := range arrivals(t, []stint{{series: fmt.Sprintf(scrape, "1"), from: 5000 - phase*1000, to: int64(stops) * 1000, every: 5000}}) {
						s.until(int(push.at / 1000))
						s.deliver(push)
						if push.at > 55_000 && len(s.senders) == 0 {
							s.senders["collector"] = &sender{series: fmt.Sprintf(scrape, bound), every: 5, scrapes: true, stream: 1}
						}
					}
					for _, now := range []int{stops + 30, 900, 4000} {
						s.until(now)
						for at := 50; bound == "1.0" && at < min(now, 600); at += 1 + max(0, at-stops-15)/3 {
							// The collector's first scrape, of 60, is then of a time that clean answers have covered, and nobody has the turn after.
							if isLost := stops == 60 && phase >= 3; isLost && 65-int(phase) <= at && at < 65 {
								s.wantNamed(`sum(h_bucket)`, at, true)
							} else {
								s.wantRespelled(at, stops)
							}
						}
					}
					s.wantNamed(`sum(h_bucket)`, stops+60, bound != "1.0")
					delete(s.senders, "collector")
					s.until(4100)
					s.wantNamed(`h_bucket{le!="+Inf"}`, 4090, true)
				})
			}
		}
	}
}

// Prometheus sends every 5 s. It is overdue before the collector's values have stopped waiting for it.
func TestAHistogramIsNotWithheldWhileItsNewSpellingTakesOver(t *testing.T) {
	const scrape = "up{instance='a',job='j'} 1\nh_bucket{instance='a',job='j',le='%s'} 1\nh_bucket{instance='a',job='j',le='+Inf'} 2"
	for flushes := range 5 {
		t.Run(fmt.Sprint(flushes), func(t *testing.T) {
			s := newScene(t)
			pushes := arrivals(t, []stint{{series: fmt.Sprintf(scrape, "1"), from: 30_700, to: 65_000, every: 5000}})
			for now := 45; now < 90; now++ {
				s.until(now)
				for ; now%5 == flushes && len(pushes) > 0 && pushes[0].at <= int64(now)*1000; pushes = pushes[1:] {
					pushes[0].at = int64(now) * 1000
					s.deliver(pushes[0])
				}
				if now == 54 {
					s.senders["collector"] = &sender{series: fmt.Sprintf(scrape, "1.0"), every: 5, delay: 2, scrapes: true, stream: 1}
				}
				if a, err := s.Ask(`sum by (le) (rate(h_bucket[1m]))`, querytest.At(fromStart(now)), querytest.MinCoverage(1)); err != nil || len(a.Withheld) > 0 {
					t.Fatalf("at %d s it names %v (%v)", now, a.Certificate.Producers.Absent, err)
				}
			}
		})
	}
}

func TestAHistogramIsWholeWhileAPairIsUpgradedFromPrometheus2(t *testing.T) {
	const scrape = "up{instance='a',job='j'} 1\nh_bucket{instance='a',job='j',le='%s'} 1\nh_bucket{instance='a',job='j',le='+Inf'} 2"
	for _, upgrades := range [][2][]int64{ // Every second one is a rollback.
		{{900_000}, {100_000}}, {{100_000}, {900_000}}, {{200_000}, {100_000}}, {{100_000}, {200_000}},
		{{900_000}, {100_000, 150_000}}, {{900_000}, {100_000, 150_000, 200_000}}, {{250_000}, {100_000, 150_000, 200_000}},
	} {
		t.Run(fmt.Sprint(upgrades), func(t *testing.T) {
			var stints []stint
			for n, changes := range upgrades {
				as, phase := batch.Batch{HAReplica: batch.HAReplica(n + 1)}, int64(n)*2000
				from := int64(0)
				for k, to := range append(changes, 800_000) {
					bound := []string{"1", "1.0"}[k%2]
					stints = append(stints, stint{series: fmt.Sprintf(scrape, bound), as: as, from: from + 5000 + phase, to: min(to, 800_000), every: 5000})
					from = to
				}
			}
			s := newScene(t).play(arrivals(t, stints))
			for at := 50; at < 780; at += 3 {
				a, err := s.Ask(`sum(h_bucket)`, querytest.At(fromStart(at)), querytest.MinCoverage(0))
				v, _ := a.Value.(promql.Vector)
				named, leaderIsWhole := len(a.Warnings) > 0, int64(at)*1000 < upgrades[0][0]
				if err != nil || named && (leaderIsWhole || at > 600) || !named && (len(v) != 1 || v[0].F != 3) {
					t.Fatalf("the sum for %d is %v, and names %v (%v)", at, v, a.Certificate.Producers.Absent, err)
				}
			}
		})
	}
}

// wantRespelled demands each bucket once. Only a rate over the change of spelling is to warn, which comes within two intervals of a time.
func (s *scene) wantRespelled(at, stopped int) {
	a, err := s.Ask(`sum(h_bucket)`, querytest.At(fromStart(at)+500), querytest.MinCoverage(1))
	if v, _ := a.Value.(promql.Vector); len(v) != 1 || v[0].F != 3 || a.Certificate.Producers.AbsentCount > 0 {
		s.t.Fatalf("the sum for %d is %v, and names %v (%v)", at, v, a.Certificate.Producers.Absent, err)
	}
	a, err = s.Ask(`sum(rate(h_bucket[1m]))`, querytest.At(fromStart(at)+500), querytest.MinCoverage(1))
	warns := a.Certificate.Producers.AbsentCount > 0
	if err != nil || warns && (at < stopped || at >= stopped+70) || !warns && stopped+10 <= at && at < stopped+55 {
		s.t.Fatalf("the rate for %d names %v (%v)", at, a.Certificate.Producers.Absent, err)
	}
}

// Damage has cost a collector its stream's number and a part of its spool, with the marker of a series that ended at 80.
func TestASeriesEndsThoughItsCollectorsFolderWasDamaged(t *testing.T) {
	const old = "\nqueue{instance='a',job='j'} 1"
	for _, first := range []int64{55_000, 65_000} {
		for _, lostFrom := range []int64{60_000, 65_000, 70_000, 80_000} {
			for _, lostUntil := range []int64{80_000, 100_000} {
				t.Run(fmt.Sprint(first, lostFrom, lostUntil), func(t *testing.T) {
					s := newScene(t)
					s.senders["collector"] = &sender{series: scrapeOfA + old, every: 5, scrapes: true, stream: 1}
					s.until(60)
					clear(s.senders)
					s.until(104)
					resend, lost := batch.Batch{Kind: batch.Resend, Stream: 3}, func(at int64) bool { return lostFrom <= at && at <= lostUntil }
					for _, spooled := range arrivals(t, []stint{
						{series: scrapeOfA + old, as: resend, from: first, to: 75_000, every: 5000, lost: lost},
						{series: scrapeOfA, as: resend, from: 80_000, to: 100_000, every: 5000, lost: lost},
					}) {
						spooled.at = 104_000
						s.deliver(spooled)
					}
					s.senders["collector"] = &sender{series: scrapeOfA, every: 5, scrapes: true, stream: 3}
					s.until(220) // Two minutes are promised.
					s.want(`count({__name__=~"x|queue"})`, 215, "1")
					s.wantNamed(`count_over_time(queue[30s])`, 90, true)
				})
			}
		}
	}
}

func TestATargetThatGoesSoonAfterItsCollectorLostItsFolderIsNotNamed(t *testing.T) {
	for name, c := range map[string]struct {
		stream batch.Stream
		host   string
	}{"its folder": {1, "a"}, "an empty folder": {2, "a"}, "another host, so the first may be cut off": {2, "b"}} {
		t.Run(name, func(t *testing.T) {
			with := func(value string) string {
				return scrapeOfA + "\nup{instance='a',job='gone'} " + value + "\nqueue{instance='a',job='gone'} " + value
			}
			s := newScene(t)
			s.senders["collector"] = &sender{series: with("1"), every: 5, scrapes: true, stream: 1, place: batch.MachineOf("a", 0)}
			s.until(60)
			next := &sender{series: with("1"), every: 5, scrapes: true, stream: c.stream, place: batch.MachineOf(c.host, 0)}
			s.senders["collector"] = next
			s.until(120)
			s.Checkpoint()
			s.Restart()
			next.series = with("stale")
			s.until(125)
			next.series = scrapeOfA
			s.until(200)
			a, err := s.Ask(`count(up)`, querytest.At(fromStart(190)), querytest.MinCoverage(0))
			if err != nil {
				t.Fatal(err)
			}
			if named := a.Certificate.Producers.Absent; (len(named) > 0) != (c.host == "b") {
				t.Errorf("the answer names %v", named)
			}
		})
	}
}

// One of two collectors falls silent, and then the other's scrapes lack a series.
func TestASeriesThatOneCollectorEndsIsNamedUnlessTheOtherStoppedInOrder(t *testing.T) {
	for name, stops := range map[string]bool{"it stops": true, "it is cut off": false} {
		t.Run(name, func(t *testing.T) {
			const queue = "\nqueue{instance='a',job='node'} "
			const up = "up{instance='a',job='node'} 1"
			s := newScene(t)
			first := &sender{series: up + queue + "1", every: 5, scrapes: true, stream: 1, running: true}
			second := &sender{series: up + queue + "1", every: 5, scrapes: true, stream: 2, running: true}
			s.senders["first"], s.senders["second"] = first, second
			s.until(55)
			second.running = !stops
			s.until(60)
			delete(s.senders, "second")
			s.until(80)
			first.series = up + queue + "stale"
			s.until(85)
			first.series = up
			s.until(130)
			a, err := s.Ask(`queue`, querytest.At(fromStart(120)), querytest.MinCoverage(0))
			if err != nil {
				t.Fatal(err)
			}
			if named := a.Certificate.Producers.Absent; (len(named) == 0) != stops {
				t.Errorf("the answer names %v", named)
			}
		})
	}
}

func TestASeriesThatEndsJustAfterItsFirstCollectorIsCutOffIsNamed(t *testing.T) {
	const queue = "\nqueue{instance='a',job='node'} "
	const up = "up{instance='a',job='node'} 1"
	s := newScene(t)
	first := &sender{scrapes: true, stream: 1, running: true}
	second := &sender{scrapes: true, stream: 2, running: true}
	for at := 10; at <= 130; at += 5 {
		s.until(at - 3)
		if at <= 60 {
			s.send(first, at-3, up+queue+"1")
		}
		s.until(at)
		switch {
		case at < 65:
			s.send(second, at, up+queue+"1")
		case at == 65:
			s.send(second, at, up+queue+"stale")
		default:
			s.send(second, at, up)
		}
	}
	a, err := s.Ask(`queue`, querytest.At(fromStart(120)), querytest.MinCoverage(0))
	if err != nil {
		t.Fatal(err)
	}
	testkit.KnownIssue(t, "a-cut-off-collector-is-not-waited-for", testkit.SymptomIf(len(a.Certificate.Producers.Absent) == 0, "the answer is clean"))
}
