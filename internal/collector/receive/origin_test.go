package receive

import (
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/wire/access"
)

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

func TestAPushHasTheOriginOfItsAddressWhateverItsPort(t *testing.T) {
	g := newGateway(t)
	open := g.handler
	for _, address := range []string{"10.0.0.1:1000", "10.0.0.1:2000", "10.0.0.2:1000"} {
		g.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.RemoteAddr = address
			open.ServeHTTP(w, r)
		})
		g.write(http.StatusNoContent, "", sample(g.now, 1, "__name__", "up", "instance", "a"))
	}
	if b := g.cluster.Admitted(); b[0].Origin == 0 || b[0].Origin != b[1].Origin || b[0].Origin == b[2].Origin {
		t.Errorf("the origins are %d, %d and %d", b[0].Origin, b[1].Origin, b[2].Origin)
	}
}

func TestAPushForLocalhostSaysWhichMachineItIsFromWhateverItsProxy(t *testing.T) {
	g := newGateway(t)
	for _, c := range [][2]string{{"localhost:9100", "10.0.0.1, 10.1.0.1"}, {"[::1]:9100", "10.0.0.1, 10.1.0.2"}, {"127.0.0.1", "10.0.0.2"}, {"db-1:9100", "10.0.0.2"}} {
		body := compress(&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{sample(g.now, 1, "__name__", "up", "instance", c[0])}})
		g.post(RemoteWritePath, body, http.StatusNoContent, "", "X-Forwarded-For", c[1])
	}
	if b := g.cluster.Admitted(); b[0].Machine != b[1].Machine || b[1].Machine == b[2].Machine || b[2].Machine == 0 || b[3].Machine != 0 {
		t.Errorf("the machines are %d, %d, %d and %d", b[0].Machine, b[1].Machine, b[2].Machine, b[3].Machine)
	}
}

func TestAPushSaysWhichProgramItIsFrom(t *testing.T) {
	g := newGateway(t)
	for _, agent := range []string{"Prometheus/3.5.0", "Prometheus/3.5.0", "vmagent"} {
		body := compress(&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{sample(g.now, 1, "__name__", "up", "instance", "a")}})
		g.post(RemoteWritePath, body, http.StatusNoContent, "", "User-Agent", agent)
	}
	if b := g.cluster.Admitted(); b[0].Program != b[1].Program || b[0].Program == b[2].Program || b[0].Origin != b[2].Origin {
		t.Errorf("the batches are %+v", b)
	}
}
