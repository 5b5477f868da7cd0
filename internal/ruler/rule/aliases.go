package rule

import (
	"fmt"

	"go.yaml.in/yaml/v3"
)

// maxAliasBytes is what a file's aliases may stand for together. YAML's own limit counts values, however long they are.
const maxAliasBytes = 16 << 20

// settleAliases refuses a file that would swell as it is read. A tree of nodes has each alias only as a pointer.
// It also renames an anchor whose name was used before, so that in a part of the tree that is printed no alias finds another.
func settleAliases(roots []*yaml.Node) error {
	var (
		anchored = map[*yaml.Node]int{}
		open     = map[*yaml.Node]bool{} // the anchors around the node in hand
		taken    = map[string]bool{}
		repeated int
		err      error
		measure  func(*yaml.Node) int
	)
	measure = func(n *yaml.Node) int {
		if err != nil {
			return 0
		}
		if n.Kind == yaml.AliasNode {
			if open[n.Alias] {
				err = fmt.Errorf("%sthe anchor %.100q contains itself", at(n), n.Value)
				return 0
			}
			n.Value = n.Alias.Anchor
			repeated += anchored[n.Alias]
			if repeated > maxAliasBytes {
				err = fmt.Errorf("%sthe aliases up to here repeat more than %d MiB; split the file", at(n), maxAliasBytes>>20)
			}
			return anchored[n.Alias]
		}
		if n.Anchor != "" {
			for taken[n.Anchor] {
				n.Anchor += fmt.Sprint("-", len(taken))
			}
			taken[n.Anchor], open[n] = true, true
		}
		size := len(n.Value) + 1
		for _, child := range n.Content {
			size += measure(child)
		}
		if n.Anchor != "" {
			anchored[n] = size
			delete(open, n)
		}
		return size
	}
	for _, root := range roots {
		measure(root)
	}
	return err
}
