package receive

import (
	"fmt"
	"math"
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/wire/access"
)

func TestAProducerIsToldOfAFailureThatAnothersUpShows(t *testing.T) {
	for _, way := range []string{"together", "up first", "markers first", "a later zero"} {
		g := newGateway(t)
		up := func(at int64, v float64) prompb.TimeSeries {
			return sample(at, v, "__name__", "up", "instance", "pushgateway")
		}
		marker := func(at int64, instance string) prompb.TimeSeries {
			return sample(at, math.Float64frombits(value.StaleNaN), "__name__", "x", "instance", instance)
		}
		pushes := map[string][][]prompb.TimeSeries{
			"together":      {{marker(g.now, "a"), up(g.now, 0)}},
			"up first":      {{up(g.now-2, 0)}, {up(g.now-1, 1)}, {up(g.now, 0)}, {marker(g.now, "a")}},
			"markers first": {{marker(g.now, "a")}, {up(g.now, 0)}},
			"a later zero":  {{up(g.now-2, 0)}, {marker(g.now, "a"), up(g.now, 0)}},
		}[way]
		for _, series := range append(pushes, []prompb.TimeSeries{marker(g.now+1, "ended")}) {
			g.write(http.StatusNoContent, "", series...)
		}
		got, want := "", fmt.Sprint("a", []int64{g.now})
		for _, b := range g.cluster.Admitted() {
			if len(b.Failing) > 0 {
				got += fmt.Sprint(b.Producer, b.Failing)
			}
		}
		if way == "a later zero" {
			want = ""
		}
		if got != want {
			t.Errorf("%s: the shards were told %q, want %q", way, got, want)
		}
	}
}

func TestAGatewayPassesOnAHostsPushConfined(t *testing.T) {
	for role, want := range map[access.Role]bool{access.Host: true, access.Write: false} {
		g := newGateway(t)
		open := g.handler
		g.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			open.ServeHTTP(w, access.WithGrant(r, access.Grant{Role: role, Producer: "a"}))
		})
		g.write(http.StatusNoContent, "", sample(g.now, 0, "__name__", "up", "instance", "a"))
		if b := g.cluster.Admitted()[0]; b.Confined != want {
			t.Errorf("with a %s token it is %+v", role, b)
		}
	}
}
