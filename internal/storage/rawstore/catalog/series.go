package catalog

import (
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	labelset "vouch/internal/promql/shape"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/wire/codec"
)

// A Series is one that was selected. Most readers need few of its labels, so they are built only on demand.
type Series struct {
	Ref  storage.SeriesRef
	Span bundle.Span // within the selection's

	shape shape
	of    *origin
}

// An origin is what the selected series of one producer share.
type origin struct {
	id     string
	common []labels.Label
	shapes *shapeList
}

var builders = sync.Pool{New: func() any { return new(labels.ScratchBuilder) }}

// Labels builds them anew at each call.
func (s *Series) Labels() labels.Labels {
	builder := builders.Get().(*labels.ScratchBuilder)
	defer builders.Put(builder)
	return s.of.shapes.join(builder, s.shape, s.of.common)
}

// Producer returns the value of the producer label.
func (s *Series) Producer() string { return s.of.id }

// A Classifier applies one projection to selected series. It looks at the labels of each producer and of each shape once,
// and builds them once for each class. It is for one goroutine.
type Classifier struct {
	Projection *labelset.Projection

	// A piece is the kept labels among a producer's common ones, or among those of a shape. They are numbered from 1.
	pieces  map[string]uint32
	classes map[uint64]int // by the two pieces
	key     []byte

	origin *origin
	common uint32 // its piece
	shapes *shapeList
	recent [128]struct { // by shape. Those of one metric are mostly neighbours
		shape shape
		piece uint32
	}
}

// Class returns what the projection's Place gives for a series.
func (c *Classifier) Class(s *Series) int {
	if s.of != c.origin {
		c.turnTo(s.of)
	}
	own := &c.recent[int(s.shape)%len(c.recent)]
	if own.shape != s.shape {
		c.shapes.each(s.shape, c.spell)
		own.shape, own.piece = s.shape, c.endPiece()
	}
	pieces := uint64(c.common)<<32 | uint64(own.piece)
	class, known := c.classes[pieces]
	if !known {
		class = c.Projection.Place(s.Labels())
		c.classes[pieces] = class
	}
	return class
}

func (c *Classifier) turnTo(o *origin) {
	if c.pieces == nil {
		c.pieces = map[string]uint32{}
		c.classes = map[uint64]int{}
	}
	if o.shapes != c.shapes { // It may be another catalog's.
		c.shapes = o.shapes
		clear(c.recent[:])
	}
	for _, l := range o.common {
		c.spell(l)
	}
	c.origin, c.common = o, c.endPiece()
}

func (c *Classifier) spell(l labels.Label) {
	if c.Projection.Keeps(l.Name) {
		c.key = codec.AppendField(codec.AppendField(c.key, l.Name), l.Value)
	}
}

func (c *Classifier) endPiece() uint32 {
	piece := c.pieces[string(c.key)]
	if piece == 0 {
		piece = uint32(len(c.pieces) + 1)
		c.pieces[string(c.key)] = piece
	}
	c.key = c.key[:0]
	return piece
}
