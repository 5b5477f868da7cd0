package remoteraw_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/sched/exact"
	"vouch/internal/storage/remoteraw"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/refusal"
)

// A pipeListener lets a real HTTP server run on simulated time. Its connections have no buffers.
type pipeListener struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error { close(l.closed); return nil }
func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// pipedClient is clientOf for a synctest bubble. A nil owner refuses connections.
func pipedClient(t *testing.T, owners ...http.Handler) *remoteraw.Client {
	var urls []string
	listeners := map[string]*pipeListener{}
	for i, h := range owners {
		address := fmt.Sprintf("owner-%d:80", i)
		urls = append(urls, "http://"+address)
		if h != nil {
			l, server := &pipeListener{make(chan net.Conn), make(chan struct{})}, &http.Server{Handler: h}
			listeners[address] = l
			go server.Serve(l)
			t.Cleanup(func() { synctest.Wait(); server.Close() })
		}
	}
	transport := &http.Transport{DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
		if listeners[address] == nil {
			return nil, errors.New("connection refused")
		}
		ours, theirs := net.Pipe()
		listeners[address].conns <- theirs
		return ours, nil
	}}
	t.Cleanup(transport.CloseIdleConnections)
	return &remoteraw.Client{HTTP: &http.Client{Transport: transport}, Owners: func(int) []string { return urls }}
}

// spoiled serves what spoil makes of a good reply, and then ends it or freezes.
func spoiled(good http.Handler, freeze bool, spoil func([]byte) []byte) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		whole := httptest.NewRecorder()
		good.ServeHTTP(whole, r)
		if part := spoil(whole.Body.Bytes()); len(part) > 0 {
			w.Write(part)
			http.NewResponseController(w).Flush()
		}
		if freeze {
			<-r.Context().Done()
		}
	})
}

func TestAFailingHolderCostsUnderASecondAndNoSample(t *testing.T) {
	half := func(b []byte) []byte { return b[:len(b)/2] }
	for name, fail := range map[string]func(good http.Handler) http.Handler{
		"dead":                func(http.Handler) http.Handler { return nil },
		"frozen":              func(h http.Handler) http.Handler { return spoiled(h, true, func([]byte) []byte { return nil }) },
		"frozen in mid-reply": func(h http.Handler) http.Handler { return spoiled(h, true, half) },
		"killed in mid-reply": func(h http.Handler) http.Handler { return spoiled(h, false, half) },
		"garbling": func(h http.Handler) http.Handler {
			return spoiled(h, false, func(b []byte) []byte { b[len(b)/2]++; return b })
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			rig, _ := newShard(t)
			s := rig.Shards[0]
			want, _ := dump(t.Context(), s.At(s.Position(), end), nil, everything)
			good := remoteraw.NewHandler(holding(s), exact.Config{}, nil)
			began := time.Now()
			got, err := dump(t.Context(), pipedClient(t, fail(good), fail(good), good).At(0, s.Position(), end), nil, everything)
			if took := time.Since(began); err != nil || !slices.Equal(got, want) || took >= time.Second {
				t.Errorf("past two owners that are %s: %d series of %d in %s, %v", name, len(got), len(want), took, err)
			}
			began = time.Now()
			got, err = dump(t.Context(), pipedClient(t, fail(good), fail(good)).At(0, s.Position(), end), nil, everything)
			if took := time.Since(began); len(got) > 0 || !refusedAs(err, refusal.Unavailable) || took > 4*time.Second {
				t.Errorf("with all owners %s: %d series in %s, %v", name, len(got), took, err)
			}
		})
	}
}

// occupy takes one of a handler's slots.
func occupy(t *testing.T, h http.Handler) (release func()) {
	slot, err := remoteraw.BudgetOf(h).Acquire(t.Context(), exact.Person, false, 0)
	if err != nil {
		t.Fatal(err)
	}
	return slot.Release
}

func TestABusyHolderIsWaitedForAndServesAlertsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rig, _ := newShard(t)
		s := rig.Shards[0]
		busy := remoteraw.NewHandler(holding(s), exact.Config{Slots: 1}, nil)
		release := occupy(t, busy)
		c := pipedClient(t, busy, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the work was given to a second owner") }))
		done := make(chan exact.Class, 2)
		for _, class := range []exact.Class{exact.Person, exact.Alert} {
			go func() {
				if _, _, err := c.Evaluate(exact.WithClaim(t.Context(), exact.Claim{Class: class}), 0, evaluation(t, s, "queue")); err != nil {
					t.Error(err)
				}
				done <- class
			}()
			time.Sleep(3 * time.Second)
		}
		// This takes the turn after the first alert, and keeps it, so that the order shows.
		var wedge sync.WaitGroup
		wedge.Go(func() {
			slot, _ := remoteraw.BudgetOf(busy).Acquire(t.Context(), exact.Alert, false, 0)
			time.Sleep(time.Second)
			slot.Release()
		})
		synctest.Wait()
		if len(done) > 0 {
			t.Error("a request ran without a slot")
		}
		release()
		if first, second := <-done, <-done; first != exact.Alert || second != exact.Person {
			t.Error("the alert did not go first")
		}
		wedge.Wait()

		defer occupy(t, busy)()
		if _, _, err := c.Evaluate(t.Context(), 0, evaluation(t, s, "queue")); !refusedAs(err, refusal.Overloaded) {
			t.Errorf("with no turn at all: %v", err)
		}
	})
}

func TestAHolderWhoseReadsHangIsNotWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rig, _ := newShard(t)
		s := rig.Shards[0]
		want, _ := dump(t.Context(), s.At(s.Position(), end), nil, everything)
		var hanging atomic.Bool
		sick := remoteraw.NewHandler(holding(s), exact.Config{Slots: 1, Queue: 1}, hanging.Load)
		good := remoteraw.NewHandler(holding(s), exact.Config{}, nil)
		read := func(when string, within time.Duration, owners ...http.Handler) {
			began := time.Now()
			got, err := dump(t.Context(), pipedClient(t, owners...).At(0, s.Position(), end), nil, everything)
			if took := time.Since(began); err != nil || !slices.Equal(got, want) || took > within {
				t.Errorf("%s: %d series of %d in %s, %v", when, len(got), len(want), took, err)
			}
		}
		release := occupy(t, sick) // As a read that hangs does.
		time.AfterFunc(5*time.Second, func() { hanging.Store(true) })
		read("before the hang is noticed", 6*time.Second, sick, good)
		synctest.Wait() // Until the owner has heard that the read was given up, that still has the one place in its queue.

		var queued sync.WaitGroup
		queued.Go(func() { occupy(t, sick)() })
		synctest.Wait()
		read("with its queue full", time.Second, sick, good)
		release()
		queued.Wait()
		read("with no other owner, and a read that does not hang", time.Second, sick)
	})
}

func TestGivingUpEndsTheOwnersWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan struct{}, 2)
		c := pipedClient(t, remoteraw.NewHandler(func(ctx context.Context, _ int, _ uint64) (*shard.Shard, error) {
			<-ctx.Done()
			ended <- struct{}{}
			return nil, ctx.Err()
		}, exact.Config{}, nil))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := dump(ctx, c.At(0, 1, end), nil, everything); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("after the deadline: %v", err)
		}
		q, _ := c.At(0, 1, end).Querier(start, end)
		q.Select(t.Context(), false, nil, everything)
		time.Sleep(time.Second)
		q.Close()
		synctest.Wait()
		if len(ended) != 2 {
			t.Errorf("%d of 2 requests ended at the owner", len(ended))
		}
	})
}
