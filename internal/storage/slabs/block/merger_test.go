package block

import (
	"bytes"
	"fmt"
	"testing"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
)

func TestMergingGoesOnlyThroughTheGroupsThatAStepHas(t *testing.T) {
	const steps, each = 100, 3
	g := engine.Grid{End: steps - 1, Step: 1}
	var w writer
	var keys []string
	var one summary.State
	one.Add(1)
	for group := range int32(steps * each) {
		keys = append(keys, fmt.Sprint(group))
		w.stateRow(group, &one)
		if len(keys)%each == 0 {
			w.endCell()
		}
	}
	b := w.finish(g, nil, keys)
	var m Merger
	m.Reset(summary.Sum, g)
	if err := m.Add(b, nil); err != nil {
		t.Fatal(err)
	}
	merged, err := m.AppendBlock([]byte("before"))
	if same := bytes.Equal(merged, append([]byte("before"), b.Data...)); err != nil || !same || len(m.states) > each {
		t.Errorf("a step took %d states; the same block: %v; error: %v", len(m.states), same, err)
	}
}
