package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

// Twelve depots have three hosts each, and two of the first depot's are dark.
func TestNoRankingShowsAGroupThatIsWithheldByItself(t *testing.T) {
	const depots = `sum by (depot) (last_over_time(load[20s]))`
	r := querytest.New(t, 1, epoch)
	for round := range 12 {
		var text strings.Builder
		for h := 2 * (round / 6); h < 36; h++ {
			fmt.Fprintf(&text, "load{instance='h%d',depot='d%d'} 10\n", h, h/3)
		}
		r.Advance(15 * time.Second)
		r.Push(querytest.Series(t, r.Now(), 0, text.String())...)
	}
	partial := func(expr string) error {
		a, err := r.Ask(expr, querytest.At(r.Now()))
		if err != nil {
			return nil
		}
		for _, v := range querytest.Flatten(a.Value) {
			if v != 30 {
				return fmt.Errorf("%s gives %v of 30", expr, v)
			}
		}
		return nil
	}
	for _, form := range []string{`%s`, `bottomk(2, %s)`} {
		if err := partial(fmt.Sprintf(form, depots)); err != nil {
			t.Error(err)
		}
	}
	for _, form := range []string{`bottomk(1, %s)`, `min(%s)`, `quantile(0, %s)`} {
		testkit.KnownIssue(t, "rankings-show-a-dark-group", partial(fmt.Sprintf(form, depots)))
	}
}
