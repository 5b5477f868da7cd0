package access

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"vouch/internal/sched/memory"
	"vouch/tools/testkit"
)

// roomyPort has a place for every connection, so that only their heads count.
func roomyPort(t *testing.T) *smallPort {
	p := newSmallPort(t)
	p.pools.mu.Lock()
	defer p.pools.mu.Unlock()
	p.pools.maxKnown, p.pools.maxAnonymousBytes = 1000, 1<<30
	return p
}

func (a *arrivingHeads) size() (heads int, bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.all.Len(), a.bytes
}

func TestHeadsThatNeverEndAreBoundedAndKeepOutNobody(t *testing.T) {
	p := roomyPort(t)
	token, first := p.read.current().token, p.dial()
	p.want(http.StatusOK, first, "/", token, "")
	p.awaitIdle(1)
	first.SetDeadline(time.Now().Add(25 * time.Second))
	fmt.Fprint(first, "GET / HTTP/1.1\r\n", strings.Repeat("a:\r\n", longHead/2))
	testkit.Within(time.Minute)(t, "it has been read", func() bool { _, bytes := p.pools.heads.size(); return bytes > 2*longHead })
	for range maxArrivingHeads / (longHead / 4 * 3) {
		fmt.Fprint(p.dial(), "GET / HTTP/1.1\r\nA: ", strings.Repeat("a", longHead/4*3))
	}
	p.wantClosed(first, "the oldest")
	p.want(http.StatusOK, p.dial(), "/", token, "")
}

func TestADashboardsLongURLsWaitForEachOther(t *testing.T) {
	var heads arrivingHeads
	first, second := new(connection), new(connection)
	first.head.read.Store(maxArrivingHeads / 2)
	heads.makeRoom(first)
	first.head.since = first.head.since.Add(time.Hour) // Its turn does not end during the test.
	second.head.read.Store(2 * longHead)
	var waiting sync.WaitGroup
	waiting.Go(func() {
		heads.makeRoom(second)
		if n, _ := heads.size(); n != 1 {
			t.Error("the second has not waited")
		}
	})
	testkit.Within(time.Minute)(t, "both are known", func() bool { n, _ := heads.size(); return n == 2 || t.Failed() })
	heads.makeRoom(first)
	heads.note(first, http.StateActive)
	waiting.Wait()
	heads.note(second, http.StateClosed)
	if n, bytes := heads.size(); n != 0 || bytes != 0 {
		t.Errorf("%d heads of %d bytes are left", n, bytes)
	}
}

func TestLargeHeadsThatAreBeingServedAreBounded(t *testing.T) {
	p := roomyPort(t)
	token, large := p.read.current().token, strings.Repeat("a:\r\n", maxServedHeads/headerCost/5*2)
	for range 2 {
		conn := p.dial()
		conn.SetDeadline(time.Now().Add(5 * time.Minute))
		p.send(conn, "/hold", token, large)
		<-p.holding
	}
	p.want(http.StatusTooManyRequests, p.dial(), "/", token, large)
	p.want(http.StatusOK, p.dial(), "/", token, "")
}

func TestAHeadThatBeginsInTheRecordOfTheRequestBeforeIsCounted(t *testing.T) {
	p := roomyPort(t)
	conn := tls.Client(p.dial().NetConn(), &tls.Config{RootCAs: p.read.roots, ServerName: "127.0.0.1", DynamicRecordSizingDisabled: true})
	conn.SetDeadline(time.Now().Add(5 * time.Minute))
	p.want(http.StatusOK, conn, "/", p.read.current().token, "\r\nGET / HTTP/1.1\r\n"+strings.Repeat("a:\r\n", 3*usualHead/4)+"a:")
	testkit.Within(20*time.Second)(t, "it is counted", func() bool { _, bytes := p.pools.heads.size(); return bytes >= 3*usualHead })
	conn.Close()
	testkit.Within(time.Minute)(t, "it is forgotten", func() bool { n, bytes := p.pools.heads.size(); return n == 0 && bytes == 0 })
}

func TestAnIdleConnectionIsNoArrivingHead(t *testing.T) {
	p := roomyPort(t)
	conn := p.dial()
	conn.SetDeadline(time.Now().Add(5 * time.Minute))
	for range 3 {
		p.want(http.StatusOK, conn, "/", p.read.current().token, "")
		p.awaitIdle(1)
		time.Sleep(10 * time.Millisecond)
		if n, bytes := p.pools.heads.size(); n != 0 {
			t.Errorf("it is counted with %d bytes", bytes)
		}
	}
}

func TestIdleConnectionsFitTheSmallestMemory(t *testing.T) {
	const eachTakes = 30 << 10
	for _, files := range []int{1024, 65536, 1 << 30} {
		for _, size := range []memory.Size{512 << 20, 2 << 30, 64 << 30} {
			cs := connectionsFor(nil, files, size.Connections())
			most := cs.maxKnown + cs.maxKnown/8 + cs.maxAnonymousBytes/connectionCost
			if int64(most)*eachTakes > int64(size)/4 || most > files || cs.maxKnown < min(files/2, 2000) {
				t.Errorf("with %d open files and %v, there may be %d connections, %d of them with a token", files, size, most, cs.maxKnown)
			}
		}
	}
}
