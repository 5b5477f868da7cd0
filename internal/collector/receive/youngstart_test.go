package receive

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"
)

// A program has copied a gigabyte in its first ten seconds. A sender that gives its own start to its machine's old total sends the same.
// To leave out the zero for that one would make the gigabyte a clean increase of nothing.
func TestAStatedStartIsBelievedHoweverLargeItsTotal(t *testing.T) {
	g := newGateway(t)
	point := pointOf(g.now, "k", fmt.Sprintf(`, "asInt": 1000000000, "startTimeUnixNano": "%d"`, (g.now-10_000)*1e6))
	g.export(http.StatusOK, "{}", exportOf(`{"name": "x_total", "sum": {"aggregationTemporality": 2, "isMonotonic": true, "dataPoints": [`+point+`]}}`))
	want := []promql.FPoint{{T: g.now - 10_000}, {T: g.now, F: 1e9}}
	if saved := g.cluster.Saved()[`{__name__="x_total", instance="a", k="v"}`].Floats; !slices.Equal(saved, want) {
		t.Errorf("it is saved as %v, want %v", saved, want)
	}
}
