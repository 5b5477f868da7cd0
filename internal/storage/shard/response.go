package shard

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/summary"
	"vouch/internal/wire/batch"
)

// A ReadRequest is for one view's summaries, at times that are among its steps.
type ReadRequest struct {
	View plan.ID
	Grid engine.Grid // where evidence is wanted
	Rows engine.Grid // the part of it where rows are too, which may be empty
}

// A ReadResponse is what some shards say to an Ask, each at one position.
type ReadResponse struct {
	Shards     int  // that have answered
	Dropped    bool // one of them does not keep the slice
	OverBudget string
	Failed     bool
	From       int64 // the first step that all of them cover
	Stable     int64 // the first that one of them can no longer show as it was
	Notes      []partial.Annotation

	// Cells is layers to be merged, each with rows for every step of Ask.Rows. They never change.
	// Some are missing if the evidence above does not cover those steps.
	Cells []partial.Rows
	Kind  summary.Kind
	// Named has the labels of the groups in layers that came from other servers.
	Named map[uint64]batch.SeriesList

	view   plan.ID
	shards []*Shard
}

// Reset empties the read response, and keeps its memory.
func (x *ReadResponse) Reset() {
	clear(x.Cells)
	clear(x.shards)
	*x = ReadResponse{From: batch.Never, Stable: unwanted, Cells: x.Cells[:0], shards: x.shards[:0]}
}

// Annotate adds one of the engine's annotations.
func (x *ReadResponse) Annotate(n partial.Annotation) {
	if !slices.Contains(x.Notes, n) {
		x.Notes = append(x.Notes, n)
	}
}

// Labels returns those of a group in the cells.
func (x *ReadResponse) Labels(group uint64) (l labels.Labels, ok bool) {
	if seriesList, named := x.Named[group]; named {
		if len(seriesList) == 0 {
			return labels.EmptyLabels(), true
		} else if sets, err := seriesList.Decode(); err == nil {
			return sets[0], true
		}
	}
	for _, s := range x.shards {
		if l, ok = s.groupLabels(x.view, group); ok {
			break
		}
	}
	return l, ok
}

func (s *Shard) groupLabels(id plan.ID, group uint64) (l labels.Labels, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if t := s.tables[id]; t != nil {
		l, ok = t.names[group]
	}
	return l, ok
}

// Read adds this shard, as it was at a position, to a read response. Any goroutine may call it.
func (s *Shard) Read(req *ReadRequest, position uint64, x *ReadResponse) {
	x.Shards++
	s.mu.RLock()
	t := s.tables[req.View]
	if t == nil || t.closed {
		x.Dropped = true
		if t != nil {
			x.OverBudget = t.why
		}
		s.mu.RUnlock()
		return
	}
	t.inspect(req.Grid, position, x)
	g, n := req.Rows, req.Rows.Len()
	if n == 0 || g.Start < x.From || x.Stable <= g.End {
		s.mu.RUnlock()
		return
	}
	x.Cells = append(x.Cells, make([]partial.Rows, n)...)
	rows := x.Cells[len(x.Cells)-n:]
	for i := range rows {
		if c := t.at(g.At(i)); c != nil {
			rows[i] = c.rows
		}
	}
	cold, first, undo := t.cold, t.coldFirst(), s.undo.since(t, position)
	s.mu.RUnlock()

	unpack(cold, first, t.view.Def.Step, g, rows)
	rewind(undo, t, g, rows)
	if slices.ContainsFunc(rows, func(r partial.Rows) bool { return len(r) > 0 }) {
		x.view, x.Kind, x.shards = req.View, t.view.Def.Merge.Kind, append(x.shards, s)
	} else {
		x.Cells = x.Cells[:len(x.Cells)-n]
	}
}

func (t *table) inspect(g engine.Grid, position uint64, x *ReadResponse) {
	overlaps := func(span batch.Span) bool { return span.From < g.End && span.To >= g.Start }
	x.From, x.Failed = max(x.From, t.from), x.Failed || overlaps(t.failed)
	x.Stable = min(x.Stable, t.changes.stable(position), t.revised.stable(position))
	for note, span := range t.notes {
		if overlaps(span) {
			x.Annotate(note)
		}
	}
}

// unpack fills in the rows of the times of g that lie in cold blocks.
func unpack(cold []partial.Packed, first, step int64, g engine.Grid, rows []partial.Rows) {
	var steps []partial.Rows
	for i, unpacked := 0, -1; i < len(rows); i++ {
		at := int((g.At(i) - first) / step)
		if at >= len(cold)*blockSteps {
			break
		} else if at < 0 {
			continue
		}
		if at/blockSteps != unpacked {
			unpacked, steps = at/blockSteps, cold[at/blockSteps].Unpack(steps[:0])
		}
		rows[i] = steps[at%blockSteps]
	}
}
