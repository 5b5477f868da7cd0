package ruler

import (
	"testing"
	"time"
)

func TestWhatIsWithheldFromOtherRulersIsOneAlertForEachTeamUntilItEnds(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	for range 4 {
		d.NoteWithheld("", "sum(x)")
		d.NoteWithheld("shop", "sum(y)")
		d.NoteWithheld("shop", "sum(z)")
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
