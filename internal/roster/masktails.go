package roster

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
)

// tails are what a mask hides of a Prometheus's backlog: of each series, all from some time on. They are kept by column, since
// repairs make thousands of masks a second, and nearly always ask with the roster's own list of series.
type tails struct {
	names      shape.List
	renumbered uint64
	spans      []batch.Span // by column; the zero value hides nothing
}

func (m *Mask) hidePiece(run *pieceRun, one piece) {
	t := &m.tails
	if (run.sender != "") != m.isForSenders {
		return
	} else if m.series != nil || m.isForSenders || t.spans != nil && t.renumbered != run.renumbered {
		b := run.batchOf(one)
		b.each(m.hide)
		return
	}
	if more := run.names.Len() - len(t.spans); more > 0 {
		t.names = run.names
		t.renumbered = run.renumbered
		t.spans = append(t.spans, make([]batch.Span, more)...)
	}
	for _, column := range one.columns {
		if span := &t.spans[column]; span.To != batch.Forever || span.From >= one.t {
			*span = batch.Span{From: one.t - 1, To: batch.Forever}
		}
	}
}

// hasInPlace reports whether a list's series is that of the same column.
func (t *tails) hasInPlace(names shape.List, i int) bool {
	return i < len(t.spans) && labels.Equal(names.Shapes()[i], t.names.Shapes()[i]) && slices.Equal(names.CommonLabels(), t.names.CommonLabels())
}

func (t *tails) of(column int) Hidden {
	if t.spans[column].To != batch.Forever {
		return nil
	}
	return t.spans[column : column+1 : column+1]
}

// spellOutTails moves them to where any series can be found by its labels.
func (m *Mask) spellOutTails() {
	for column := range m.tails.spans {
		if hidden := m.tails.of(column); hidden != nil {
			m.hide(m.tails.names, column, hidden)
		}
	}
	m.tails = tails{}
}
