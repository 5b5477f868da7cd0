package query_test

import (
	"testing"

	"vouch/internal/wire/batch"
)

func TestALateRetirementDoesNotEndAProducerThatHasComeBack(t *testing.T) {
	s := newScene(t)
	scrapeUntil := func(end int) {
		s.senders["host"] = &sender{series: keptSeries, every: 5}
		s.until(end)
		delete(s.senders, "host")
	}
	retire := func(asked int) batch.Outcome {
		return s.Send(&batch.Batch{Producer: "a", Kind: batch.Retire, Seal: fromStart(asked)}).Outcome
	}
	scrapeUntil(50)
	s.until(100)
	if got := retire(100); got != batch.Saved {
		t.Fatalf("the second try has the outcome %v", got)
	}
	scrapeUntil(150)
	if got := retire(90); got == batch.Saved {
		t.Error("the first try took effect a minute late")
	}
	s.until(200)
	s.wantNamed(`sum(x)`, 195, true)
}
