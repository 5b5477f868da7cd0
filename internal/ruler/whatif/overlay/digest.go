package overlay

import (
	"hash/maphash"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// A Digest is equal for two overlays that make the same of the same saved samples, as far as one expression reads them.
type Digest struct {
	patches                uint64
	readsBackTo, readsOnTo int64
}

// digestSeed is random, so that no sender can choose labels whose digests collide.
var digestSeed = maphash.MakeSeed()

// Digest returns that for a part of the overlay's query.
func (o *Overlay) Digest(part parser.Expr) Digest {
	d := Digest{readsBackTo: o.readsBackTo, readsOnTo: o.readsOnTo}
	selectors := parser.ExtractSelectors(part)
	var h maphash.Hash
	for key, p := range o.patches {
		if !slices.ContainsFunc(selectors, func(matchers []*labels.Matcher) bool { return engine.Matches(matchers, p.series) }) {
			continue
		}
		h.SetSeed(digestSeed)
		h.WriteString(key)
		maphash.WriteComparable(&h, [...]int64{int64(p.fate(o.reading.Kind)), p.endsAt, p.movedBy, p.silentFor, int64(len(p.gaps))})
		maphash.WriteComparable(&h, [...]bool{p.counter, p.sloped, p.varies, p.failing, p.serves})
		for _, gap := range p.gaps {
			maphash.WriteComparable(&h, gap)
		}
		for _, s := range p.silences {
			s.To = min(s.To, o.reads.To)
			maphash.WriteComparable(&h, s)
		}
		d.patches += h.Sum64() // A sum does not depend on the map's order.
	}
	return d
}
