package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// A Prometheus scrapes a cAdvisor, which measures each of its containers at times of its own, and pushes all that it gets.
func TestAPushedTargetThatDatesItsSamplesIsNotNamed(t *testing.T) {
	// named counts the answers that name it, if its measurements are from some milliseconds to twice as many apart.
	named := func(t *testing.T, every int, apart int64, honorTimestamps bool) (n int) {
		s, rng := newScene(t), rand.New(rand.NewPCG(1, 1))
		var measured, next [20]int64
		for i := range next {
			next[i] = epoch - rng.Int64N(apart)
		}
		for scrape := 1; scrape <= 40; scrape++ {
			s.until(scrape * every)
			b := batch.Batch{Producer: "a", Kind: batch.Push}
			b.Samples.Add(labels.FromStrings("__name__", "up", "instance", "a", "job", "j"), []promql.FPoint{{T: s.Now(), F: 1}}, nil)
			for i := range next {
				for next[i] <= s.Now() {
					measured[i], next[i] = next[i], next[i]+apart+rng.Int64N(apart)
				}
				point := promql.FPoint{T: s.Now(), F: 1}
				if honorTimestamps {
					point.T = measured[i]
				}
				b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a", "job", "j", "id", fmt.Sprint(i)), []promql.FPoint{point}, nil)
			}
			s.Send(&b)
			if a, err := s.Ask(`sum(rate(x[5m]))`, querytest.At(s.Now()), querytest.MinCoverage(0)); err != nil {
				t.Fatal(err)
			} else if scrape > 20 && a.Certificate.Producers.AbsentCount > 0 {
				n++
			}
		}
		return n
	}
	for _, every := range []int{15, 30} {
		t.Run(fmt.Sprint(every, " s, dated by its scrapes"), func(t *testing.T) {
			if n := named(t, every, 10_000, false); n > 0 {
				t.Errorf("%d answers name it", n)
			}
		})
		t.Run(fmt.Sprint(every, " s, measured each second"), func(t *testing.T) {
			if n := named(t, every, 1000, true); n > 0 {
				t.Errorf("%d answers name it", n)
			}
		})
		t.Run(fmt.Sprint(every, " s, measured as by a kubelet"), func(t *testing.T) {
			if n := named(t, every, 10_000, true); n > 0 {
				t.Errorf("%d answers name it", n)
			}
		})
	}
}

// A Prometheus scrapes a target every 30 s. A reload moves its turn, so that one scrape comes after another time.
func TestAPushedTargetWhoseTurnMovesIsNotNamed(t *testing.T) {
	const scrape = "up{instance='a',job='j'} 1\nx{instance='a',job='j'} 1\ny{instance='a',job='j'} 1"
	for _, gap := range []int{1, 10, 20, 29, 31, 40, 45} {
		t.Run(fmt.Sprint(gap, " s"), func(t *testing.T) {
			s := newScene(t)
			for n := range 12 {
				s.pushAt(scrape, 30+30*n+(gap-30)*(n/6))
			}
			a, err := s.Ask(`sum(count_over_time(x[5m]))`, querytest.At(s.Now()), querytest.MinCoverage(0))
			if err != nil {
				t.Fatal(err)
			} else if a.Certificate.Producers.AbsentCount > 0 {
				err = fmt.Errorf("the answer names %v", a.Certificate.Producers.Absent)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
}
