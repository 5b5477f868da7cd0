package receive

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"vouch/internal/collector/shardtest"
	"vouch/internal/wire/apiv1"
)

type clusterWithTeam struct{ *shardtest.Cluster }

func (clusterWithTeam) Teams(context.Context, map[string]float64) ([]apiv1.Team, error) {
	return []apiv1.Team{{Name: "ours", Selector: `{k="v"}`}}, nil
}

func TestATeamsExportIsWholeWithoutItsTargetInfo(t *testing.T) {
	g := newTeamsGateway(t)
	g.export(http.StatusOK, "{}", exportOf(fmt.Sprintf(`{"name": "x", "gauge": {"dataPoints": [%s]}}`, pointOf(g.now, "k", `, "asInt": 7`))))
	if saved := g.cluster.Saved(); len(saved) != 1 {
		t.Errorf("saved %v, want only the team's series", saved)
	}
}
