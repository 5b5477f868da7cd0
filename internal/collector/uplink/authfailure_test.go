package uplink

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/internal/wire/holdup"
)

func TestACollectorIsDeniedWhileTheServersAreTooOld(t *testing.T) {
	var theirs atomic.Int64
	servers := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(format.Header, fmt.Sprint(theirs.Load()))
		fmt.Fprint(w, `{"producer_label": "host", "serving": true, "history": "X/1"}`)
	}))
	defer servers.Close()
	theirs.Store(format.OldestLive - 1)
	u, err := New([]string{servers.URL}, servers.Client(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	go u.Run(t.Context())
	for _, denied := range []bool{true, false} {
		_, _ = u.Send(t.Context(), [][]byte{numbered(1)})
		if err := u.Denied(); (err != nil) != denied {
			t.Errorf("with servers of format %d: %v", theirs.Load(), err)
		}
		theirs.Store(format.OldestLive)
	}
}

func TestServersThatAreTooOldHearWhomTheyKeepWaiting(t *testing.T) {
	servers := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(format.Header, fmt.Sprint(format.OldestLive-1))
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer servers.Close()
	u, err := New([]string{servers.URL}, servers.Client(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	go u.Run(t.Context())
	encoded := numbered(1)
	_, _ = u.Send(t.Context(), [][]byte{encoded})
	if got, want := u.holdUps.List(), holdup.ListOf(holdup.Sender{Producer: holdup.HashOf(string(batch.ProducerIn(encoded)))}); got != want {
		t.Errorf("it reports %q, want %q", got, want)
	}
}
