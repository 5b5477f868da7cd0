package rule

import (
	"fmt"

	"go.yaml.in/yaml/v3"
)

// maxAliasBytes is what a file's aliases may stand for together. YAML's own limit counts values, however long they are.
const maxAliasBytes = 16 << 20

// checkAliases refuses a file that would swell as it is read. A tree of nodes has each alias only as a pointer.
func checkAliases(roots []*yaml.Node) error {
	var (
		anchored = map[*yaml.Node]int{} // An alias within its own anchor finds nothing here, and Prometheus refuses it.
		repeated int
		err      error
		measure  func(*yaml.Node) int
	)
	measure = func(n *yaml.Node) int {
		if err != nil {
			return 0
		}
		if n.Kind == yaml.AliasNode {
			repeated += anchored[n.Alias]
			if repeated > maxAliasBytes {
				err = fmt.Errorf("%sthe aliases up to here repeat more than %d MiB; split the file", at(n), maxAliasBytes>>20)
			}
			return anchored[n.Alias]
		}
		size := len(n.Value) + 1
		for _, child := range n.Content {
			size += measure(child)
		}
		if n.Anchor != "" {
			anchored[n] = size
		}
		return size
	}
	for _, root := range roots {
		measure(root)
	}
	return err
}
