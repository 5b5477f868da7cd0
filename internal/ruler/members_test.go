package ruler

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

func TestEachMemberIsAbsentByItself(t *testing.T) {
	for series, want := range map[string]string{
		`cpu{host=%q} 1`:                        `{__name__="vouch_producer_absent", host="east"}`,
		`up{instance="a",job="j",cluster=%q} 1`: `{__name__="vouch_producer_absent", cluster="east", instance="a", job="j"}`,
		`up{instance="d",job="j",cluster=%q} 1`: `{__name__="vouch_producer_absent", cluster="east", instance="d", job="j"}`, // It is seen through a mirror.
	} {
		t.Run(series, func(t *testing.T) {
			t.Parallel()
			d := newDesk(t, epoch)
			for second := 10; second <= 700; second += 10 {
				d.Advance(10 * time.Second)
				for _, name := range []string{"east", "west"} {
					if name == "west" || second <= 100 || second > 600 {
						d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf(series, name))...)
					}
				}
				got, absent := must(d.Ask("vouch_producer_absent", querytest.At(d.Now()))).Value.String(), ""
				if 140 <= second && second <= 600 {
					absent = fmt.Sprintf("%s => 1 @[%d]", want, d.Now())
				}
				if got != absent {
					t.Fatalf("at %d: %q", second, got)
				}
			}
		})
	}
}
