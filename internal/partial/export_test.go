package partial

// WithoutKernel returns a task that only the engine evaluates, and whether that is a change.
func WithoutKernel(t Task) (_ Task, hadOne bool) {
	return Task{Slice: t.Slice, Program: &Program{Series: t.Series}}, t.kernel != nil
}
