package batch

import (
	"slices"
	"testing"
)

func TestABatchKeepsItsOriginMachineAndTurns(t *testing.T) {
	var got Batch
	for _, want := range []Batch{{Origin: 7, Machine: 9, Turns: []Turn{{1 << 63, 5000, ScrapeRemoved, true, true, false, 0, 0, 0}, {2, 1000, ScrapeFailed, false, false, false, 0, 3, 200}, {Unsaved: true, Counts: true, Samples: 700}}}, {}} {
		err := got.Decode(want.AppendTo(nil))
		if err != nil || got.Origin != want.Origin || got.Machine != want.Machine || !slices.Equal(got.Turns, want.Turns) {
			t.Errorf("%+v gives %+v (%v)", want, got, err)
		}
	}
}
