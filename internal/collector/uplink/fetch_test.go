package uplink

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A countingNetwork counts the requests that were broken off, each of which would cost a connection.
type countingNetwork struct {
	network
	broken atomic.Int64
}

func (n *countingNetwork) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := n.network.RoundTrip(req)
	if err != nil {
		n.broken.Add(1)
	}
	return resp, err
}

func TestARequestThatHasLostARaceKeepsItsConnectionUnlessItsServerIsDead(t *testing.T) {
	for delay, want := range map[time.Duration]int64{3 * time.Second: 0, time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			n := &countingNetwork{network: network{conditions: map[string]condition{}}}
			u, _ := New([]string{"http://a/"}, &http.Client{Transport: n}, slog.New(slog.DiscardHandler))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go u.Run(ctx)
			<-u.Connected()
			mustSave(t, u, 1)
			n.set(condition{delay: delay, busy: true}, n.take()[0])
			began := time.Now()
			mustSave(t, u, 2)
			if took, asked := time.Since(began), n.take(); took >= 3*time.Second || len(asked) != 2 {
				t.Fatalf("it took %s, and asked %s", took, asked)
			}
			time.Sleep(lingerFor + time.Second)
			if broken := n.broken.Load(); broken != want || len(u.lingering) > 0 {
				t.Errorf("with a server that takes %s, %d requests were broken off, and %d linger", delay, broken, len(u.lingering))
			}
		})
	}
}
