package rosterview

import (
	"cmp"
	"slices"
	"strings"

	"vouch/internal/wire/batch"
)

func CompareMetadata(a, b batch.Metadata) int {
	return cmp.Or(strings.Compare(a.Metric, b.Metric), strings.Compare(a.Team, b.Team),
		strings.Compare(a.Type, b.Type), strings.Compare(a.Unit, b.Unit), strings.Compare(a.Help, b.Help))
}

// A MetadataSet holds the descriptions of each metric, in order.
type MetadataSet map[string][]batch.Metadata

func (s MetadataSet) Add(m batch.Metadata) {
	if i, found := slices.BinarySearchFunc(s[m.Metric], m, CompareMetadata); !found {
		s[m.Metric] = slices.Insert(s[m.Metric], i, m)
	}
}

func (s MetadataSet) Remove(m batch.Metadata) {
	s[m.Metric] = slices.DeleteFunc(s[m.Metric], func(o batch.Metadata) bool { return o == m })
	if len(s[m.Metric]) == 0 {
		delete(s, m.Metric)
	}
}

func (s MetadataSet) list() (all []batch.Metadata) {
	for _, variants := range s {
		all = append(all, variants...)
	}
	return all
}

func (s MetadataSet) follow(b *Update) {
	for _, m := range b.Undescribed {
		s.Remove(m)
	}
	for _, m := range b.Metadata {
		s.Add(m)
	}
}

// Metadata returns the descriptions of the metric families, in no order.
func (r *View) Metadata() []batch.Metadata {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.metadata.list()
}
