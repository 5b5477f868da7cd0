package query_test

import (
	"strings"
	"testing"
	"time"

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
}
