package query_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// A backlogWorld is a target whose scraper cannot send for a while, and then drains its queues in any order.
type backlogWorld struct {
	every, jitter int64
	exported      bool // by OTLP, with a target_info in each scrape
	behind        bool // its series have another instance than its up, as a Pushgateway's do
	cut           int  // the first turn that has to wait
	born          int  // the first turn that has the series x
	trouble       string
	from, to      int // the turns that it lasts for
}

// The backlog drains at the first of these turns, and the world ends at the second.
const backlogDrains, backlogEnds = 50, 58

// scrape returns the values of a turn, by series.
func (w backlogWorld) scrape(turn int) map[string]string {
	owner := "{instance='a',job='j'}"
	if w.behind {
		owner = "{instance='b',job='pushed'}"
	}
	troubled := w.from <= turn && turn < w.to
	if troubled && w.trouble == "freeze" {
		return nil
	}
	values := map[string]string{"up{instance='a',job='j'}": "1", "scrape_duration_seconds{instance='a',job='j'}": "1"}
	if troubled && w.trouble == "failure" {
		values["up{instance='a',job='j'}"] = "0"
	}
	count := 0
	for name, gone := range map[string]bool{"x": troubled && w.trouble != "none", "y": troubled && w.trouble == "failure"} {
		switch {
		case name == "x" && turn < w.born, gone && turn > w.from:
			continue
		case gone:
			values[name+owner] = "stale"
		default:
			values[name+owner] = "1"
			count++
		}
		if w.exported {
			values["target_info"+owner] = "1"
		}
	}
	values["scrape_samples_post_metric_relabeling{instance='a',job='j'}"] = fmt.Sprint(count)
	return values
}

// play returns the time of each turn.
func (w backlogWorld) play(s *scene, rng *rand.Rand) (times []int64) {
	sent := make([]int, 1) // by queue, the turns that it has sent
	if !w.exported {
		sent = make([]int, 1+rng.IntN(4))
	}
	queueOf := map[string]int{}
	send := func(queue, until int) {
		batches := map[string]*batch.Batch{}
		for ; sent[queue] < until; sent[queue]++ {
			values := w.scrape(sent[queue])
			for _, name := range slices.Sorted(maps.Keys(values)) {
				if _, known := queueOf[name]; !known {
					queueOf[name] = rng.IntN(len(sent))
				}
				series := querytest.Series(s.t, times[sent[queue]], 0, name+" "+values[name])[0]
				id := series.Metric.Get("instance")
				if queueOf[name] == queue {
					b := &batch.Batch{Producer: id}
					b.Samples.Add(series.Metric, series.Floats, nil)
					if batches[id] != nil {
						b.Samples = batch.Join(&batches[id].Samples, &b.Samples)
					}
					batches[id] = b
				}
			}
		}
		for _, id := range slices.Sorted(maps.Keys(batches)) {
			if w.exported {
				batches[id].Stream = 7
			}
			if v := s.Send(batches[id]); v.Outcome != batch.Saved || v.Refused > 0 {
				s.t.Fatalf("%+v: the verdict is %+v", w, v)
			}
		}
		s.MatchFailures()
	}
	for turn := range backlogEnds {
		times = append(times, epoch+437+int64(turn+1)*w.every+rng.Int64N(w.jitter+1))
		s.Advance(time.Duration(max(times[turn]+100-s.Now(), 0)) * time.Millisecond)
		for (turn < w.cut || turn >= backlogDrains) && slices.Min(sent) <= turn {
			queue := rng.IntN(len(sent))
			send(queue, min(sent[queue]+1+rng.IntN(40), turn+1))
		}
	}
	return times
}

func FuzzABacklogIsNamedForJustWhatItLacks(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 7))
		w := backlogWorld{every: []int64{5000, 15_000, 30_000}[rng.IntN(3)], jitter: []int64{0, 20, 45}[rng.IntN(3)],
			exported: rng.IntN(3) == 0, behind: rng.IntN(2) == 0, cut: 10 * rng.IntN(2), born: 10 * rng.IntN(2),
			trouble: []string{"none", "ending", "failure", "freeze"}[rng.IntN(4)], from: 14 + rng.IntN(20)}
		w.to = w.from + 1 + rng.IntN(8)
		s := newScene(t)
		times := w.play(s, rng)
		for turn := w.born; turn < backlogEnds-1; turn++ {
			lacks := w.from <= turn && turn < w.to && (w.trouble == "failure" || w.trouble == "freeze")
			a, err := s.Ask(`sum(x)`, querytest.At(times[turn]+w.every/2), querytest.MinCoverage(0))
			if named := a.Certificate.Producers.Absent; err != nil || (len(named) > 0) != lacks {
				t.Fatalf("%+v: the answer for turn %d names %v (%v)", w, turn, named, err)
			}
		}
	})
}
