package roster

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// Senders repeat the descriptions of their metrics every few minutes. So a new one always gets in, and those that
// were heard longest ago make way: whatever a flood has pushed out is back soon after it.
const (
	// maxMetadataBytes bounds a shard's descriptions, each of which is charged descriptionOverhead besides its texts.
	maxMetadataBytes, descriptionOverhead = 12 << 20, 256
	// maxVariants bounds a team's descriptions of one metric, which differ between services and between their versions.
	maxVariants = 32
	// variantLife is how long one of those is listed while only the others are heard.
	variantLife = 30 * 60_000
)

// descriptions are those of a shard's metrics.
type descriptions struct {
	set   rosterview.MetadataSet
	heard map[batch.Metadata]int64 // when each last was
	bytes int

	added, dropped []batch.Metadata // since the last Publish
}

func (s *descriptions) describe(b *batch.Batch, clock int64) {
	for _, m := range b.Metadata {
		m.Team = b.Team
		if m, ok := m.Shortened(); ok {
			s.add(m, clock)
			variants := ofTeam(s.set[m.Metric], m.Team)
			if oldest := slices.MinFunc(variants, s.byHearing); len(variants) > maxVariants || s.heard[oldest]+variantLife < clock {
				s.drop(oldest)
			}
			s.trim()
		}
	}
}

// ofTeam takes one metric's variants, which are in the order of their teams.
func ofTeam(variants []batch.Metadata, team string) []batch.Metadata {
	first := sort.Search(len(variants), func(i int) bool { return variants[i].Team >= team })
	return variants[first:sort.Search(len(variants), func(i int) bool { return variants[i].Team > team })]
}

func (s *descriptions) add(m batch.Metadata, heard int64) {
	if i := slices.Index(s.set[m.Metric], m); i >= 0 {
		s.heard[s.set[m.Metric][i]] = heard // With m as the key, the map would hold a second copy of its texts.
		return
	}
	s.heard[m] = heard
	s.bytes += m.Bytes() + descriptionOverhead
	s.added = append(s.added, m)
	s.set.Add(m)
}

func (s *descriptions) drop(m batch.Metadata) {
	delete(s.heard, m)
	s.bytes -= m.Bytes() + descriptionOverhead
	s.dropped = append(s.dropped, m)
	s.set.Remove(m)
}

func (s *descriptions) byHearing(a, b batch.Metadata) int {
	return cmp.Or(cmp.Compare(s.heard[a], s.heard[b]), rosterview.CompareMetadata(a, b))
}

// trim frees a quarter of the room at a time, so that it seldom has to sort. A team that is within an equal share loses nothing.
func (s *descriptions) trim() {
	if s.bytes <= maxMetadataBytes {
		return
	}
	type heard struct {
		batch.Metadata
		at int64
	}
	all := make([]heard, 0, len(s.heard))
	byTeam := map[string]int{}
	for m, at := range s.heard {
		byTeam[m.Team] += m.Bytes() + descriptionOverhead
		all = append(all, heard{m, at})
	}
	slices.SortFunc(all, func(a, b heard) int {
		return cmp.Or(cmp.Compare(a.at, b.at), rosterview.CompareMetadata(a.Metadata, b.Metadata))
	})
	const kept = maxMetadataBytes / 4 * 3
	for _, m := range all {
		if s.bytes > kept && byTeam[m.Team] > kept/len(byTeam) {
			byTeam[m.Team] -= m.Bytes() + descriptionOverhead
			s.drop(m.Metadata)
		}
	}
}

// fresh returns those that have come since the last Publish, and have not gone again.
func (s *descriptions) fresh() []batch.Metadata {
	return slices.DeleteFunc(s.added, func(m batch.Metadata) bool {
		_, kept := s.heard[m]
		return !kept
	})
}

func (s *descriptions) encode(e *encoding.Encbuf) {
	e.PutUvarint(len(s.heard))
	for _, name := range slices.Sorted(maps.Keys(s.set)) {
		for _, m := range s.set[name] {
			rosterview.PutMetadata(e, m)
			e.PutVarint64(s.heard[m])
		}
	}
}

func (s *descriptions) decode(d *codec.Decoder, format byte) {
	read := rosterview.ReadMetadata
	if format <= checkpointOfFormat6 {
		read = rosterview.ReadMetadataOfFormat6
	}
	for range d.Count() {
		m := read(d)
		heard := int64(0)
		if format >= checkpointOfFormat5 {
			heard = d.Varint64()
		}
		s.add(m, heard)
	}
}
