package access

import (
	"errors"
	"net"
	"net/http"
	"testing"

	"vouch/tools/testkit"
)

func TestARequestThatAwaitsItsCheckIsNotClosedForANewcomer(t *testing.T) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	cs := newConnections(l)
	cs.maxAnonymousBytes = anonymousCost
	accept := func() *connection {
		client, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		accepted, err := cs.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close(); accepted.Close() })
		return connectionOf(accepted)
	}
	first := accept()
	first.note(http.StateActive) // Its request has been read, and its goroutine waits for a core.
	accept()
	var symptom error
	if first.closed {
		symptom = errors.New("it was closed without a reply")
	}
	testkit.KnownIssue(t, "a-new-connection-is-closed-in-a-flood", symptom)
}
