package query_test

import (
	"testing"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

func TestACutOutlastsAnExpiryInItsLookback(t *testing.T) {
	r := twoHosts(t)
	first, err := r.Ask(`sum(x)`, querytest.At(epoch))
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range r.Shards {
		s.Begin(s.Position()+1, r.Now())
		s.Expire(epoch-3*minute, epoch-3*minute)
		if err := s.Publish(); err != nil {
			t.Fatal(err)
		}
	}
	again, err := r.Ask(`sum(x)`, querytest.At(epoch), func(q *query.Request) { q.Cut = first.Certificate.Cut })
	if err == nil && values(again) != values(first) {
		t.Errorf("it was %s, and is %s", values(first), values(again))
	}
	testkit.KnownIssue(t, "the-retention-ends-some-cuts", err)
}
