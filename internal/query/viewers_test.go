package query_test

import (
	"testing"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/sched/exact"
)

// viewedPanel returns a scene at second 400, and what refreshes a graph of five minutes that has been open for a while.
func viewedPanel(t *testing.T) (_ *scene, view func(end int) (stepsRead, retries int)) {
	s := newScene(t, `sum(x)`)
	s.senders["a"] = &sender{series: "x{instance='a'} 1", every: 5}
	view = func(end int) (int, int) {
		g := engine.Grid{Start: fromStart(end - 300), End: fromStart(end), Step: 5000}
		steps, retries, err := s.Engine.StepsRead(t.Context(), query.Request{Expr: `sum(x)`, Grid: g, Options: query.Defaults(), Encode: []byte{}})
		if err != nil {
			t.Fatal(err)
		}
		return steps, retries
	}
	for end := 360; end <= 400; end += 5 {
		s.until(end)
		s.Backfill()
		view(end)
	}
	return s, view
}

func TestAViewerWhoIsLateKeepsTheResultsCache(t *testing.T) {
	_, view := viewedPanel(t)
	if steps, _ := view(375); steps > 0 {
		t.Errorf("%d steps are read again", steps)
	}
}

func TestAViewerWhoWaitsForNewStepsKeepsTheResultsCache(t *testing.T) {
	s, view := viewedPanel(t)
	s.until(415)
	s.WhileWaiting = s.Backfill
	if steps, retries := view(415); retries == 0 || steps > 3 {
		t.Errorf("after %d retries, %d steps are read again", retries, steps)
	}
}

func TestOnlyClientsRetryLessOftenInACrowd(t *testing.T) {
	e := newScene(t).Engine
	gate, alone := e.AddGate(), e.FirstRetry(query.Request{})
	for !gate.HasCrowd() {
		gate.Arrive()
	}
	if client, rule := e.FirstRetry(query.Request{}), e.FirstRetry(query.Request{Options: query.Options{Class: exact.Alert}}); client <= alone || rule != alone {
		t.Errorf("a client retries after %v and a rule after %v, for %v without a crowd", client, rule, alone)
	}
}
