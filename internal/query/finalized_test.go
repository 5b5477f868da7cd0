package query_test

import (
	"errors"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/tools/testkit"
)

func TestAnImportFromBeforeFinalizingIsShownAfterIt(t *testing.T) {
	const first, minute = querytest.Epoch, 60_000
	r := querytest.New(t, 1, first+100*minute)
	r.Shards[0].SetFormat(format.OldestLive)
	r.Push(querytest.Series(t, first, time.Minute, `up{instance="a"} 1x100
		x{instance="a"} 1x100`)...)
	r.Delete(`{instance="a"}`, batch.Span{From: first + 30*minute - 1, To: first + 60*minute})
	corrected := querytest.Series(t, first+30*minute, time.Minute, `up{instance="a"} 1x30
		x{instance="a"} 2x30`)
	isShown := func() bool {
		r.Advance(10 * time.Second)
		answer, err := r.Ask(`x`, querytest.At(first+45*minute))
		if err != nil {
			t.Fatal(err)
		}
		return len(engine.ToMatrix(answer.Value)) == 1
	}
	r.Import(corrected...)
	r.Shards[0].RaiseFormat(format.Current)
	var symptom error
	if !isShown() {
		symptom = errors.New("the imported time is empty")
	}
	testkit.KnownIssue(t, "an-import-from-before-finalizing-stays-hidden", symptom)
	r.Import(corrected...)
	if !isShown() {
		t.Error("importing it again does not show it")
	}
}
