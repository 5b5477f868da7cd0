package receive

import (
	"fmt"
	"net/http"
	"testing"

	"vouch/tools/testkit"
)

// The sender gives its own start to a counter that its machine has had for days.
func TestAnOldTotalWithAYoungStartIsNoIncrease(t *testing.T) {
	g := newGateway(t)
	point := pointOf(g.now, "k", fmt.Sprintf(`, "asInt": 1000000000, "startTimeUnixNano": "%d"`, (g.now-10_000)*1e6))
	g.export(http.StatusOK, "{}", exportOf(`{"name": "x_total", "sum": {"aggregationTemporality": 2, "isMonotonic": true, "dataPoints": [`+point+`]}}`))
	var symptom error
	if saved := g.cluster.Saved()[`{__name__="x_total", instance="a", k="v"}`].Floats; len(saved) > 1 {
		symptom = fmt.Errorf("it is saved as %v", saved)
	}
	testkit.KnownIssue(t, "a-young-start-with-an-old-total", symptom)
}
