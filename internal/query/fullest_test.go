package query_test

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query/querytest"
	"vouch/internal/storage/shard"
)

// The two rigs stand for replicas at one position, of which one has dropped a series that ended long ago.
func TestWhatAReplicaHasDroppedIsReadFromAFullerOne(t *testing.T) {
	const droppedBefore = epoch - 10*minute
	small, roomy := querytest.New(t, 1, epoch), querytest.New(t, 1, epoch)
	for _, r := range []*querytest.Rig{small, roomy} {
		r.Import(querytest.Series(t, epoch-20*minute, 0, "x{instance='a',age='old'} 1")...)
		r.Push(querytest.Series(t, epoch, 0, "x{instance='a',age='new'} 2")...)
	}
	small.Stores()[0].RaiseFloor(droppedBefore)
	asked := 0
	small.Fullest = func(index int, own shard.Reader, from int64) shard.Reader {
		if from >= droppedBefore {
			return own
		}
		asked++
		return roomy.Shards[index]
	}
	if _, err := small.Ask(`sum(x)`, querytest.At(epoch), querytest.MinCoverage(0)); err != nil || asked > 0 {
		t.Errorf("a query of the present has turned to the other %d times: %v", asked, err)
	}
	for _, expr := range []string{`sum(sum_over_time(x[1h]))`, `x[1h]`, `quantile(0, max_over_time(x[1h]))`} {
		got, err := small.Ask(expr, querytest.At(epoch), querytest.MinCoverage(0))
		if want, _ := roomy.Ask(expr, querytest.At(epoch), querytest.MinCoverage(0)); err != nil || got.Value.String() != want.Value.String() {
			t.Errorf("%s is %v, %v, and not %v", expr, got.Value, err, want.Value)
		}
	}
	old := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "age", "old")}
	samples, err := small.Engine.Samples(t.Context(), old, epoch-60*minute, epoch)
	if err != nil {
		t.Fatal(err)
	}
	q, err := samples.Querier(epoch-60*minute, epoch)
	if err != nil {
		t.Fatal(err)
	}
	defer q.Close()
	if set := q.Select(t.Context(), false, nil, old...); !set.Next() || set.At().Iterator(nil).Next() == 0 {
		t.Errorf("a remote read lacks the old sample: %v", set.Err())
	}
}
