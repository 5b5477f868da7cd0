package shard_test

import (
	"context"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

func TestOnlyTheNewestExemplarsAreKept(t *testing.T) {
	e := batch.Exemplar{Series: labels.FromStrings("a", "b")}
	x := shard.Exemplars{Limit: 10 * e.Bytes()}
	for e.T = range 1000 {
		x.Add(e)
	}
	if all := x.All(); len(all) != 10 || all[0].T != 990 {
		t.Errorf("it keeps %v", all)
	}
	if found, _ := x.Select(t.Context(), [][]*labels.Matcher{nil}, batch.Span{To: 995}, 2); len(found) != 2 || found[0].T != 995 {
		t.Errorf("it finds %v", found)
	}
}

func TestASearchOfExemplarsEndsWithItsRequest(t *testing.T) {
	x := shard.Exemplars{Limit: 1 << 20}
	for range 100 {
		x.Add(batch.Exemplar{Series: labels.FromStrings("a", "b"), T: 1})
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	slow := []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "a", "(.*b){1,100}")}
	if found, err := x.Select(ctx, [][]*labels.Matcher{slow}, batch.Span{To: 1}, 100); err == nil || len(found) > 10 {
		t.Errorf("it has gone through %d: %v", len(found), err)
	}
}
