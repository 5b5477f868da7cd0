package partial

import (
	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
)

// Steps returns the multiples of step in (after, through].
func Steps(after, through, step int64) engine.Grid { return cells.Steps(after, through, step) }

// Floor rounds t down to a multiple of step.
func Floor(t, step int64) int64 { return cells.Floor(t, step) }
