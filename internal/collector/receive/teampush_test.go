package receive

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/collector/otlpwire"
	"vouch/internal/wire/access"
)

// newTeamsGateway takes every push as one of the team that has k="v".
func newTeamsGateway(t *testing.T) *gateway {
	g := newGateway(t)
	inner := Handler(clusterWithTeam{g.cluster}, defaults)
	g.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		inner.ServeHTTP(w, access.WithGrant(r, access.Grant{Role: access.Write.OfTeam(), Producer: "ours"}))
	})
	return g
}

func TestATeamsOversizedPushIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTeamsGateway(t)
		resource := field(1, field(1, field(1, []byte(instanceAttribute)), field(2, field(1, []byte("large")))))
		metrics := field(2, bytes.Repeat(field(2), otlpwire.MaxPoints+1))
		g.post(OTLPPath, field(1, resource, metrics), http.StatusRequestEntityTooLarge, "too large", "Content-Type", protobufType)
		for range 5 {
			time.Sleep(time.Second)
			g.write(http.StatusNoContent, "", sample(time.Now().UnixMilli(), 1, "__name__", "x", "instance", "healthy", "k", "v"))
		}
		for value, want := range map[string]bool{"v": true, "theirs": false} {
			if g.cluster.NamedFor(labels.MustNewMatcher(labels.MatchEqual, "k", value), "large", time.Now().UnixMilli()-4000) != want {
				t.Errorf("for k=%s, whether it is named is not %t", value, want)
			}
		}
	})
}

func TestAPushWithOnlyForeignSeriesIsForbidden(t *testing.T) {
	g := newTeamsGateway(t)
	body := compress(&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{sample(g.now, 1, "__name__", "x", "instance", "a", "k", "theirs")}})
	reply := httptest.NewRecorder()
	g.handler.ServeHTTP(reply, httptest.NewRequest(http.MethodPost, RemoteWritePath, bytes.NewReader(body)))
	if reply.Code != http.StatusForbidden {
		t.Errorf("it gets a %d: %s", reply.Code, reply.Body)
	}
}
