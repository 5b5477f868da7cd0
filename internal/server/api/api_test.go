package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/clock"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/ruler"
	"vouch/internal/server/api/apitest"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
)

// The endpoints themselves are tested on real servers, in tools/e2e.

// starting is a server that never gets any further.
type starting struct{ peer dispatch.Peer }

func (*starting) Backend() *dispatch.Backend { return nil }
func (*starting) Ready() bool                { return false }
func (*starting) Status() apiv1.Status       { return apiv1.Status{} }
func (s *starting) Peers() []dispatch.Peer   { return []dispatch.Peer{s.peer} }

func TestARequestMakesOneHopAtMost(t *testing.T) {
	node := &starting{}
	a := New(Config{Node: node, Defaults: query.Defaults(), Timeout: 30 * time.Second, Registry: prometheus.NewRegistry()})
	hops := make(chan string, 10)
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hops <- r.RequestURI
		a.ServeHTTP(w, r) // It believes, as we do, that the other one is ready.
	}))
	defer peer.Close()
	node.peer = dispatch.Peer{URL: peer.URL, Alive: t.Context()}

	r, w := httptest.NewRequest("POST", "/api/v1/query?max_staleness=7", strings.NewReader("query=up")), httptest.NewRecorder()
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	a.ServeHTTP(w, r)
	if w.Header().Get(apiv1.RefusedHeader) != "unavailable" {
		t.Errorf("a gateway cannot tell that another server may do better: %v", w.Header())
	}
	if len(hops) != 1 || w.Code != 503 || !strings.Contains(w.Body.String(), `"refused":"unavailable","plan":0,"watermark":0,"max_staleness":7`) {
		t.Errorf("after %d hops: %d %s", len(hops), w.Code, w.Body)
	}
}

func TestFormsAndTimesThatPrometheusTakes(t *testing.T) {
	c := apitest.Posted("")
	c.R.Header.Set("Content-Type", "multipart/form-data; boundary=b")
	c.Body = []byte("--b\r\nContent-Disposition: form-data; name=\"query\"\r\n\r\n1+1\r\n--b--\r\n")
	if p := c.Params(); p.Err != nil || p.Get("query") != "1+1" {
		t.Errorf("the form is %v, %v", p.Values, p.Err)
	}
	for text, want := range map[string]int64{"-292273086-05-16T16:47:06Z": -apiv1.Farthest, "292277025-08-18T07:12:54.999999999Z": apiv1.Farthest} {
		if got, err := apiv1.ParseTime(text); got != want {
			t.Errorf("%s is %d, %v", text, got, err)
		}
	}
}

// cutOff is one of two servers.
type cutOff struct{ starting }

func (*cutOff) Status() apiv1.Status { return apiv1.Status{Servers: make([]apiv1.ServerStatus, 2)} }

func TestACutIsGoneOnlyIfAPeerSaysSoToo(t *testing.T) {
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"certificate":{"refused":"cut_expired"}}`, http.StatusUnprocessableEntity)
	}))
	a := New(Config{Node: &cutOff{starting{dispatch.Peer{URL: peer.URL, Alive: t.Context()}}}, Registry: prometheus.NewRegistry()})
	gone := func() bool {
		c := &call.Call{W: httptest.NewRecorder(), R: httptest.NewRequest("GET", "/api/v1/query", nil)}
		return !a.router.dispatcher.ForwardOldCut(t.Context(), c) && !a.router.dispatcher.PeersMayHaveIt(c)
	}
	if !gone() {
		t.Error("the peer lacks it too, and it is not gone")
	}
	peer.Close()
	if gone() {
		t.Error("it is gone, though no peer could be asked")
	}
}

// serving is a server that has only an engine.
type serving struct {
	starting
	backend dispatch.Backend
}

func (s *serving) Backend() *dispatch.Backend { return &s.backend }
func (*serving) Ready() bool                  { return true }

func TestAQueryIsDatedAgainIfTheServerLearnsThatItHasSlept(t *testing.T) {
	c := clock.NewCollector(func() (wall, monotonic time.Duration) { return 1000 * time.Second, 0 })
	waking := func() *plan.Plan { c.Follow(4600_000, 0); return new(plan.Plan) }
	node := &serving{backend: dispatch.Backend{Ruler: new(ruler.Ruler), Engine: query.New(query.Config{Plan: waking, Now: c.Now})}}
	a := New(Config{Node: node, Clock: c, Defaults: query.Defaults(), Timeout: time.Hour, Registry: prometheus.NewRegistry()})
	w := httptest.NewRecorder()
	a.ServeHTTP(w, httptest.NewRequest("GET", "/api/v1/query?query=time()", nil))
	if !strings.Contains(w.Body.String(), `"result":[4600,"4600"]`) {
		t.Errorf("it answers %s", w.Body)
	}
}
