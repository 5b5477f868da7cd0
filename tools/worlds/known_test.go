package worlds

import (
	"fmt"
	"slices"
	"testing"

	"vouch/tools/testkit"
	"vouch/tools/worlds/check"
	"vouch/tools/worlds/world"
)

// knownWorlds are those that the tests play, and that fail because of a known issue: by its name, with the kinds of failure that they have.
// Any other failure of theirs counts. A run with -family excuses none.
var knownWorlds = map[string]map[string][]check.Kind{
	"two-senders-in-several-troubles": {
		"collector:oo,lag=25 collector:ff,phase=3,joins=1":                                  {check.NamedWhole},
		"pusher:oo,uplag=-25 collector:or,phase=7 wide=3 spread=5":                          {check.NamedWhole},
		"replica:oo,uplag=-25 collector:or,phase=7 wide=3 spread=5":                         {check.NamedWhole},
		"replica:led,every=60,lag=70 replica:rdo,every=60,phase=20 wide=2 count=1 spread=5": {check.SlowTakeover},
		"replica:dl pusher:ro,phase=3 tail=400":                                             {check.SlowTakeover},
		"replica:ooo,lag=25 replica:ddl,phase=3":                                            {check.SlowTakeover},
		"replica:dpfddd,stall=25 replica:oooooo,phase=7,lag=25 wide=2 pause=3 cycle=15":     {check.NamedWhole},
		"replica:fffo,uplag=4 replica:oooo,phase=7,lag=25 dated=1 wide=3 counter=1 count=1": {check.NamedWhole},
		"replica:uuoo,uplag=4 replica:oooo,phase=3,lag=25 dated=1 wide=3 counter=1 count=1": {check.NamedWhole},
	},
	"an-import-under-other-labels-counts-twice": {
		"import:lfo,lag=0 collector:dll,phase=7":         {check.Mixed},
		"import:dlo,lag=0 collector:odo,phase=7,every=5": {check.Mixed},
		"import:loo,lag=0 collector:rdo,phase=3":         {check.Mixed},
		"import:lof,lag=0 pusher:dol,phase=3":            {check.Mixed},
	},
	"a-troubled-pair-takes-the-watermark-back": {
		"replica:lro,every=60,lag=25 replica:dro,every=60,phase=31,lag=25 wide=2 count=1 spread=5": {check.Held},
	},
	"a-leaders-marker-outlasts-a-backlog": {
		"replica:of replica:oo,lag=25,phase=7 noup=1": {check.NamedWhole},
	},
}

func isKnown(name string, f check.Failure) bool {
	for _, worlds := range knownWorlds {
		if slices.Contains(worlds[name], f.Kind) {
			return true
		}
	}
	return false
}

func TestTheWorldsOfKnownIssues(t *testing.T) {
	for entry, worlds := range knownWorlds {
		var symptom error
		for name := range worlds {
			_, _, failures := judgeStrictly(t, name)
			for _, f := range failures {
				if isKnown(name, f) {
					symptom = fmt.Errorf("%s: %s: %s", name, f.Kind, f.Detail)
				} else if f.Kind != check.NamedCovered {
					t.Errorf("%s: %s: %s", name, f.Kind, f.Detail)
				}
			}
		}
		testkit.KnownIssue(t, entry, symptom)
	}
}

// The oracle excuses this change in other worlds, since one sender makes it by itself.
func TestARemovalChangesNoCleanAnswer(t *testing.T) {
	for _, name := range []string{"collector:or,phase=7", "collector:lr collector:or,phase=7,lag=25,hangs=1"} {
		_, record, _ := judge(t, name)
		changes := slices.ContainsFunc(record.Live, func(a world.Answer) bool { return a.Caveat == "" && len(a.Samples) > len(a.Finally) })
		testkit.KnownIssue(t, "a-removed-target-leaves-clean-answers-afterwards", testkit.SymptomIf(changes, "%s: a clean answer has lost a series", name))
	}
}
