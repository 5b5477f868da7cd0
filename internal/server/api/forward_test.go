package api

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/server/querylog"
	"vouch/internal/team"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

// A member is a server whose state a test sets.
type member struct {
	starting
	backend *dispatch.Backend
	ready   bool
}

func (m *member) Backend() *dispatch.Backend { return m.backend }
func (m *member) Ready() bool                { return m.ready }
func (m *member) Status() apiv1.Status       { return apiv1.Status{Servers: make([]apiv1.ServerStatus, 2)} }

// A server that said that the backfill is over spoke for the summaries that it knew of. It may then come to read others.
func TestADeclaredQueryIsUnplannedOnlyWhileAReadyServerLacksIt(t *testing.T) {
	const at = querytest.Epoch
	declared := plan.Query{Expr: "sum(x)"}
	backend := func(change func(*querytest.Rig)) *dispatch.Backend {
		r := querytest.New(t, 1, at+60_000)
		r.Push(querytest.Series(t, at, time.Minute, `x{instance="a"} 1 1`)...)
		change(r)
		return &dispatch.Backend{Ruler: new(ruler.Ruler), Engine: r.Engine}
	}
	backends := map[string]*dispatch.Backend{
		"done":      backend(func(r *querytest.Rig) { r.Declare(declared) }),
		"old plan":  backend(func(*querytest.Rig) {}),
		"no tables": backend(func(r *querytest.Rig) { r.Declare(declared); r.Shards[0].Summaries().SetPlan(&plan.Plan{}) }),
		"no answer": nil,
	}
	ask := func(ready bool, own, peers string) *httptest.ResponseRecorder {
		serve := func(m *member) *API {
			return New(Config{Node: m, Defaults: query.Defaults(), Timeout: time.Minute, Registry: prometheus.NewRegistry()})
		}
		peer := httptest.NewServer(serve(&member{backend: backends[peers], ready: true}))
		defer peer.Close()
		if backends[peers] == nil {
			peer.Close()
		}
		w := httptest.NewRecorder()
		serve(&member{starting{dispatch.Peer{URL: peer.URL, Alive: t.Context()}}, backends[own], ready}).
			ServeHTTP(w, httptest.NewRequest("GET", fmt.Sprint("/api/v1/query?query=sum(x)&source=summary&time=", at/1000), nil))
		return w
	}
	f := func(ready bool, own, peers, want string) {
		t.Helper()
		w := ask(ready, own, peers)
		if got := w.Header().Get(apiv1.RefusedHeader); got != want || want == "" && w.Code != 200 {
			t.Errorf("ready %t with %s, and a peer with %s: refused as %q, want %q: %.200s", ready, own, peers, got, want, w.Body)
		}
	}
	f(true, "no tables", "done", "")
	f(false, "done", "no tables", "")
	f(false, "done", "old plan", "")
	f(true, "no answer", "no tables", "unavailable")
	f(true, "no answer", "old plan", "unavailable")
	f(false, "no tables", "no tables", "unavailable")
	f(false, "no tables", "no answer", "unavailable")
	f(true, "no tables", "no tables", "unplanned")
	f(true, "old plan", "old plan", "unplanned")
	f(false, "old plan", "old plan", "unplanned")
	f(true, "no tables", "no answer", "unavailable")
}

func TestAPeerIsToldWhoseRequestItServes(t *testing.T) {
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Header.Get(apiv1.TeamHeader)) }))
	defer peer.Close()
	a := New(Config{Node: &starting{dispatch.Peer{URL: peer.URL, Alive: t.Context()}}, Registry: prometheus.NewRegistry()})
	ours, _ := team.New(apiv1.Team{Name: "ours", Selector: `{team="ours"}`})
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(team.With(t.Context(), ours), "GET", "/api/v1/labels", nil)
	r.Header.Set(apiv1.TeamHeader, "theirs")
	if !a.router.dispatcher.Forward(t.Context(), call.New(w, r)) || w.Body.String() != "ours" {
		t.Errorf("it is served as %q", w.Body)
	}
}

func TestAPeerTellsClientsApart(t *testing.T) {
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, querylog.ClientOf(r)) }))
	defer peer.Close()
	a := New(Config{Node: &starting{dispatch.Peer{URL: peer.URL, Alive: t.Context()}}, Registry: prometheus.NewRegistry()})
	client := func(address, agent, dashboard string) string {
		w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/api/v1/query", nil)
		r.RemoteAddr = address
		r.Header.Set(apiv1.AgentHeader, agent)
		r.Header.Set(apiv1.DashboardHeader, dashboard)
		a.router.dispatcher.Forward(t.Context(), call.New(w, r))
		return w.Body.String()
	}
	panel := client("10.0.0.1:1000", "Grafana", "fleet")
	if client("10.0.0.1:2000", "Grafana", "fleet") != panel {
		t.Error("a second connection is another client")
	}
	for i, other := range []string{client("10.0.0.2:1000", "Grafana", "fleet"), client("10.0.0.1:1000", "curl", "fleet"), client("10.0.0.1:1000", "Grafana", "")} {
		if other == panel {
			t.Errorf("client %d passes for the panel", i)
		}
	}
}

// oneOfThree reaches only one of its peers.
type oneOfThree struct{ member }

func (*oneOfThree) Status() apiv1.Status { return apiv1.Status{Servers: make([]apiv1.ServerStatus, 3)} }

func TestACutIsNotGoneWhileAServerThatMayKeepItIsAway(t *testing.T) {
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"certificate":{"refused":"cut_expired"}}`, http.StatusUnprocessableEntity)
	}))
	defer peer.Close()
	f := func(cause string, end func(*querytest.Rig), want string) {
		r := querytest.New(t, 1, querytest.Epoch)
		r.Push(querytest.Series(t, querytest.Epoch, 0, `x{instance="a"} 1`)...)
		first, err := r.Ask("x", querytest.At(querytest.Epoch))
		if err != nil {
			t.Fatal(err)
		}
		r.Advance(time.Second)
		end(r)
		node := &oneOfThree{member{starting{dispatch.Peer{URL: peer.URL, Alive: t.Context()}}, &dispatch.Backend{Ruler: new(ruler.Ruler), Engine: r.Engine}, true}}
		w := httptest.NewRecorder()
		New(Config{Node: node, Defaults: query.Defaults(), Timeout: time.Minute, Registry: prometheus.NewRegistry()}).
			ServeHTTP(w, httptest.NewRequest("GET", "/api/v1/query?query=x&cut="+first.Certificate.Cut, nil))
		if got := w.Header().Get(apiv1.RefusedHeader); got != want {
			t.Errorf("after %s it is refused as %q, want %q: %.200s", cause, got, want, w.Body)
		}
	}
	f("a restart", (*querytest.Rig).Restart, "unavailable")
	f("20 minutes", func(r *querytest.Rig) { r.Advance(20 * time.Minute) }, "cut_expired")
	f("a deletion", func(r *querytest.Rig) { r.Delete("x", batch.Span{From: batch.Never, To: batch.Forever}) }, "cut_expired")
}

func TestAStartingServerPassesOnATeamsRequests(t *testing.T) {
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Header.Get(apiv1.TeamHeader)) }))
	defer peer.Close()
	a := New(Config{Node: &starting{dispatch.Peer{URL: peer.URL, Alive: t.Context()}}, Timeout: time.Minute, Registry: prometheus.NewRegistry()})
	for _, method := range []string{"GET", "DELETE"} {
		for _, grant := range []access.Grant{{Role: access.Admin}, {Role: access.TeamAdmin, Producer: "ours"}} {
			w, r := httptest.NewRecorder(), httptest.NewRequest(method, "/api/v1/plan/sets/s", nil)
			r.Header.Set(apiv1.TeamHeader, "named")
			a.router.ServeHTTP(w, access.WithGrant(r, grant))
			if want := cmp.Or(grant.Team(), "named"); w.Body.String() != want {
				t.Errorf("%s as %v is served as %q, want %q", method, grant, w.Body, want)
			}
		}
	}
}
