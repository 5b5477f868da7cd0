package worlds

import (
	"testing"

	"vouch/tools/worlds/check"
)

func TestAnImportMeetsATroubledLiveSender(t *testing.T) {
	enumerate(t, []string{
		"import:rdo,lag=0 replica:foo,phase=3,joins=1", // The first live scrape has failed.
		"import:ooo,lag=30 pusher:fol,phase=3,joins=1",
		"import:ddf,lag=0 replica:odo,phase=7,joins=1", // The live sender's first gap is no interval.
		"import:foo,lag=0 replica:flo,phase=3,joins=1", // It has begun under other labels.
		"import:dfo,lag=0 replica:flo,phase=7,joins=1",
		"import:flr,lag=0 pusher:olo,phase=3,joins=1",
		"import:flr,lag=30 replica:rfo,phase=7",
		"import:oor,lag=0 replica:fdo,phase=7,joins=1",
		"import:olr,lag=30 collector:dfl,phase=7", // The import's marker belongs to its own time.
	}, check.NamedCovered)
}

func TestADatedSeriesChangesHands(t *testing.T) {
	const dated = " dated=1 wide=3 counter=1"
	enumerate(t, []string{
		"replica:ofdd,uplag=4 replica:ofoo,phase=7,lag=25" + dated, // A sample is dated back into the other's term.
		"replica:oudo replica:fdoo,phase=3 spread=5" + dated,
		"replica:oddd replica:ufdo,phase=3,lag=25" + dated, // The new owner's lane has lost its count.
		"replica:oofd,lag=25 replica:fodo,phase=7,lag=25 spread=5" + dated,
		"replica:dudo,uplag=4 replica:uodo,phase=7,lag=25 spread=5" + dated,
		"replica:fudd replica:ddoo,phase=3,lag=25" + dated, // The former owner's cover is a guess.
	}, check.NamedCovered)
}
