package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

const (
	began = 1_800_000_000_000
	step  = 15_000
)

// A move is a Prometheus's history, and a cluster that has had its samples from some time on by remote write.
type move struct {
	*querytest.Rig
	t   *testing.T
	end int64
}

// scraped reads series whose values are 15 s apart.
func scraped(t *testing.T, text string) []promql.Series {
	return querytest.Series(t, began, step*time.Millisecond, text)
}

// imported pushes the series' samples after so many steps, and imports those that some matchers select.
func imported(t *testing.T, all []promql.Series, pushedAfter int64, matchers ...*labels.Matcher) move {
	return moved(t, all, querytest.Between(all, began+pushedAfter*step, batch.Forever), matchers...)
}

func moved(t *testing.T, all, pushed []promql.Series, matchers ...*labels.Matcher) move {
	return movedInSlices(t, 0, all, pushed, matchers...)
}

// movedInSlices leaves their length to the reader if it is 0.
func movedInSlices(t *testing.T, length int64, all, pushed []promql.Series, matchers ...*labels.Matcher) move {
	return movedWatching(t, length, all, pushed, func(move, int64) {}, matchers...)
}

// movedWatching shows the cluster after each slice, with the end of that.
func movedWatching(t *testing.T, length int64, all, pushed []promql.Series, watch func(move, int64), matchers ...*labels.Matcher) move {
	p := newPrometheus(t)
	defer p.Close()
	appender, end := p.Appender(t.Context()), int64(0)
	for _, s := range all {
		for _, point := range s.Floats {
			_, err := appender.Append(0, s.Metric, point.T, point.F)
			check(t, err)
			end = max(end, point.T)
		}
		for _, point := range s.Histograms {
			_, err := appender.AppendHistogram(0, s.Metric, point.T, nil, point.H)
			check(t, err)
			end = max(end, point.T)
		}
	}
	check(t, appender.Commit())
	for _, s := range pushed {
		for _, point := range s.Floats {
			end = max(end, point.T)
		}
	}
	m := move{querytest.New(t, 1, end+1000), t, end}
	m.Push(pushed...)
	r := newReader(p, Job{To: end, Matchers: matchers}, querytest.Label)
	r.length = cmp.Or(length, r.length)
	check(t, r.each(t.Context(), began, end, func(s *slice) error {
		r.length = cmp.Or(length, r.length)
		for _, h := range s.producers {
			check(t, h.inBatches(func(encoded []byte, _ int) error {
				var b batch.Batch
				check(t, b.Decode(encoded))
				if v := m.Send(&b); v.Outcome != batch.Saved || v.Refused > 0 {
					t.Fatalf("the verdict is %+v", v)
				}
				return nil
			}))
		}
		watch(m, s.end)
		return nil
	}))
	return m
}

// expectWithheld checks which of the first steps have no sum of queue, by their numbers.
func (m move) expectWithheld(steps int64, want ...int64) {
	m.t.Helper()
	var got []int64
	for n := range steps {
		if _, err := m.Ask("sum(queue) or vector(0)", engine.Grid{Start: began + n*step + 1000, End: began + n*step + 1000}, querytest.MinCoverage(1)); err != nil {
			got = append(got, n)
		}
	}
	if !slices.Equal(got, want) {
		m.t.Errorf("the steps %v are withheld, want %v", got, want)
	}
}

// every is so many samples, each with a pause of so many steps after it.
func every(steps, samples int) string {
	return strings.Repeat("1 "+strings.Repeat("_ ", steps-1), samples)
}

func TestOnlyTheHolesOfImportedHistoryAreWithheld(t *testing.T) {
	for name, c := range map[string]struct {
		values string
		steps  int64
		want   []int64
	}{
		"a slow job":            {every(20, 12), 220, nil},
		"a slow job's hole":     {every(8, 5) + "_x8 " + every(8, 5), 80, []int64{40, 41, 42, 43, 44, 45, 46, 47}},
		"an interval is raised": {every(1, 30) + every(4, 20), 106, nil},
		"and lowered":           {every(4, 20) + every(1, 30), 106, nil},
		"scrapes are lost":      {every(1, 30) + every(2, 4) + every(1, 30), 66, []int64{31, 33, 35, 37}},
	} {
		for where, pushedAfter := range map[string]int64{"beneath one live sample": 0, "alone": 1000} {
			t.Run(name+" "+where, func(t *testing.T) {
				all := scraped(t, fmt.Sprintf("queue{instance=\"h\"} %s\nup{instance=\"h\"} %[1]s", c.values))
				if pushedAfter == 0 {
					pushedAfter = (all[0].Floats[len(all[0].Floats)-1].T-began)/step - 1
				}
				imported(t, all, pushedAfter).expectWithheld(c.steps, c.want...)
			})
		}
	}
}

// A target of 3,200 series takes more than one batch for a slice, and its queue and its up are at opposite ends.
func TestEveryPartOfABigTargetsSliceIsExplainedByItsUp(t *testing.T) {
	var text strings.Builder
	for i := range 3200 {
		fmt.Fprintf(&text, "size{instance=\"h\",i=\"%d\"} 1x19\n", i)
	}
	fillers := text.String()
	t.Run("a failure", func(t *testing.T) {
		imported(t, scraped(t, fillers+`queue{instance="h"} 1x3 stale _ _ 1x12`+"\n"+`up{instance="h"} 1x3 0 0 0 1x12`), 1000).expectWithheld(15, 4, 5, 6)
	})
	t.Run("an ending", func(t *testing.T) {
		imported(t, scraped(t, fillers+`queue{instance="h"} 1x3 stale _x12 1x2`+"\n"+`up{instance="h"} 1x19`), 16).expectWithheld(15)
	})
}

func TestAFailureIsNamedThoughItsUpIsNotImportedWithIt(t *testing.T) {
	const queue = `queue{instance="h",job="j"} 1x3 stale _ _ 1x5 stale _x3 1x4` + "\n"
	for _, pushedAfter := range []int64{18, 1000} {
		imported(t, scraped(t, queue+`up{instance="gateway",job="j"} 1x3 0 0 0 1x14`), pushedAfter).expectWithheld(20, 4, 5, 6)
	}
	onlyQueue := labels.MustNewMatcher(labels.MatchEqual, "__name__", "queue")
	imported(t, scraped(t, queue+`up{instance="h",job="j"} 1x3 0 0 0 1x14`), 1000, onlyQueue).expectWithheld(20, 4, 5, 6)
	imported(t, scraped(t, queue+`up{instance="h",job="j"} 1x3 0 0 0 1x14`), 18, onlyQueue).expectWithheld(20, 4, 5, 6)
}

// The series ends, and is back in the same slice, in the next, or after hours. Then it has a failure and a hole.
func TestHistoryBeneathLiveSamplesIsNamedAfterItsSeriesHasComeBack(t *testing.T) {
	for _, away := range []int64{2, 15, 600} {
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			all := scraped(t, fmt.Sprintf(`queue{instance="h"} 1x3 stale _x%d 1x3 stale _ _ 1x3 _ _ 1x9`+"\n"+`up{instance="h"} 1x3 1x%[1]d 1x3 0 0 0 1x3 _ _ 1x9`, away))
			back := 5 + away
			imported(t, all, back+18).expectWithheld(back+18, back+4, back+5, back+6, back+11, back+12)
		})
	}
}

// Remote write begins with the very scrape that ends the series.
func TestAnEndingAtTheStartOfPushingIsNoGap(t *testing.T) {
	m := imported(t, scraped(t, `queue{instance="h"} 1x5 stale _ _ 1x9`+"\n"+`up{instance="h"} 1x18`), 5)
	m.expectWithheld(18)
}

func TestAnImportWithoutUpEndsASeriesAtATimeForWhichUpWasPushed(t *testing.T) {
	all := scraped(t, `queue{instance="h"} 1x5 stale _x3 1x3 stale _ _ 1x9`+"\n"+`up{instance="h"} 1x13 0 0 0 1x9`)
	m := moved(t, all, slices.Concat(querytest.Between(all[:1], began+20*step, began+30*step), all[1:]), labels.MustNewMatcher(labels.MatchEqual, "__name__", "queue"))
	m.expectWithheld(25, 14, 15, 16)
}

// At 5 s, a lost scrape is too short a gap to be named whatever its length, and these are no whole number of intervals.
func TestALossIsNamedInQuickHistoryThatJitters(t *testing.T) {
	for gap, lost := range map[int64]bool{8000: false, 9400: true, 10_600: true} {
		s, at := promql.Series{Metric: labels.FromStrings("__name__", "queue", "instance", "h")}, int64(began)
		for n := range 30 {
			s.Floats = append(s.Floats, promql.FPoint{T: at, F: 1})
			at += 5000
			if n == 15 {
				at += gap - 5000
			}
		}
		m := moved(t, []promql.Series{s}, nil)
		a, err := m.Ask("sum(count_over_time(queue[2m]))", querytest.At(began+125_000))
		check(t, err)
		if named := a.Certificate.Producers.AbsentCount > 0; named != lost {
			t.Errorf("with a gap of %d ms, named is %t", gap, named)
		}
	}
}

// The live sender keeps less than the Prometheus that is imported. The series is named until the import has brought the rest of it.
func TestASeriesThatALiveSenderHasEndedIsNamedWhileAnImportMayHaveIt(t *testing.T) {
	const target = `{instance="a",job="j"} `
	live := querytest.Series(t, began+16*step+4000, step*time.Millisecond, "up"+target+"1x30\nqueue"+target+"1x5 stale")
	for history, want := range map[string]int{"1x46": 1, "1x22 stale": 0} {
		ask := func(m move) (series, named int) {
			answer, err := m.Ask("queue", querytest.At(began+28*step), querytest.MinCoverage(0))
			check(t, err)
			return len(engine.ToMatrix(answer.Value)), answer.Certificate.Producers.AbsentCount
		}
		stops := 0
		m := movedWatching(t, 20*step, scraped(t, "up"+target+"1x46\nqueue"+target+history), live, func(m move, through int64) {
			if through < began+22*step {
				stops++
				m.Advance(12 * time.Second)
				m.Restart()
				if _, named := ask(m); named == 0 {
					t.Errorf("%s: the answer is clean while the import has stopped", history)
				}
			}
		})
		if series, named := ask(m); series != want || named != 0 || stops == 0 {
			t.Errorf("%s: after %d stops there are %d series, and %d producers are named", history, stops, series, named)
		}
	}
}
