package sendername

import "bytes"

// The Prometheus Operator's replica label is the name of a pod, such as prometheus-main-shard-1-0, and says two things. Only the
// last number tells replicas apart. The one before it tells apart servers with different targets.

// SplitPod returns the name of a pod's Prometheus, and the number of its shard. The first shard's pods have none in their names.
// Both are nil if the name is no pod's.
func SplitPod(name []byte) (prometheus, shard []byte) {
	const digits = "0123456789"
	set, isPod := bytes.CutSuffix(bytes.TrimRight(name, digits), []byte("-"))
	if !isPod {
		return nil, nil
	}
	stem := bytes.TrimRight(set, digits)
	if prometheus, isLater := bytes.CutSuffix(stem, []byte("-shard-")); isLater && len(stem) < len(set) {
		return prometheus, set[len(stem):]
	}
	return set, nil
}

// AreOfOtherShards reports whether two stored names are those of different shards of one Prometheus. Only the goroutine that changes the book may ask.
func (k *Book) AreOfOtherShards(a, b string) bool {
	if !k.hasShards || k.names[a] == nil || k.names[b] == nil {
		return false
	}
	one, itsShard := SplitPod([]byte(k.names[a].given))
	other, othersShard := SplitPod([]byte(k.names[b].given))
	return bytes.Equal(one, other) && !bytes.Equal(itsShard, othersShard)
}
