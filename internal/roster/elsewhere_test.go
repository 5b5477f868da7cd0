package roster

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// Two targets, in two shards, fail as a series in a third ends. One server's mirror of the second has stalled.
func TestAServerWithAStalledMirrorSaysNothingOfARecovery(t *testing.T) {
	push := func(s *pushedShard, name, instance string, at int64, v float64) {
		b := batch.Batch{Producer: instance, Kind: batch.Push}
		b.Samples.Add(labels.FromStrings("__name__", name, "instance", instance), []promql.FPoint{{T: start + at, F: v}}, nil)
		s.until(start + at)
		s.admit(&b)
	}
	for story, recovers := range map[string]bool{"it has missed the failure": false, "it has missed the recovery": true} {
		t.Run(story, func(t *testing.T) {
			marked, first, second, stalled := newPushedShard(t), newPushedShard(t), newPushedShard(t), newPushedShard(t)
			tell := func(last *pushedShard) int {
				words := marked.View().RelayTurns([]*rosterview.View{marked.View(), first.View(), last.View()}, batch.Never)
				for i := range words {
					marked.admit(&words[i])
				}
				return len(words)
			}
			push(marked, "x", "a", 5000, 1)
			push(marked, "x", "a", 10_000, math.Float64frombits(value.StaleNaN))
			push(first, "up", "b", 10_000, 0)
			push(second, "up", "c", 10_000, 0)
			tell(second)
			push(first, "up", "b", 20_000, 1)
			if recovers {
				push(stalled, "up", "c", 10_000, 0)
				push(second, "up", "c", 20_000, 1)
			}
			marked.until(start + 20_000)
			second.until(start + 20_000)
			tell(second)
			if failing := marked.producers[0].Active() > 0; !failing && !recovers {
				t.Fatal("the series has ended, though a target that may be its own is failing")
			}
			if tell(stalled) > 0 {
				t.Error("it contradicts the other servers")
			}
		})
	}
}
