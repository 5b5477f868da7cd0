package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

// Twelve depots have three hosts each, and a thirteenth has one. That one is dark, and so are two of the first depot's.
func TestNoRankingShowsAGroupThatIsWithheldByItself(t *testing.T) {
	const depots = `sum by (depot) (last_over_time(load[20s]))`
	r := querytest.New(t, 1, epoch)
	for round := range 12 {
		var text strings.Builder
		for h := 2 * (round / 6); h < 37-round/6; h++ {
			fmt.Fprintf(&text, "load{instance='h%d',depot='d%d',half='%d'} 10\nlast{instance='h%[1]d',depot='d%[2]d'} %[1]d\n", h, h/3, h/18)
		}
		r.Advance(15 * time.Second)
		r.Push(querytest.Series(t, r.Now(), 0, text.String())...)
	}
	for form, want := range map[string][]float64{
		`bottomk(2, D)`:                    {30},
		`bottomk(1, D)`:                    nil,
		`bottomk(scalar(vector(1)), D)`:    nil,
		`sort(bottomk(1, D))`:              nil,
		`scalar(bottomk(1, D))`:            nil,
		`sum(bottomk(2, D))`:               nil,
		`topk(1, D < 20)`:                  nil,
		`min(D)`:                           nil,
		`min(D) or vector(0)`:              nil,
		`max(-D)`:                          nil,
		`avg(min(D))`:                      nil,
		`min_over_time(min(D)[30s:15s])`:   nil,
		`min(min_over_time(D[30s:15s]))`:   nil,
		`quantile(0, D)`:                   nil,
		`quantile(0.05, D)`:                nil,
		`quantile(scalar(vector(0)), D)`:   nil,
		`min by (half) (H)`:                {30},
		`min(min by (half) (H))`:           nil,
		`max(min by (half) (H))`:           {30},
		`topk(1, D)`:                       {30},
		`scalar(topk(1, D))`:               {30},
		`sum(topk(2, D))`:                  {60},
		`max(D)`:                           {30},
		`quantile(0.5, D)`:                 {30},
		`quantile(scalar(vector(0.5)), D)`: {30},
		`min(D * 0)`:                       {0},  // Sound depots have that value too.
		`min(last)`:                        {0},  // One host's value is no total,
		`min(sum by (instance) (last))`:    {0},  // however it is written.
		`max(max by (depot) (last))`:       {36}, // Nor is that of a depot with one host.
		`topk(1, max by (depot) (last))`:   {36},
		`min(sum by (depot) (last_over_time(load[20s] offset 2m)))`: {10},
	} {
		expr := strings.NewReplacer("D", depots, "H", strings.Replace(depots, "depot", "depot, half", 1)).Replace(form)
		var got []float64
		if a, err := r.Ask(expr, querytest.At(r.Now())); err == nil {
			for _, v := range querytest.Flatten(a.Value) {
				got = append(got, v)
			}
		} else if a.Certificate.Refused != "incomplete" {
			t.Errorf("%s: %v", form, err)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s gives %v, and not %v", form, got, want)
		}
	}
}

// Twenty depots have ten hosts each. Two hosts of the one with the lowest values are dark.
func TestAPickAmongSketchesNeedsNoRawSamples(t *testing.T) {
	const depots = `quantile by (depot) (0.9, load)`
	r := querytest.New(t, 1, epoch)
	var queries []plan.Query
	for _, pick := range []string{`max(`, `min(`} {
		queries = append(queries, plan.Query{Expr: pick + depots + `)`, Step: plan.BaseStep, Range: plan.BaseStep})
	}
	r.Declare(queries...)
	for round := range 12 {
		var text strings.Builder
		for h := 2 * (round / 6); h < 200; h++ {
			fmt.Fprintf(&text, "load{instance='h%d',depot='d%d'} %d\n", h, h/10, 100+h)
		}
		r.Advance(15 * time.Second)
		r.Push(querytest.Series(t, r.Now(), 0, text.String())...)
	}
	r.Answered = func(req *query.Request, a *query.Answer) {
		if a.Certificate.Source == certificate.Exact {
			t.Errorf("%s was evaluated from raw samples", req.Expr)
		}
	}
	for _, source := range []certificate.Source{certificate.Summary, certificate.Auto} {
		for _, q := range queries {
			a, err := r.Ask(q.Expr, querytest.At(r.Now()), querytest.From(source))
			c := a.Certificate
			if strings.HasPrefix(q.Expr, "min") {
				if c.Refused != "incomplete" {
					t.Errorf("%s from %s is %v: %v", q.Expr, source, a.Value, err)
				}
			} else if err != nil || c.Source != certificate.Summary || c.Producers.AbsentCount != 2 || len(querytest.Flatten(a.Value)) != 1 {
				t.Errorf("%s from %s is %v: %v, %+v", q.Expr, source, a.Value, err, c)
			}
		}
	}
}
