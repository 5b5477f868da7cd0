package receive

import (
	"bytes"
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/wire/batch"
)

// The Prometheus Operator's replica label is the name of a pod, such as prometheus-main-shard-1-0, and says two things. Only the
// last number tells replicas apart. The one before it tells apart servers with different targets, whose totals must not become one series.

var shardLabel = []byte(batch.SenderShardLabel)

// shardOfPod is nil for any other name, and for the first shard, whose pods have none in theirs.
func shardOfPod(name []byte) []byte {
	const digits = "0123456789"
	set, isPod := bytes.CutSuffix(bytes.TrimRight(name, digits), []byte("-"))
	stem := bytes.TrimRight(set, digits)
	if !isPod || len(stem) == len(set) || !bytes.HasSuffix(stem, []byte("-shard-")) {
		return nil
	}
	return set[len(stem):]
}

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
