package receive

import (
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/wire/batch"
)

// The Prometheus Operator's shards differ only in their replica label, and their totals must not become one series.

var shardLabel = []byte(batch.SenderShardLabel)

// withShard labels a series that is no one host's. A host's own, raw or recorded, must join with each other, and stay the same when it moves to another shard.
func withShard(list []batch.Label, shard []byte) []batch.Label {
	has := func(name string) bool {
		return slices.ContainsFunc(list, func(l batch.Label) bool { return string(l.Name) == name })
	}
	if shard == nil || has(model.InstanceLabel) || has(batch.SenderShardLabel) {
		return list
	}
	return append(list, batch.Label{Name: shardLabel, Value: shard})
}
