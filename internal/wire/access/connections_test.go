package access

import (
	"net"
	"net/http"
	"testing"
	"time"
)

// anonymousPool has room for so many connections. Its function opens one more, and gives it once it is accepted.
func anonymousPool(t *testing.T, room int) (*connections, func() <-chan *connection) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	cs := newConnections(l)
	cs.maxAnonymousBytes = room * anonymousCost
	return cs, func() <-chan *connection {
		client, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		accepted := make(chan *connection, 1)
		go func() {
			conn, _ := cs.Accept()
			accepted <- connectionOf(conn)
		}()
		return accepted
	}
}

func TestARequestThatAwaitsItsCheckIsNotClosedForANewcomer(t *testing.T) {
	_, open := anonymousPool(t, 1)
	first := <-open()
	first.note(http.StateActive) // Its request has been read, and its goroutine waits for a core.
	second := open()
	time.Sleep(300 * time.Millisecond)
	if !first.recognize(Grant{Role: Read}, false) {
		t.Error("it was closed without a reply")
	}
	<-second
}

func TestASilentConnectionMakesWayBeforeAnOlderRequest(t *testing.T) {
	_, open := anonymousPool(t, 8)
	first := <-open()
	first.note(http.StateActive)
	silent := <-open()
	last := <-open()
	last.charge(6 * anonymousCost)
	if first.closed || !silent.closed {
		t.Errorf("closed: the request %v, the silent one %v", first.closed, silent.closed)
	}
}

func TestAStrangersRequestHoldsUpNewcomersOnlySoLong(t *testing.T) {
	cs, open := anonymousPool(t, 1)
	stranger := <-open()
	stranger.note(http.StateActive) // It never reads its reply.
	stranger.since = stranger.since.Add(-longestTurn)
	if cs.behind() {
		t.Fatal("the port waits for it")
	}
	<-open()
	if !stranger.closed {
		t.Error("it has kept its place")
	}
}
