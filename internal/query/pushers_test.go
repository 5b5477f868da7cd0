package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

const fine, failed = "x{instance='a',code='200'} 1", "x{instance='a',code='500'} 2"

func TestASeriesWhoseTurnAnotherTakesBlanksNoTotal(t *testing.T) {
	s := newScene(t, `sum(x)`)
	s.senders["a"] = &sender{series: fine, every: 10}
	s.until(200)
	s.senders["a"].series = failed
	s.until(300)
	s.want(`sum(x)`, 295, `3; a absent {code="200"}`)
	s.want(`sum(x{code="200"})`, 295, `incomplete; a absent {code="200"}`)
	s.until(600)
	s.want(`sum(x)`, 595, `2`)
	s.until(1600)
	s.Restart()
	s.want(`sum(x)`, 295, `3; a gap {code="200"}`)
	clear(s.senders)
	s.until(1650)
	s.want(`sum(x)`, 1645, `incomplete; a absent`)
}

func TestASeriesIsEventDrivenUntilItHasKeptTwelveTurns(t *testing.T) {
	for name, c := range map[string]struct {
		turns       int
		more, wants string
	}{
		"eleven":       {11, "", "3"},
		"twelve":       {12, "", "incomplete"},
		"beside an up": {11, "\nup{instance='a'} 1", "incomplete"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.senders["a"] = &sender{series: fine + "\n" + failed + c.more, every: 10}
			s.until(10 * c.turns)
			s.senders["a"].series = fine + c.more
			s.until(200)
			a, err := s.Ask(`sum(x)`, querytest.At(fromStart(195)))
			if (err == nil) != (c.wants == "3") || a.Certificate.Producers.AbsentCount != 1 {
				t.Errorf("%v names %v (%v)", a.Value, a.Certificate.Producers.Absent, err)
			}
		})
	}
}

func TestAStartZeroIsSavedAndIsNoTurn(t *testing.T) {
	const day = 86400
	for name, send := range map[string]func(*scene){
		"with the next": func(s *scene) { s.pushEvery(3, 297, "x{instance='a',code='500'} 0 2") },
		"after it":      func(s *scene) { s.send(&sender{}, 300, failed); s.send(&sender{}, 3, "x{instance='a',code='500'} 0") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, `count(x)`)
			s.senders["a"] = &sender{series: fine, every: 10}
			s.until(300)
			send(s)
			old := &batch.Batch{Producer: "a"}
			series := querytest.Series(t, fromStart(300-2*day), 2*day*time.Second, "y{instance='a'} 0 1")[0]
			old.Samples.Add(series.Metric, series.Floats, nil)
			if v := s.Send(old); v.Refused != 1 || s.ShardOf("a").Roster().LastRefusal() != nil {
				t.Errorf("a zero of two days ago: %+v", v)
			}
			s.senders["a"].series += "\n" + failed + "\ny{instance='a'} 1"
			s.until(400)
			s.want(`count(x)`, 200, "2")
			s.want(`count_over_time(x{code="500"}[1h])`, 395, "11")
			s.want(`count_over_time(y[3d])`, 395, "10")
		})
	}
}

func TestAJobThatHasFinishedKeepsItsTotal(t *testing.T) {
	for name, c := range map[string]struct {
		exports     []int
		soon, later string
	}{
		"an early export": {[]int{10, 20, 30, 40, 43}, "3; a absent", "3"},
		"two exports":     {[]int{30, 40}, "3; a absent", "3"},
		"it has died":     {[]int{10, 20, 30, 40}, "incomplete; a absent", "incomplete; a absent"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			for _, at := range c.exports {
				s.until(at)
				s.send(&sender{stream: 7}, at, "rows{instance='a'} 3")
			}
			s.until(200)
			s.want(`sum(max_over_time(rows[1h]))`, 195, c.soon)
			s.until(400)
			s.want(`sum(max_over_time(rows[1h]))`, 395, c.later)
			if _, err := s.Ask(`sum(rows)`, querytest.At(fromStart(195))); (err == nil) != (c.later == "3") {
				t.Errorf("looking back: %v", err)
			}
		})
	}
}

func pod(name, value string) string {
	return fmt.Sprintf("up{instance=%q,pod=%[1]q,job='j'} %s\nx{instance=%[1]q,pod=%[1]q,job='j'} %s", name, value)
}

func TestANewTargetIsHeldToItsJobsInterval(t *testing.T) {
	s := newScene(t)
	s.until(30)
	b := &batch.Batch{Producer: "a", Interval: 30_000}
	for _, series := range querytest.Series(t, s.Now(), 0, pod("a", "1")) {
		b.Samples.Add(series.Metric, series.Floats, nil)
	}
	s.Send(b)
	s.until(58)
	s.want(`sum(x)`, 57, "1")
	s.until(120)
	s.wantNamed(`sum(x)`, 119, true)
}

// The pod's last scrape is at 120. If it is removed, its markers for 150 come at 184.
func TestAPodsMarkersAreWaitedForUnlessThatIsStale(t *testing.T) {
	for _, removed := range []bool{true, false} {
		t.Run(fmt.Sprint(removed), func(t *testing.T) {
			s := newScene(t, `sum(x)`)
			s.senders["a"] = &sender{series: pod("a", "1"), every: 30}
			s.senders["b"] = &sender{series: pod("b", "1"), every: 30}
			s.until(120)
			delete(s.senders, "a")
			for now := 121; now < 220; now++ {
				s.until(now)
				if now == 184 && removed {
					s.send(&sender{}, 150, pod("a", "stale"))
				}
				s.wantNamed(`sum(x)`, now, !removed && now > 193)
				a, err := s.Ask(`sum(x)`, querytest.At(s.Now()), func(r *query.Request) { r.MaxStaleness = 20 * time.Second })
				if err != nil || a.Certificate.Producers.AbsentCount == 0 && a.Certificate.Watermark >= certificate.Seconds(fromStart(150)) && now < 184 {
					t.Errorf("at %d, an impatient request has %+v (%v)", now, a.Certificate, err)
				}
			}
			if removed {
				s.want(`sum(x)`, 150, "1")
			}
		})
	}
}

// The exporter dates its samples ten minutes back, on the minute, and is scraped every 15 s.
func TestASeriesThatIsDatedBackLacksOnlyTheScrapesThatItMissed(t *testing.T) {
	for start := 900; start < 960; start += 7 {
		t.Run(fmt.Sprint(start), func(t *testing.T) {
			s := newScene(t)
			open := s.Send(&batch.Batch{Producer: "a", Kind: batch.Open, Stream: 1, Seq: 1})
			var seq uint64
			newest, lag := 0, 15 // Until it moves, a collector takes so old a timestamp to stand still.
			for at := start; at <= 1800; at += 15 {
				s.until(at)
				if 1400 < at && at < 1600 {
					continue
				}
				var points []promql.FPoint
				if dated := (at - 600) / 60 * 60; dated > newest {
					if newest != 0 {
						lag = at - dated
					}
					points, newest = []promql.FPoint{{T: fromStart(dated), F: 1}}, dated
				}
				seq++
				b := &batch.Batch{Producer: "a", Kind: batch.Sequenced, Stream: 1, Epoch: open.Epoch, Seq: seq, Seal: fromStart(at)}
				b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a"), points, nil)
				b.Samples.Notes = []batch.Note{{Kind: batch.Stamped, T: fromStart(at), Interval: 15_000, Lag: uint32(lag+2) * 1000}}
				s.Send(b)
				if start+90 <= at && at <= 1400 {
					s.want(`sum(x offset 11m30s)`, at, `1; a absent`)
				}
			}
			s.want(`sum(x)`, 900, `incomplete; a absent`)
		})
	}
}
