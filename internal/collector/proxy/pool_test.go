package proxy

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"vouch/internal/wire/access"
)

// An echo repeats a request's body a thousand times.
type echo struct {
	*httptest.Server
	pool        *pool
	connections atomic.Int32
}

func newEcho(t *testing.T) *echo {
	e := &echo{pool: &pool{dial: (*access.Credentials)(nil).Dial, hosts: map[string]*host{}}}
	e.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		text, _ := io.ReadAll(r.Body)
		io.WriteString(w, strings.Repeat(string(text), 1000))
	}))
	e.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			e.connections.Add(1)
		}
	}
	e.Start()
	t.Cleanup(e.Close)
	return e
}

// ask reads up to limit bytes of the reply.
func (e *echo) ask(ctx context.Context, text string, limit int64) (string, error) {
	req, _ := http.NewRequestWithContext(ctx, "POST", e.URL, strings.NewReader(text))
	resp, err := e.pool.RoundTrip(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(resp.Body, limit))
	return string(reply), err
}

func TestAConnectionIsKeptUntilTheServerClosesIt(t *testing.T) {
	e := newEcho(t)
	for i := range 6 {
		if i == 3 {
			e.CloseClientConnections()
		}
		if reply, err := e.ask(t.Context(), "abc", 1<<20); err != nil || len(reply) != 3000 {
			t.Fatalf("request %d: %d bytes, %v", i, len(reply), err)
		}
	}
	if n := e.connections.Load(); n != 2 {
		t.Errorf("%d connections were made", n)
	}
}

func TestNobodyGetsTheRestOfAnAbandonedReply(t *testing.T) {
	e := newEcho(t)
	var clients sync.WaitGroup
	for client := range 8 {
		clients.Go(func() {
			for i := range 100 {
				ctx, cancel := context.WithTimeout(t.Context(), rand.N(time.Millisecond))
				e.ask(ctx, "abandoned", rand.N[int64](18_000))
				cancel()
				text := fmt.Sprint(client, ".", i, " ")
				if reply, err := e.ask(t.Context(), text, 1<<20); err != nil || reply != strings.Repeat(text, 1000) {
					t.Errorf("%q got %.40q, %v", text, reply, err)
				}
			}
		})
	}
	clients.Wait()
	if held := len(e.pool.host(e.Listener.Addr().String()).turns); held != 0 {
		t.Errorf("%d turns were not given back", held)
	}
}
