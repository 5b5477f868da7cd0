package shard_test

import (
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
	if found := x.Select([][]*labels.Matcher{nil}, batch.Span{To: 995}, 2); len(found) != 2 || found[0].T != 995 {
		t.Errorf("it finds %v", found)
	}
}
