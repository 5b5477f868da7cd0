package rule

import (
	"context"
	"fmt"

	"go.yaml.in/yaml/v3"

	"vouch/internal/sched/meter"
)

const (
	// An item of a list, however short, becomes a group or a rule, its place and its error.
	itemBytes = 1 << 10
	// A key becomes an entry or an error.
	keyBytes = 128
)

// chargeDecoding charges the context's meter for making rules of the documents. Their aliases must be settled.
func chargeDecoding(ctx context.Context, roots []*yaml.Node) error {
	bytes := decodedBytes(roots)
	if bytes > meter.DefaultLimit.Bytes {
		return fmt.Errorf("%sthe file has too many rules; split it", at(roots[0]))
	}
	if err := meter.Charge(ctx, meter.Cost{Bytes: bytes}); err != nil {
		return err
	}
	meter.Of(ctx).Refund(bytes) // The request keeps the room, and its next file uses that again.
	return nil
}

func decodedBytes(nodes []*yaml.Node) (bytes int64) {
	for _, n := range nodes {
		if n.Kind == yaml.AliasNode {
			n = n.Alias
		}
		switch n.Kind {
		case yaml.SequenceNode:
			bytes += itemBytes * int64(len(n.Content))
		case yaml.MappingNode:
			bytes += keyBytes * int64(len(n.Content)/2)
		}
		bytes += decodedBytes(n.Content)
	}
	return bytes
}
