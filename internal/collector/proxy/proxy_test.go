package proxy

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/readstream"
)

// A mood is how a server behaves. Real servers are killed and frozen in tools/e2e.
type mood int32

const (
	well      mood = iota
	frozen         // replies to nothing
	dead           // refuses connections
	dying          // dies in the middle of each reply
	cutOff         // refuses as unavailable
	swamped        // refuses as overloaded
	labouring      // takes a second over all but probes
)

// A network is three servers, a to c, in a fake clock's time.
type network struct {
	*Proxy
	moods [3]atomic.Int32
	asked atomic.Int32

	pausedUntil atomic.Int64 // all servers are, in Unix nanoseconds
}

func (n *network) set(server string, m mood) { n.moods[server[0]-'a'].Store(int32(m)) }

func (n *network) RoundTrip(r *http.Request) (*http.Response, error) {
	m, w := mood(n.moods[r.URL.Host[0]-'a'].Load()), httptest.NewRecorder()
	if m == dead {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	takes := max(time.Millisecond, time.Until(time.Unix(0, n.pausedUntil.Load())))
	if r.URL.Path != "/-/ready" {
		n.asked.Add(1)
		switch m {
		case cutOff:
			w.Header().Set(apiv1.RefusedHeader, "unavailable")
			w.WriteHeader(http.StatusServiceUnavailable)
		case swamped:
			w.Header().Set(apiv1.RefusedHeader, "overloaded")
			w.WriteHeader(http.StatusTooManyRequests)
		case labouring:
			takes = time.Second
		}
	}
	if m == frozen {
		takes = time.Hour
	}
	select {
	case <-r.Context().Done():
		return nil, r.Context().Err()
	case <-time.After(takes):
	}
	io.WriteString(w, r.URL.Host)
	resp := w.Result()
	if m == dying {
		resp.Body = io.NopCloser(io.MultiReader(resp.Body, iotest.ErrReader(io.ErrUnexpectedEOF)))
	}
	return resp, nil
}

func run(t testing.TB, p *Proxy) {
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { p.Run(ctx) })
	t.Cleanup(func() { stop(); running.Wait() })
}

func onNetwork(t *testing.T, test func(*testing.T, *network)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{Proxy: New(func() ([]string, int) { return []string{"http://a", "http://b", "http://c"}, 3 }, nil, prometheus.NewRegistry())}
		n.reads, n.changes, n.probes = n, n, n
		run(t, n.Proxy)
		test(t, n)
	})
}

// do returns the status, and the name of the server that replied.
func (n *network) do(method, target, body string) (int, string) {
	w := httptest.NewRecorder()
	n.ServeHTTP(w, httptest.NewRequest(method, target, strings.NewReader(body)))
	return w.Code, w.Body.String()
}

func (n *network) query(expr int) (int, string) {
	return n.do("POST", "/api/v1/query", fmt.Sprintf("time=%d&query=%d", time.Now().UnixNano(), expr))
}

func TestAnExpressionMovesOnlyWhileItsServerIsAway(t *testing.T) {
	onNetwork(t, func(t *testing.T, n *network) {
		route := func() (servers string) {
			time.Sleep(2 * maxProbation)
			for expr := range 300 {
				_, server := n.query(expr)
				servers += server
			}
			return servers
		}
		before := route()
		n.set("b", dead)
		during := route()
		n.set("b", well)
		if after := route(); after != before {
			t.Errorf("before: %s\nafter:  %s", before, after)
		}
		for i := range before {
			if before[i] != 'b' && before[i] != during[i] {
				t.Errorf("expression %d moved from a server that is well", i)
			}
		}
		if a, b := strings.Count(before, "a"), strings.Count(before, "b"); min(a, b, 300-a-b) < 75 || strings.Count(during, "a") < a+25 {
			t.Errorf("uneven: %s, and then %s", before, during)
		}
	})
}

func TestAReadGetsThroughAServersFailure(t *testing.T) {
	for _, m := range []mood{frozen, dead, dying, cutOff} {
		onNetwork(t, func(t *testing.T, n *network) {
			_, first := n.query(1)
			n.set(first, m)
			began := time.Now()
			if status, second := n.query(1); status != 200 || len(second) != 1 || second == first || time.Since(began) > 75*time.Millisecond {
				t.Errorf("mood %d of %s: %d %q after %s", m, first, status, second, time.Since(began))
			}
		})
	}
}

func TestAReadWaitsOutAPauseOfTheServersThatAreLeft(t *testing.T) {
	for _, pause := range []time.Duration{300 * time.Millisecond, 2 * time.Second} {
		onNetwork(t, func(t *testing.T, n *network) {
			n.set("a", dead)
			var clients sync.WaitGroup
			for i := range 300 {
				if i == 100 {
					n.pausedUntil.Store(time.Now().Add(pause).UnixNano())
				}
				clients.Go(func() {
					if status, reply := n.query(i); status != 200 {
						t.Errorf("query %d, with a pause of %s: %d %s", i, pause, status, reply)
					}
				})
				time.Sleep(10 * time.Millisecond)
			}
			clients.Wait()
		})
	}
}

func TestAReadLeavesAFrozenServerThoughTheBudgetIsSpent(t *testing.T) {
	onNetwork(t, func(t *testing.T, n *network) {
		_, first := n.query(1)
		n.set(first, frozen)
		began := time.Now()
		var clients sync.WaitGroup
		for range 2 * retryBurst {
			clients.Go(func() { n.query(1) })
		}
		clients.Wait()
		if took := time.Since(began); took > time.Second {
			t.Errorf("the last took %s", took)
		}
	})
}

func TestBusyServersAreAskedOnce(t *testing.T) {
	for _, m := range []mood{labouring, swamped} {
		onNetwork(t, func(t *testing.T, n *network) {
			for _, server := range []string{"a", "b", "c"} {
				n.set(server, m)
			}
			var clients sync.WaitGroup
			for expr := range 500 {
				clients.Go(func() { n.query(expr) })
				time.Sleep(3 * time.Millisecond)
			}
			clients.Wait()
			if asked := n.asked.Load(); asked != 500 {
				t.Errorf("mood %d: 500 queries made %d requests", m, asked)
			}
		})
	}
}

func TestAServerThatAloneIsSlowIsPassedOver(t *testing.T) {
	onNetwork(t, func(t *testing.T, n *network) {
		n.set("b", labouring)
		var clients sync.WaitGroup
		defer clients.Wait()
		for expr := range 3000 {
			clients.Go(func() {
				if _, server := n.query(expr); server == "b" {
					t.Errorf("query %d waited for b", expr)
				}
			})
			time.Sleep(3 * time.Millisecond)
		}
	})
}

func TestAChangeReachesOneServerAtMost(t *testing.T) {
	for m, want := range map[mood]int{frozen: 503, dying: 503, cutOff: 503, dead: 200} {
		onNetwork(t, func(t *testing.T, n *network) {
			_, first := n.do("PUT", "/api/v1/plan/sets/x", "{}")
			n.set(first, m)
			if status, reply := n.do("PUT", "/api/v1/plan/sets/x", "{}"); status != want || n.asked.Load() != 2 {
				t.Errorf("mood %d: %d %s, and two changes made %d requests", m, status, reply, n.asked.Load())
			}
		})
	}
}

func TestWithNoServerAQueryIsRefusedUntilOneIsBack(t *testing.T) {
	for _, m := range []mood{frozen, dead} {
		onNetwork(t, func(t *testing.T, n *network) {
			for _, server := range []string{"a", "b", "c"} {
				n.set(server, m)
			}
			began := time.Now()
			if status, reply := n.query(1); status != 503 || !strings.Contains(reply, `"refused":"unavailable"`) || time.Since(began) > 2*goneAfter {
				t.Errorf("mood %d: %d %s after %s", m, status, reply, time.Since(began))
			}
			n.set("c", well)
			time.Sleep(goneAfter + probeEvery)
			if status, reply := n.query(1); status != 200 {
				t.Errorf("mood %d, afterwards: %d %s", m, status, reply)
			}
		})
	}
}

func TestTheGatewayLendsItsCredentialsToNobody(t *testing.T) {
	dir := t.TempDir()
	load := func(h access.Holder) *access.Credentials {
		_, err := access.Issue(dir, h)
		if err != nil {
			t.Fatal(err)
		}
		c, err := access.Load(filepath.Join(dir, h.Folder))
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	member := load(access.ForServer("a", "127.0.0.1"))
	listener, err := access.Port{Credentials: member}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, r.Header["Authorization"], r.Header["Vouch-Forwarded"], len(r.TLS.PeerCertificates))
	})}}
	server.Start()
	defer server.Close()
	for _, own := range []*access.Credentials{load(access.ForGateway("edge", "127.0.0.1")), member} {
		p := New(func() ([]string, int) { return []string{"https://" + listener.Addr().String()}, 1 }, own, prometheus.NewRegistry())
		for _, token := range [][]string{nil, {"Bearer mine"}} {
			r, w := httptest.NewRequest("GET", "/api/v1/labels", nil), httptest.NewRecorder()
			r.Header = http.Header{"Authorization": token, "Vouch-Forwarded": {"1"}}
			p.ServeHTTP(w, r)
			if want := fmt.Sprint(token, " [] 0"); w.Body.String() != want {
				t.Errorf("the server saw %s, want %s", w.Body, want)
			}
		}
	}
}

// BenchmarkPass includes the server's side of the exchange.
func BenchmarkPass(b *testing.B) {
	answer := bytes.Repeat([]byte("x"), 60_000)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "60000")
		w.Write(answer)
	}))
	defer server.Close()
	p := New(func() ([]string, int) { return []string{server.URL}, 1 }, nil, prometheus.NewRegistry())
	run(b, p)
	r, w := httptest.NewRequest("GET", "/api/v1/query?query=up", nil), httptest.NewRecorder()
	b.ReportAllocs()
	for b.Loop() {
		w.Body.Reset()
		p.ServeHTTP(w, r)
	}
}

// The server sends one piece, and the rest only once the client has that.
func TestAStreamIsPassedOnAsItComesAndBreaksWithItsServer(t *testing.T) {
	for _, dies := range []bool{false, true} {
		arrived := make(chan struct{})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/api/v1/read" {
				return
			}
			w.Header().Set("Content-Type", readstream.ContentType)
			io.WriteString(w, cmp.Or(r.Header.Get(batch.ReplicaLabelHeader), "other"))
			http.NewResponseController(w).Flush()
			select {
			case <-arrived:
			case <-r.Context().Done():
			}
			if dies {
				panic(http.ErrAbortHandler)
			}
			io.WriteString(w, "rest")
		}))
		defer server.Close()
		p := New(func() ([]string, int) { return []string{server.URL}, 1 }, nil, prometheus.NewRegistry())
		gateway := httptest.NewServer(p)
		defer gateway.Close()
		req, _ := http.NewRequest("POST", gateway.URL+"/api/v1/read", nil)
		req.Header.Set(batch.ReplicaLabelHeader, "first")
		resp, err := (&http.Client{Timeout: time.Minute}).Do(req)
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		first := make([]byte, len("first"))
		if _, err := io.ReadFull(resp.Body, first); err != nil || string(first) != "first" {
			t.Fatalf("got %q: %v", first, err)
		}
		close(arrived)
		if rest, err := io.ReadAll(resp.Body); (err != nil) != dies || (string(rest) == "rest") == dies {
			t.Errorf("dies is %t, and the rest is %q: %v", dies, rest, err)
		}
	}
}
