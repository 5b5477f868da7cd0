package query_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/engine/enginetest"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

func TestWindowsThatEndInTheFutureKeepTheirStart(t *testing.T) {
	const now, midnight = epoch + 600*minute, epoch + 780*minute
	r := querytest.New(t, 2, now)
	r.Push(querytest.Series(t, epoch, time.Minute, `x{instance="a"} 0+1x600`)...)
	f := func(expr string, at int64, want string, warned bool) {
		t.Helper()
		a, err := query.KeepingStarts(t.Context(), r.Engine, query.Request{Expr: expr, Grid: querytest.At(at), Options: query.Defaults()})
		if err != nil {
			t.Fatalf("%s: %v", expr, err)
		}
		_, got, _ := strings.Cut(a.Value.String(), "=> ")
		got, _, _ = strings.Cut(got, " @")
		if got != want || (len(a.Warnings) > 0) != warned {
			t.Errorf("%s is %q with the warnings %q, want %q", expr, got, a.Warnings, want)
		}
	}
	f(`count_over_time(x[4h])`, midnight, "60", false)
	f(`min_over_time(x[4h] @ end())`, midnight, "541", false)
	f(`min_over_time(x[4h:5m])`, midnight, "545", false)
	f(`max_over_time(count_over_time(x[10m])[4h:5m])`, midnight, "10", false)
	f(`count_over_time(x[4h] offset 1h)`, midnight, "120", false)
	f(`max_over_time(x[4h] offset 4h)`, midnight, "540", false)
	f(`x - x offset 4h`, midnight, "60", false)
	f(`count_over_time(x[5m])`, midnight, "", true)
	f(`count_over_time(x[5m:1m])`, midnight, "", true)
	f(`count_over_time(x[5m])`, now+minute, "5", false)

	f(`x - x offset 3h`, midnight, "0", false)
	f(`x - x offset 1h`, midnight, "", true)
	f(`x offset -1h - x`, midnight, "", true)
	f(`x - x offset (2h*2)`, midnight, "60", false)
	f(`count_over_time(x[2h*2])`, midnight, "60", false)
	f(`count_over_time(x[(4h)])`, midnight, "60", false)
	f(`min_over_time(x[2h*2:10m/2])`, midnight, "545", false)
	f(fmt.Sprintf(`count_over_time(x[4h] @ %d)`, midnight/1000), midnight, "60", false)
	f(`max_over_time(count_over_time(x[4h] @ end())[4h:5m])`, midnight, "60", false)
	f(`sum by ("inf") (count_over_time(x{a!="~0~"}[4h]))`, midnight, "60", false)
}

// The functions are those that do not depend on where their window ends.
func TestRandomExpressionsForTheFutureReadWhatPrometheusWould(t *testing.T) {
	const now, midnight = epoch + 600*minute, epoch + 780*minute
	r := querytest.New(t, 2, now)
	series := querytest.Series(t, epoch, time.Minute, `x{instance="a"} 0+1x600`)
	r.Push(series...)
	stock := enginetest.Stock(t)
	rng := rand.New(rand.NewPCG(1, 0))
	pick := func(of ...string) string { return of[rng.IntN(len(of))] }
	duration := func() string {
		return fmt.Sprintf(pick("%dm", "(%dm)", "(%dm*2)", "(%dm+range())"), 30*(1+rng.IntN(9)))
	}
	term := func() string {
		at := pick("", "", " @ end()", " @ start()", fmt.Sprint(" @ ", midnight/1000), fmt.Sprint(" @ ", (epoch+120*minute)/1000))
		if rng.IntN(4) == 0 {
			return "sum(x offset " + duration() + at + ")"
		}
		window := pick("x["+duration()+"]", "last_over_time(x[1m])["+duration()+":10m/2]")
		return "sum(" + pick("count", "min", "max", "sum", "last") + "_over_time(" + window + pick("", " offset "+duration(), " offset -30m") + at + "))"
	}
	for range 300 {
		expr := term() + pick(" - ", " or ", " unless ") + term()
		want, _, err := stock(t.Context(), engine.Memory(series), expr, querytest.At(midnight))
		if err != nil {
			t.Fatalf("%s: %v", expr, err)
		}
		a, err := query.KeepingStarts(t.Context(), r.Engine, query.Request{Expr: expr, Grid: querytest.At(midnight), Options: query.Defaults()})
		if err != nil {
			t.Fatalf("%s: %v", expr, err)
		}
		if got, want := a.Value.(promql.Vector), want.(promql.Vector); len(got) != len(want) || len(got) > 0 && got[0].F != want[0].F {
			t.Errorf("%s is %v, want %v", expr, got, want)
		}
	}
}
