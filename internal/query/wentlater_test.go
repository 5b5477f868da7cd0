package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

// Hosts, or only their x, stop at random times. An answer names just those that went before the end of what it asks or reads.
func FuzzAHostThatWentLaterIsNotNamed(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		const hosts, steps, every = 6, 80, 15_000
		rng := rand.New(rand.NewPCG(seed, 0))
		r := querytest.New(t, 2, epoch)
		declare(r, `sum(x)`)
		last := []int64{steps}
		for len(last) < hosts {
			last = append(last, 10+rng.Int64N(steps-15))
		}
		for step := int64(1); step <= steps; step++ {
			r.Advance(every * time.Millisecond)
			for h, last := range last {
				if step <= last {
					r.Push(querytest.Series(t, r.Now(), 0, fmt.Sprintf("x{instance='h%d',job='a'} 1\nup{instance='h%[1]d',job='a'} 1", h))...)
				}
				if h%2 == 1 {
					r.Push(querytest.Series(t, r.Now(), 0, fmt.Sprintf("up{instance='h%d',job='probe',module='icmp'} 1", h))...)
				}
			}
		}
		r.Backfill()
		for range 100 {
			end, ahead := 5+rng.Int64N(steps-10), rng.Int64N(2)*4
			expr := []string{`sum(x)`, `sum(rate(x[1m]))`, `x`}[rng.IntN(3)]
			if ahead > 0 {
				expr = `sum(x offset -1m)`
			}
			g := engine.Grid{End: epoch + end*every, Step: rng.Int64N(2) * every}
			g.Start = g.End - 3*g.Step
			source := querytest.From([]certificate.Source{certificate.Auto, certificate.Exact}[rng.IntN(2)])
			a, err := r.Ask(expr, g, source, querytest.MinCoverage(0))
			if err != nil {
				t.Fatal(err)
			}
			c := a.Certificate
			for h, last := range last {
				named := slices.ContainsFunc(c.Producers.Absent, func(p certificate.Absent) bool { return p.ID == fmt.Sprint("h", h) })
				vouched := c.Watermark < certificate.Seconds(epoch+(last+1)*every)
				if lacks := last < end+ahead; named != lacks && last != end+ahead || !named && !vouched {
					t.Fatalf("%s up to step %d: h%d stopped after %d, and the certificate is %+v", expr, end, h, last, c)
				}
			}
			if c.Watermark < certificate.Seconds(g.End) || c.Producers.Required+c.Producers.AbsentCount != hosts ||
				c.Producers.Evidence.Scraped != c.Producers.Required || (c.Producers.AbsentCount == 0) != (len(a.Warnings) == 0) {
				t.Fatalf("%s up to step %d: %+v, with %q", expr, end, c, a.Warnings)
			}
			// Its cut is still that of the present.
			if now, err := r.Ask(`count(up)`, querytest.At(r.Now()), func(q *query.Request) { q.Cut = c.Cut }); err != nil {
				t.Fatalf("%v, with %+v", err, now.Certificate)
			}
		}
	})
}
