package partial

// WithoutKernel returns a task that only the engine evaluates, and whether that is a change.
func WithoutKernel(t Task) (_ Task, hadOne bool) {
	return Task{t.View, Binding{Program: &Program{Series: t.Series}}}, t.kernel != nil
}

// MaxShared bounds what Shared returns.
const MaxShared = maxShared

// Shared counts the values, and the places for them, that the frame keeps for other tasks.
func (f *Frame) Shared() (values, places int) {
	return len(f.shared), len(f.functionCaches) * len(f.series)
}
