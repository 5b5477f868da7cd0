package ruler

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

func TestWhatIsWithheldFromOtherRulersIsOneAlertForEachTeamUntilItEnds(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	for range 4 {
		d.noteWithheld("", "sum(x)")
		d.noteWithheld("shop", "sum(y)")
		d.noteWithheld("shop", "sum(z)")
		d.Advance(time.Minute)
		all := d.otherRulers.alerts(d.Now(), "")
		if len(all) != 2 || all[0].Labels.Get("team")+all[1].Labels.Get("team") != "shop" || all[0].FiredAt != epoch {
			t.Fatalf("the alerts are %+v", all)
		}
	}
	d.Advance(2 * time.Minute)
	if all := d.otherRulers.alerts(d.Now(), ""); len(all) > 0 {
		t.Errorf("these outlast it: %+v", all)
	}
}

// A pod stops at second 300, with no stale markers, so its own rate is withheld.
func TestAReplacedPodBlindsNoOtherRuler(t *testing.T) {
	t.Parallel()
	for successor, want := range map[span]int{{290, 999}: 0, {}: 1} {
		d, withheld := newDesk(t, epoch), 0
		for second := int64(5); second <= 340; second += 5 {
			d.Advance(5 * time.Second)
			for pod, lives := range map[string]span{"0": {0, 300}, "1": {0, 999}, "2": {0, 999}, "new": successor} {
				if lives.has(second) {
					d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf("served{job='web',instance='%s',pod='%[1]s'} %d", pod, 10*second))...)
				}
			}
			if second >= 280 {
				ofRuler := func(r *query.Request) { r.OnWithheld = d.OnWithheld("", r.Expr) }
				withheld += must(d.Ask(`rate(served[1m])`, querytest.At(d.Now()), ofRuler)).Certificate.WithheldCount
			}
		}
		if all := d.otherRulers.alerts(d.Now(), ""); withheld == 0 || len(all) != want {
			t.Errorf("with a successor in %v, %d results were withheld, and the alerts are %v", successor, withheld, all)
		}
	}
}
