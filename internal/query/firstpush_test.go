package query_test

import (
	"slices"
	"testing"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/refusal"
)

// OpenTelemetry stamps each instrument as it collects it, so one push has several timestamps.
func TestNoSeriesOfAFirstPushHasStoppedForBeingStampedEarlier(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	r.Push(slices.Concat(querytest.Series(t, epoch-5, time.Second, `early{instance="a"} 1`), querytest.Series(t, epoch-4, time.Second, `late{instance="a"} 1`))...)
	r.Advance(75 * time.Second) // Until then they may be on an interval of a minute.
	for _, expr := range []string{"early", "late"} {
		if a, err := r.Ask(expr, querytest.At(r.Now())); err == nil || a.Certificate.WithheldCount != 1 {
			t.Errorf("%s is %v, though its only producer is absent (%v)", expr, a.Value, err)
		}
	}
}

func TestHistoryIsNeverCompleteWithoutASeriesThatStopsShort(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	r.Push(querytest.Series(t, epoch-5*minute, 15*time.Second, `
		x{instance="a",s="short"} 1x15
		x{instance="a",s="long"} 2x16`)...)
	r.Declare(plan.Query{Expr: `sum(x)`, Range: time.Hour})
	last := question{r, `sum(x)`, epoch - minute, nil}
	r.Advance(time.Minute)
	last.failsOnly(t, "complete", refusal.Incomplete, "")
	question{r, `sum(x)`, epoch - minute - 15_000, nil}.passes(t, "{} 3")
	r.Push(querytest.Series(t, epoch-minute, time.Second, `x{instance="a",s="short"} 5`)...)
	last.passes(t, "{} 7")
}

func TestAPusherThatDiesInMidScrapeIsMissingFromAllItsGroups(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	r.Push(querytest.Series(t, epoch-minute, 15*time.Second, `
		x{instance="a",s="unsent"} 1x3
		x{instance="a",s="sent"} 2x4`)...)
	r.Declare(plan.Query{Expr: `sum(x{s="unsent"})`, Range: time.Hour})
	r.Advance(time.Minute)
	question{r, `sum(x{s="unsent"})`, epoch + 45_000, nil}.failsOnly(t, "complete", refusal.Incomplete, "")
}
