package publish_test

import (
	"fmt"
	"slices"
	"testing"

	"vouch/internal/roster/publish"
)

// The standby is cut off from early on, and sends its backlog only once the leader's turns of that time are nobody's.
func TestALateStandbyFillsOnlyTheHolesOfSettledTime(t *testing.T) {
	const cutAt, holeFrom, holeTo = 8 * interval, 14 * interval, 19 * interval
	for settler, phases := range map[string][]int64{"an upgrade": {1, 3, 5, 7, 9}, "many holes": {5}} {
		for _, hole := range []string{"failed", "unsent"} {
			for _, phase := range phases {
				t.Run(fmt.Sprint(settler, ", ", hole, ", ", phase), func(t *testing.T) {
					p, back := newProducer(named("up"), named("g")), int64(30*interval)
					if settler == "many holes" {
						back = 270 * interval
					}
					var early, late []message
					for at := int64(0); at < back+3*interval; at += interval {
						scrape := func(lane publish.Lane, t, arrives int64, up float64, values ...float64) {
							list := &early
							if arrives >= back-2*interval {
								list = &late
							}
							for i, v := range append([]float64{up}, values...) {
								*list = append(*list, message{arrives, lane, int32(i), publish.Sample{T: t, F: v}})
							}
						}
						inHole, isMissed := holeFrom <= at && at < holeTo, at > 30*interval && at < 260*interval && at/interval%3 == 0
						switch {
						case inHole && hole == "failed" && at == holeFrom:
							scrape(0, at, at, 0, stale)
						case inHole && hole == "failed":
							scrape(0, at, at, 0)
						case !inHole && !isMissed:
							scrape(0, at, at, 1, 1)
						}
						t := at + phase*second
						if at < cutAt {
							scrape(1, t, t, 1, 2)
						} else {
							scrape(1, t, max(t, back), 1, 2)
						}
					}
					p.older = settler == "an upgrade"
					p.play(early)
					p.older = false
					p.play(late)

					times := slices.DeleteFunc(publish.TimesOf(p.values(1)), func(t int64) bool { return t < cutAt || t > 27*interval })
					for n := 1; n < len(times); n++ {
						gap, isInHole := times[n]-times[n-1], times[n] > holeFrom-interval && times[n-1] < holeTo
						if gap > 2*interval || (gap != interval && !isInHole) {
							t.Fatalf("g is shown for %v", times)
						} else if isStep := gap <= interval*152/100; isStep != p.isClean(1, times[n]-1) {
							t.Errorf("g is shown for %v, and %v is named", times, p.named()[:min(3, len(p.named()))])
						}
					}
					if p.changes > 0 {
						t.Errorf("%d values were published for clean answers: %v", p.changes, times)
					}
				})
			}
		}
	}
}
