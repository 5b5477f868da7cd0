package access

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"vouch/tools/testkit"
)

func shakeHands(client, server *Credentials) error {
	near, far := net.Pipe()
	settings := client.WithMembers()
	settings.ServerName = "127.0.0.1"
	served := make(chan error)
	go func() {
		err := tls.Server(far, server.WithMembers()).Handshake()
		served <- errors.Join(err, far.Close())
	}()
	_ = near.SetDeadline(time.Now().Add(30 * time.Second)) // Both ends may write at once if they fail.
	_, _ = tls.Client(near, settings).Read(make([]byte, 1))
	near.Close()
	return <-served
}

func TestAServerWhoseClockIsSetFarOffStillKnowsItsPeersAndClients(t *testing.T) {
	dir := t.TempDir()
	wrong, right := issued(t, dir, ForServer("a", "127.0.0.1")), issued(t, dir, ForServer("b", "127.0.0.1"))
	r := httptest.NewRequest("GET", "/", nil)
	r.Header.Set("Authorization", "Bearer "+issued(t, dir, ForRole(Read)).current().token)
	for _, wall := range []time.Time{time.Unix(0, 0), time.Now().Add(2 * DefaultLife)} {
		wrong.wallClock = func() time.Time { return wall }
		if asNobody := wrong.AsNobody().Time(); time.Since(asNobody).Abs() > time.Hour {
			t.Errorf("a request that is passed on goes by %s", asNobody)
		}
		_, refused := Port{Credentials: wrong}.identifier()(r)
		if err := errors.Join(refused, shakeHands(wrong, right), shakeHands(right, wrong)); err != nil {
			t.Errorf("in %d: %v", wall.Year(), err)
		}
	}
}

func TestAServerStartsWithAClockThatIsFarOff(t *testing.T) {
	dir, holder, now := t.TempDir(), ForServer("a", "127.0.0.1"), time.Now()
	issued(t, dir, holder)
	right := issued(t, dir, ForServer("b", "127.0.0.1"))
	right.wallClock = func() time.Time { return now }
	r := httptest.NewRequest("GET", "/", nil)
	r.Header.Set("Authorization", "Bearer "+issued(t, dir, ForRole(Read)).current().token)
	synctest.Test(t, func(t *testing.T) { // It is the year 2000 there.
		wrong, err := Load(filepath.Join(dir, holder.Folder))
		if err != nil {
			t.Fatal(err)
		}
		var heard time.Time
		wrong.FallBackOn(func() (time.Time, bool) { return heard, !heard.IsZero() })
		if err := errors.Join(shakeHands(wrong, right), shakeHands(right, wrong)); err != nil {
			t.Error(err)
		}
		for at, want := range map[time.Time]error{{}: errTimeUnknown, now: nil, now.Add(2 * DefaultLife): ErrExpired} {
			heard = at
			if _, err := (Port{Credentials: wrong}).identifier()(r); !errors.Is(err, want) {
				t.Errorf("with the cluster at %v, a token gets %v", at, err)
			}
		}
	})
}

func TestAServerStartsWithAClockThatIsFarAhead(t *testing.T) {
	dir, holder := t.TempDir(), ForServer("a", "127.0.0.1")
	synctest.Test(t, func(t *testing.T) { issued(t, dir, holder) }) // Take that for the true time.
	_, err := Load(filepath.Join(dir, holder.Folder))
	testkit.KnownIssue(t, "a-clock-outside-its-certificates", err)
}
