package partial

import "vouch/internal/promql/cells"

// Floor rounds t down to a multiple of step.
func Floor(t, step int64) int64 { return cells.Floor(t, step) }
