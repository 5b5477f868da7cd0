package worlds

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"vouch/tools/testkit"
	"vouch/tools/worlds/check"
	"vouch/tools/worlds/world"
)

// To wait for the slower replica's next scrape would make a host absent in every failover.
func TestAReplicaThatSlowsDownIsFailedOverLikeOneThatDied(t *testing.T) {
	const nextScrape = 100 // of the one that has slowed down
	for name, record := range wantTwinsBefore(t, nextScrape, "replica:od replica:o,phase=3", "replica:o,then=30 replica:o,phase=3") {
		if !slices.ContainsFunc(record.Published, func(s world.Sample) bool { return s.T == 83 }) {
			t.Errorf("%s: the other replica has not taken over: %v", name, record.Published)
		}
		for _, a := range record.Live {
			if a.Now < nextScrape && a.Caveat != "" {
				t.Errorf("%s: at %d, %s", name, a.Now, a.Caveat)
			}
		}
	}
}

func TestACollectorThatIsCutOffIsNotWaitedForLikeOneThatWasStopped(t *testing.T) {
	const back = 115
	const other = " collector:ee,phase=3"
	const stops, lags = "collector:dd" + other, "collector:oo,lag=45" + other
	twins := wantTwinsBefore(t, back, stops, lags)
	stopped, cutOff := twins[stops], twins[lags]
	if slices.ContainsFunc(stopped.History, func(a world.Answer) bool { return a.At > 80 && a.Caveat != "" }) {
		t.Error("a host is named since a redundant collector has stopped")
	}
	isCleanAndEmpty := func(a world.Answer) bool { return a.Metric != world.Up && a.Caveat == "" && len(a.Samples) == 0 }
	if slices.ContainsFunc(cutOff.History, isCleanAndEmpty) {
		t.Error("an answer is clean and empty after the collector is back")
	}
	if !slices.ContainsFunc(cutOff.Live, isCleanAndEmpty) {
		t.Error("while the collector is cut off, no answer is the live one's own")
	}
}

func TestALateReplicaIsWaitedForUntilAllItsQueuesAreBack(t *testing.T) {
	enumerate(t, Family{Patterns: []string{"{replica|pusher}:do,{lag=45|uplag=-25} {collector|replica}:ee,phase=3 wide=3 spread=5 count=1"}}.Names(), check.NamedCovered)
}

func TestASeriesThatOneSenderEndsIsNamedWhileTheOtherBeginsItAnew(t *testing.T) {
	wantRight(t, "replica:eo,lag=45 collector:ef,phase=7 wide=3 spread=5 count=1", "replica:oe,uplag=25 replica:ol,phase=3,every=30 wide=3 spread=5")
}

func TestAFailureBeforeARemovalIsNamedThoughBothComeInOneBacklog(t *testing.T) {
	if _, _, failures := judge(t, "pusher:ffr,held=105 wide=2 count=1 via=1"); failures != nil {
		t.Error(failures)
	}
}

func TestASeriesThatEndsInAnOutageOfABacklogIsNotNamed(t *testing.T) {
	failsOnlyAs(t, "an-ending-in-a-backlog-is-named", check.OrderMatters, "pusher:feo,held=105 wide=2 count=1")
}

func TestAPushgatewayThatReturnsIsNamedAsSoonAsItCannotBeEmpty(t *testing.T) {
	enumerate(t, Family{Patterns: []string{"pusher:rr[of],uplag={4|-4} wide=2 count=1 via=1"}}.Names(), check.NamedCovered)
}

func TestAFailingPushgatewayThatAPairHasRemovedIsNamedNoMore(t *testing.T) {
	enumerate(t, Family{Patterns: []string{"replica:{fr|ffr},lag={15|25} replica:{fr|or|ffr},phase=[37] via=1 count=1"}}.Names(), check.NamedCovered)
}

func TestAHostIsNotNamedForAReplicaThatIsFarBehind(t *testing.T) {
	enumerate(t, []string{
		"replica:fr,lag=1000 replica:oo,phase=3",
		"replica:do,lag=2000 replica:oo,phase=3,lag=1100",
		"collector:of,lag=25 replica:oo,phase=7 delete=85 upto=200 counter=1",
	})
	failsOnlyAs(t, "a-far-late-replica-names-its-host", check.NamedGone, "replica:rr,lag=1000 replica:er,phase=7")
}

func TestAnswersWaitForAReplicaWhoseUpIsFarAheadOfItsSeries(t *testing.T) {
	enumerate(t, Family{Patterns: []string{"{replica|pusher}:oo,uplag=-25 collector:{or|oro},phase=[79] wide=3 spread=5"}}.Names(), check.NamedCovered)
}

// failsOnlyAs plays a world that shows a known issue.
func failsOnlyAs(t *testing.T, entry string, kind check.Kind, name string) {
	t.Helper()
	_, _, failures := judge(t, name)
	var symptom error
	for _, f := range failures {
		symptom = errors.New(f.Detail)
		if f.Kind != kind {
			t.Error(symptom)
		}
	}
	testkit.KnownIssue(t, entry, symptom)
}

// The answer is given before the collector has left a turn out. To name it would name every host whose standby is late.
func TestAReplicasLateQueueRevisesNoAnswerBesideACollector(t *testing.T) {
	const asked, removes = 84, "replica:oo,uplag=-25 collector:or,phase=3 wide=3 spread=5"
	const keeps = "replica:oo,uplag=-25 collector:oo,phase=3 wide=3 spread=5"
	goesOn := wantTwinsBefore(t, asked+1, keeps, removes)[keeps]
	if slices.ContainsFunc(goesOn.Live, func(a world.Answer) bool { return a.Caveat != "" }) {
		t.Error("a host is named though its collector has every scrape")
	}
	wantRight(t, removes)
}

// wantTwinsBefore plays two worlds, which must send the same at the same times until then.
func wantTwinsBefore(t *testing.T, before int, one, other string) map[string]*world.Record {
	t.Helper()
	records := map[string]*world.Record{}
	var sent [][]world.Delivery
	for _, name := range []string{one, other} {
		_, record, _ := judge(t, name)
		records[name] = record
		sent = append(sent, slices.DeleteFunc(slices.Clone(record.Deliveries), func(d world.Delivery) bool { return d.Now >= before }))
	}
	if !reflect.DeepEqual(sent[0], sent[1]) {
		t.Errorf("the worlds can be told apart:\n%v\n%v", sent[0], sent[1])
	}
	return records
}

func TestATargetThatALatePairRemovesIsNotNamed(t *testing.T) {
	failsOnlyAs(t, "a-draining-standby-names-the-present", check.NamedGone, "replica:er,lag=1000 replica:or,phase=7")
}
