package worlds

import (
	"fmt"
	"testing"
)

// Each of these worlds had a clean answer that lacked a series, or had one too many or too old.

func TestWhatIsPublishedIsHeldAgainstTheLaneThatHasTheTurn(t *testing.T) {
	wantRight(t,
		"replica:fgr replica:ogl,phase=0,lag=25",                               // A marker of the last owner has the time of the next one's value.
		"replica:frl,uplag=-4 replica:rld,phase=3,lag=25",                      // A marker was withheld for a rival, which never came.
		"replica:or pusher:rl,every=15,phase=3,lag=25",                         // A term has no up of its own, and the other lane's has other labels.
		"collector:ff,lag=25 collector:ol,phase=3,every=30",                    // The up of a failed scrape outlives its term.
		"replica:dfo replica:doo,phase=7,skew=-20 counter=1 reset=25 again=72", // Such an up is overdue.
		"replica:le,lag=25 replica:rl,phase=3 delete=85 upto=200",              // A backlog's value is followed by a deleted one.
	)
}

func TestASeamsOvertimeIsCleanOnlyIfNothingSpeaksAgainstTheLastScrape(t *testing.T) {
	wantRight(t,
		"replica:rg replica:rl,phase=3",                             // The owner has a series in a turn that is passed over.
		"replica:el replica:ee,phase=3 wide=4 spread=5",             // Likewise, under new labels.
		"replica:duo replica:eud,phase=7 noup=1 wide=2",             // The owner has ended it, and the rival may have it.
		"replica:od replica:de,phase=3 wide=4 spread=5 count=1",     // It has ended while both were down.
		"replica:dod,every=60 replica:rdo,every=60,phase=31,lag=25", // The seam is a second too wide.
		"replica:fo replica:fd,every=5,phase=3,lag=25",              // The owner's marker is long before a slower rival's turn.
		"replica:fr replica:or,phase=3 pusher:lo,phase=7,joins=1",   // The target has a twin meanwhile.
	)
}

func TestADisputeIsAsLongAsTwoLanesDiffer(t *testing.T) {
	wantRight(t,
		"replica:le replica:ll,phase=7 wide=4 spread=5 count=1",  // It began before the owner's term.
		"collector:ee replica:ol,phase=3",                        // The rival goes on with it under other labels.
		"replica:udo replica:ooe,phase=0 noup=1 wide=2 spread=5", // It begins at a turn that waits.
		"collector:ee replica:lo,phase=3",                        // The rival misses a scrape of it.
		"replica:ee replica:ol,phase=3 wide=4 spread=1",          // Its old labels have had no marker yet.
		"collector:lo,lag=25 collector:lg,phase=3,joins=1",       // It began in another target.
	)
}

func TestOnlyAGoodScrapeOrEverybodysRemovalShowsASeriesToBeGone(t *testing.T) {
	wantRight(t,
		"replica:ef,lag=25 replica:eo,phase=3,lag=25",   // The scrape that fails had no series left to lack.
		"replica:ol,moves=4 replica:ol,phase=3,moves=4", // The sender has only moved the target.
	)
	// The sender that removes the target did not have the turn. The other's backlog comes in each second in which a retry could bring it.
	for lag := 25; lag <= 31; lag++ {
		wantRight(t, fmt.Sprintf("collector:lr collector:or,phase=7,lag=%d,hangs=1", lag))
	}
}

func TestAFailuresMarkerOverrulesAnothersEnding(t *testing.T) {
	wantRight(t, "replica:ed,stall=25 replica:fo,phase=7,lag=25 wide=3 spread=5 count=1 restart=2")
}

func TestALateMarkerInDeletedTimeTakesNoLaterSampleFromItsSender(t *testing.T) {
	wantRight(t, "collector:eo replica:rl,phase=7 delete=85 upto=200")
}

func TestAnOldBacklogIsHeldAgainstWhatWasShown(t *testing.T) {
	wantRight(t,
		"replica:oo,lag=1000 replica:or,phase=7",          // Its lane had taken the other's ending for its own.
		"replica:df,lag=2000 replica:rg,phase=7",          // Likewise, while it was down.
		"replica:ll,lag=2000 replica:oe,phase=3",          // Its time had been settled.
		"replica:rr,lag=1000 replica:ed,phase=3,lag=1100", // So had the time before its marker,
		"replica:rr,lag=1000 replica:do,phase=3,lag=1100", // and that before it went down.
	)
}

func TestANewTargetInTroubleIsNamedOnceItsIntervalShows(t *testing.T) {
	wantRight(t,
		"replica:dooo,joins=1,lag=25 replica:odod,phase=7,joins=1",                         // The owner's only gap is two of the rival's steps.
		"replica:dfdo,joins=1,lag=25 replica:fodd,phase=3,joins=1 count=1 wide=3 spread=5", // So is that of its up, and its series have none.
		"replica:oofo,joins=1,lag=25 replica:fffd,phase=3,joins=1",                         // A failed scrape has lost its term, and a good one was passed over.
		"replica:fddo,joins=1,lag=25 replica:fdod,phase=3,joins=1,lag=25",                  // The up of such a one is overdue.
		"replica:fofo,joins=1 replica:oddd,phase=7,joins=1,lag=25",                         // A rival has one sample, and the owner's scrape has failed.
		"replica:oooo,joins=1,lag=25 replica:ddfd,phase=3,joins=1 count=1 wide=3 spread=5", // Each sender's first piece has other series.
		"replica:dfdo,joins=1 replica:dffo,phase=3,joins=1 wide=3 spread=5",                // The owner's first good scrape has a late piece, which a rival has had.
	)
}

func TestNoValueOfAScrapeThatWasPassedOverStandsInForALatePiece(t *testing.T) {
	wantRight(t, "replica:oooooooo,every=6,stall=25,later=10,lag=8 replica:oooooooo,every=6,phase=2,stall=25,joins=1 counter=1 wide=4 spread=5")
}

func TestALatePieceAfterARestartPartsNoTarget(t *testing.T) {
	wantRight(t, "replica:ded replica:doe,phase=3,lag=25 noup=1 wide=2 spread=5")
}

func TestACollectorThatDiesBeforeItsMarkersIsNamedThoughAnotherWentOnLonger(t *testing.T) {
	wantRight(t, "collector:rd collector:ld,phase=7,joins=1")
}

func TestWhatARivalHasIsNamedInTime(t *testing.T) {
	wantRight(t,
		"replica:oo,lag=25 replica:de,phase=3 count=1",                              // Its late scrape bears a dispute out.
		"replica:dffo,joins=1 replica:ddoo,phase=7,joins=1 count=1 wide=3 spread=5", // The seal has reached its first good scrape.
		"replica:oodo,joins=1,lag=25 replica:ddoo,phase=3,joins=1 wide=3 spread=5",  // Its backlog is from before the first term.
		"collector:lo,lag=25 collector:rl,phase=3,joins=1",                          // A twin's value stands in a seam.
		"replica:do,lag=2000 replica:rr,phase=7",                                    // Its series had lapsed on the other's word.
	)
}

func TestARivalsWordEndsASilentSendersSeriesOnlyWhileSomebodyScrapes(t *testing.T) {
	wantRight(t,
		"collector:ld,lag=25 collector:lr,phase=7,joins=1",
		"collector:od,lag=25 collector:fr,phase=7,joins=1",
	)
}

func TestNothingIsShownGoneWhileTheUpThatIsShownHasFailed(t *testing.T) {
	wantRight(t,
		"replica:doo,lag=25 replica:efo,phase=3 beside=3 both=1 count=1", // The owner had no series left.
		"collector:de replica:fo,phase=7 delete=85 upto=45",              // Its scrape is beside another's.
		"collector:de replica:fo,phase=7 delete=65 upto=200",
		"collector:de replica:fl,phase=7 delete=105 upto=45 counter=1",
		"replica:lgf,uplag=-4 replica:glr,phase=3", // It has the failure from a rival, and goes on failing under other labels.
	)
}

func TestAValueThatOutstaysItsTurnWithinOneTermIsNamed(t *testing.T) {
	wantRight(t,
		"replica:lro replica:lro,phase=3 via=1 count=1", // A removal's marker passed for a failure's.
		"replica:lro replica:lrr,phase=3 via=1 count=1",
		"replica:oo,lag=25 replica:or,phase=7 delete=85 upto=200",                          // The value has filled deleted time.
		"replica:dodo,joins=1,lag=25 replica:fdfd,phase=7,joins=1 count=1 wide=3 spread=5", // The term has grown over a turn that was passed over.
	)
}

func TestALateEndingOrARefilledValueChangesNoCleanAnswer(t *testing.T) {
	wantRight(t,
		"replica:fr,every=30 replica:or,every=10,phase=3,joins=1", // A newcomer's only scrape was beside a failed one.
		"replica:eo,lag=25 replica:el,phase=7 delete=85 upto=200", // The owner's marker is deleted.
		"replica:lo,lag=25 replica:el,phase=7 delete=85 upto=200 counter=1",
	)
}

func TestABacklogFillsANewOwnersOnlyGap(t *testing.T) {
	wantRight(t, "replica:oooo,joins=1,lag=25 replica:oddo,phase=7,joins=1")
}
