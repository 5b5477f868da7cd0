package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func TestProbeResent(t *testing.T) {
	for seed := range uint64(1500) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			s := newScene(t)
			defer s.Close()
			by := &sender{}
			kind := seed % 4
			if kind == 1 {
				by.stream = batch.Stream(1)
			}
			val := map[int]string{}
			const backup, end = 30, 90
			lost := backup + 1 + rng.IntN(20)
			restored := lost + 1 + rng.IntN(15)
			from, to := 1, end
			if kind == 3 {
				from = 25 + rng.IntN(20)
				to = from + 3 + rng.IntN(30)
				val[to+1] = "stale"
			}
			for at := from; at <= to; at++ {
				val[at] = "1"
				if kind == 2 && rng.IntN(20) == 0 {
					val[at] = "stale"
					at += []int{1, 3, 15}[rng.IntN(3)]
				}
			}
			saved := map[int]bool{}
			var log []any
			push := func(times ...int) {
				b := &batch.Batch{Producer: "a", Stream: by.stream}
				var x = querytest.Series(t, 0, 0, "x{instance='a'} 1")[0]
				x.Floats = nil
				var sent []int
				for _, at := range times {
					if val[at] != "" {
						x.Floats = append(x.Floats, querytest.Series(t, fromStart(at), 0, "x "+val[at])[0].Floats...)
						saved[at] = true
						sent = append(sent, at)
					}
				}
				if sent != nil {
					b.Samples.Add(x.Metric, x.Floats, nil)
					s.Send(b)
					log = append(log, sent)
				}
			}
			dark := backup - rng.IntN(2)*rng.IntN(20)
			for at := 1; at <= backup; at++ {
				s.until(at)
				if at <= dark {
					push(at)
				}
			}
			s.ShardOf("a").Restored(fromStart(restored))
			s.Jump(fromStart(restored))
			log = append(log, "restored", restored)
			next := lost + 1
			back := restored + rng.IntN(15)
			for at := restored; at <= end; at++ {
				s.until(at)
				if rng.IntN(6) == 0 {
					first := next - 1 - rng.IntN(30)
					var times []int
					n, p := []int{1, 2, 20}[rng.IntN(3)], rng.Float64()
					for x := first; x < min(first+n, next); x++ {
						if kind == 1 || x == first || rng.Float64() < p {
							times = append(times, x)
						}
					}
					push(times...)
				}
				for at >= back && next <= at {
					var times []int
					for n := []int{1, 3, 30}[rng.IntN(3)]; n > 0 && next <= at; n-- {
						times = append(times, next)
						next++
					}
					push(times...)
				}
			}
			life := 0
			known := true
			for at := 1; at < end-3; at++ {
				if val[at] == "" {
					continue
				}
				if life < 3 {
					life++
					known = known && saved[at]
				} else if known && !saved[at] && val[at] == "1" {
					a, _ := s.Ask(`sum(count_over_time(x[1s]))`, querytest.At(fromStart(at)), querytest.MinCoverage(1))
					if a.Certificate.Producers.AbsentCount == 0 || a.Certificate.Refused == "" {
						m := []int{}
						for k := range end {
							if val[k] == "stale" {
								m = append(m, k)
							}
						}
						t.Fatal("kind", kind, "at", at, "named", a.Certificate.Producers.AbsentCount, "markers", m, log)
					}
				}
				if val[at] == "stale" {
					life, known = 0, true
				}
			}
		})
	}
}
