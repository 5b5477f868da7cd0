package rosterview

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// MaxLost bounds the spans. Beyond it the two oldest are merged.
const MaxLost = 32

// Losses are a shard's spans. The lists are replaced, never changed.
type Losses struct{ Sure, Doubted []batch.Span }

// Lost lists the times for which a restore or a recovery may have lost samples of any series. The list is shared.
func (r *View) Lost() []batch.Span { return r.shownLost().Sure }

// Doubted is Lost for the times of Doubt.
func (r *View) Doubted() []batch.Span { return r.shownLost().Doubted }

// Guesses finds the stale markers that stand in for those which a restore may have lost. It keeps the hashes of the series that it has gone through.
type Guesses map[*Absence]map[uint64]bool

// Has reports whether a series' marker is one of them. The catalog is its producer's, or nil.
func (g Guesses) Has(c *Catalog, name labels.Labels, t int64) bool {
	return c != nil && slices.ContainsFunc(c.absences, func(a *Absence) bool {
		if a.Reason != absence.Guessed || a.Span != (batch.Span{From: t - 1, To: t}) {
			return false
		}
		if g[a] == nil {
			g[a] = map[uint64]bool{}
			for i := range a.Series.All {
				g[a][c.names.At(int(i)).Hash()] = true
			}
		}
		return g[a][name.Hash()] || a.HasUnlisted() && a.Unlisted.MayHave(name)
	})
}

func (r *View) shownLost() Losses {
	if lost := r.publishedLost.Load(); lost != nil {
		return *lost
	}
	return Losses{}
}

func (r *View) showLost(lost Losses) {
	if !slices.Equal(lost.Sure, r.Lost()) || !slices.Equal(lost.Doubted, r.Doubted()) {
		r.publishedLost.Store(new(lost))
	}
}

func PutLosses(e *encoding.Encbuf, l Losses) {
	putSpans(e, l.Sure)
	putSpans(e, l.Doubted)
}

func ReadLosses(d *codec.Decoder) Losses { return Losses{readSpans(d), readSpans(d)} }

func putSpans(e *encoding.Encbuf, spans []batch.Span) {
	e.PutUvarint(len(spans))
	for _, s := range spans {
		e.PutVarint64(s.From)
		e.PutVarint64(s.To)
	}
}

func readSpans(d *codec.Decoder) (spans []batch.Span) {
	for range d.UpTo(MaxLost) {
		spans = append(spans, batch.Span{From: d.Varint64(), To: d.Varint64()})
	}
	return spans
}
