package shard

import (
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/partial"
)

func (t *table) knows(group uint64) bool {
	_, ok := t.names[group]
	return ok
}

// name tells a table the labels of groups.
func (s *Shard) name(t *table, groups []labels.Labels) {
	for _, l := range groups {
		if hash := partial.GroupKey(l); !t.knows(hash) && !t.closed {
			s.mu.Lock()
			if t.names == nil {
				t.names = map[uint64]labels.Labels{}
			}
			t.names[hash] = l
			s.mu.Unlock()
			s.charge(t, nameBytes+int(l.ByteSize()))
		}
	}
}

// prune forgets the groups that are in no cell any more, once names has doubled.
func (s *Shard) prune(t *table) {
	if len(t.names) <= max(t.pruneAt, 64) {
		return
	}
	used := map[uint64]labels.Labels{}
	use := func(group uint64) { used[group] = t.names[group] }
	for _, block := range t.cold {
		block.Groups(use)
	}
	for _, c := range t.cells {
		c.rows.Groups(use)
	}
	for group, l := range t.names {
		if _, ok := used[group]; !ok {
			s.charge(t, -nameBytes-int(l.ByteSize()))
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t.names, t.pruneAt = used, 2*len(used)
	t.renamed++
}
