package worlds

import (
	"fmt"
	"slices"
	"testing"

	"vouch/tools/worlds/check"
	"vouch/tools/worlds/world"
)

// firstFailure returns nil for a world in which every answer is right.
func firstFailure(t *testing.T, name string) error {
	if _, _, failures := judge(t, name); len(failures) > 0 {
		return fmt.Errorf("%s: %s: %s", name, failures[0].Kind, failures[0].Detail)
	}
	return nil
}

func TestAPairThatStallsWithinAScrapeLosesNoSample(t *testing.T) {
	if err := firstFailure(t, "replica:oooooooo,every=6,stall=15,later=20 replica:oooooooo,every=6,stall=9,later=20 counter=1 wide=4 spread=5"); err != nil {
		t.Error(err)
	}
}

func TestAPairThatDiffersAndFaltersShowsOneView(t *testing.T) {
	for _, name := range []string{
		"replica:do replica:gg,phase=3",
		"replica:oo replica:lr,phase=7,joins=1",
		"replica:or replica:lr,phase=3",
		"replica:or,uplag=-4 replica:lr,phase=3,uplag=-4",
		"replica:fo,lag=25 replica:or,phase=3",
		"replica:do,lag=25 replica:oe,phase=3",
		"replica:uo,lag=25 replica:oe,phase=7,lag=25",
		"replica:rr replica:dd,phase=3 beside=3",
		"replica:oe replica:ll,phase=3 wide=4 spread=1 count=1",
		"replica:orr replica:lrr,phase=3 via=1 count=1",
		"replica:gog replica:gfo,phase=0",
		"replica:gro,uplag=-4 replica:ldo,phase=7,lag=25",
		"replica:rll,uplag=-4 replica:lrg,phase=7,lag=25",
		"replica:llr,lag=25 replica:lol,phase=3",
		"replica:or,uplag=4 replica:de,phase=3 count=1",
		"replica:ro,lag=25 replica:eo,phase=3 count=1",
		"replica:fr replica:or,phase=7 beside=3",
		"replica:el replica:ll,phase=7 wide=4 spread=5",
		"replica:rll,uplag=4 replica:lld,phase=5",
		"replica:lgf,uplag=-4 replica:flr,phase=5,lag=25",
		"replica:ooo,lag=25 replica:ddl,phase=3",
		"replica:foo,lag=25 replica:ddl,phase=0",
		"replica:for,lag=25 replica:ddg,phase=0",
		"replica:olo,phase=3,joins=1",
		"collector:fo replica:lo,phase=3,joins=1",
		"collector:lo,lag=25 collector:lg,phase=3,joins=1",
		"import:dfr,lag=30 pusher:rll,phase=3",
		"import:frf,lag=30 replica:rll,phase=7",
		"import:dor,lag=30 replica:rll,phase=7",
	} {
		if err := firstFailure(t, name); err != nil {
			t.Error(err)
		}
	}
}

// New labels bring the scrape forward, so for a while its own Prometheus shows both. The oracle would let that pass.
func TestARelabelledTargetNeverCountsTwice(t *testing.T) {
	family := Family{Patterns: []string{
		"{pusher|replica}:{lll|llo},every={10|30|60},moves={-8|8} {|count=1}",
		"replica:lll,every=60,moves=-40 replica:{lll|oll},every=60,phase={10|45},moves=-40 {|restart=7}",
	}}
	for _, name := range family.Names() {
		_, record, failures := judge(t, name)
		twice := func(a world.Answer) bool { return len(a.Samples) > 1 && a.Caveat == "" }
		answers := slices.Concat(record.Live, record.History)
		if n := slices.IndexFunc(answers, twice); n >= 0 {
			t.Errorf("%s: %+v", name, answers[n])
		}
		if last := answers[len(answers)-1]; last.Caveat != "" || failures != nil {
			t.Errorf("%s: it ends with %+v; failures: %v", name, last, failures)
		}
	}
}

// If the standby scrapes just before the leader, the splice does name the rest of its last interval under the old labels.
func TestAPairThatRelabelsTogetherLeavesNoGap(t *testing.T) {
	family := Family{Patterns: []string{
		"replica:ll replica:ll,phase=[035] wide=[14] {|spread=5} {|count=1}",
		"replica:ol replica:ll,phase=[357] wide=[14] {|spread=5} {|count=1}",
	}}
	for _, name := range family.Names() {
		_, record, _ := judge(t, name)
		if n := slices.IndexFunc(record.History, func(a world.Answer) bool { return a.Caveat != "" }); n >= 0 {
			t.Errorf("%s: %+v", name, record.History[n])
		}
	}
}

func TestAnOldBacklogIsHeldToOneViewToo(t *testing.T) {
	enumerate(t, Family{Patterns: []string{"replica:{el|fo|gl},lag={1000|2000} replica:{el|eo},phase=3"}}.Names(), check.NamedCovered)
}

func TestAnothersEndingHidesNoValueOfAReplicaInACleanAnswer(t *testing.T) {
	enumerate(t, Family{Patterns: []string{"replica:el replica:ld,phase=[37] {|counter=1}"}}.Names(), check.NamedCovered)
}

func TestASeriesEndsForAPairThoughItsValuesWereDeleted(t *testing.T) {
	enumerate(t, Family{Patterns: []string{"{collector|replica}:do,lag=25 replica:eo,phase=3 delete=65 upto=200 {|counter=1}"}}.Names(), check.NamedCovered)
}

func TestAResetFromBeforeAReplicasStartExplainsNoLaterFall(t *testing.T) {
	enumerate(t, []string{"replica:roo,slow=8 replica:odo,phase=3,skew=-20 counter=1 reset=25"}, check.NamedCovered)
}
