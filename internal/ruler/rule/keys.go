package rule

import (
	"fmt"

	"go.yaml.in/yaml/v3"
)

const maxKeys = 10_000

// checkKeys refuses the mappings that are too costly to decode. The decoder compares each pair of keys, and makes an error of
// each pair that is equal. A key that is there only twice is left to it.
func checkKeys(nodes []*yaml.Node) error {
	for _, n := range nodes {
		if n.Kind == yaml.MappingNode {
			if len(n.Content) > 2*maxKeys {
				return fmt.Errorf("%sthis mapping has more than %d keys", at(n), maxKeys)
			}
			times := map[string]int{}
			for i := 0; i < len(n.Content); i += 2 {
				key := n.Content[i]
				if times[key.Value]++; times[key.Value] > 2 {
					return fmt.Errorf("%smapping key %.100q is already defined", at(key), key.Value)
				}
			}
		}
		if err := checkKeys(n.Content); err != nil {
			return err
		}
	}
	return nil
}
