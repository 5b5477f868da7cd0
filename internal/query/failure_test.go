package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// pushEvery pushes series whose first values are at a second of the scene, and whose others follow at an interval.
func (s *scene) pushEvery(first, every int, text string) {
	s.t.Helper()
	s.Push(querytest.Series(s.t, fromStart(first), time.Duration(every)*time.Second, text)...)
}

// Under honor_labels, series differ from their up in any label but the producer's.
func TestAFailureIsMatchedByItsTimeWhateverTheLabels(t *testing.T) {
	for _, own := range []string{"job='j',namespace='shop'", "job='other'"} {
		for _, way := range []string{"scraped", "up first", "markers first"} {
			t.Run(own+" "+way, func(t *testing.T) {
				const up, other = "up{instance='a',job='j',namespace='system',path='/a'} ", "up{instance='a',job='j',namespace='system',path='/b'} 1"
				x := "\nx{instance='a'," + own + "} "
				s := newScene(t, `sum(x)`)
				a := &sender{series: up + "1" + x + "1", every: 5, scrapes: way == "scraped"}
				s.senders["a"], s.senders["other"] = a, &sender{series: other, every: 5, delay: 2}
				s.until(64)
				a.series = map[string]string{"scraped": up + "0" + x + "stale", "up first": up + "0", "markers first": x + "stale"}[way]
				s.until(66)
				if !a.scrapes {
					s.send(a, 65, up+"0"+x+"stale")
				}
				a.series = up + "0"
				s.until(600)
				s.Restart()
				s.Backfill()
				s.wantNamed(`sum(x) or vector(0)`, 80, true)
				s.wantNamed(`sum(x) or vector(0)`, 590, true)
				a.series = up + "1" + x + "1"
				s.until(630)
				s.want(`sum(x)`, 625, "1")
			})
		}
	}
}

// wantNamed checks only whether an answer names anybody.
func (s *scene) wantNamed(expr string, at int, want bool) {
	s.t.Helper()
	a, err := s.Ask(expr, querytest.At(fromStart(at)), querytest.MinCoverage(0))
	if err != nil || a.Certificate.Producers.AbsentCount > 0 != want {
		s.t.Errorf("%s for %d, asked at %d, is %v and names %v (%v)", expr, at, (s.Now()-epoch)/1000, a.Value, a.Certificate.Producers.Absent, err)
	}
}

func TestAMarkerIsJudgedAlikeInAnyOrder(t *testing.T) {
	const up, x = "up{instance='a',job='j'} ", "x{instance='a',job='j'} "
	// A backlog from 100 s to 190 s, in which x has a marker at 120 s. The other job keeps the producer going.
	for _, c := range []struct {
		name, up, x string
		named       bool
	}{
		{"failed and back", "1 1 0 0 0 1 1 1 1 1", "1 1 stale _ _ 1 1 1 1 1", true},
		{"failed once", "1 1 0 1 1 1 1 1 1 1", "1 1 stale 1 1 1 1 1 1 1", true},
		{"failed for good", "1 1 0 0 0 0 0 0 0 0", "1 1 stale", true},
		{"first zero lost", "1 1 _ 0 0 0 0 0 0 0", "1 1 stale", true},
		{"all zeros lost", "1 1 _ _ _ 1 1 1 1 1", "1 1 stale _ _ 1 1 1 1 1", true},
		{"ended", "1x9", "1 1 stale", false},
		{"ended and back", "1x9", "1 1 stale _ _ 1 1 1 1 1", false},
	} {
		for _, order := range []string{"up x", "x up", "x wait up", "up wait x", "newest up x", "newest x up"} {
			if c.name == "ended and back" && (strings.HasPrefix(order, "newest") || order == "up wait x") {
				continue // It is named for other reasons: it has a gap that a marker ends only beside its up, or is overdue.
			}
			t.Run(c.name+": "+order, func(t *testing.T) {
				s := newScene(t)
				s.senders["a"] = &sender{series: up + "1\n" + x + "1", every: 10}
				s.senders["other"] = &sender{series: "y{instance='a',job='other'} 1", every: 10}
				s.until(90)
				delete(s.senders, "a")
				s.until(190)
				for step := range strings.FieldsSeq(order) {
					switch step {
					case "up":
						s.pushEvery(100, 10, up+c.up)
					case "x":
						s.pushEvery(100, 10, x+c.x)
					case "wait":
						s.until(190 + 40*60)
					case "newest":
						s.pushEvery(190, 10, up+map[bool]string{true: "0", false: "1"}[strings.HasSuffix(c.up, "0")])
						if strings.HasSuffix(c.x, "1") {
							s.pushEvery(190, 10, x+"1")
						}
					}
				}
				s.until(int(s.Now()-epoch)/1000 + 20)
				s.wantNamed(`sum(x) or vector(0)`, 125, c.named)
				if strings.HasSuffix(c.up, "0") {
					s.wantNamed(`sum(x) or vector(0)`, 185, true)
				}
			})
		}
	}
}

func TestEveryFailureOfAFlappingBacklogIsNamed(t *testing.T) {
	s := newScene(t)
	s.until(382)
	s.pushEvery(1, 1, "up{instance='a'} 1 1"+strings.Repeat(" 0 1", 190)+"\nx{instance='a'} 1 1"+strings.Repeat(" stale 1", 190))
	for at := 3; at < 382; at += 2 {
		s.wantNamed(`sum(x) or vector(0)`, at, true)
	}
}

func TestAFailureInHistoryBeneathALiveUpIsNamed(t *testing.T) {
	s := newScene(t)
	s.until(400)
	s.senders["a"] = &sender{series: "up{instance='a'} 1", every: 10}
	s.until(450)
	s.pushEvery(10, 10, "up{instance='a'} 1x9 0x9 1x19\nx{instance='a'} 1x9 stale _x9 1x9 stale")
	s.until(460)
	s.wantNamed(`sum(x) or vector(0)`, 150, true)
	s.want(`sum(x) or vector(0)`, 350, "0")
}

func TestManyFailingTargetsAreAllNamed(t *testing.T) {
	const targets = 10_000
	s := newScene(t)
	all := func(name, value string) string {
		var b strings.Builder
		for i := range targets {
			fmt.Fprintf(&b, "%s{instance='a',job='j',target='%d'} %s\n", name, i, value)
		}
		return b.String()
	}
	s.until(30)
	s.pushEvery(10, 10, all("up", "1 1 1")+all("x", "1 1 1"))
	s.until(40)
	s.pushEvery(40, 10, all("x", "stale"))
	s.pushEvery(40, 10, all("up", "0"))
	s.wantNamed(`sum(x{target="99"})`, 40, true)
}

func TestAFailingTargetThatIsRemovedWithoutMarkersEnds(t *testing.T) {
	s := newScene(t)
	const up, x = "up{instance='a',job='j'} ", "\nx{instance='a',job='j'} "
	s.senders["other"] = &sender{series: "up{instance='a',job='other'} 1", every: 10}
	for i, series := range []string{up + "1" + x + "1", up + "1" + x + "1", up + "1" + x + "1", up + "0" + x + "stale", up + "0"} {
		s.senders["a"] = &sender{series: series, every: 10}
		s.until(10 * (i + 1))
	}
	delete(s.senders, "a")
	s.until(800)
	s.wantNamed(`sum(x)`, 100, true)
	s.want(`sum(x)`, 800, "0 series")
	s.want(`up{job="j"}`, 800, "0 series")
}

func TestAGatewaysWordTurnsMarkersIntoAFailure(t *testing.T) {
	for _, late := range []bool{false, true} {
		t.Run(fmt.Sprint("after the markers: ", late), func(t *testing.T) {
			s := newScene(t, `sum(x)`)
			a := &sender{series: "x{instance='a'} 1\nx{instance='a',gone='yes'} 1", every: 5}
			s.senders["a"], s.senders["b"] = a, &sender{series: "x{instance='b'} 1", every: 5}
			s.until(60)
			delete(s.senders, "a")
			s.until(65)
			word := &batch.Batch{Producer: "a", Failing: []int64{fromStart(65)}}
			if !late {
				s.Send(word)
			}
			s.send(a, 65, strings.ReplaceAll(a.series, "} 1", "} stale"))
			s.Send(word)
			s.until(1500)
			s.wantNamed(`sum(x)`, 70, true)
			s.wantNamed(`sum(x)`, 1500, true)
			s.senders["a"] = &sender{series: "x{instance='a'} 1", every: 5}
			s.until(1900)
			s.wantNamed(`sum(x)`, 1400, true)
			s.want(`sum(x)`, 1900, "2")
		})
	}
}

// The queue of up is stuck for so long that it ends, and the target fails twice meanwhile.
func TestAFailureIsNamedThoughItsUpHadBeenGivenUp(t *testing.T) {
	for _, failed := range []bool{true, false} {
		t.Run(fmt.Sprint("failed: ", failed), func(t *testing.T) {
			s := newScene(t)
			s.senders["other"] = &sender{series: "y{instance='a',job='other'} 1", every: 10}
			s.pushAt("up{instance='a'} 1\n"+paced, 10, 20, 30)
			s.pushAt(`x{instance="a"} stale`, 40)
			s.pushAt(paced, 900, 910)
			s.pushAt(`x{instance="a"} stale`, 920)
			s.pushAt(paced, 1000)
			s.pushEvery(40, 10, "up{instance='a'} "+map[bool]string{true: "0x85 1 1 0x7 1", false: "1x96"}[failed])
			s.wantNamed(`sum(x) or vector(0)`, 800, failed)
			s.wantNamed(`sum(x) or vector(0)`, 950, failed)
		})
	}
}

func TestAMarkerAmongFailuresThatWereDroppedIsNoEnding(t *testing.T) {
	s := newScene(t)
	s.until(2402)
	s.pushEvery(1, 1, "up{instance='a'} 1 1"+strings.Repeat(" 0 1", 1200))
	s.pushEvery(1, 1, "x{instance='a'} 1 1"+strings.Repeat(" stale 1", 1200))
	s.wantNamed(`sum(x) or vector(0)`, 3, true)
	s.wantNamed(`sum(x) or vector(0)`, 2401, true)
}

// An answer has the value of either replica, or names the failure.
// The first replica's scrape of 90 lasts until its own fails, at 110.
func TestAPairsFailureIsNamedWhicheverReplicaASeriesFollows(t *testing.T) {
	const up, x = "up{instance='a',job='j'} ", "x{instance='a',job='j'} "
	for _, c := range []struct {
		name      string
		fails     [2]bool // from 100 s to 200 s, by replica
		upLate    int     // after the markers of its scrape
		until     int
		wantNamed bool
	}{
		{"for both", [2]bool{true, true}, 0, 200, true},
		{"for both, with up in a slower queue", [2]bool{true, true}, 3, 200, true},
		{"for both, with up in a stalled queue", [2]bool{true, true}, 500, 200, true},
		{"for the series' replica alone", [2]bool{false, true}, 3, 200, false},
		{"for neither, as the series ends", [2]bool{}, 3, 200, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newScene(t)
			push := func(replica, at int, text string) {
				b := &batch.Batch{Producer: "a", HAReplica: batch.HAReplica(replica + 1)}
				series := querytest.Series(t, fromStart(at), 0, text)[0]
				b.Samples.Add(series.Metric, series.Floats, nil)
				s.Send(b)
			}
			failed := func(replica, at int) bool { return c.fails[replica] && 100 <= at && at < 200 }
			for now := 10; now < 260; now++ {
				s.until(now)
				for replica, turn := range []int{10, 0} { // up follows the first, and x the second.
					if gone := failed(replica, now) || c.fails == [2]bool{} && now >= 100; now%20 == turn && now >= 20 && !gone {
						push(replica, now, x+"1")
					} else if now%20 == turn && gone && now < 120 {
						push(replica, now, x+"stale")
					}
					if at := now - c.upLate*replica; at%20 == turn && at >= 10 {
						push(replica, at, up+map[bool]string{true: "0", false: "1"}[failed(replica, at)])
					}
				}
				if now >= 100 && now < c.until && c.upLate < 10 {
					a, err := s.Ask(`sum(x)`, querytest.At(s.Now()), querytest.MinCoverage(0))
					if err != nil {
						t.Fatal(err)
					}
					had := a.Certificate.Watermark < certificate.Seconds(fromStart(110)) || c.fails[0] != c.fails[1]
					if named := a.Certificate.Producers.AbsentCount > 0; named != (c.wantNamed && !had) || had && a.Value.String() == "" {
						t.Fatalf("at %d, %v names %v (%v)", now, a.Value, a.Certificate.Producers.Absent, err)
					}
				}
			}
			s.wantNamed(`sum(x)`, 111, c.wantNamed)
			s.wantNamed(`sum(x)`, c.until-1, c.wantNamed)
			s.wantNamed(`sum(x)`, 240, false)
		})
	}
}

func TestAFailureIsNamedThoughItsSeriesCameBackBeforeAnyWordOfIt(t *testing.T) {
	for _, word := range []string{"a first up", "a gateway's", "an up that never failed"} {
		for _, outages := range []int{1, 40} {
			t.Run(fmt.Sprint(word, ", ", outages), func(t *testing.T) {
				s := newScene(t, `sum(x)`)
				for at := 10; at < 10+40*outages; at += 40 {
					s.pushAt(paced, at, at+10)
					s.pushAt(`x{instance="a"} stale`, at+20)
				}
				s.pushAt(paced, 10+40*outages)
				s.wantNamed(`sum(x)`, 35, false)
				s.Restart()
				s.Backfill()
				switch word {
				case "a first up":
					s.pushEvery(10, 10, fmt.Sprint("up{instance='a'} 1 1 0 0 1x", 4*outages-4))
				case "a gateway's":
					s.Send(&batch.Batch{Producer: "a", Failing: []int64{fromStart(30)}})
				default:
					s.pushEvery(10, 10, fmt.Sprint("up{instance='a'} 1x", 4*outages))
				}
				s.wantNamed(`sum(x)`, 35, word != "an up that never failed")
				s.wantNamed(`sum(x)`, 10+40*outages, false)
			})
		}
	}
}

func TestAMarkerAwaitsTheUpOfItsScrape(t *testing.T) {
	const x = "x{instance='a',job='j'} "
	t.Run("though its labels point to another", func(t *testing.T) {
		s := newScene(t)
		for at := 10; at < 100; at += 10 {
			s.pushAt("up{instance='a',job='federate'} 1\n"+x+"1", at)
			s.pushAt("up{instance='a',job='j'} 1", at+5)
		}
		s.pushAt(x+"stale", 100)
		s.pushAt("up{instance='a',job='j'} 1", 105, 115)
		s.wantNamed(`sum(x) or vector(0)`, 115, true)
	})
	t.Run("though its labels point to one that recovers sooner", func(t *testing.T) {
		s := newScene(t)
		s.until(100)
		s.pushEvery(5, 10, "up{instance='a',job='j'} 0 0 0 0 1x5")
		s.pushEvery(10, 10, "up{instance='a',job='federate'} 1 1 0x7\n"+x+"1 1 stale")
		s.pushAt("up{instance='a',job='federate'} 1\n"+x+"1", 110)
		s.wantNamed(`sum(x)`, 70, true)
	})
	t.Run("though the scrape before was late", func(t *testing.T) {
		s := newScene(t)
		s.pushAt("up{instance='a',job='j'} 1\n"+x+"1", 10, 20, 30, 42)
		s.pushAt(x+"stale", 50)
		s.want(`sum(x) or vector(0)`, 50, "1")
	})
	t.Run("though the last that has come is 0", func(t *testing.T) {
		s := newScene(t)
		s.pushAt("up{instance='a',job='j'} 0", 10, 20, 30)
		s.pushAt(x+"1", 40)
		s.pushAt(x+"stale", 50)
		s.pushAt(x+"1", 70)
		s.pushEvery(40, 10, "up{instance='a',job='j'} 1x3")
		s.wantNamed(`sum(x)`, 60, false)
	})
}

// There are more of them than a batch's absences can keep apart.
func TestTheMarkersOfALongBacklogAreEndingsOnceTheirUpsHaveCome(t *testing.T) {
	for _, failed := range []bool{false, true} {
		t.Run(fmt.Sprint("one scrape failed: ", failed), func(t *testing.T) {
			const up, x = "up{instance='a'} ", "x{instance='a'} "
			s := newScene(t)
			s.pushAt(up+"1\n"+x+"1", 1, 2, 3)
			s.until(203)
			s.pushEvery(4, 1, x+strings.Repeat("stale 1 ", 100))
			s.pushEvery(4, 1, up+"1x149")
			s.pushEvery(154, 1, up+map[bool]string{true: "0", false: "1"}[failed]+" 1x48")
			s.wantNamed(`sum(x)`, 154, failed)
			s.wantNamed(`sum(count_over_time(x[1h]))`, 203, failed)
		})
	}
}

// One replica lost 80 to 290 s. In the other's backlog the series ends, comes back, and then fails.
func TestAFailureInABacklogIsNamedAfterItsSeriesHasComeBack(t *testing.T) {
	const x, up = "1 1 stale _ _ 1 1 1 stale _ _ _ 1 1 stale _ 1 1 _ _ 1 1", "1 1 1 1 1 1 1 1 0 0 0 0 1 1 1 1 1 1 _ _ 1 1"
	for _, perBatch := range []int{1, 4, 22} {
		t.Run(fmt.Sprint(perBatch), func(t *testing.T) {
			s := newScene(t)
			push := func(replica batch.HAReplica, first int, x, up string) {
				b := &batch.Batch{Producer: "a", HAReplica: replica}
				for _, series := range querytest.Series(t, fromStart(first), 10*time.Second, "x{instance='a'} "+x+"\nup{instance='a'} "+up) {
					b.Samples.Add(series.Metric, series.Floats, nil)
				}
				s.Send(b)
			}
			for at := 10; at <= 330; at += 10 {
				s.until(at)
				if at < 80 || at >= 300 {
					push(1, at, "1", "1")
				}
			}
			for n, xs, ups := 0, strings.Fields(x), strings.Fields(up); n < len(xs); n += perBatch {
				end := min(n+perBatch, len(xs))
				push(2, 81+10*n, strings.Join(xs[n:end], " "), strings.Join(ups[n:end], " "))
				s.Restart()
			}
			for n, value := range strings.Fields(up) {
				s.wantNamed(`sum(x) or vector(0)`, 86+10*n, value != "1")
			}
		})
	}
}

// The marker is the series' third sample, so only that shows its interval.
func TestAFirstGapIsNamedThoughItsSeriesEndsJustAfterIt(t *testing.T) {
	s := newScene(t)
	for n, x := range strings.Fields("1 _ _ 1 stale _ _") {
		s.until(10 + 10*n)
		if x != "_" {
			s.pushEvery(10+10*n, 10, "x{instance='a'} "+x)
		}
		s.pushEvery(10+10*n, 10, "up{instance='a'} 1")
	}
	s.wantNamed(`sum(x)`, 25, true)
	s.wantNamed(`sum(x)`, 45, false)
}

// Two targets feed the producer under honor_labels. The first fails from 30 s on, and the shard has no marker of that, as
// when it dates its samples or a second collector reaches it. The second fails from 100 s to 120 s, and comes back without gone.
func TestAFailureIsOverThoughAnotherOfItsCollectorHasNoMarkers(t *testing.T) {
	s := newScene(t, `sum(x)`)
	epoch := s.Send(&batch.Batch{Producer: "a", Kind: batch.Open, Stream: 1, Seq: 1}).Epoch
	for at := 5; at <= 200; at += 5 {
		s.until(at)
		b := batch.Batch{Producer: "a", Kind: batch.Sequenced, Stream: 1, Epoch: epoch, Seq: uint64(at / 5), Seal: s.Now()}
		text := "x{instance='a',pod='kept'} 1"
		switch {
		case at < 100:
			text += "\nx{instance='a',pod='gone'} 1"
		case at == 100:
			text = "x{instance='a',pod='kept'} stale\nx{instance='a',pod='gone'} stale"
		case at < 120:
			text = ""
		}
		for _, series := range querytest.Series(t, s.Now(), 0, text) {
			b.Samples.Add(series.Metric, series.Floats, nil)
		}
		if at >= 30 {
			b.Failing = append(b.Failing, fromStart(30))
		}
		if 100 <= at && at <= 120 {
			b.Failing = append(b.Failing, fromStart(100))
		}
		s.Send(&b)
	}
	s.wantNamed(`sum(x)`, 110, true)
	s.want(`sum(x)`, 190, "1")
}
