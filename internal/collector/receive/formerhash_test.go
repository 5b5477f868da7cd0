package receive

import (
	"errors"
	"math"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/roster/via"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

func TestARefusedUpRecoversFromAFailureThatAnOlderGatewayReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTeamsGateway(t)
		g.cluster.SetTeams(`{k="v"}`)
		turn := batch.Turn{Target: via.TeamsTarget(via.Team(`{k="v"}`), xxhash.Sum64String("0 j\xffa")), Binds: true, Unsaved: true}
		for _, v := range []float64{1, 1, 1, 1, 1, math.Float64frombits(value.StaleNaN)} {
			g.pushHealthy(5)
			turn.At = time.Now().UnixMilli() - 123
			if value.IsStaleNaN(v) {
				turn.Outcome = batch.ScrapeFailed
			}
			for _, n := range []string{"0", "1"} {
				g.write(http.StatusNoContent, "", sample(turn.At, v, "__name__", "load", "instance", "a", "job", "j", "k", "v", "n", n))
			}
			b := batch.Batch{Producer: "a", Turns: []batch.Turn{turn}}
			if _, err := g.cluster.Send(t.Context(), [][]byte{b.AppendTo(nil)}); err != nil {
				t.Fatal(err)
			}
		}
		for range 80 {
			g.scrapeRevision(1, 1, 1)
		}
		var symptom error
		if g.cluster.NamedAt("a", time.Now().UnixMilli()-20_000) {
			symptom = errors.New("the recovered target is still named")
		}
		testkit.KnownIssue(t, "an-upgrade-leaves-a-teams-target-failing", symptom)
	})
}
