package query_test

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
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
					spooled.MarkPartial()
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

// The collector's last request is held up in the network, and has the only sample of a new series. The next run has lost its folder.
func TestASeriesThatOnlyADelayedRequestHasIsEnded(t *testing.T) {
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
	a, err := s.Ask(`sum(x)`, querytest.At(s.Now()))
	if err != nil {
		t.Fatal(err)
	} else if a.Certificate.Producers.AbsentCount > 0 {
		err = fmt.Errorf("%v names a healthy host", a.Value)
	} else {
		s.want(`sum(x)`, 200, "1")
	}
	testkit.KnownIssue(t, "a-series-in-a-delayed-request", err)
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
