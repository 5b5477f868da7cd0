package worlds

import (
	"testing"
)

func TestABacklogFillsItsHoleAndChangesNoCleanAnswer(t *testing.T) {
	for cause, name := range map[string]string{
		"a silent lane's series had ended by another's word": "replica:do,lag=25 replica:rl,phase=7",
		"a filled value outlasts its hole":                   "replica:ef replica:eo,phase=7,lag=25 wide=1 count=1",
		"a deletion has left the up":                         "replica:oe,lag=25 replica:lr,phase=7 delete=85 upto=200",
		"a failed up stands for a longer interval":           "replica:of,then=20 replica:oo,phase=7,then=5,lag=25",
		"a newcomer's interval is a rival's":                 "replica:do,every=30 replica:fr,every=10,phase=3,joins=1",
		"the second sender begins with a backlog":            "replica:ffdo,joins=1,lag=25 replica:fffd,phase=3,joins=1 count=1",
		"a piece comes before its page":                      "replica:oed,every=60 replica:ddo,every=60,phase=20,lag=25 wide=2 count=1 spread=5",
		"a made-up marker is in a late piece's place":        "replica:foo,every=60,lag=25 replica:ddd,every=60,phase=5,lag=25 wide=2 count=1 spread=5",
		"a piece passes for another pair's series":           "replica:euo,lag=25 replica:dee,phase=3 noup=1 wide=2 spread=5",
		"a scrape fails with no series left":                 "replica:ef replica:do,phase=3,lag=25 wide=1 count=1",
		"a marker has the backlog's millisecond":             "replica:uor replica:duo,phase=0,lag=25 noup=1 wide=2",
		"a restore has named the backlog's time":             "replica:fd replica:ol,phase=3,lag=25 backup=75 restore=95",
		"the owner's next scrape has failed":                 "replica:fo,uplag=-4 replica:of,phase=3 via=1 count=1",
		"a cut has left out a failed scrape":                 "replica:gl,lag=25 replica:fr,phase=3",
		"its own later pieces are still to come":             "replica:oooooooo,every=6,stall=15,later=0,lag=30 replica:oooooooo,every=6,phase=0,stall=25,later=10,joins=1,lag=8 counter=1 wide=4 spread=5",
		"a new label comes with a backlog":                   "replica:lf,lag=25 replica:do,phase=3 replica:rl,phase=7,joins=1",
		"a dated series is on its way as the hold is passed": "replica:odoo,lag=25 replica:oooo,phase=3,lag=25 dated=1 wide=3 counter=1 spread=5",
		"an import is relabelled in its last scrape":         "import:ldr,lag=0 replica:rll,phase=7,every=5",
		"an import has failed beside a live sender":          "import:ffo,phase=5 replica:ddo,phase=3,joins=1 replica:fdo,phase=7,joins=1 counter=1",
		"a filled value ends at a scrape that is in pieces":  "replica:oodo,joins=1,lag=25 replica:fdfo,phase=7,joins=1 count=1 wide=3 spread=5",
		"a failure's markers have ended one series of two":   "replica:fdoddd replica:ofoooo,phase=3 wide=2 count=1 spread=5 pause=25 cycle=100",
		"the target has a twin":                              "replica:ld,lag=25 replica:do,phase=3 replica:rl,phase=7,joins=1",
	} {
		_, _, failures := judgeStrictly(t, name)
		for _, f := range failures {
			if f.Kind[0] != 'C' {
				t.Errorf("%s, in %s: %s: %s", cause, name, f.Kind, f.Detail)
			}
		}
	}
}
