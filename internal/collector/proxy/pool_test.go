package proxy

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/wire/access"
)

// startRepeater starts a server that replies with a word so many times, and counts its connections.
func startRepeater(t *testing.T) (*httptest.Server, *atomic.Int32) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		times, _ := strconv.Atoi(r.FormValue("times"))
		reply := strings.Repeat(r.FormValue("word"), times)
		if times%3 != 0 {
			w.Header().Set("Content-Length", fmt.Sprint(len(reply)))
		}
		if times%50 == 49 {
			w.Header().Set("Connection", "close")
		}
		io.WriteString(w, reply)
	}))
	connections := new(atomic.Int32)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	return server, connections
}

func askRepeater(ctx context.Context, by http.RoundTripper, base, word string, times int) (*http.Response, error) {
	req, _ := http.NewRequestWithContext(ctx, "POST", fmt.Sprint(base, "/api/v1/query?times=", times), strings.NewReader("word="+word))
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return by.RoundTrip(req)
}

func mustRepeat(t *testing.T, by http.RoundTripper, base, word string, times int) {
	t.Helper()
	resp, err := askRepeater(t.Context(), by, base, word, times)
	if err != nil {
		t.Error(err)
		return
	}
	defer resp.Body.Close()
	if got, err := io.ReadAll(resp.Body); err != nil || string(got) != strings.Repeat(word, times) {
		t.Errorf("%d times %.20s came as %d bytes, %.50q: %v", times, word, len(got), got, err)
	}
}

func TestNobodyGetsTheRestOfAReplyThatAnotherHasLeft(t *testing.T) {
	server, _ := startRepeater(t)
	p := newPool(nil)
	var clients sync.WaitGroup
	for client := range uint64(8) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(client, 0))
			for i := range 100 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(2000))*time.Microsecond)
				if resp, err := askRepeater(ctx, p, server.URL, "left", random.IntN(5000)); err == nil {
					io.CopyN(io.Discard, resp.Body, random.Int64N(20_000))
					resp.Body.Close()
				}
				cancel()
				mustRepeat(t, p, server.URL, fmt.Sprint(client, "-", i), random.IntN(5000))
			}
		})
	}
	clients.Wait()
	for _, h := range p.hosts {
		if len(h.turns) > 0 {
			t.Errorf("%d turns were never given back", len(h.turns))
		}
	}
}

func TestAConnectionIsUsedAgainAndReplacedIfItClosedWhileIdle(t *testing.T) {
	server, connections := startRepeater(t)
	p := newPool(nil)
	for times := range 10 {
		if times == 5 {
			server.CloseClientConnections()
		}
		mustRepeat(t, p, server.URL, "word", 1000*times)
	}
	if n := connections.Load(); n != 2 {
		t.Errorf("it took %d connections", n)
	}
}

func TestRequestsAndRepliesOfEverySizePassThroughAPort(t *testing.T) {
	server, _ := startRepeater(t)
	p := New(func() ([]string, int) { return []string{server.URL}, 1 }, nil, prometheus.NewRegistry())
	var port access.Port
	listener, err := port.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	serving.Go(func() { port.Serve(t.Context(), p, listener, slog.New(slog.DiscardHandler)) })
	t.Cleanup(serving.Wait)
	client, base := new(http.Transport), "http://"+listener.Addr().String()
	for size := 1; size < 1<<20; size += 1 + size/3 {
		mustRepeat(t, client, base, fmt.Sprint(size%10), size)
		mustRepeat(t, client, base, strings.Repeat("x", size), 1)
	}
}
