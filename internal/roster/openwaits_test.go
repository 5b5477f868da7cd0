package roster_test

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/holdup"
	"vouch/tools/testkit"
)

// The shard takes one collector's batches all along, and lists another as kept waiting. Answers wait for that one for three minutes at most.
func TestAnOverloadedShardWaitsForACollectorForThreeMinutesAtMost(t *testing.T) {
	// askAfterFourMinutes has something happen every 8 s.
	askAfterFourMinutes := func(trouble func(*querytest.Rig)) error {
		r := querytest.New(t, 1, querytest.Epoch)
		scrape := func(host string) {
			r.Collect(promql.Series{Metric: labels.FromStrings("__name__", "up", "instance", host), Floats: []promql.FPoint{{T: r.Now(), F: 1}}})
		}
		for range 5 {
			r.Advance(8 * time.Second)
			scrape("served")
			scrape("waiting")
		}
		r.Limits.HeldUp = holdup.ListOf(holdup.Sender{Producer: holdup.HashOf("waiting"), Awaited: true})
		for range 30 {
			next := r.Now() + 8000
			trouble(r)
			r.Advance(time.Duration(next-r.Now()) * time.Millisecond)
			scrape("served")
		}
		_, err := r.Ask("count(up)", querytest.At(r.Now()), querytest.MinCoverage(0))
		return err
	}
	if err := askAfterFourMinutes(func(*querytest.Rig) {}); err != nil {
		t.Fatalf("with no further trouble: %v", err)
	}
	relaysAreFull := func(r *querytest.Rig) { r.Shards[0].Tick(r.Limits, true) }
	logStalls := func(r *querytest.Rig) { r.Jump(r.Now() + 3000) }
	testkit.KnownIssue(t, "recurring-pauses-hold-the-watermark", askAfterFourMinutes(relaysAreFull))
	testkit.KnownIssue(t, "recurring-pauses-hold-the-watermark", askAfterFourMinutes(logStalls))
}
