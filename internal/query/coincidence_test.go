package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// In these tests the series x, which has no up, gets a stale marker at second 60, just as the target "other" begins to fail.

// A line is a sample, and the second in which it is sent.
type line struct {
	sent, at int
	text     string
}

// An exposed series has its own timestamps if it has an age.
type exposed struct {
	series  string
	age     int
	dropped bool // on the way to Vouch
}

// scrapeOther is what a Prometheus sends of that target, with honor_labels and track_timestamps_staleness. It recovers at 70.
func scrapeOther(page exposed) (all []line) {
	for at := 5; at <= 70; at += 5 {
		up := 1
		sample := line{at, at - page.age, page.series + " 1"}
		if at == 60 || at == 65 {
			up = 0
			sample = line{at, at, page.series + " stale"}
		}
		if !page.dropped && at <= 60 {
			all = append(all, sample)
		}
		const report = "up{instance='other'} %d\nscrape_samples_post_metric_relabeling{instance='other'} %[1]d"
		all = append(all, line{at, at, fmt.Sprintf(report, up)})
	}
	return all
}

// withEnding adds what a pusher sends that has samples of some age, and marks its series stale as it stops.
func withEnding(others []line, age int) (all []line) {
	for at := 5; at < 60; at += 5 {
		all = append(all, line{at, at - age, "x{instance='a'} 1"})
	}
	all = append(all, line{60, 60, "x{instance='a'} stale"})
	all = append(all, others...)
	slices.SortStableFunc(all, func(a, b line) int { return a.sent - b.sent })
	return all
}

func (s *scene) sendLines(lines []line) {
	for _, l := range lines {
		s.until(l.sent)
		s.send(&sender{}, l.at, l.text)
		s.MatchFailures()
	}
}

// To end both would leave the sums over a failing Pushgateway, or a federation, clean.
func TestAnEndingBesideAFailingTargetThatStatesMoreSeriesIsNamedLikeOneOfThose(t *testing.T) {
	for age := range 2 {
		t.Run(fmt.Sprint(age), func(t *testing.T) {
			behindIt := scrapeOther(exposed{series: "x{instance='a'}", age: age})
			unrelated := withEnding(scrapeOther(exposed{series: "y{instance='other'}", dropped: true}), age)
			if !slices.Equal(behindIt, unrelated) {
				t.Fatal("the worlds can be told apart")
			}
			s := newScene(t)
			s.sendLines(unrelated)
			s.wantNamed(`sum(x)`, 65, true)
		})
	}
}

func TestAnEndingBesideAFailingTargetThatHadOnlyItsOwnSeriesIsClean(t *testing.T) {
	for age := range 2 {
		t.Run(fmt.Sprint(age), func(t *testing.T) {
			s := newScene(t)
			s.sendLines(withEnding(scrapeOther(exposed{series: "y{instance='other'}"}), age))
			s.want(`sum(x) or vector(0)`, 65, "0")
			s.wantNamed(`sum(y)`, 65, true)
		})
	}
}

func TestAnEndingIsCleanBesideSuchAFailureThatCameInABacklog(t *testing.T) {
	for _, last := range []int{60, 70} {
		t.Run(fmt.Sprint(last), func(t *testing.T) {
			s, backlog := newScene(t), batch.Batch{Producer: "other"}
			for _, l := range withEnding(scrapeOther(exposed{series: "y{instance='other'}"}), 0) {
				if isHeld := 45 <= l.at && l.at <= last && !strings.HasPrefix(l.text, "x"); !isHeld {
					s.sendLines([]line{l})
					continue
				}
				for _, series := range querytest.Series(t, fromStart(l.at), 0, l.text) {
					backlog.Samples.Add(series.Metric, series.Floats, nil)
				}
				if l.at == last && strings.HasPrefix(l.text, "up") {
					s.until(last)
					s.Send(&backlog)
					s.MatchFailures()
				}
			}
			s.want(`sum(x) or vector(0)`, 65, "0")
			s.wantNamed(`sum(y)`, 65, true)
		})
	}
}

func TestAnEndingStaysCleanBesideSuchAFailureAfterARestart(t *testing.T) {
	s := newScene(t)
	s.sendLines(withEnding(scrapeOther(exposed{series: "y{instance='other'}"}), 0))
	s.Restart()
	s.until(72)
	s.MatchFailures()
	s.want(`sum(x) or vector(0)`, 65, "0")
}
