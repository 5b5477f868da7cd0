package receive

import "vouch/internal/wire/batch"

// Metadata beyond these is left out. Each piece's batch gets a copy of a text that the push may hold only once, so the push has a bound too.
const maxPieceMetadataBytes, maxPushMetadataBytes = 1 << 20, 8 << 20

// A describer gathers the metadata of a push, for one piece after another.
type describer struct {
	described             map[string]bool // the metric families of the current piece
	pieceBytes, pushBytes int
}

func (d *describer) beginPiece() {
	d.described = emptied(d.described)
	d.pieceBytes = 0
}

// add keeps a piece's first description of each metric family.
func (d *describer) add(g *piece, m batch.Metadata) {
	if m.Metric == "" || d.isFull() || d.described[m.Metric] {
		return
	}
	m, ok := m.Shortened()
	if !ok {
		return
	}
	g.metadata = append(g.metadata, m)
	d.described[m.Metric] = true
	d.pieceBytes += m.Bytes()
	d.pushBytes += m.Bytes()
}

func (d *describer) isFull() bool {
	return d.pushBytes >= maxPushMetadataBytes || d.pieceBytes >= maxPieceMetadataBytes
}

// describeOnce adds the metadata of a piece's series to it.
func (p *push) describeOnce(g *piece) {
	if g.described {
		return
	}
	g.described = true
	p.describer.beginPiece()
	for i := range g.series {
		if s := &g.series[i]; !s.skipped {
			p.describer.add(g, p.dialect.metadataOf(s))
		}
	}
}
