package access

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAChangeIsRefusedIfItsCloseFollowsARoundTripLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 40 * time.Millisecond
		for closed, want := range map[time.Duration]error{0: ErrAbandoned, roundTrip: ErrAbandoned, time.Hour: nil} {
			began := time.Now()
			err := checkSender(func() sender { return sender{open: time.Since(began) < closed, roundTrip: roundTrip} })
			if !errors.Is(err, want) {
				t.Errorf("with a close after %v, the error is %v", closed, err)
			}
		}
	})
}

func TestAChangeIsRefusedIfItsNodeIsPausedWhileItWaitsForTheClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := func(first, second time.Duration, want error) {
			t.Helper()
			silent := first
			err := checkSender(func() (s sender) {
				s, silent = sender{open: true, silent: silent, roundTrip: time.Second}, second
				return s
			})
			if !errors.Is(err, want) {
				t.Errorf("after %v and then %v of silence, the error is %v", first, second, err)
			}
		}
		f(0, time.Minute, errUnread)
		f(time.Minute, time.Minute, errUnread)
		f(longestUnread, longestUnread+longestWait, nil)
	})
}

// The kernel sees an open connection, and only the HTTP server knows better.
func TestAChangeIsRefusedIfItsSenderHasClosedOnlyItsTLS(t *testing.T) {
	dir := t.TempDir()
	port := Port{Credentials: issued(t, dir, ForServer("a", "127.0.0.1"))}
	listener, err := port.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	begun, done := make(chan struct{}), make(chan struct{})
	handler := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		defer close(done)
		ctx, err := BeginChange(r)
		close(begun)
		<-r.Context().Done()
		if err != nil || !Abandoned(ctx) {
			t.Errorf("a change that began before the close goes on, or has failed: %v", err)
		}
		if _, err := BeginChange(r); !errors.Is(err, ErrAbandoned) {
			t.Errorf("after the close, the error is %v", err)
		}
	})
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	serving.Go(func() { port.Serve(ctx, handler, listener, slog.New(slog.DiscardHandler)) })
	client := &smallPort{T: t, addr: listener.Addr().String(), read: issued(t, dir, ForRole(Read))}
	conn := client.dial()
	client.send(conn, "/", "", "")
	<-begun
	if err := conn.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	<-done
}
