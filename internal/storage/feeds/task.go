package feeds

import (
	"hash/maphash"
	"math"
	"slices"
	"strings"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// A Task is some views' steps, to be evaluated as of a position. Its evaluators share it.
type Task struct {
	Position uint64
	Targets  []Target // no two of the same view
	Limits   Limits
	Desk     Desk
	// Follows means that the steps are those that follow one another as samples arrive.
	Follows bool
	// Again means that they have been computed before.
	Again bool
	// Once means that no other task is likely to have its views at its desk, so the producers keep no programs of them.
	Once bool

	firstInput           int32   // a build has a few new inputs, whose numbers follow the plan's tens of thousands
	byInput              []int32 // by number from that on: one of its targets, plus one
	brief                []briefTarget
	divided              map[int32]*division // by producer
	anyPrivate, anyProbe bool                // of the targets: its input may have lineages of its own, or it is probed
}

// A Target is one view's part in a task.
type Target struct {
	View    *cells.View
	Input   *Input
	Feeders []Feeder // asked for after the task's position was published
	Grid    engine.Grid
	// Repair, unless it is empty, has only the producers evaluated that have changed: as they were, and as they are.
	Repair Stretches
	// Probe has the view given up as Costly, if its first producers show that.
	Probe bool
	// Bytes is the memory that each evaluator has set aside for it.
	Bytes int64
}

// A briefTarget is what is looked up for every producer. Those of a whole task fit in the processor's cache.
type briefTarget struct {
	hash      uint64 // of its View's address
	fewSeries int32  // see Limits.fewSeries
	sibling   int32  // the next target of the same input, plus one
}

var viewSeed = maphash.MakeSeed()

// Prepare comes before a task's first evaluator, and returns the producers that are to be evaluated, once for each time that they are listed.
func (f *Feeds) Prepare(t *Task) (producers []int32) {
	var all numberSet
	var inputs int32
	t.firstInput = math.MaxInt32
	readsAfter := batch.Forever
	for i := range t.Targets {
		target := &t.Targets[i]
		t.firstInput, inputs = min(t.firstInput, target.Input.Number), max(inputs, target.Input.Number+1)
		readsAfter = min(readsAfter, target.Grid.Start-target.View.Def.Reach)
	}
	t.byInput = make([]int32, max(0, inputs-t.firstInput))
	t.brief = make([]briefTarget, len(t.Targets))
	for i := range t.Targets {
		target := &t.Targets[i]
		last := &t.byInput[target.Input.Number-t.firstInput]
		t.brief[i] = briefTarget{maphash.Comparable(viewSeed, target.View), t.Limits.fewSeries(target.View.Def), *last}
		t.anyPrivate = t.anyPrivate || target.Input.private.Load() != nil
		t.anyProbe = t.anyProbe || target.Probe
		*last = int32(i + 1)
		if target.Repair != nil {
			target.Repair.addChanged(&all, target.View.Def, target.Grid, target.Feeders)
			continue
		}
		for _, feeder := range target.Feeders {
			all.add(feeder.Producer)
		}
	}
	return f.divide(t, f.byKin(f.sendingAfter(readsAfter, all.appendTo(nil))))
}

// sendingAfter leaves out the producers that have no sample after a time. Pods that have gone feed their views for hours yet.
func (f *Feeds) sendingAfter(t int64, indexes []int32) []int32 {
	all, _, _ := f.roster.since(-1)
	return slices.DeleteFunc(indexes, func(i int32) bool { return all[i].last.Load() <= t })
}

// byKin puts together the producers that feed the same views, while those are in the processor's cache.
func (f *Feeds) byKin(indexes []int32) []int32 {
	type entry struct {
		kin   string
		index int32
	}
	entries := make([]entry, len(indexes))
	for i, p := range f.roster.at(indexes) {
		entries[i].index = p.index
		if kin := p.kin.Load(); kin != nil {
			entries[i].kin = *kin
		}
	}
	slices.SortFunc(entries, func(a, b entry) int { return strings.Compare(a.kin, b.kin) })
	for i := range entries {
		indexes[i] = entries[i].index
	}
	return indexes
}
