package access

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"vouch/tools/testkit"
)

// anonymousPool has room for so many connections. Its function opens one more, and gives it once it is accepted.
func anonymousPool(t *testing.T, room int) (*connections, func() <-chan *connection) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	cs := newConnections(l, 0)
	cs.maxAnonymousBytes = room * connectionCost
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
	last.charge(6 * connectionCost)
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

// One who sends many requests at once, and takes the replies slowly, always has a young one under way.
func TestAStrangersFurtherRequestsHoldUpNobody(t *testing.T) {
	for _, hasToken := range []bool{false, true} {
		cs, open := anonymousPool(t, 1)
		cs.maxKnown = 0
		c := <-open()
		c.note(http.StateActive)
		if hasToken && c.recognize(Grant{Role: Read}, false) {
			t.Fatal("there was room")
		}
		c.note(http.StateIdle)
		c.note(http.StateActive)
		if cs.behind() != hasToken {
			t.Errorf("with a token: %v; the port waits: %v", hasToken, !hasToken)
		}
	}
}

func TestAReplyThatIsNotTakenHoldsUpNobody(t *testing.T) {
	cs, open := anonymousPool(t, 1)
	c := <-open()
	defer c.Close()
	c.note(http.StateActive)
	c.since = c.since.Add(time.Hour) // Its turn does not end during the test.
	go c.Write(make([]byte, 64<<20))
	testkit.Within(time.Minute)(t, "the port takes newcomers", func() bool { return !cs.behind() })
}

// fullPool has places for so many known connections, all of which make way at once. Its function has one more make a request and fall idle.
func fullPool(t *testing.T, places int) func(holder Grant, administers bool) *connection {
	cs, open := anonymousPool(t, 8)
	cs.maxKnown = places
	cs.leastIdle = 0
	return func(holder Grant, administers bool) *connection {
		c := <-open()
		c.note(http.StateActive)
		if !c.recognize(holder, administers) {
			t.Fatal("a newcomer has found no place")
		}
		c.note(http.StateIdle)
		return c
	}
}

func TestPeersKeepTheirConnectionsInACrowd(t *testing.T) {
	ask := fullPool(t, 16)
	crowd := func() {
		for host := range 20 {
			ask(Grant{Role: Host, Producer: fmt.Sprint(host)}, false)
		}
	}
	peer := Grant{Role: Member}
	first, second, third := ask(peer, true), ask(peer, true), ask(peer, true)
	crowd()
	if first.closed || second.closed || !third.closed {
		t.Errorf("an eighth of 16 places should last, but closed are: %v, %v, %v", first.closed, second.closed, third.closed)
	}
	first.Close()
	next := ask(peer, true)
	crowd()
	if next.closed {
		t.Error("a lasting place was not given out again")
	}
}

func TestAFullPortSaysSoOnce(t *testing.T) {
	var logged strings.Builder
	ask, warnIfFull := fullPool(t, 4), fullPortWarning(slog.New(slog.NewTextHandler(&logged, nil)))
	for host := range 8 {
		warnIfFull(ask(Grant{Role: Host, Producer: fmt.Sprint(host)}, false))
		if warnings := strings.Count(logged.String(), "open files"); warnings != min(1, host/4) {
			t.Fatalf("%d warnings after %d clients for 4 places", warnings, host+1)
		}
	}
}

// Collectors send in turn, so the one that has been idle longest is the next to send.
func TestCollectorsBeyondAPortsPlacesCostOnlyThemselves(t *testing.T) {
	const places, hosts = 32, 40
	ask, held, anew := fullPool(t, places), make([]*connection, hosts), 0
	for range 3 {
		anew = 0
		for host, c := range held {
			if c == nil || c.closed {
				held[host] = ask(Grant{Role: Host, Producer: fmt.Sprint(host)}, false)
				anew++
			} else {
				c.note(http.StateActive)
				c.note(http.StateIdle)
			}
		}
	}
	var symptom error
	if anew > 2*(hosts-places) {
		symptom = fmt.Errorf("%d of %d collectors connect anew for each batch, with %d places", anew, hosts, places)
	}
	testkit.KnownIssue(t, "a-full-port-holds-up-everybody", symptom)
}
