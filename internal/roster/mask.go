package roster

import (
	"cmp"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A Mask hides the samples that one producer has added since a position. It is for one goroutine.
// Its cost follows the late samples since that position, so it is next to nothing for a recent one.
type Mask struct {
	// Through is the time of the newest sample that is not hidden.
	Through int64
	kept    int64 // the same for senders' hidden series
	// Guard, if not nil, says which deletions matter to its reader. Otherwise all do.
	Guard *rosterview.Guard

	roster   *Roster
	producer *Producer
	position uint64
	lends    bool   // see LateMask
	pieces   uint64 // how many of its pieces have been seen,
	piecesTo uint64 // among them all up to this position
	seen     uint64 // of the producer's late batches
	series   map[maskKey]*maskedSeries
	common   []labels.Label // those of the list that had the first of them

	tails tails

	forSenders   *Mask // nil until it is needed; see For
	isForSenders bool

	// A reader asks about one series many times in a row.
	asked   labels.Labels
	found   *maskedSeries
	builder labels.ScratchBuilder
}

// A maskKey is a series' labels less the mask's common ones, or all its labels if it lacks one of those. Most lists have just those in common,
// so no labels are built for their series.
type maskKey struct {
	labels labels.Labels
	whole  bool
}

type maskedSeries struct {
	holes  []batch.Span
	merged int // the length of holes when they were last a Hidden
}

// Mask returns a producer's mask at a position.
func (r *Roster) Mask(id string, position uint64) (*Mask, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	m := &Mask{kept: batch.Never, roster: r, producer: r.byID[id], position: position}
	var trail *rosterview.Trail
	if m.producer != nil {
		trail = &m.producer.trail
		m.kept = m.producer.late.keptAt(position)
	}
	var err error
	if m.Through, err = r.view.Through(trail, position); err != nil {
		return nil, err
	}
	return m, nil
}

// For returns the mask for any stored series. A sender's hidden ones have their own, so that other readers pay nothing for a standby's backlog.
func (m *Mask) For(series labels.Labels) *Mask {
	if m.isForSenders || !series.Has(engine.SenderLabel) {
		return m
	} else if m.forSenders == nil {
		m.forSenders = &Mask{Through: m.kept, Guard: m.Guard, roster: m.roster, producer: m.producer, position: m.position, lends: m.lends, isForSenders: true}
	}
	return m.forSenders
}

// ThroughOf is Through for any stored series.
func (m *Mask) ThroughOf(series labels.Labels) int64 { return m.For(series).Through }

// Hidden is the times at which a series' samples, though at or before Through, came after a position.
// The spans ascend, and do not overlap.
type Hidden []batch.Span

// Has reports whether the sample at a time is hidden.
func (h Hidden) Has(t int64) bool {
	i := sort.Search(len(h), func(i int) bool { return h[i].To >= t })
	return i < len(h) && h[i].From < t
}

// Hidden holds for the samples that the caller has already read, since late ones keep arriving
// while a query runs. The result lasts until the next call.
func (m *Mask) Hidden(series labels.Labels) (Hidden, error) {
	return m.For(series).HiddenOf(shape.Of(series), 0)
}

// HiddenOf is Hidden for one of a list of series that the mask is for.
func (m *Mask) HiddenOf(names shape.List, i int) (Hidden, error) {
	if hides, err := m.HidesAny(); !hides {
		return nil, err
	}
	if m.series == nil && m.tails.hasInPlace(names, i) {
		return m.tails.of(i), nil
	}
	m.spellOutTails()
	if len(names.CommonLabels()) > 0 {
		return m.series[m.keyOf(names, i)].hidden(), nil
	}
	if series := names.At(i); !labels.Equal(series, m.asked) {
		m.asked = series
		m.found = m.series[m.keyOf(names, i)]
	}
	return m.found.hidden(), nil
}

// HidesAny reports whether Hidden may have something, for any samples that the caller has already read of the series that the mask is for.
func (m *Mask) HidesAny() (bool, error) {
	err := m.Err()
	if err == nil && m.producer != nil && m.producer.late.count.Load() != m.seen {
		err = m.catchUp()
	}
	if err == nil && m.producer != nil && m.producer.late.pieces.count.Load() != m.pieces {
		err = m.catchUpPieces()
	}
	return err == nil && (m.series != nil || m.tails.spans != nil), err
}

func (m *Mask) keyOf(names shape.List, i int) maskKey {
	if slices.Equal(names.CommonLabels(), m.common) {
		return maskKey{labels: names.Shapes()[i]}
	}
	series := names.At(i)
	if !shape.Split(&m.builder, series, m.common) {
		return maskKey{series, true}
	}
	return maskKey{labels: m.builder.Labels()}
}

// Err reports a deletion, for a reader that has found no samples to ask about.
func (m *Mask) Err() error {
	if m.lends {
		return nil
	} else if m.Guard != nil {
		return m.Guard.Err()
	}
	return m.roster.view.Retains(m.position)
}

func (m *Mask) catchUp() error {
	l := &m.producer.late
	m.roster.mu.RLock()
	batches, count, dropped := l.batches, l.count.Load(), l.dropped
	m.roster.mu.RUnlock()
	if m.position < dropped {
		return rosterview.ErrExpired
	}
	batches, m.seen = batches[len(batches)-int(min(uint64(len(batches)), count-m.seen)):], count
	for i := len(batches) - 1; i >= 0 && batches[i].position > m.position; i-- {
		if batches[i].from < m.Through && (batches[i].sender != "") == m.isForSenders {
			batches[i].each(m.hide)
		}
	}
	m.asked, m.found = labels.EmptyLabels(), nil
	return nil
}

func (m *Mask) catchUpPieces() error {
	l := &m.producer.late.pieces
	count, newest := l.count.Load(), l.newest.Load()
	if newest > m.position {
		dropped := l.each(max(m.position, m.piecesTo), m.Through, m.hidePiece)
		if m.position < dropped {
			return rosterview.ErrExpired
		}
		m.piecesTo = newest - 1
		m.asked = labels.EmptyLabels()
		m.found = nil
	}
	m.pieces = count
	return nil
}

func (m *Mask) hide(names shape.List, i int, holes []batch.Span) {
	if m.series == nil {
		m.series = map[maskKey]*maskedSeries{}
		m.common = names.CommonLabels()
	}
	key := m.keyOf(names, i)
	s := m.series[key]
	if s == nil {
		s = new(maskedSeries)
		m.series[key] = s
	}
	s.holes = append(s.holes, holes...)
}

func (s *maskedSeries) hidden() Hidden {
	if s == nil {
		return nil
	}
	if s.merged < len(s.holes) {
		slices.SortFunc(s.holes, func(a, b batch.Span) int { return cmp.Compare(a.From, b.From) })
		merged := s.holes[:1]
		for _, h := range s.holes[1:] {
			if last := &merged[len(merged)-1]; h.From <= last.To {
				last.To = max(last.To, h.To)
			} else {
				merged = append(merged, h)
			}
		}
		s.holes, s.merged = merged, len(merged)
	}
	return s.holes
}
