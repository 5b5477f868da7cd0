package query_test

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/query/querytest"
)

// At the burst's rate, the hours since would hold more samples than any exact query may read.
func TestABurstThatStoppedCostsOnlyItsOwnSamples(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	for i := range 50 {
		r.Push(querytest.Series(t, epoch-20*60*minute, time.Millisecond, fmt.Sprintf(`x{instance="h%d"} 1x9`, i))...)
	}
	a, err := question{r, `sum(count_over_time(x[1d]))`, epoch, []querytest.Option{querytest.MinCoverage(0)}}.ask(certificate.Exact)
	if err != nil || values(a) != "{} 500" {
		t.Errorf("got %q, %v; want 500", values(a), err)
	}
}
