package query_test

import (
	"errors"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

func TestATopOneWithAComputedKIsJudgedAsMaxIs(t *testing.T) {
	s := newScene(t)
	s.senders["small"] = &sender{series: `x{instance="small"} 1`, every: 5}
	s.senders["large"] = &sender{series: `x{instance="large"} 9`, every: 5}
	s.until(60)
	delete(s.senders, "large")
	s.until(120)
	if a, err := s.Ask(`topk(1, x)`, querytest.At(fromStart(100))); err != nil || values(a) != `{__name__="x", instance="large"} 9` {
		t.Errorf("with a literal k, the answer is %q (%v)", values(a), err)
	}

	a, symptom := s.Ask(`topk(scalar(vector(1)), x)`, querytest.At(fromStart(100)))
	if symptom == nil && len(a.Value.(promql.Vector)) == 0 {
		symptom = errors.New("the answer is empty")
	}
	testkit.KnownIssue(t, "a-computed-top-one-is-empty", symptom)
}
