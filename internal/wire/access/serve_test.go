package access

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"vouch/tools/testkit"
)

// A smallPort is a secure port with room for two known connections and eight anonymous ones.
type smallPort struct {
	*testing.T
	addr        string
	read, admin *Credentials
	holding     chan struct{} // a request for /hold has arrived
	pools       *connections
}

func newSmallPort(t *testing.T) *smallPort {
	dir := t.TempDir()
	port := Port{Credentials: issued(t, dir, ForServer("a", "127.0.0.1"))}
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	p := &smallPort{t, tcp.Addr().String(), issued(t, dir, ForRole(Read)), issued(t, dir, ForRole(Admin)), make(chan struct{}),
		&connections{TCPListener: tcp, maxKnown: 2, maxAnonymousBytes: 8 * connectionCost}}
	handler := port.Guard(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/hold" {
			p.holding <- struct{}{}
			<-r.Context().Done()
		}
		w.Header().Set("Declared", fmt.Sprint(r.ContentLength))
	}), func(r *http.Request) Role {
		if r.URL.Path == "/healthy" {
			return Anyone
		}
		return Read
	}, func(w http.ResponseWriter, _ *http.Request, status int, _ error) { w.WriteHeader(status) })
	ctx, stop := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { port.Serve(ctx, handler, port.withTLS(p.pools), slog.New(slog.DiscardHandler)) })
	t.Cleanup(func() { stop(); serving.Wait() })
	return p
}

// dial's connection says nothing, not even a handshake, until it is written to.
func (p *smallPort) dial() *tls.Conn {
	conn, err := net.Dial("tcp", p.addr)
	if err != nil {
		p.Fatal(err)
	}
	p.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(20 * time.Second))
	return tls.Client(conn, &tls.Config{RootCAs: p.read.roots, ServerName: "127.0.0.1"})
}

func (p *smallPort) send(conn net.Conn, path, token, more string) {
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n%s\r\n", path, token, more)
}

func (p *smallPort) want(status int, conn net.Conn, path, token, more string) http.Header {
	p.Helper()
	p.send(conn, path, token, more)
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil || resp.StatusCode != status {
		p.Fatalf("%s: %+v, %v; want %d", path, resp, err, status)
	}
	return resp.Header
}

func (p *smallPort) wantClosed(conn *tls.Conn, which string) {
	p.Helper()
	if _, err := io.Copy(io.Discard, conn.NetConn()); errors.Is(err, os.ErrDeadlineExceeded) {
		p.Fatalf("%s was not closed", which)
	}
}

// awaitIdle is needed because a connection turns idle only after its reply has left.
func (p *smallPort) awaitIdle(want int) {
	for idle := -1; idle != want; time.Sleep(time.Millisecond) {
		p.pools.mu.Lock()
		idle = p.pools.idle.Len()
		p.pools.mu.Unlock()
	}
}

func TestStrangersPushOutOnlyEachOther(t *testing.T) {
	p := newSmallPort(t)
	client, first := p.dial(), p.dial()
	p.want(http.StatusOK, client, "/", p.read.current().token, "")
	for range 50 {
		p.dial()
	}
	p.wantClosed(first, "the oldest silent connection")
	p.want(http.StatusOK, client, "/", p.read.current().token, "")
	p.want(http.StatusOK, p.dial(), "/", p.read.current().token, "")
	p.want(http.StatusOK, p.dial(), "/healthy", "", "")

	wordy := p.dial()
	io.WriteString(wordy, "GET /"+strings.Repeat("x", 9*connectionCost))
	p.wantClosed(wordy, "a connection with endless headers")
}

func TestNewcomersWaitWhileWeHaveYetToReadTheOldest(t *testing.T) {
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	p := &smallPort{T: t, addr: tcp.Addr().String(), read: new(Credentials), pools: &connections{TCPListener: tcp, maxAnonymousBytes: connectionCost + 100}}
	client := p.dial().NetConn()
	accepted, _ := p.pools.Accept()
	defer accepted.Close()
	if p.pools.behind() {
		t.Error("a silent connection holds up the others")
	}
	client.Write([]byte("G"))
	testkit.Within(time.Minute)(t, "the port is behind", p.pools.behind)
	accepted.Read(make([]byte, 1))
	if !p.pools.behind() {
		t.Error("a request that has been read and not parsed is taken for silence")
	}
	go accepted.Read(make([]byte, 1))
	testkit.Within(longestTurn/2)(t, "the port has caught up, as it asks for more", func() bool { return !p.pools.behind() })
}

func TestAStrangerHasNoBody(t *testing.T) {
	p := newSmallPort(t)
	const declared = "Content-Length: 60000000\r\n"
	if got := p.want(http.StatusOK, p.dial(), "/healthy", "", declared).Get("Declared"); got != "0" {
		t.Errorf("the handler was offered %s bytes", got)
	}
	if got := p.want(http.StatusOK, p.dial(), "/", p.read.current().token, declared).Get("Declared"); got == "0" {
		t.Error("a reader's body was dropped")
	}
}

func TestAFullPortStillTakesHealthChecksAndAdministration(t *testing.T) {
	p := newSmallPort(t)
	idle := p.dial()
	p.want(http.StatusOK, idle, "/", p.read.current().token, "")
	p.awaitIdle(1)
	for range 2 {
		p.send(p.dial(), "/hold", p.read.current().token, "")
		<-p.holding
	}
	p.wantClosed(idle, "the idle connection")
	p.want(http.StatusTooManyRequests, p.dial(), "/", p.read.current().token, "")
	p.want(http.StatusOK, p.dial(), "/healthy", "", "")
	p.want(http.StatusOK, p.dial(), "/", p.admin.current().token, "")
}

func TestAPortWithoutTLSRefusesWebPagesAndNobodyElse(t *testing.T) {
	port := Port{Hosts: []string{"*.corp.example"}}.Named("Push.example.com:9190")
	handler := port.RefuseWebPages(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	f := func(want int, method, host string, headers ...string) {
		t.Helper()
		r, w := httptest.NewRequest(method, "/", nil), httptest.NewRecorder()
		for r.Host = host; len(headers) > 0; headers = headers[2:] {
			r.Header.Set(headers[0], headers[1])
		}
		handler.ServeHTTP(w, r)
		if w.Code != want {
			t.Errorf("%s %s %v: %d, want %d", method, host, r.Header, w.Code, want)
		}
	}
	for _, host := range []string{"", "10.1.2.3:9090", "[::1]:9090", "localhost:9090", "vouch", "vouch.monitoring.svc.cluster.local:9090",
		"host.docker.internal", "push.example.com.", "a.corp.example"} {
		f(http.StatusOK, "POST", host)
	}
	for _, host := range []string{"evil.example:9090", "127.0.0.1.evil.example", "localhost.evil.example", "evilcorp.example", "evil."} {
		f(http.StatusMisdirectedRequest, "GET", host)
	}
	f(http.StatusOK, "POST", "10.1.2.3:9090", "Origin", "http://10.1.2.3:9090")
	f(http.StatusOK, "GET", "localhost", "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document")
	f(http.StatusForbidden, "GET", "localhost", "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "image")
	f(http.StatusForbidden, "POST", "localhost", "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document")
	f(http.StatusForbidden, "POST", "10.1.2.3:9090", "Origin", "http://evil.example")
}

func TestAConnectionThatWasJustUsedDoesNotMakeWay(t *testing.T) {
	p := newSmallPort(t)
	p.pools.mu.Lock()
	p.pools.leastIdle = time.Hour
	p.pools.mu.Unlock()
	busy := []*tls.Conn{p.dial(), p.dial()}
	for _, conn := range busy {
		p.want(http.StatusOK, conn, "/", p.read.current().token, "")
	}
	p.awaitIdle(2)
	p.want(http.StatusTooManyRequests, p.dial(), "/", p.read.current().token, "")
	for _, conn := range busy {
		p.want(http.StatusOK, conn, "/", p.read.current().token, "")
	}
}

func TestNoTokenTakesAllConnections(t *testing.T) {
	pools := &connections{maxKnown: 80}
	f := func(g Grant, want int) {
		t.Helper()
		got := 0
		for (&connection{of: pools}).recognize(g, false) {
			got++
		}
		if got != want {
			t.Errorf("%v got %d, want %d", g, got, want)
		}
	}
	f(Grant{Role: Host, Producer: "a"}, 11)
	f(Grant{Role: Read}, 60)
	f(Grant{Role: Host, Producer: "b"}, 9)
}

// Otherwise it could keep a request under way for ever, and the port would take no newcomers.
func TestATokenWithoutAPlaceIsSentAwayOnceNewcomersWouldWaitForIt(t *testing.T) {
	p := newSmallPort(t)
	token := p.read.current().token
	for range 2 {
		p.send(p.dial(), "/hold", token, "")
		<-p.holding
	}
	for i := range 6 { // With its request, the last takes the pool past three quarters.
		conn := p.dial()
		p.send(conn, "/", token, "")
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || resp.StatusCode != http.StatusTooManyRequests || resp.Close != (i == 5) {
			t.Fatalf("connection %d gets %+v, %v", i, resp, err)
		}
	}
}
