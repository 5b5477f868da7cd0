package shape

import "github.com/prometheus/prometheus/model/labels"

// A Projection is for a reader that needs only some labels of each series, as `sum by (code)` does. Series that agree in
// those are of one class, and a store that keeps them by shape finds that without building their labels.
type Projection struct {
	Keeps func(name string) bool
	// Place numbers a class, given the labels of one member. It may be called again for the same class, and need not say the same.
	Place func(member labels.Labels) int
}
