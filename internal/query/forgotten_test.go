package query_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// scraped sends a collector's batch that states its series' interval, as at a first scrape. A seal of 0 makes it one from a spool.
func (s *scene) scraped(by *sender, at, seal int, text string) {
	b := batch.Batch{Producer: "a", Kind: batch.Resend, Stream: by.stream}
	for i, series := range querytest.Series(s.t, fromStart(at), 0, text) {
		b.Samples.Add(series.Metric, series.Floats, nil)
		b.Samples.Notes = append(b.Samples.Notes, batch.Note{T: fromStart(at), Series: uint32(i), Kind: batch.Scraped, Interval: uint32(by.every) * 1000})
	}
	if seal != 0 && by.epoch == 0 {
		by.epoch = s.Send(&batch.Batch{Producer: "a", Kind: batch.Open, Stream: by.stream, Seq: uint64(s.Now())}).Epoch
	}
	if seal != 0 {
		by.seq++
		b.Kind, b.Epoch, b.Seq, b.Seal = batch.Sequenced, by.epoch, by.seq, fromStart(seal)
	}
	if v := s.Send(&b); v.Outcome != batch.Saved {
		s.t.Fatalf("%s at %d: %+v", text, at, v)
	}
}

// A scrape that is too large for one batch can lose a part with its collector, and a spool that is re-dated loses the series that
// their targets have dated. The next run then seals before its first scrape, which has the series as ever.
func TestTheShardMarksNoSeriesThatAnEarlierRunHasOnlyLost(t *testing.T) {
	for _, witness := range []string{"up", "y"} { // Under honor_labels, there is no up.
		for _, spooled := range []bool{false, true} {
			t.Run(fmt.Sprint(witness, spooled), func(t *testing.T) {
				s, part := newScene(t, `sum(x)`), witness+"{instance='a',job='j'} 1"
				c := &sender{series: part + "\nx{instance='a',job='j'} 1", every: 30, scrapes: true, stream: 1}
				s.senders["c"], s.senders["b"] = c, &sender{series: "x{instance='b'} 1", every: 5}
				s.until(149)
				delete(s.senders, "c")
				s.until(150)
				if !spooled {
					s.scraped(c, 150, 145, part)
				}
				s.until(250)
				for at := 150; spooled && at < 250; at += 30 {
					s.scraped(c, at, 0, part)
				}
				s.senders["c"], c.epoch, c.seq = c, 0, 0
				s.until(400)
				s.wantNamed(`sum(x)`, 200, true)
				s.want(`sum(x)`, 400, "2")
			})
		}
	}
}

// loseAPartAndForget has a collector save its scrape of 150 without x. The next run remembers nothing, and finds up as given, and no x.
func loseAPartAndForget(t *testing.T, up int) *scene {
	s, part := newScene(t, `sum(x)`), "up{instance='a',job='j'} "
	c := &sender{series: part + "1\nx{instance='a',job='j'} 1", every: 30, scrapes: true, stream: 1}
	s.senders["c"], s.senders["b"] = c, &sender{series: "x{instance='b'} 1", every: 5}
	s.until(149)
	delete(s.senders, "c")
	s.until(150)
	s.scraped(c, 150, 145, part+"1")
	s.until(250)
	s.senders["c"], c.epoch, c.seq, c.series = c, 0, 0, fmt.Sprint(part, up)
	s.until(400)
	return s
}

func TestAFailedScrapeDoesNotShowThatALostSeriesHasGone(t *testing.T) {
	s := loseAPartAndForget(t, 0)
	s.until(900)
	for _, at := range []int{170, 200, 380, 880} {
		s.wantNamed(`sum(x)`, at, true)
	}
}

func TestASeriesThatGoesJustAfterItsSampleWasLostIsNamedForThat(t *testing.T) {
	s := loseAPartAndForget(t, 1)
	s.wantNamed(`sum(x)`, 380, false)
	s.wantNamed(`sum(x)`, 170, true)
}

// The part of the scrape that was saved has a new series, and no up. The next run remembers nothing, and the series has gone.
func TestASeriesThatOnlyAPartOfAScrapeHasIsEnded(t *testing.T) {
	s := newScene(t, `sum(x)`)
	c := &sender{series: "up{instance='a',job='j'} 1\nx{instance='a',job='j',pod='kept'} 1", every: 5, scrapes: true, stream: 1}
	s.senders["c"] = c
	s.until(60)
	delete(s.senders, "c")
	s.until(65)
	s.scraped(c, 65, 60, "x{instance='a',job='j',pod='gone'} 1")
	s.senders["c"] = &sender{series: c.series, every: 5, scrapes: true, stream: 2}
	s.until(200)
	a, err := s.Ask(`sum(x)`, querytest.At(s.Now()), querytest.MinCoverage(0))
	if err != nil {
		t.Fatal(err)
	} else if a.Certificate.Producers.AbsentCount > 0 {
		err = fmt.Errorf("%v names a healthy host", a.Value)
	}
	if err != nil {
		t.Error(err)
	}
	s.until(420)
	s.want(`sum(x)`, 420, "1")
}

// No scrape is lost here, and yet nothing shows which target had x. Its up was last scraped by a second collector, or it has none and dates its samples.
func TestASeriesWithNoWitnessIsEnded(t *testing.T) {
	for _, witness := range []string{"up", "y"} {
		t.Run(witness, func(t *testing.T) {
			s, kept := newScene(t, `sum(x)`), witness+"{instance='a',job='j'} 1"
			c := &sender{series: kept, every: 5, scrapes: true, stream: 1}
			s.senders["c"], s.senders["b"] = c, &sender{series: "x{instance='b'} 1", every: 5}
			if witness == "up" {
				s.senders["twin"] = &sender{series: kept, every: 5, delay: 2, scrapes: true, stream: 2}
			}
			for at := 5; at <= 60; at += 5 {
				s.until(at)
				b, x := batch.Batch{Producer: "a", Kind: batch.Resend, Stream: 1}, querytest.Series(t, fromStart(at), 0, "x{instance='a',job='j'} 1")[0]
				b.Samples.Add(x.Metric, x.Floats, nil)
				if witness != "up" {
					b.Samples.Notes = []batch.Note{{T: fromStart(at), Kind: batch.Stamped, Interval: 5000, Lag: 2000}}
				}
				s.Send(&b)
			}
			delete(s.senders, "c")
			s.until(69)
			s.senders["c"] = &sender{series: kept, every: 5, scrapes: true, stream: 3}
			s.until(200)
			a, err := s.Ask(`sum(x)`, querytest.At(fromStart(190)), querytest.MinCoverage(0))
			if err != nil {
				t.Fatal(err)
			} else if a.Certificate.Producers.AbsentCount > 0 {
				err = fmt.Errorf("%v names a healthy host", a.Value)
			}
			if err != nil {
				t.Error(err)
			}
			s.until(420)
			s.want(`sum(x)`, 410, "1")
		})
	}
}

// A collector runs on its own folder, then on an empty one, as when a volume fails to mount, and then on its own again.
func TestASeriesThatGoesAsAnOlderFolderReturnsIsEnded(t *testing.T) {
	s, up := newScene(t, `sum(x)`), "up{instance='a',job='j'} 1"
	s.senders["c"], s.senders["b"] = &sender{series: up, every: 5, scrapes: true, stream: 1}, &sender{series: "x{instance='b'} 1", every: 5}
	s.until(30)
	s.senders["c"] = &sender{series: up + "\nx{instance='a',job='j'} 1", every: 5, scrapes: true, stream: 2}
	s.until(60)
	s.senders["c"] = &sender{series: up, every: 5, scrapes: true, stream: 1}
	s.until(200)
	a, err := s.Ask(`sum(x)`, querytest.At(fromStart(190)), querytest.MinCoverage(0))
	if err != nil {
		t.Fatal(err)
	} else if a.Certificate.Producers.AbsentCount > 0 {
		err = fmt.Errorf("%v names a healthy host", a.Value)
	}
	if err != nil {
		t.Error(err)
	}
	s.until(420)
	s.want(`sum(x)`, 410, "1")
}

// A spool that has been re-dated lacks the series that their targets date, and all notes on them. So x may have gone at any time in it.
func TestAPartialSpoolDoesNotShowWhenASeriesWent(t *testing.T) {
	for _, witness := range []string{"up", "y"} { // Under honor_labels, there is no up.
		for _, partial := range []bool{false, true} {
			t.Run(fmt.Sprint(witness, partial), func(t *testing.T) {
				s, rest := newScene(t, `sum(x)`), witness+"{instance='a',job='j'} 1"
				c := &sender{series: rest + "\nx{instance='a',job='j'} 1", every: 30, scrapes: true, stream: 1}
				s.senders["c"], s.senders["b"] = c, &sender{series: "x{instance='b'} 1", every: 5}
				s.until(149)
				delete(s.senders, "c")
				s.until(250)
				spooled := &batch.Batch{Producer: "a", Kind: batch.Resend, Stream: 1}
				for _, series := range querytest.Series(t, fromStart(150), 30*time.Second, rest+" 1 1 1") {
					spooled.Samples.Add(series.Metric, series.Floats, nil)
				}
				if partial {
					spooled.Partial = true
				}
				s.Send(spooled)
				s.Restart()
				s.Backfill()
				s.senders["c"], c.epoch, c.seq, c.series = c, 0, 0, rest
				s.until(400)
				s.wantNamed(`sum(x)`, 160, partial)
				s.wantNamed(`sum(x)`, 245, partial)
				s.want(`sum(x)`, 400, "1")
			})
		}
	}
}

// The collector's last request is held up in the network, and has the last sample of a series, or its only one. The next run has lost its folder.
func TestASeriesThatOnlyADelayedRequestHasIsEnded(t *testing.T) {
	const gone = "\nx{instance='a',job='j',pod='gone'} 1"
	for _, witness := range []string{"up", "y"} { // Under honor_labels, there is no up.
		for _, known := range []string{"", gone} {
			for lands := 69; lands < 100; lands += 3 {
				for _, how := range []string{"sequenced", "spooled", "spooled by the same stream"} {
					t.Run(fmt.Sprint(witness, len(known), " ", lands, " ", how), func(t *testing.T) {
						s, kept := newScene(t, `sum(x)`), witness+"{instance='a',job='j'} 1\nx{instance='a',job='j',pod='kept'} 1"
						old := &sender{series: kept + known, every: 5, scrapes: true, stream: 1}
						s.senders["c"] = old
						s.until(60)
						next, seal := &sender{series: kept, every: 5, scrapes: true, stream: 2}, 0
						switch how {
						case "sequenced":
							seal = 65
						case "spooled by the same stream": // The folder is an old copy.
							next.stream = 1
						}
						delete(s.senders, "c")
						s.until(69)
						s.senders["c"] = next
						s.until(lands)
						s.scraped(old, 65, seal, kept+gone)
						s.Restart()
						s.Backfill()
						s.until(140)
						s.want(`sum(x)`, 135, "1")
						s.wantNamed(`sum(x)`, 135, false)
						for at := 70; at < 135; at += 5 { // No clean answer has its last value.
							if a, err := s.Ask(`sum(x)`, querytest.At(fromStart(at))); err == nil && a.Certificate.Producers.AbsentCount == 0 {
								s.want(`sum(x)`, at, "1")
							}
						}
					})
				}
			}
		}
	}
}

// Its seal shows that the first collector was still running when the second had begun, so it may only be cut off.
func TestASeriesOfACollectorThatOutlivedTheStartOfAnotherIsNotEnded(t *testing.T) {
	s, kept := newScene(t, `sum(x)`), "up{instance='a',job='j'} 1\nx{instance='a',job='j',pod='kept'} 1"
	old := &sender{series: kept, every: 5, scrapes: true, stream: 1}
	s.senders["c"] = old
	s.until(60)
	delete(s.senders, "c")
	s.until(69)
	s.senders["c"] = &sender{series: kept, every: 5, scrapes: true, stream: 2}
	s.until(90)
	s.send(old, 65, kept+"\nx{instance='a',job='j',pod='gone'} 1")
	s.until(200)
	s.wantNamed(`sum(x)`, 200, true)
	s.until(420)
	s.want(`sum(x)`, 420, "1")
}

// The second does not keep x. It restarts just as the first is cut off.
func TestACollectorThatRestartsDoesNotEndTheSeriesOfItsTwin(t *testing.T) {
	s, up := newScene(t, `sum(x)`), "up{instance='a',job='j'} 1"
	second := &sender{series: up, every: 10, delay: 3, scrapes: true, stream: 2}
	s.senders["first"] = &sender{series: up + "\nx{instance='a',job='j'} 1", every: 10, scrapes: true, stream: 1}
	s.senders["second"], s.senders["b"] = second, &sender{series: "x{instance='b'} 1", every: 5}
	s.until(95)
	delete(s.senders, "second")
	s.until(100)
	delete(s.senders, "first")
	s.Restart()
	s.Backfill()
	s.until(107)
	second.epoch, second.seq = 0, 0
	s.scraped(second, 107, 107, up)
	s.until(111)
	s.senders["second"] = second
	s.until(200)
	s.wantNamed(`sum(x)`, 180, true)
}

// Here the one that keeps x is new, or has lost its folder, and is cut off before the other has been heard beside it.
func TestACollectorThatRestartsDoesNotEndTheSeriesOfANewerOne(t *testing.T) {
	for _, seal := range []int{0, 100} {
		for _, lands := range []int{100, 109} {
			t.Run(fmt.Sprint(seal, lands), func(t *testing.T) {
				s, up := newScene(t, `sum(x)`), "up{instance='a',job='j'} 1"
				older := &sender{series: up, every: 10, delay: 3, scrapes: true, stream: 2}
				s.senders["older"], s.senders["b"] = older, &sender{series: "x{instance='b'} 1", every: 5}
				s.until(95)
				delete(s.senders, "older")
				newer := &sender{every: 10, stream: 1, epoch: s.Send(&batch.Batch{Producer: "a", Kind: batch.Open, Stream: 1, Seq: 1}).Epoch}
				for at := 100; at <= 111; at++ {
					s.until(at)
					if at == lands {
						s.scraped(newer, 100, seal, up+"\nx{instance='a',job='j'} 1")
						s.Restart()
						s.Backfill()
					} else if at == 107 {
						older.epoch, older.seq = 0, 0
						s.scraped(older, 107, 107, up)
					}
				}
				s.senders["older"] = older
				s.until(200)
				s.wantNamed(`sum(x)`, 180, true)
			})
		}
	}
}

// A forgetfulCollector scrapes a target whose pods come and go. It remembers nothing of them from one run to the next.
type forgetfulCollector struct {
	*scene
	rng     *rand.Rand
	witness string
	divides bool
	stream  batch.Stream

	epoch, seq uint64
	seal       int
	spools     bool
	known      []int // the pods of this run's last scrape
}

func podSeries(pod int) string { return fmt.Sprintf("x{instance='a',job='j',pod='%d'}", pod) }

// cut returns the batches of one scrape, or one without samples if there are no pods.
func (c *forgetfulCollector) cut(at, every int, pods []int) (parts []batch.Batch) {
	var lines []string
	for _, pod := range pods {
		lines = append(lines, podSeries(pod)+" 1")
	}
	for _, pod := range c.known {
		if pods != nil && !slices.Contains(pods, pod) {
			lines = append(lines, podSeries(pod)+" stale")
		}
	}
	if pods != nil {
		lines = slices.Insert(lines, c.rng.IntN(len(lines)+1), c.witness+"{instance='a',job='j'} 1")
	}
	size := len(lines) + 1
	if c.divides {
		size = 1 + c.rng.IntN(size)
	}
	parts = []batch.Batch{{}}
	for n, line := range lines {
		if n > 0 && n%size == 0 {
			parts = append(parts, batch.Batch{})
		}
		samples, series := &parts[len(parts)-1].Samples, querytest.Series(c.t, fromStart(at), 0, line)[0]
		pod, err := strconv.Atoi(series.Metric.Get("pod"))
		if c.known == nil || err == nil && !slices.Contains(c.known, pod) {
			samples.Notes = append(samples.Notes, batch.Note{T: fromStart(at), Series: uint32(len(samples.Ends)), Interval: uint32(every) * 1000})
		}
		samples.Add(series.Metric, series.Floats, nil)
	}
	if pods != nil {
		c.known = pods
	}
	for i := range parts {
		b := &parts[i]
		b.Producer, b.Stream, b.Kind = "a", c.stream, batch.Resend
		if c.spools && len(parts) > 1 {
			b.Partial = true
		} else if !c.spools {
			c.seq++
			if i == len(parts)-1 {
				c.seal = at - c.rng.IntN(2)
			}
			b.Kind, b.Epoch, b.Seq, b.Seal = batch.Sequenced, c.epoch, c.seq, fromStart(c.seal)
		}
	}
	return parts
}

// The collector is killed at any batch, and that and the rest of its scrape are lost or held up. A run may begin with a spool.
func FuzzAForgetfulCollectorLeavesNoCleanAnswerShort(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		s, every := newScene(t, `sum(x)`), 5*(1+rng.IntN(3))
		s.senders["b"] = &sender{series: "y{instance='b'} 1", every: 5}
		c := &forgetfulCollector{scene: s, rng: rng, witness: []string{"up", "z"}[seed%2], divides: seed%4 < 2}
		pods, had, held, firstSaved := []int{0, 1, 2}, map[int][]int{}, map[int][]batch.Batch{}, map[string]int64{}
		send := func(b *batch.Batch) {
			if s.Send(b).Outcome == batch.Saved {
				names, _ := b.Samples.SeriesList.Decode()
				for i, l := range names {
					firstSaved[l.Get("pod")] = min(cmp.Or(firstSaved[l.Get("pod")], batch.Forever), b.Samples.Times[i])
				}
			}
		}
		const calm, end = 300, 450
		starts, seals := 5, 5
		for at := 5; at <= end; at += 5 {
			s.until(at)
			if at < calm && at%every == 0 && rng.IntN(3) == 0 {
				pods = append(slices.Delete(slices.Clone(pods), 1+at%2, 2+at%2), at)
			}
			if at == starts {
				c.stream, c.seq, c.seal, c.known = max(1, c.stream+batch.Stream(rng.IntN(2))), 0, at-5, nil
				c.epoch = s.Send(&batch.Batch{Producer: "a", Kind: batch.Open, Stream: c.stream, Seq: uint64(at)}).Epoch
			}
			c.spools = at < seals
			for i := range held[at] {
				send(&held[at][i])
			}
			if at%every == 0 {
				had[at] = pods
			}
			if at < starts {
				continue
			}
			parts := c.cut(at, every, had[at])
			if at > 3*every && at < calm && rng.IntN(8) == 0 {
				sent, lands := rng.IntN(len(parts)), at+5+5*rng.IntN(8)
				if rng.IntN(2) == 0 {
					held[lands] = append(held[lands], parts[sent:]...)
				}
				starts = at + 5 + 5*rng.IntN(4)
				parts, seals = parts[:sent], starts+15*rng.IntN(2)
			}
			for i := range parts {
				send(&parts[i])
			}
			if rng.IntN(20) == 0 {
				s.Restart()
				s.Backfill()
			}
		}
		for at, pods := range had {
			for _, pod := range pods {
				if first := firstSaved[strconv.Itoa(pod)]; first == 0 || first > fromStart(at) || at > end-10 {
					continue
				}
				expr := fmt.Sprintf("count_over_time(%s[1s])", podSeries(pod))
				if a, err := s.Ask(expr, querytest.At(fromStart(at)), querytest.MinCoverage(0)); err != nil || a.Certificate.Producers.AbsentCount == 0 && a.Value.String() == "" {
					t.Errorf("seed %d: pod %d was there at %d, and a clean answer lacks it (%v)", seed, pod, at, err)
				}
			}
		}
		if !c.divides { // Else a series may be named for five minutes, which is a known issue.
			s.wantNamed(`sum(x)`, end-10, false)
			s.want(`sum(x)`, end-10, "3")
		}
	})
}
