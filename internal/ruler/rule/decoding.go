package rule

import (
	"context"
	"fmt"

	"go.yaml.in/yaml/v3"

	"vouch/internal/sched/meter"
)

const (
	// maxKeys bounds the time for a mapping. The decoder compares each key with every other, and cannot be interrupted.
	maxKeys = 10_000
	// An item of a list, however short, becomes a group or a rule, its place and its error.
	itemBytes = 1 << 10
	// A key becomes an entry or an error, and so does each pair of equal keys.
	keyBytes = 128
)

// chargeDecoding charges the context's meter for making rules of the documents. Their aliases must be settled.
func chargeDecoding(ctx context.Context, roots []*yaml.Node) error {
	bytes, err := decodedBytes(roots)
	if err != nil {
		return err
	}
	if bytes > meter.DefaultLimit.Bytes {
		return fmt.Errorf("%sthe file has too many rules or repeated keys; split it, or give each key once", at(roots[0]))
	}
	if err := meter.Charge(ctx, meter.Cost{Bytes: bytes}); err != nil {
		return err
	}
	meter.Of(ctx).Refund(bytes) // The request keeps the room, and its next file uses that again.
	return nil
}

func decodedBytes(nodes []*yaml.Node) (bytes int64, _ error) {
	for _, n := range nodes {
		if n.Kind == yaml.AliasNode {
			n = n.Alias
		}
		switch n.Kind {
		case yaml.SequenceNode:
			bytes += itemBytes * int64(len(n.Content))
		case yaml.MappingNode:
			if len(n.Content) > 2*maxKeys {
				return 0, fmt.Errorf("%sa mapping may have %d keys; give fewer", at(n), maxKeys)
			}
			seen := map[string]int64{}
			for i := 0; i < len(n.Content); i += 2 {
				seen[n.Content[i].Value]++
				bytes += keyBytes * seen[n.Content[i].Value]
			}
		}
		within, err := decodedBytes(n.Content)
		if err != nil {
			return 0, err
		}
		bytes += within
	}
	return bytes, nil
}
