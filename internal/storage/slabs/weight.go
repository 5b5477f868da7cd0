package slabs

import (
	"vouch/internal/promql/cells"
	"vouch/internal/storage/feeds"
)

// A weight is the memory that one core takes for each step of a view. It is zero until the view has been computed.
type weight struct {
	cells   int64
	samples int64 // the histograms of its largest producer
}

// windowSteps is how many steps' worth of samples a job reads before its first.
func (v *view) windowSteps() int64 { return (v.Def.Reach - v.Def.Lag) / v.step }

func (v *view) weightOf(p *cells.Patch) weight {
	steps := int64(p.Grid.Len())
	return weight{cells: p.Bytes()/steps + 1, samples: p.SampleBytes / (steps + v.windowSteps())}
}

// outgrow follows a patch that was given up for lack of room. It had not come to its full size by then.
func (v *view) outgrow(p *cells.Patch) {
	seen := v.weightOf(p)
	v.weight.cells = max(v.weight.cells, 2*seen.cells, 2*p.Expected/int64(p.Grid.Len()))
	v.weight.samples = max(v.weight.samples, 2*seen.samples)
}

// jobSize returns the most steps of the need that one job should take, and the memory that those are expected to. A job's
// cells are all in memory at once, and so are one producer's samples. The caller holds the lock.
func (n *need) jobSize(f *feeds.Feeds, jobBytes int64) (steps int, bytes int64) {
	const mostValues, mostSteps = 1 << 20, 256
	// A long view reads aggregates, but may have to fall back on samples: about ten million in seriesTime.
	const usualTime, seriesTime = 6 * 3600_000, 1000 * 24 * 3600_000
	w := n.view.weight
	steps = n.grid.Len()
	series := 1
	for i := 0; i < len(n.feeders) && (steps > 1 || w.cells == 0); i++ {
		series = max(series, int(n.feeders[i].Series))
	}
	if w.cells == 0 {
		w.cells = cells.PlainBytes * int64(max(4, series*len(n.feeders)/8))
	}
	longest := int64(usualTime)
	if steps > 1 && n.view.Def.Long() { // Each job looks up all the series, even those that have ended.
		alive := float64(series) * max(f.ShareAlive(n.view.input, n.grid), 1.0/8)
		longest = max(longest, int64(seriesTime/alive))
	}
	each := max(w.cells+w.cells/8, 2*cells.PlainBytes) + w.samples
	steps = max(1, min(steps, mostSteps, int(jobBytes/2/each), mostValues/series, int(longest/n.grid.Step)))
	return steps, each*int64(steps) + w.samples*n.view.windowSteps()
}
