package worlds

import (
	"fmt"
	"testing"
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
	} {
		if err := firstFailure(t, name); err != nil {
			t.Error(err)
		}
	}
}
