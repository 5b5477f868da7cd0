package query_test

import (
	"fmt"
	"testing"

	"vouch/internal/certificate"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

const (
	upOfJ    = "up{instance='a',job='j'} "
	xOfJ     = "\nx{instance='a',job='j'} "
	countOfJ = "\nscrape_samples_post_metric_relabeling{instance='a',job='j'} "
)

// pushFrom pushes at a second of the scene, by way of some address.
func (s *scene) pushFrom(origin uint32, at int, text string) {
	s.until(at)
	b := batch.Batch{Producer: "a", Origin: origin}
	for _, series := range querytest.Series(s.t, fromStart(at), 0, text) {
		b.Samples.Add(series.Metric, series.Floats, nil)
	}
	s.Send(&b)
}

func TestASilentTargetLapsesOnlyIfItsOwnSenderCarriesOn(t *testing.T) {
	for name, c := range map[string]struct {
		before, after uint32 // the origin of the other target
		labels        string
		lapses        bool
	}{
		"one Prometheus drops a job":       {1, 1, "job='probe'", true},
		"it restarts at another address":   {1, 2, "job='probe'", true},
		"an agent dies beside a prober":    {2, 2, "job='probe'", false},
		"a region behind one proxy is cut": {1, 1, "job='j',region='b'", false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			for at := 10; at <= 600; at += 10 {
				origin := c.after
				if at <= 100 {
					origin = c.before
					s.pushFrom(1, at, upOfJ+"1"+xOfJ+"1")
				}
				s.pushFrom(origin, at+1, "up{instance='a',"+c.labels+"} 1")
			}
			s.wantNamed(`sum(x)`, 200, true)
			s.wantNamed(`sum(x)`, 600, !c.lapses)
			s.wantNamed(`sum(up)`, 600, !c.lapses)
		})
	}
}

func TestAWholeScrapeEndsAPushedSeriesWhoseMarkerARestoreHasLost(t *testing.T) {
	for _, stated := range []int{1, 2} {
		t.Run(fmt.Sprint(stated), func(t *testing.T) {
			s, goes := newScene(t, `sum(x)`), "\nx{instance='a',job='j',k='goes'} 2"
			s.senders["a"] = &sender{series: upOfJ + "1" + xOfJ + "1" + goes + countOfJ + "2", every: 5}
			s.until(100)
			s.senders["a"].series = fmt.Sprint(upOfJ, 1, xOfJ, 1, countOfJ, stated)
			s.ShardOf("a").Restored(fromStart(130))
			s.Jump(fromStart(130))
			s.until(180)
			s.wantNamed(`sum(x)`, 120, true)
			if stated == 1 {
				s.want(`sum(x)`, 180, "1")
			} else { // Its queue has stalled.
				s.wantNamed(`sum(x)`, 180, true)
			}
		})
	}
}

// A Prometheus dates the old labels' markers at their next turn, which is after the first scrape under the new ones.
func TestARelabelledTargetEndsWhereItsSuccessorBegins(t *testing.T) {
	s := newScene(t, `sum(x)`)
	s.pushAt(upOfJ+"1"+xOfJ+"1", 10, 20, 30, 40)
	const renamed = "up{instance='a',job='j',team='t'} 1\nx{instance='a',job='j',team='t'} 1"
	s.pushAt(renamed, 44)
	s.until(47)
	s.want(`sum(x)`, 47, "1")
	s.pushAt(renamed, 54)
	s.until(61)
	s.send(&sender{}, 50, upOfJ+"stale"+xOfJ+"stale")
	s.pushAt(renamed, 64, 74)
	for _, at := range []int{40, 45, 50} {
		s.want(`sum(x)`, at, "1")
		s.want(`sum(up)`, at, "1")
	}
}

func TestTheHoleOfARaisedIntervalIsNamedOnceTheTargetIsBack(t *testing.T) {
	for every, named := range map[int]bool{30: true, 5: false} {
		t.Run(fmt.Sprint(every), func(t *testing.T) {
			s := newScene(t, `sum(x)`)
			s.pushAt(upOfJ+"1"+xOfJ+"1", 85, 90, 95, 100)
			s.until(111)
			s.send(&sender{}, 105, upOfJ+"stale"+xOfJ+"stale")
			s.pushAt(upOfJ+"1"+xOfJ+"1", 125, 125+every, 125+2*every)
			s.wantNamed(`sum(x)`, 115, named)
		})
	}
}

func TestAFirstScrapeIsWaitedForUntilItMeetsItsCount(t *testing.T) {
	for _, rest := range []string{"comes", "is dropped"} {
		t.Run(fmt.Sprint(rest), func(t *testing.T) {
			s := newScene(t)
			s.senders["b"] = &sender{series: "x{instance='b'} 1", every: 1}
			passed := func() bool {
				a, err := s.Ask(`sum(x)`, querytest.At(s.Now()), querytest.MinCoverage(0))
				if err != nil {
					t.Fatal(err)
				}
				return a.Certificate.Watermark >= certificate.Seconds(fromStart(30))
			}
			s.pushAt(upOfJ+"0"+countOfJ+"0", 10, 20)
			s.pushAt(upOfJ+"1"+xOfJ+"1"+countOfJ+"2", 30)
			s.until(33)
			if passed() {
				t.Errorf("the rest %s: half of a scrape is in a clean answer", rest)
			}
			if rest == "comes" {
				s.send(&sender{}, 30, "x{instance='a',job='j',k='2'} 1")
			} else {
				s.until(39)
			}
			if !passed() {
				t.Errorf("the rest %s: it is still waited for", rest)
			}
		})
	}
}

func TestARolloutThatRefusesItsFirstScrapesWithholdsNothingForAMinute(t *testing.T) {
	s := newScene(t)
	s.senders["b"] = &sender{series: "x{instance='b'} 1", every: 10}
	s.pushAt(upOfJ+"1"+xOfJ+"1", 10, 20, 30)
	s.pushAt(upOfJ+"stale"+xOfJ+"stale", 40)
	s.senders["a"] = &sender{series: "up{instance='a',job='j',revision='2'} 0", every: 10}
	s.until(150)
	for at, withheld := range map[int]bool{70: false, 140: true} {
		s.wantNamed(`sum(x)`, at, true)
		if _, err := s.Ask(`sum(x)`, querytest.At(fromStart(at)), querytest.MinCoverage(1)); (err != nil) != withheld {
			t.Errorf("at %d a strict sum gives %v", at, err)
		}
	}
}

// No series is back under the new labels to show that the old ones were replaced.
func TestARelabelledTargetHasOneUpThoughItFails(t *testing.T) {
	const old, relabelled = "up{instance='a',job='j'} ", "up{instance='a',job='j',team='t'} 0"
	for _, markersFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(markersFirst), func(t *testing.T) {
			s := newScene(t)
			s.pushAt(scrapeOfA, 30, 45, 60, 75, 90)
			if !markersFirst {
				s.pushAt(relabelled, 95, 110)
			}
			s.until(122)
			s.send(&sender{}, 105, old+"stale\nx{instance='a',job='j'} stale")
			if markersFirst {
				s.send(&sender{}, 95, relabelled)
				s.send(&sender{}, 110, relabelled)
			}
			s.pushAt(relabelled, 125, 140)
			s.pushAt("up{instance='a',job='j',team='t'} 1", 155, 170)
			for _, at := range []int{94, 95, 104, 105} {
				s.want(`count(up)`, at, "1")
			}
			s.want(`sum(x)`, 100, "1")
			s.wantNamed(`sum(x)`, 110, true)
		})
	}
}
