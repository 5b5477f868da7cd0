package roster

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// Senders repeat the descriptions of their metrics every few minutes. So a new one always gets in, and those that
// were heard longest ago make way: whatever a flood has pushed out is back soon after it.
const (
	// maxMetadataBytes bounds a shard's descriptions, each of which is charged descriptionOverhead besides its texts.
	maxMetadataBytes, descriptionOverhead = 12 << 20, 256
	// maxVariants bounds the descriptions of one metric, which differ between services and between their versions.
	maxVariants = 32
	// variantLife is how long one of those is listed while only the others are heard.
	variantLife = 30 * 60_000
)

func compareMetadata(a, b batch.Metadata) int {
	return cmp.Or(strings.Compare(a.Metric, b.Metric), strings.Compare(a.Type, b.Type), strings.Compare(a.Unit, b.Unit), strings.Compare(a.Help, b.Help))
}

// A metadataSet holds the descriptions of each metric, in order.
type metadataSet map[string][]batch.Metadata

func (s metadataSet) add(m batch.Metadata) {
	if i, found := slices.BinarySearchFunc(s[m.Metric], m, compareMetadata); !found {
		s[m.Metric] = slices.Insert(s[m.Metric], i, m)
	}
}

func (s metadataSet) remove(m batch.Metadata) {
	if s[m.Metric] = slices.DeleteFunc(s[m.Metric], func(o batch.Metadata) bool { return o == m }); len(s[m.Metric]) == 0 {
		delete(s, m.Metric)
	}
}

func (s metadataSet) list() (all []batch.Metadata) {
	for _, variants := range s {
		all = append(all, variants...)
	}
	return all
}

// follow is for a mirror.
func (s metadataSet) follow(b *update) {
	for _, m := range b.undescribed {
		s.remove(m)
	}
	for _, m := range b.metadata {
		s.add(m)
	}
}

// Metadata returns the descriptions of the metric families, in no order.
func (r *Roster) Metadata() []batch.Metadata {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.metadata.list()
}

func (r *Roster) describe(metadata []batch.Metadata) {
	for _, m := range metadata {
		if m, ok := m.Shortened(); ok {
			r.addDescription(m, r.clock)
			variants := r.metadata[m.Metric]
			if oldest := slices.MinFunc(variants, r.byHearing); len(variants) > maxVariants || r.describedAt[oldest]+variantLife < r.clock {
				r.dropDescription(oldest)
			}
			r.trimMetadata()
		}
	}
}

func (r *Roster) addDescription(m batch.Metadata, heard int64) {
	if i := slices.Index(r.metadata[m.Metric], m); i >= 0 {
		r.describedAt[r.metadata[m.Metric][i]] = heard // With m as the key, the map would hold a second copy of its texts.
		return
	}
	r.describedAt[m], r.metadataBytes, r.described = heard, r.metadataBytes+m.Bytes()+descriptionOverhead, append(r.described, m)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.metadata.add(m)
}

func (r *Roster) dropDescription(m batch.Metadata) {
	delete(r.describedAt, m)
	r.metadataBytes, r.undescribed = r.metadataBytes-m.Bytes()-descriptionOverhead, append(r.undescribed, m)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.metadata.remove(m)
}

func (r *Roster) byHearing(a, b batch.Metadata) int {
	return cmp.Or(cmp.Compare(r.describedAt[a], r.describedAt[b]), compareMetadata(a, b))
}

// trimMetadata frees a quarter of the room at a time, so that it seldom has to sort.
func (r *Roster) trimMetadata() {
	if r.metadataBytes <= maxMetadataBytes {
		return
	}
	type heard struct {
		batch.Metadata
		at int64
	}
	all := make([]heard, 0, len(r.describedAt))
	for m, at := range r.describedAt {
		all = append(all, heard{m, at})
	}
	slices.SortFunc(all, func(a, b heard) int { return cmp.Or(cmp.Compare(a.at, b.at), compareMetadata(a.Metadata, b.Metadata)) })
	for ; r.metadataBytes > maxMetadataBytes/4*3; all = all[1:] {
		r.dropDescription(all[0].Metadata)
	}
}

// newDescriptions returns those that have come since the last Publish, and have not gone again.
func (r *Roster) newDescriptions() []batch.Metadata {
	return slices.DeleteFunc(r.described, func(m batch.Metadata) bool {
		_, kept := r.describedAt[m]
		return !kept
	})
}

func (r *Roster) encodeMetadata(e *encoding.Encbuf) {
	e.PutUvarint(len(r.describedAt))
	for _, name := range slices.Sorted(maps.Keys(r.metadata)) {
		for _, m := range r.metadata[name] {
			putMetadata(e, m)
			e.PutVarint64(r.describedAt[m])
		}
	}
}

func (r *Roster) decodeMetadata(d *codec.Decoder, current bool) {
	for range d.Count() {
		m, heard := readMetadata(d), int64(0)
		if current {
			heard = d.Varint64()
		}
		r.addDescription(m, heard)
	}
}
