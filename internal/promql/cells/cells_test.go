package cells

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
)

func viewOf(kind summary.Kind, number int32) *View {
	return &View{View: &plan.View{Def: &plan.Definition{Merge: plan.Merge{Kind: kind}}}, Number: number}
}

var threeSteps = engine.Grid{Start: 10, End: 30, Step: 10}

func TestSheetsThatShareTheValuesAddUpToOneThatHasThemAll(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var whole Sheet
	var parts [3]Sheet
	for kind := summary.Sum; kind <= summary.Distinct; kind++ { // Each uses the memory of the last.
		view := viewOf(kind, 5)
		for _, s := range []*Sheet{&whole, &parts[0], &parts[1], &parts[2]} {
			s.Reset()
			s.Add(view, threeSteps)
		}
		for range 300 {
			group, step, value := view.Group(fmt.Sprint(rng.IntN(60))), rng.IntN(3), rng.Uint64N(9)
			for _, s := range []*Sheet{&whole, &parts[rng.IntN(3)]} {
				state := &s.Of(view).States(group)[step]
				if kind == summary.Distinct {
					state.AddItem(value + 1)
				} else {
					state.Add(float64(value) / 7)
				}
			}
		}
		got, want := parts[0].Of(view), whole.Of(view)
		got.Include(parts[1].Of(view))
		got.Include(parts[2].Of(view))
		if got.Groups() != want.Groups() || got.LeastSize() != want.LeastSize() {
			t.Errorf("kind %d: %d groups of %d bytes, want %d of %d", kind, got.Groups(), got.LeastSize(), want.Groups(), want.LeastSize())
		}
		for group, states := range want.Rows() {
			for step := range states {
				if !bytes.Equal(got.Rows()[group][step].AppendTo(nil), states[step].AppendTo(nil)) {
					t.Fatalf("kind %d: the group %s differs at step %d", kind, view.Key(int32(group)), step)
				}
			}
		}
	}
}

func TestAViewDoesNotGetThePatchOfAnotherWithItsNumber(t *testing.T) {
	var s Sheet
	s.Add(viewOf(summary.Sum, 1), threeSteps)
	if s.Of(viewOf(summary.Sum, 1)) != nil || s.Of(viewOf(summary.Sum, 9)) != nil {
		t.Error("it has one")
	}
}

type room struct{ left int64 }

func (r *room) Take(bytes int64) bool {
	r.left -= bytes
	return r.left >= 0
}

func TestAPatchThatOutgrowsALimitTakesNoMoreMemory(t *testing.T) {
	const plenty = 1 << 30
	for want, limits := range map[error]Limits{
		ErrTooWide:  {&room{300 * PlainBytes}, plenty, plenty, plenty},
		ErrTooHeavy: {&room{plenty}, 100 * PlainBytes, plenty, plenty},
		ErrTooLarge: {&room{plenty}, plenty, 1500, plenty},
		ErrFull:     {&room{plenty}, plenty, 16_000, 1500},
	} {
		s, view := Sheet{Limits: limits}, viewOf(summary.Sum, 0)
		p := s.Add(view, threeSteps)
		for i := range 1000 {
			p.States(view.Group(fmt.Sprint(i)))[2].Add(1)
		}
		most := 120
		if want == ErrTooHeavy {
			most = 100
		}
		if p.Err() != want || p.Groups() > most {
			t.Errorf("with %+v it has %d groups, and the error %v", limits, p.Groups(), p.Err())
		}
	}
}
