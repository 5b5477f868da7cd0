package query_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/query/querytest"

	"vouch/internal/wire/batch"
)

// A scraper is one of two that have a target, and scrapes it every 10 s. Its times are milliseconds from the start.
type scraper struct {
	sender
	replica     batch.HAReplica
	from, until int64                // its first scrape, and the time from which it has none
	fast        int64                // its clock
	takes       func(at int64) int64 // from the start of a scrape until the values are read
	misses      func(at int64) bool
	ends        bool // it sends stale markers in place of the scrape after its last
	refused     *int // counts its samples that are refused; without it, none may be
	retries     bool // it sends each push again after the next
	sent        *batch.Batch
}

func always(ms int64) func(int64) int64 { return func(int64) int64 { return ms } }

// scrapeBy runs scrapers until a second. The target has an up, and one series for each of some metrics. h is a native histogram.
func (s *scene) scrapeBy(end int, metrics map[string]func(at int64) float64, scrapers ...*scraper) {
	for s.Now() < fromStart(end) {
		s.Advance(time.Second)
		now := s.Now() - epoch
		for _, by := range scrapers {
			b, sealed := &batch.Batch{Producer: "a", HAReplica: by.replica, Stream: by.stream}, now
			for at := by.from; at <= now && (at < by.until || by.ends && at < by.until+10_000); at += 10_000 {
				read := at
				if by.takes != nil {
					read += by.takes(at)
				}
				if read > now {
					sealed = at - 1
				}
				if read <= now-1000 || read > now || by.misses != nil && by.misses(at) {
					continue
				}
				add := func(name string, v float64) {
					l, t := labels.FromStrings("__name__", name, "instance", "a", "job", "j"), epoch+at+by.fast
					if at >= by.until {
						v = math.Float64frombits(value.StaleNaN)
					}
					if name == "h" && at < by.until {
						b.Samples.Add(l, nil, []promql.HPoint{{T: t, H: &histogram.FloatHistogram{Count: v, ZeroCount: v, Sum: v}}})
					} else {
						b.Samples.Add(l, []promql.FPoint{{T: t, F: v}}, nil)
					}
				}
				add("up", 1)
				for _, name := range slices.Sorted(maps.Keys(metrics)) {
					add(name, metrics[name](read))
				}
			}
			if by.scrapes && by.from <= now && now < by.until {
				if by.epoch == 0 {
					by.epoch = s.Send(&batch.Batch{Producer: "a", Kind: batch.Open, Stream: by.stream, Seq: uint64(s.Now())}).Epoch
				}
				by.seq++
				b.Kind, b.Epoch, b.Seq, b.Seal = batch.Sequenced, by.epoch, by.seq, epoch+sealed
			} else if by.scrapes && by.epoch != 0 {
				b, by.epoch = &batch.Batch{Producer: "a", Kind: batch.Retire, Stream: by.stream, Epoch: by.epoch}, 0
			} else if len(b.Samples.Times) == 0 {
				continue
			}
			if v := s.Send(b); v.Outcome != batch.Saved || v.Refused > 0 && by.refused == nil {
				s.t.Fatalf("at %d: %+v", now, v)
			} else if v.Refused > 0 {
				*by.refused += v.Refused
			}
			if by.retries && by.sent != nil {
				s.Send(by.sent)
			}
			by.sent = b
		}
	}
}

// valueAt is NaN for an empty answer. Both sources must agree.
func (s *scene) valueAt(expr string, at int) (_ float64, clean bool) {
	s.t.Helper()
	var got []float64
	for _, source := range []certificate.Source{certificate.Auto, certificate.Exact} {
		a, err := s.Ask(expr, querytest.At(fromStart(at)), querytest.MinCoverage(0), querytest.From(source))
		if err != nil {
			s.t.Fatalf("%s at %d: %v", expr, at, err)
		}
		got, clean = append(got, math.NaN()), a.Certificate.Producers.AbsentCount == 0
		if v := a.Value.(promql.Vector); len(v) > 0 {
			got[len(got)-1] = v[0].F
		}
	}
	if math.Abs(got[0]-got[1]) > 1e-6*got[1] {
		s.t.Errorf("%s at %d is %v from summaries, and %v from raw samples", expr, at, got[0], got[1])
	}
	return got[1], clean
}

// dayOld rises by 1000 a second.
func dayOld(at int64) float64 { return 86_400_000 + float64(at) }

func collectorOn(stream batch.Stream) sender { return sender{scrapes: true, stream: stream} }

func TestAChangeOfSenderIsNoCounterReset(t *testing.T) {
	const never = math.MaxInt32
	everyOther := func(at int64) int64 { return 50 + at/10_000%2*200 }
	for name, c := range map[string]struct {
		old, next scraper
		holes     bool
		hole      [2]int // without those, the seconds of the only one
	}{
		"two collectors, the new one just after":   {old: scraper{sender: collectorOn(1), from: 10_000, until: 305_000, takes: everyOther}, next: scraper{sender: collectorOn(2), from: 200_001, until: never, takes: always(100)}},
		"two collectors, the new one just before":  {old: scraper{sender: collectorOn(1), from: 10_001, until: 305_000, takes: always(100)}, next: scraper{sender: collectorOn(2), from: 200_000, until: never, takes: everyOther}},
		"a collector after a pusher":               {old: scraper{from: 10_000, until: 305_000, takes: everyOther}, next: scraper{sender: collectorOn(2), from: 200_020, until: never, takes: always(100)}},
		"a collector beside a pusher that retries": {old: scraper{sender: collectorOn(2), from: 200_000, until: never, takes: everyOther}, next: scraper{from: 10_020, until: 305_000, takes: always(100), retries: true}},
		"a standby that retries":                   {old: scraper{replica: 1, from: 10_000, until: 305_000, takes: always(8000)}, next: scraper{replica: 2, from: 26_000, until: never, retries: true}, hole: [2]int{310, 316}},
		"a fast standby that retries":              {old: scraper{replica: 1, from: 10_000, until: 305_000}, next: scraper{replica: 2, from: 22_000, until: never, fast: 40_000, retries: true}, holes: true},
		"a collector just before a pusher":         {old: scraper{from: 10_020, until: 305_000, takes: always(100)}, next: scraper{sender: collectorOn(2), from: 200_000, until: never, takes: everyOther}},
		"a collector after a pusher that is fast":  {old: scraper{from: 10_000, until: 305_000, fast: 23_000}, next: scraper{sender: collectorOn(2), from: 200_000, until: never}},
		"a collector after a pusher that is slow":  {old: scraper{from: 30_000, until: 305_000, fast: -23_000, refused: new(int)}, next: scraper{sender: collectorOn(2), from: 200_000, until: never}, holes: true},
		"a replica that was slow dies":             {old: scraper{replica: 1, from: 10_000, until: 305_000, takes: always(8000)}, next: scraper{replica: 2, from: 26_000, until: never}, hole: [2]int{310, 316}},
		"the standby's clock is fast":              {old: scraper{replica: 1, from: 10_000, until: 305_000}, next: scraper{replica: 2, from: 22_000, until: never, fast: 40_000}, holes: true},
		"the leader's clock is minutes slow":       {old: scraper{replica: 1, from: 10_000, until: 305_000, fast: -120_000}, next: scraper{replica: 2, from: 182_000, until: never}, holes: true},
		"a fast standby has a lost scrape": {old: scraper{replica: 1, from: 10_000, until: never, misses: func(at int64) bool { return at == 300_000 }},
			next: scraper{replica: 2, from: 22_000, until: never, fast: 20_000}, holes: true},
		"a fast standby goes on after markers": {old: scraper{replica: 1, from: 10_000, until: 305_000, ends: true}, next: scraper{replica: 2, from: 22_000, until: never, fast: 50_000}, holes: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, `sum(rate(x_total[1m]))`)
			s.scrapeBy(460, map[string]func(int64) float64{"x_total": dayOld, "plain": dayOld, "h": dayOld}, &c.old, &c.next)
			for _, name := range []string{"x_total", "plain", "h"} {
				if resets, _ := s.valueAt(fmt.Sprintf("resets(%s[10m])", name), 450); resets != 0 {
					t.Errorf("%s was reset %v times", name, resets)
				}
			}
			for at := 190; at <= 450; at += 5 {
				rate, clean := s.valueAt(`sum(rate(x_total[1m]))`, at)
				if touched := c.hole[0] <= at && at < c.hole[1]+60; clean == touched && !c.holes || clean && !(500 < rate && rate < 2000) {
					t.Errorf("at %d the rate is %v; clean: %v", at, rate, clean)
				}
				if age, clean := s.valueAt(`time() - timestamp(x_total)`, at); clean && !(age < 20) {
					t.Errorf("at %d the newest sample is %v s old, and nobody is named", at, age)
				}
			}
		})
	}
}

func TestResetsAndFallingGaugesOutliveAChangeOfSender(t *testing.T) {
	metrics := map[string]func(int64) float64{
		"x_total": func(at int64) float64 {
			if at > 302_000 {
				return float64(at - 302_000)
			}
			return dayOld(at)
		},
		"falling":     func(at int64) float64 { return 1e6 - float64(at) },
		"noisy_count": func(at int64) float64 { return float64(100 + at/1000*7%13) },
		"stepping":    func(at int64) float64 { return map[bool]float64{false: 5, true: 6}[280_000 < at && at < 302_000] },
	}
	for name, both := range map[string][2]scraper{
		"a pair":         {{replica: 1, from: 10_000, until: 305_000}, {replica: 2, from: 27_000, until: 400_000}},
		"two collectors": {{sender: collectorOn(1), from: 10_000, until: 305_000}, {sender: collectorOn(2), from: 203_000, until: 400_000}},
		"a pusher":       {{from: 10_000, until: 305_000}, {sender: collectorOn(2), from: 203_000, until: 400_000}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.scrapeBy(390, metrics, &both[0], &both[1])
			scrapes, _ := s.valueAt(`count_over_time(up[10m])`, 380)
			for name := range metrics {
				if n, clean := s.valueAt(fmt.Sprintf("count_over_time(%s[10m])", name), 380); n != scrapes || !clean {
					t.Errorf("%s has %v of %v samples; clean: %v", name, n, scrapes, clean)
				}
			}
		})
	}
}

// While both scrape, the time from one's scrape to the other's is no interval.
func TestATargetThatMovesFromAPusherHasNoGap(t *testing.T) {
	lateOnce := func(at int64) int64 { return map[bool]int64{true: 8000}[110_000 < at && at < 120_000] } // The pusher's last two then come in a row.
	for turn := int64(500); turn < 10_000; turn += 500 {
		for name, takes := range map[string]func(int64) int64{"on time": nil, "late once": lateOnce} {
			t.Run(fmt.Sprint(name, ", at ", turn), func(t *testing.T) {
				s := newScene(t)
				s.scrapeBy(200, map[string]func(int64) float64{"x_total": dayOld}, &scraper{from: 10_000, until: 125_000}, &scraper{sender: collectorOn(2), from: 60_000 + turn, until: 400_000, takes: takes})
				s.wantNamed(`sum_over_time(up[5m])`, 190, false)
				s.wantNamed(`sum_over_time(x_total[5m])`, 190, false)
			})
		}
	}
}

// Nothing but a pair's replicas and scrapers with an up of their own are taken for senders of one counter.
func TestAStrayPushCostsACollectorNoSample(t *testing.T) {
	s := newScene(t)
	metrics, collector := map[string]func(int64) float64{"x_total": dayOld}, &scraper{sender: collectorOn(1), from: 10_000, until: 400_000}
	s.scrapeBy(205, metrics, collector)
	s.pushAt(`x_total{instance="a",job="j"} 86630000`, 205)
	s.scrapeBy(300, metrics, collector)
	if n, _ := s.valueAt(`count_over_time(x_total[10m])`, 295); n != 30 {
		t.Errorf("%v of 30 samples are saved", n)
	}
}

// That two collectors share a target does not make a third sender of whoever pushes into its series.
func TestAStrayPushBesideTwoCollectorsIsSavedAndCostsNoSample(t *testing.T) {
	for name, value := range map[string]int{"a little low": 86_590_000, "a little high": 86_630_000} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			metrics := map[string]func(int64) float64{"x_total": dayOld}
			both := []*scraper{{sender: collectorOn(1), from: 10_000, until: 400_000}, {sender: collectorOn(2), from: 103_000, until: 400_000}}
			s.scrapeBy(205, metrics, both...)
			s.pushAt(fmt.Sprintf(`x_total{instance="a",job="j"} %d`, value), 205)
			s.scrapeBy(300, metrics, both...)
			scrapes, _ := s.valueAt(`count_over_time(up[10m])`, 295)
			if n, _ := s.valueAt(`count_over_time(x_total[10m])`, 295); n != scrapes+1 {
				t.Errorf("%v of %v samples are saved", n, scrapes+1)
			}
		})
	}
}

// The standby's scrape of 306 was read before the dead replica's of 300, so it would make the counter fall.
func TestASampleThatWouldFakeAResetIsKeptUnderItsSender(t *testing.T) {
	s := newScene(t)
	s.scrapeBy(400, map[string]func(int64) float64{"x_total": dayOld},
		&scraper{replica: 1, from: 10_000, until: 305_000, takes: always(8000)}, &scraper{replica: 2, from: 26_000, until: 500_000})
	if n, clean := s.valueAt(`count_over_time(x_total[14s])`, 315); clean || !math.IsNaN(n) {
		t.Errorf("%v samples are shown; clean: %v", n, clean)
	}
	if v, _ := s.valueAt(`x_total{__sender__="replica-00000002"}`, 315); v != dayOld(306_000) {
		t.Errorf("its sender has %v", v)
	}
}

func TestTwoUnlabelledPushersFakeNoCounterReset(t *testing.T) {
	s := newScene(t)
	s.scrapeBy(130, map[string]func(int64) float64{"x_total": dayOld},
		&scraper{from: 10_000, until: 125_000, takes: always(300)}, &scraper{from: 100_100, until: 400_000})
	if resets, clean := s.valueAt(`resets(x_total[1m])`, 115); clean || resets == 0 {
		t.Errorf("it has %v resets; clean: %v", resets, clean)
	}
	for _, expr := range []string{`up`, `resets(x_total[1m] offset 20s)`} {
		if _, clean := s.valueAt(expr, 115); !clean {
			t.Errorf("%s is named", expr)
		}
	}
}

// The followed replica lets go of the target at 100, and the other's next scrape is at its turn after that.
func TestASeriesThatOneOfAPairEndsIsNoCleanZero(t *testing.T) {
	for turn := int64(1000); turn < 10_000; turn += 2000 {
		for name, until := range map[string]int64{"the other goes on": 400_000, "both end it": 100_000} {
			t.Run(fmt.Sprint(name, ", at ", turn), func(t *testing.T) {
				s := newScene(t, `sum(x_total)`)
				s.scrapeBy(160, map[string]func(int64) float64{"x_total": dayOld},
					&scraper{replica: 1, from: 10_000, until: 100_000, ends: true}, &scraper{replica: 2, from: 20_000 + turn, until: until, ends: true})
				for at := 95; at < 150; at++ {
					for _, expr := range []string{`sum(x_total)`, `sum(up)`} {
						v, clean := s.valueAt(expr, at)
						ends := 100 // The other has the turn before that only if it scrapes in the second half of the interval.
						if turn > 5000 {
							ends += int(turn / 1000)
						}
						if ended := until == 100_000 && at >= ends; !clean || math.IsNaN(v) != ended {
							t.Errorf("at %d, %s is %v; clean: %v", at, expr, v, clean)
						}
					}
				}
			})
		}
	}
}

// The followed replica ends the target at 70. The other scrapes it at 67, 77 and so on.
func TestASeriesThatOneOfAPairEndsIsNoCleanZeroIfTheOtherIsBehind(t *testing.T) {
	for name, c := range map[string]struct {
		back, late    int
		other         map[int]string // what it sends in place of a value
		hidden, ended [2]int         // the seconds for which it is named, and those for which both have ended it
	}{
		"the first is back before the other's scrape arrives": {back: 80, late: 5},
		"the other is three scrapes behind":                   {back: 100, late: 30, hidden: [2]int{70, 77}},
		"the other restarts":                                  {back: 999, other: map[int]string{77: "", 87: ""}, hidden: [2]int{77, 97}},
		"both end it, and the other just before":              {back: 80, late: 5, other: map[int]string{67: "stale"}, ended: [2]int{70, 77}, hidden: [2]int{77, 80}},
		"both end it, and the other just after":               {back: 100, late: 30, other: map[int]string{77: "stale", 87: ""}, ended: [2]int{70, 97}, hidden: [2]int{97, 100}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, `sum(x)`)
			push := func(replica batch.HAReplica, at int, value string) {
				b := &batch.Batch{Producer: "a", HAReplica: replica}
				for _, series := range querytest.Series(t, fromStart(at), 0, fmt.Sprintf("up{instance='a',job='j'} %s\nx{instance='a',job='j'} %[1]s", value)) {
					b.Samples.Add(series.Metric, series.Floats, nil)
				}
				s.Send(b)
			}
			for now := 10; now < 160; now++ {
				s.until(now)
				if now == 70 {
					push(1, now, "stale")
				} else if now%10 == 0 && (now < 70 || now >= c.back) {
					push(1, now, "1")
				}
				if at := now - c.late; at > 20 && at%10 == 7 {
					if value, odd := c.other[at]; !odd {
						push(2, at, "1")
					} else if value != "" {
						push(2, at, value)
					}
				}
			}
			for at := 60; at < 110; at++ {
				v, clean := s.valueAt(`sum(x)`, at)
				hidden, ended := c.hidden[0] <= at && at < c.hidden[1], c.ended[0] <= at && at < c.ended[1]
				if clean == hidden || clean && (v == 1) == ended {
					t.Errorf("at %d, the sum is %v; clean: %v", at, v, clean)
				}
			}
		})
	}
}

func TestASeriesThatOneOfAPairEndsIsNoCleanZeroBeforeTheOthersNextScrape(t *testing.T) {
	s := newScene(t)
	s.scrapeBy(103, map[string]func(int64) float64{"x_total": dayOld},
		&scraper{replica: 1, from: 10_000, until: 100_000, ends: true}, &scraper{replica: 2, from: 28_000, until: 400_000})
	if v, clean := s.valueAt(`sum(x_total)`, 102); !clean || v != dayOld(98_000) {
		t.Errorf("the sum is %v; clean: %v", v, clean)
	}
}

func TestAPairIsCountedOnceWhileALabelHasReachedOnlyOne(t *testing.T) {
	s := newScene(t)
	push := func(replica batch.HAReplica, at int, target, value string) {
		b := &batch.Batch{Producer: "a", HAReplica: replica}
		for _, series := range querytest.Series(t, fromStart(at), 0, fmt.Sprintf("up%s %s\nx%[1]s %s", target, value)) {
			b.Samples.Add(series.Metric, series.Floats, nil)
		}
		s.Send(b)
	}
	const before, after = "{instance='a',job='j'}", "{instance='a',job='j',team='t'}"
	for at := 10; at <= 200; at += 10 {
		s.until(at)
		if at == 100 {
			push(1, at, before, "stale")
		}
		push(1, at, map[bool]string{false: before, true: after}[at >= 100], "1")
		s.until(at + 4)
		push(2, at+4, before, "1")
	}
	if n, clean := s.valueAt(`count(x)`, 190); clean || n != 1 {
		t.Errorf("the count is %v; clean: %v", n, clean)
	}
	if n, _ := s.valueAt(`count(x{__sender__!=""})`, 190); n != 2 {
		t.Errorf("the senders have %v series", n)
	}
}

func TestAMoveLeavesTheLateSamplesOfOtherJobsAlone(t *testing.T) {
	for _, replica := range []batch.HAReplica{0, 1} {
		for _, late := range []int{250, 262} { // One is in its turn, and one is between two others.
			t.Run(fmt.Sprint(replica, late), func(t *testing.T) {
				s := newScene(t, `sum(rate(x_total[1m]))`)
				old, next := scraper{replica: replica, from: 10_000, until: 305_000}, scraper{sender: collectorOn(2), from: 200_020, until: math.MaxInt32}
				push := func(at int, v float64) {
					b := &batch.Batch{Producer: "a", HAReplica: replica}
					b.Samples.Add(labels.FromStrings("__name__", "pending_count", "instance", "a", "job", "other"), []promql.FPoint{{T: fromStart(at), F: v}}, nil)
					if v := s.Send(b); v.Outcome != batch.Saved || v.Refused > 0 {
						t.Errorf("replica %d, at %d: %+v", replica, at, v)
					}
				}
				for at := 10; at <= 280; at += 10 {
					s.scrapeBy(at, map[string]func(int64) float64{"x_total": dayOld}, &old, &next)
					if at != late {
						push(at, 0)
					}
				}
				push(late, 1)
				if most, _ := s.valueAt(`max_over_time(pending_count[1m])`, 270); most != 1 {
					t.Errorf("the sample at %d is not saved", late)
				}
			})
		}
	}
}

// The good scrapes of the replica that has the turn end a series at 80 and 100, and have it at 90 and 110. The other always has it, but is 30 s behind.
func TestASeriesThatFlapsIsShownAsByTheReplicaThatHasTheTurn(t *testing.T) {
	s := newScene(t, `sum(x)`)
	push := func(replica batch.HAReplica, at int, value string) {
		b := &batch.Batch{Producer: "a", HAReplica: replica}
		for _, series := range querytest.Series(t, fromStart(at), 0, "up{instance='a',job='j'} 1\nx{instance='a',job='j'} "+value) {
			b.Samples.Add(series.Metric, series.Floats, nil)
		}
		s.Send(b)
	}
	for now := 10; now < 160; now++ {
		s.until(now)
		if now == 80 || now == 100 {
			push(1, now, "stale")
		} else if now%10 == 0 {
			push(1, now, "1")
		}
		if at := now - 30; at > 15 && at%10 == 2 {
			push(2, at, "1")
		}
	}
	for at := 70; at < 115; at++ {
		if v, clean := s.valueAt(`sum(x)`, at); !clean || (v == 1) == (at/10 == 8 || at/10 == 10) {
			t.Errorf("at %d, the sum is %v; clean: %v", at, v, clean)
		}
	}
}
