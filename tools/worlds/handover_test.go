package worlds

import (
	"testing"

	"vouch/tools/worlds/check"
)

// wantRight allows needless caution, where a marker has been published that cannot be taken back.
func wantRight(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		_, _, failures := judge(t, name)
		for _, f := range failures {
			if f.Kind != check.NamedWhole {
				t.Errorf("%s: %s: %s", name, f.Kind, f.Detail)
			}
		}
	}
}

func TestASeriesWhoseLastUpWasLostEndsWithItsTarget(t *testing.T) {
	wantRight(t, "pusher:qrr,uplag=-4", "pusher:uqr,uplag=-4 count=1")
}

func TestAWholeScrapeAfterAGapEndsASeriesInAnyOrder(t *testing.T) {
	wantRight(t, "pusher:deo,uplag=4 count=1", "replica:reo,uplag=-4 count=1")
}

func TestAnswersWaitForTheUpOfATargetThatIsBack(t *testing.T) {
	wantRight(t, "pusher:orl,moves=4,uplag=4", "pusher:gro,moves=-4,uplag=4")
}

func TestAPushgatewayThatIsBackFailingUnderNewLabelsNamesItsSeries(t *testing.T) {
	wantRight(t, "collector:rrg via=1", "collector:drg via=1")
}

func TestAPushgatewaysScrapeCountsOnceAsItMovesFromAPrometheus(t *testing.T) {
	wantRight(t, "pusher:orr collector:oo,phase=3,joins=1 via=1 count=1", "pusher:ofr replica:oo,phase=3,joins=1 via=1 count=1")
}

func TestWhatTheNextCollectorEndsIsNamedIfTheFirstWasOnlyCutOff(t *testing.T) {
	wantRight(t,
		"collector:oo,lag=25 collector:ff,phase=3,joins=1",
		"collector:oo,lag=25 collector:er,phase=3,joins=1",
		"collector:ff,lag=25 collector:fr,phase=3,joins=1",
		"collector:dd collector:ff,phase=3,joins=1")
}

func TestATargetThatOnlyTheNextCollectorRemovesIsNamedUntilTheFirstLapses(t *testing.T) {
	const removed, lapsed = 83, 370
	for _, name := range []string{
		"collector:dd collector:or,phase=3,joins=1 tail=400",
		"collector:dd collector:or,phase=3,joins=1 tail=400 via=1",
	} {
		_, record, _ := judge(t, name)
		for _, a := range record.History {
			if a.Caveat == "" && removed <= a.At && a.At < lapsed || a.Caveat != "" && a.At > lapsed+60 {
				t.Errorf("%s: %s at %d has the caveat %q", name, a.Metric, a.At, a.Caveat)
			}
		}
	}
	wantRight(t, "collector:dd collector:oooooooooooooooor,phase=3,joins=1 tail=300")
}
