package server

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestConnectionsBeyondTheLimitReplaceIdleOnesOrAreTurnedAway(t *testing.T) {
	bound, states := newConnections(2), make(chan http.ConnState, 64)
	port := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/hold" {
			<-r.Context().Done()
		}
	}))
	port.Config.ConnState = func(conn net.Conn, state http.ConnState) {
		bound.track(conn, state)
		states <- state
	}
	port.Start()
	t.Cleanup(port.Close)

	await := func(want http.ConnState) {
		t.Helper()
		for {
			select {
			case state := <-states:
				if state == want {
					return
				}
			case <-time.After(time.Minute):
				t.Fatalf("no connection became %v", want)
			}
		}
	}
	dial := func() net.Conn {
		t.Helper()
		conn, err := net.Dial("tcp", port.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(time.Minute))
		return conn
	}
	ask := func(conn net.Conn) {
		t.Helper()
		io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
			t.Fatalf("a connection within the limit got no reply: %v", err)
		}
		await(http.StateIdle)
	}
	hold := func(conn net.Conn) {
		io.WriteString(conn, "GET /hold HTTP/1.1\r\nHost: a\r\n\r\n")
		await(http.StateActive)
	}
	wantClosed := func(conn net.Conn, which string) {
		t.Helper()
		if _, err := conn.Read(make([]byte, 1)); err != io.EOF {
			t.Fatalf("%s was not closed: %v", which, err)
		}
		await(http.StateClosed)
	}

	first, second := dial(), dial()
	ask(second)
	ask(first)
	third := dial()
	wantClosed(second, "the connection that was idle longest")
	hold(first)
	hold(third)
	wantClosed(dial(), "a newcomer among busy connections")
	first.Close()
	await(http.StateClosed)
	ask(dial())
}
