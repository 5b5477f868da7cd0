package cells

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/wire/batch"
)

// A View is a plan's view, with numbers for its groups. Any goroutine may use it.
// No number is ever given up, so a view whose groups come and go is replaced now and then.
type View struct {
	*plan.View
	// Number is small, and differs from that of every other view in the same sheet.
	Number  int32
	retired atomic.Bool

	mu      sync.Mutex // guards the rest
	keys    []string
	numbers map[string]int32 // only once there are many
}

// Retire says that the view has been dropped or replaced. Work that is under way may still have it.
func (v *View) Retire() { v.retired.Store(true) }

// Retired reports whether what is kept for the view can go, unless the sheet in hand has it.
func (v *View) Retired() bool { return v.retired.Load() }

// Group returns the number of the group with a Key.
func (v *View) Group(key string) int32 {
	const few = 16
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.numbers == nil {
		if i := slices.Index(v.keys, key); i >= 0 {
			return int32(i)
		}
	} else if group, known := v.numbers[key]; known {
		return group
	}
	v.keys = append(v.keys, strings.Clone(key))
	if v.numbers == nil && len(v.keys) > few {
		v.numbers = make(map[string]int32, 2*few)
	}
	for i := len(v.numbers); v.numbers != nil && i < len(v.keys); i++ {
		v.numbers[v.keys[i]] = int32(i)
	}
	return int32(len(v.keys) - 1)
}

// Keys returns those of the groups so far, by their numbers. The list is shared.
func (v *View) Keys() []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.keys
}

// Key undoes Group.
func (v *View) Key(group int32) string { return v.Keys()[group] }

// Key encodes a group's labels. Groups are told apart by their keys.
func Key(group labels.Labels) string {
	if group.IsEmpty() {
		return ""
	}
	return string(batch.SeriesList(make([]byte, 0, max(128, group.ByteSize()+32))).Append(group))
}

// LabelsOf decodes a key. It reports false for labels that no series could have.
func LabelsOf(key string) (labels.Labels, bool) {
	if key == "" {
		return labels.EmptyLabels(), true
	}
	sets, err := batch.SeriesList(key).Decode()
	if err != nil || len(sets) != 1 {
		return labels.EmptyLabels(), false
	}
	return sets[0], true
}

// Steps returns the multiples of step in (after, through].
func Steps(after, through, step int64) engine.Grid {
	return engine.Grid{Start: Floor(after, step) + step, End: Floor(through, step), Step: step}
}

// Floor rounds t down to a multiple of step.
func Floor(t, step int64) int64 {
	rest := t % step
	if rest < 0 {
		rest += step
	}
	return t - rest
}
