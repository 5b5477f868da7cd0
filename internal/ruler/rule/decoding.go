package rule

import (
	"context"
	"fmt"
	"strings"

	"go.yaml.in/yaml/v3"

	"vouch/internal/sched/meter"
)

const (
	// An item of a list, however short, becomes a group or a rule, its place and its error.
	itemBytes = 1 << 10
	// A key becomes an entry or an error.
	keyBytes = 128
	// A byte of a template may take this much to parse. They are parsed one at a time.
	templateBytes = 200
)

// chargeDecoding charges the context's meter for making rules of the documents. Their aliases must be settled.
func chargeDecoding(ctx context.Context, roots []*yaml.Node) error {
	bytes := decodedBytes(roots) + templateBytes*int64(longestTemplate(roots))
	if bytes > meter.DefaultLimit.Bytes {
		return fmt.Errorf("%sthe file has too many rules, or too long a template; split it", at(roots[0]))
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

// longestTemplate counts from the first action of any text.
func longestTemplate(nodes []*yaml.Node) (length int) {
	for _, n := range nodes {
		_, actions, _ := strings.Cut(n.Value, "{{")
		if n.Tag == "!!binary" {
			actions = n.Value
		}
		length = max(length, len(actions), longestTemplate(n.Content))
	}
	return length
}
