package worlds

import (
	"reflect"
	"slices"
	"testing"

	"vouch/tools/worlds/check"
	"vouch/tools/worlds/world"
)

// wantRight allows needless caution, where a marker has been published that cannot be taken back.
func wantRight(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		_, _, failures := judge(t, name)
		for _, f := range failures {
			if f.Kind != check.NamedWhole && f.Kind != check.NamedCovered {
				t.Errorf("%s: %s: %s", name, f.Kind, f.Detail)
			}
		}
	}
}

func TestASeriesWhoseLastUpWasLostEndsWithItsTarget(t *testing.T) {
	wantRight(t, "pusher:qrr,uplag=-4", "pusher:uqr,uplag=-4 count=1")
}

func TestAWholeScrapeAfterAGapEndsASeriesInAnyOrder(t *testing.T) {
	wantRight(t, "pusher:deo,uplag=4 count=1", "replica:reo,uplag=-4 count=1", "pusher:lel,uplag=4 count=1")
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

func TestAFailedReplicasLastValueStandsForNoLongerThanAnyOther(t *testing.T) {
	wantRight(t, "replica:oro,lag=25 replica:rof,phase=3,lag=25")
}

func TestAQuickReplicasLastValueStandsOnlyUntilTheSlowOnesNextScrape(t *testing.T) {
	wantRight(t, "replica:ood,every=30,then=5 replica:o,every=30,phase=26,then=5,lag=25",
		"replica:ood,every=30,then=5 replica:o,every=30,phase=26,then=10,keeps=1,lag=25")
}

func TestAFailureWithoutMarkersIsNamedUntilBothReplicasHaveRemovedTheTarget(t *testing.T) {
	wantRight(t, "replica:ror,uplag=-4 replica:dfr,phase=3", "replica:for,lag=25 replica:rfr,phase=3")
}

func TestAnotherTargetsSeriesStandsInForNone(t *testing.T) {
	wantRight(t, "replica:fr replica:od,phase=7 beside=3")
}

// Its first scrapes are published beside the other's, since only the relayed up shows them to be scrapes.
func TestAPrometheusWithNoReplicaLabelThatJoinsAPushgatewayIsNamedUntilItIsBound(t *testing.T) {
	family := Family{Patterns: []string{"{collector|replica}:o[or] pusher:{ooo|off|oor|for},phase=7,joins=1 via=1 count=1"}}
	for _, name := range family.Names() {
		_, record, failures := judge(t, name)
		for _, f := range failures {
			if f.Kind != check.Twice && f.Kind != check.NamedWhole && f.Kind != check.NamedCovered {
				t.Errorf("%s: %s: %s", name, f.Kind, f.Detail)
			}
		}
		times := publishedTimes(record)
		for i := 1; i < len(times); i++ {
			hasBoth := func(w world.Window) bool { return w.Clean && w.From < times[i-1] && times[i] <= w.To }
			if times[i]-times[i-1] < 5 && slices.ContainsFunc(record.Windows, hasBoth) {
				t.Errorf("%s: a clean window has the samples of %d and %d", name, times[i-1], times[i])
			}
		}
	}
}

func publishedTimes(record *world.Record) (times []int) {
	for _, s := range record.Published {
		if s.Series.Exposed() {
			times = append(times, s.T)
		}
	}
	return times
}

// The second replica has every scrape, and lowers its interval from 30 s.
// The owner's last scrape has stood for its old interval in clean answers, so the seam at which it loses the target may be that wide.
func TestAPairThatLowersItsIntervalLacksScrapesOnlyAtOneSeam(t *testing.T) {
	family := Family{Patterns: []string{"replica:{o|od|ood},every=30{|,then=5} replica:o,every=30,phase={3|14|26},then={5|10}{|,lag=25}"}}
	for _, name := range family.Names() {
		w, record, _ := judge(t, name)
		interval, lowered := w.Senders[1].Then, w.Begin()+w.Senders[1].Phase
		times, seams := publishedTimes(record), 0
		for i := 1; i < len(times); i++ {
			from, to := max(times[i-1], lowered), times[i]
			covers := func(w world.Window) bool { return w.Clean && w.From < from && to <= w.To }
			ofSlower := w.Senders[0].Then == 0 && times[i-1]%30 == 0 && to == times[i-1]+30 // That one lacks nothing.
			if 2*(to-from) > 3*interval && !ofSlower && (to > lowered+2*interval || slices.ContainsFunc(record.Windows, covers)) {
				if seams++; seams > 1 || to-times[i-1] > 45 {
					t.Errorf("%s: nothing is published between %d and %d", name, times[i-1], to)
				}
			}
		}
	}
}

// To wait for a replica that has slowed down would make a host absent in every failover, so the other's next scrape is published too.
func TestAPairThatRaisesItsIntervalGainsOnlyTheScrapesOfTwoFailovers(t *testing.T) {
	for _, then := range []string{"15", "20", "30", "60"} {
		family := Family{Patterns: []string{"replica:oooooo,then=" + then + "{|,lag=25} replica:o,phase=[37],then=" + then + "{|,lag=25}"}}
		for _, name := range family.Names() {
			w, record, _ := judge(t, name)
			own := slices.DeleteFunc(w.Turns(0), func(turn world.Turn) bool { return turn.T > w.Horizon() })
			if times := publishedTimes(record); len(times) < len(own)-1 || len(times) > len(own)+2 {
				t.Errorf("%s: %d scrapes are published as %v", name, len(own), times)
			}
		}
	}
}

// To publish the scrapes of both would double the counts of a pair whose replicas were reloaded one after the other.
func TestAPairThatLosesEveryOtherScrapeSendsWhatOneThatHasSlowedDownDoes(t *testing.T) {
	const until = 190
	var sent [][]world.Delivery
	for _, name := range []string{"replica:ouououououou replica:oouououououou,phase=3", "replica:oooooo,then=20 replica:o,phase=3,then=20,keeps=1"} {
		_, record, _ := judge(t, name)
		sent = append(sent, slices.DeleteFunc(record.Deliveries, func(d world.Delivery) bool { return d.Now >= until }))
	}
	if !reflect.DeepEqual(sent[0], sent[1]) {
		t.Errorf("the worlds can be told apart:\n%v\n%v", sent[0], sent[1])
	}
}
