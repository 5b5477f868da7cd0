package roster

import (
	"slices"

	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
)

// KnownLists are the series lists that a producer had at some moment.
type KnownLists struct {
	names shape.List
	lists seriesLists
}

// KnownLists returns a copy, which outlasts whatever the roster drops or renumbers.
func (p *Producer) KnownLists() KnownLists {
	return KnownLists{p.Labels.List, seriesLists{all: slices.Clone(p.lists.all)}}
}

// Find returns the list that a digest stood for, or nil.
func (k KnownLists) Find(digest batch.Digest) batch.SeriesList {
	var list batch.Samples
	known := k.lists.find(digest, 0)
	if known == nil {
		return nil
	}
	for _, column := range known.columns {
		list.Add(k.names.At(int(column)), nil, nil)
	}
	return list.SeriesList
}
