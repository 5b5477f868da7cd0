package query_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// pushScraped sends a producer's part of a scrape that began shortly before a second.
func (s *scene) pushScraped(producer string, at int, lines string) {
	s.pushDated(producer, fromStart(at)-137, lines)
}

func (s *scene) pushDated(producer string, t int64, lines string) {
	s.Send(s.withLines(&batch.Batch{Producer: producer, Kind: batch.Push}, t, lines))
}

func (s *scene) withLines(b *batch.Batch, t int64, lines string) *batch.Batch {
	for _, series := range querytest.Series(s.t, t, 0, lines) {
		b.Samples.Add(series.Metric, series.Floats, nil)
	}
	return b
}

func TestATurnThatIsRelayedLateDoesNotDateARetirementBack(t *testing.T) {
	s := newScene(t)
	s.senders["b"] = &sender{series: "x{instance='b'} 1", every: 7}
	for at := 5; at <= 30; at += 5 {
		s.until(at)
		s.pushScraped("a", at, "x{instance='a'} 1")
	}
	s.until(120)
	s.Send(&batch.Batch{Producer: "a", Kind: batch.Retire})
	s.Send(&batch.Batch{Producer: "a", Kind: batch.Push, Turns: []batch.Turn{{Target: 2, At: fromStart(30) - 137, Outcome: batch.ScrapeOK, Binds: true}}})
	s.wantNamed(`sum(x)`, 90, true)
}

// The stale markers of the failed scrape have come, and its up is in a queue that has stalled.
func TestAPushgatewaysFailureIsNotCleanFromItsFirstScrapeOn(t *testing.T) {
	for _, g := range []youngGateway{{counted: true, early: 137}, {early: 137}, {counted: true}} {
		for _, g.every = range []int{2, 5, 15} {
			for _, g.scrapes = range []int{1, 2, 3, 8} {
				t.Run(fmt.Sprintf("%+v", g), g.fail)
			}
		}
		g.every, g.scrapes, g.together = 2, 1, true
		t.Run(fmt.Sprintf("%+v", g), g.fail)
	}
}

// A youngGateway is a Pushgateway that fails after some scrapes.
type youngGateway struct {
	every, scrapes int
	early          int64 // by how many milliseconds its scrapes precede a whole second
	counted        bool
	together       bool // its only value comes in the request that has the stale marker
}

func (g youngGateway) fail(t *testing.T) {
	s := newScene(t)
	up := "up{instance='pushgateway',job='p'} 1\ngo_threads{instance='pushgateway',job='p'} 1"
	if g.counted {
		up += "\nscrape_samples_post_metric_relabeling{instance='pushgateway',job='p'} 2"
	}
	s.senders["b"] = &sender{series: "x{instance='b'} 1", every: 7}
	failure := 30 + g.every*g.scrapes
	queued := &batch.Batch{Producer: "a", Kind: batch.Push}
	for at := 30; at <= failure+20; at++ {
		s.until(at)
		scraped := fromStart(at) - g.early
		if at == failure {
			s.Send(s.withLines(queued, scraped, "x{instance='a'} stale"))
		} else if at < failure && (at-30)%g.every == 0 {
			s.pushDated("pushgateway", scraped, up)
			if g.together {
				s.withLines(queued, scraped, "x{instance='a'} 1")
			} else {
				s.pushDated("a", scraped, "x{instance='a'} 1")
			}
		}
		a, err := s.Ask(`sum(x)`, querytest.At(s.Now()))
		if err == nil && a.Certificate.Producers.AbsentCount == 0 && int64(a.Certificate.Watermark*1000) >= fromStart(failure) {
			t.Fatalf("at %d s, a sum without the series is clean", at)
		}
		s.MatchFailures()
	}
}

// Timers that have nothing to do with each other share whole seconds. To bind them would merge senders that are no scrapers.
func TestAPushgatewayOnWholeSecondsWithNoCountEndsLikeAnUnrelatedPusher(t *testing.T) {
	gateway := batch.Batch{Producer: "pushgateway"}
	unrelated := []stint{
		{series: "up{instance='pushgateway'} 1", from: 5000, to: 55_000, every: 5000, as: gateway},
		{series: "go_threads{instance='pushgateway'} 1", from: 5000, to: 55_000, every: 5000, as: gateway},
		{series: "y{instance='a'} 1", from: 1000, to: 64_000, every: 7000},
		{series: "x{instance='a'} 1", from: 5000, to: 55_000, every: 5000},
		{series: "x{instance='a'} stale", from: 60_000, to: 60_000, every: 1},
	}
	stalled := func(outcome string) []stint {
		return append(slices.Clone(unrelated), stint{series: "up{instance='pushgateway'} " + outcome, from: 60_000, to: 60_000, every: 1, as: gateway, lost: turnsAfter(0)})
	}
	s := twins(t, stalled("0"), stalled("1"))
	s.MatchFailures()
	s.want(`sum(x)`, 62, "0 series")
	s.pushDated("pushgateway", fromStart(60), "up{instance='pushgateway'} 0")
	s.MatchFailures()
	s.wantNamed(`sum(x)`, 62, true)
}

// To wait for both would hold up every answer at each ending of a sender that has no up.
func TestAPushgatewayWhoseUpHasNeverComeEndsLikeASenderWithoutOne(t *testing.T) {
	other := stint{series: "y{instance='a'} 1", from: 1000, to: 70_000, every: 7000}
	values := stint{series: "x{instance='a'} 1", from: 5000, to: 55_000, every: 5000}
	marker := stint{series: "x{instance='a'} stale", from: 60_000, to: 60_000, every: 1}
	reached := stint{series: "up{instance='pushgateway'} 1", from: 5000, to: 55_000, every: 5000, lost: turnsAfter(0)}
	failed := stint{series: "up{instance='pushgateway'} 0", from: 60_000, to: 70_000, every: 5000, lost: turnsAfter(0)}
	s := twins(t, []stint{other, values, marker, reached, failed}, []stint{other, values, marker})
	s.wantNamed(`sum(x)`, 62, false)
}

func TestAJobThatReportsAndEndsAtOnceHoldsUpNoAnswer(t *testing.T) {
	s := newScene(t)
	s.senders["b"] = &sender{series: "x{instance='b'} 1", every: 1}
	s.until(30)
	b := batch.Batch{Producer: "job", Kind: batch.Push}
	for _, series := range querytest.Series(t, fromStart(30)-137, time.Millisecond, "x{instance='job'} 1 stale") {
		b.Samples.Add(series.Metric, series.Floats, nil)
	}
	s.Send(&b)
	s.until(33)
	a, err := s.Ask(`sum(count_over_time(x[1m]))`, querytest.At(s.Now()))
	if err != nil {
		t.Fatal(err)
	} else if behind := s.Now() - int64(a.Certificate.Watermark*1000); behind > 2000 {
		t.Errorf("the answer is %d ms behind", behind)
	}
}
