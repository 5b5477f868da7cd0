package team

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func TestAScalarLendsNoLabelToARulesResults(t *testing.T) {
	a := teamOf(t, `{ns=~"a.*"}`)
	for vector, own := range map[string]bool{"x": true, "sum by (ns) (x)": true, "sum(x)": false, `label_replace(x, "ns", "b", "", "")`: false} {
		for _, scalar := range []string{"2", "scalar(y)", "-scalar(y)", "(1 + scalar(y))"} {
			for query, want := range map[string]bool{scalar: false, vector + " * " + scalar: own, scalar + " < " + vector: own} {
				if _, err := a.Stamp(query, labels.EmptyLabels()); (err == nil) != want {
					t.Errorf("%s gives %v, but should be taken: %t", query, err, want)
				}
			}
		}
	}
}
