package whatif_test

import (
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif"
	"vouch/internal/ruler/whatif/whatiftest"
)

func TestAPodWhoseFirstSampleArrivesAfterALaterPodsIsPairedAtOnce(t *testing.T) {
	r := querytest.New(t, 2, querytest.Epoch)
	e := whatif.New(r.Engine)
	push := func(ago int64, text string) { r.Push(querytest.Series(t, r.Now()-ago, 0, text)...) }
	pairedAfterAReading := func() bool {
		if _, err := whatiftest.Ask(t, e, reading.Gone, `sum(x)`, querytest.At(r.Now())); err != nil {
			t.Fatal(err)
		}
		return e.Replacements(r.Readers())["old"].By != nil
	}
	for turn := range 30 {
		r.Advance(5 * time.Second)
		push(0, `x{instance="steady",job="web"} 1`)
		if turn < 24 {
			push(0, `x{instance="old",job="web"} 1`)
		}
	}
	push(0, `x{instance="later",job="db"} 1`)
	if pairedAfterAReading() {
		t.Fatal("a pod of another job has replaced it")
	}
	push(500, `x{instance="new",job="web"} 1`)
	if !pairedAfterAReading() {
		t.Error("the reading has both the old pod and its successor")
	}
}
