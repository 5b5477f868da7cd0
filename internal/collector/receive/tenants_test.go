package receive

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/collector/shardtest"
	"vouch/internal/team"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
)

type clusterWithTenants struct {
	*shardtest.Cluster
	foreign *atomic.Int64 // that it has been told of
}

func (c clusterWithTenants) Teams(_ context.Context, report map[string]float64) ([]apiv1.Team, error) {
	c.foreign.Add(int64(report[apiv1.ForeignPrefix+"a"] + report[apiv1.ForeignPrefix+"wide"]))
	return []apiv1.Team{{Name: "a", Selector: `{k="a"}`}, {Name: "b", Selector: `{k="b",zone="z"}`}, {Name: "wide", Selector: `{k=~"w.+"}`}}, nil
}

// newTenantsGateway takes each push as from the sender that its grant then is.
func newTenantsGateway(t *testing.T) (_ *gateway, from *access.Grant, foreign *atomic.Int64) {
	g, from, foreign := newGateway(t), new(access.Grant), new(atomic.Int64)
	inner := Handler(clusterWithTenants{g.cluster, foreign}, defaults)
	g.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { inner.ServeHTTP(w, access.WithGrant(r, *from)) })
	return g, from, foreign
}

func tenant(name string) access.Grant {
	return access.Grant{Role: access.TeamWrite, Producer: name, IsTenant: true}
}

func TestTenantsWithTheSameSeriesAreKeptApartByTheirLabels(t *testing.T) {
	g, from, _ := newTenantsGateway(t)
	for round := range int64(3) { // The later ones are known by their bytes.
		for n, sender := range []access.Grant{tenant("a"), tenant("b"), {Role: access.Write}} {
			*from = sender
			at, v := g.now+round*1000, float64(10*n)+float64(round)
			g.write(http.StatusNoContent, "", sample(at, v, "__name__", "x", "instance", "h"), sample(at, v, "__name__", "y", "instance", "h", "k", "", "zone", "z"))
		}
	}
	g.expect(`{__name__="x", instance="h", k="a"} 0 1 2`, `{__name__="x", instance="h", k="b", zone="z"} 10 11 12`, `{__name__="x", instance="h"} 20 21 22`,
		`{__name__="y", instance="h", k="a", zone="z"} 0 1 2`, `{__name__="y", instance="h", k="b", zone="z"} 10 11 12`, `{__name__="y", instance="h", zone="z"} 20 21 22`)
}

func TestATenantsExportGetsItsLabels(t *testing.T) {
	g, from, _ := newTenantsGateway(t)
	*from = tenant("a")
	g.export(http.StatusOK, "{}", exportOf(fmt.Sprintf(`{"name": "x", "gauge": {"dataPoints": [%s]}}`, pointOf(g.now, "other", `, "asInt": 7`))))
	saved := g.cluster.Saved()
	for name, s := range saved {
		if s.Metric.Get("k") != "a" {
			t.Errorf("%s is saved", name)
		}
	}
	if len(saved) == 0 {
		t.Error("nothing is saved")
	}
}

func TestATenantsExportIsStillOneOfOTLP(t *testing.T) {
	p := new(push)
	p.dialect = &p.otlp
	p.labelFor(&team.Team{})
	if !p.newBatch(new(piece)).MarksStarts || p.allowsSublists() {
		t.Error("its batches are made as those of remote write")
	}
}

func TestAServerHearsOnceOfWhatIsNotATeams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, from, foreign := newTenantsGateway(t)
		*from = tenant("a")
		g.write(http.StatusForbidden, "only team a", sample(g.now, 1, "__name__", "x", "instance", "h", "k", "b"))
		*from = tenant("wide")
		g.write(http.StatusForbidden, "only team wide", sample(g.now, 1, "__name__", "x", "instance", "h"), sample(g.now, 1, "__name__", "up", "instance", "h"))
		time.Sleep(3 * teamsLife)
		g.write(http.StatusNoContent, "", sample(g.now, 1, "__name__", "x", "instance", "h", "k", "w1"))
		if foreign.Load() != 2 {
			t.Errorf("it has heard of %d samples", foreign.Load())
		}
	})
}

// clusterCutOff has an old list of teams at the server that a gateway prefers.
type clusterCutOff struct {
	*shardtest.Cluster
	hasMajority *atomic.Bool
}

func (c clusterCutOff) Teams(_ context.Context, report map[string]float64) ([]apiv1.Team, error) {
	if _, confirms := report[apiv1.ConfirmTeams]; !confirms {
		return []apiv1.Team{{Name: "wide", Selector: `{k=~"w.+"}`}}, nil
	} else if !c.hasMajority.Load() {
		return nil, context.DeadlineExceeded
	}
	return []apiv1.Team{{Name: "wide", Selector: `{k=~"w.+|new"}`}}, nil
}

func TestOnlyAConfirmedListOfTeamsMakesASenderDropSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, hasMajority := newGateway(t), new(atomic.Bool)
		inner := Handler(clusterCutOff{g.cluster, hasMajority}, defaults)
		g.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { inner.ServeHTTP(w, access.WithGrant(r, tenant("wide"))) })
		g.write(http.StatusServiceUnavailable, "has not confirmed", sample(g.now, 1, "__name__", "x", "instance", "h", "k", "new"))
		g.write(http.StatusNoContent, "", sample(g.now, 1, "__name__", "x", "instance", "h", "k", "w1"))
		hasMajority.Store(true)
		time.Sleep(teamsLife)
		g.write(http.StatusNoContent, "", sample(g.now, 1, "__name__", "x", "instance", "h", "k", "new"))
		g.write(http.StatusForbidden, "|new", sample(g.now, 1, "__name__", "x", "instance", "h", "k", "other"))
		time.Sleep(3 * teamsLife)
	})
}
