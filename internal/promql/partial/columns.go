package partial

import (
	"vouch/internal/promql/column"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/summary"
)

// A read is what one of a kernel's selectors takes from its series.
type read struct {
	series []int32
	use    column.Use
	reach  int64
}

// SuitsColumns reports whether a definition's windows are near enough, and its steps frequent enough, to be worth keeping in memory.
func SuitsColumns(def *plan.Definition) bool {
	return def.Reach <= column.LongestReach && def.Lag >= 0 && def.Step < engine.LongStep
}

// WantIn has a store keep all that the task reads.
func (t *Task) WantIn(s *column.Store) {
	if t.kernel == nil {
		s.Want(t.Series, column.Whole, t.View.Def.Reach)
	}
	for _, r := range t.reads {
		s.Want(r.series, r.use, r.reach)
	}
}

// LoadColumns points the frame at samples that are kept in memory. Its results are of no use once the reader has an error.
// The raw store is for a kernel that has to leave a task to the engine.
func (f *Frame) LoadColumns(names shape.List, columns *column.Reader, rawStore RawStore) {
	f.LoadFrom(names, nil, rawStore)
	f.columns = columns
}

// leastFolded is the window, in milliseconds, from which folding its middle saves more than reading its start again costs.
const leastFolded = 10 * 60_000

func (k *rangeKernel) useOfColumns() column.Use {
	switch k.call.Func.Name {
	case "rate", "increase":
		return column.Rising
	case "irate", "idelta", "last_over_time", "present_over_time":
		return column.Newest
	case "min_over_time", "max_over_time":
		if k.span >= leastFolded {
			return column.Extremes
		}
	case "sum_over_time", "avg_over_time":
		if k.span >= leastFolded {
			return column.Summed
		}
	}
	return column.Whole
}

// overColumns is over for a frame that has columns.
func (k *rangeKernel) overColumns(dst []cell, f *Frame, series int32, g engine.Grid) []cell {
	if k.use == column.Whole {
		f.unpacked = f.columns.AppendFloats(f.unpacked[:0], series, g.Start-k.offset-k.span, g.End-k.offset)
		return k.calls(dst, f, series, f.unpacked, g)
	}
	for t := g.Start; t <= g.End; t += g.Step {
		from, to := t-k.offset-k.span, t-k.offset
		step := engine.Grid{Start: t, End: t, Step: g.Step}
		switch k.use {
		case column.Rising:
			v, ok := f.columns.Increase(series, from, to, k.per)
			dst = append(dst, cell{v, ok})
		case column.Summed:
			dst = append(dst, k.summed(f, series, from, to))
		case column.Extremes:
			f.unpacked, _ = f.columns.AppendFolded(f.unpacked[:0], k.use, series, from, to)
			dst = k.calls(dst, f, series, f.unpacked, step)
		default:
			f.unpacked = f.columns.AppendLastTwo(f.unpacked[:0], series, from, to)
			dst = k.calls(dst, f, series, f.unpacked, step)
		}
	}
	return dst
}

func (k *rangeKernel) summed(f *Frame, series int32, from, to int64) cell {
	terms, samples := f.columns.AppendFolded(f.unpacked[:0], column.Summed, series, from, to)
	f.unpacked = terms
	var sum summary.State
	for _, p := range terms {
		sum.Add(p.F)
	}
	if k.call.Func.Name == "avg_over_time" && samples > 0 {
		return cell{sum.SumOver(uint64(samples)), true}
	}
	return cell{sum.Sum(), samples > 0}
}

// Preload touches the memory that evaluating the task begins with. The result means nothing.
func (t Task) Preload() int {
	sum := int(t.View.Filter.Op) + int(t.View.Def.Step) + len(t.Series) + len(t.groupOf)
	if t.Groups != nil && len(t.groupOf) > 0 {
		sum += len(t.Groups.keys[0]) + int(t.groupOf[0])
	}
	return sum
}
