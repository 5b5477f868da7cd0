package turns

// SetHasIdle must come before the first task.
func (q *Queue) SetHasIdle(hasIdle func() bool) { q.hasIdle = hasIdle }
