package stream

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"vouch/internal/collector/shardtest"
	"vouch/internal/collector/spool"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

type sendFunc func(context.Context, [][]byte) ([]batch.Verdict, error)

// A detour is a cluster whose requests go where the test says.
type detour struct {
	*shardtest.Cluster
	send atomic.Pointer[sendFunc]
}

func (d *detour) Send(ctx context.Context, encoded [][]byte) ([]batch.Verdict, error) {
	return (*d.send.Load())(ctx, encoded)
}

func (d *detour) to(send sendFunc) { d.send.Store(&send) }

// restartOnDetour starts the host again, with its requests going to send.
func (h *host) restartOnDetour(send sendFunc) *detour {
	h.stop()
	d, logger := &detour{Cluster: h.cluster}, slog.New(slog.DiscardHandler)
	d.to(send)
	sp, err := spool.Open(h.dir, h.spoolLimit, time.Now().UnixMilli(), logger)
	if err != nil {
		h.Fatal(err)
	}
	h.set = Start(d, sp, logger)
	return d
}

func TestBatchesAreNotTakenForReplaysAfterAnotherClusterGaveOutTheEpoch(t *testing.T) {
	f := func(before time.Duration) {
		withHost(t, func(h *host) {
			d := h.restartOnDetour(h.cluster.Send)
			h.run(before)
			d.to(shardtest.New(h.T, "instance").Send)
			h.run(15 * time.Second)
			d.to(h.cluster.Send)
			h.scraped = nil
			h.run(30 * time.Second)
			h.stop()
			h.expectAllSaved()
		})
	}
	f(time.Minute)
	for before := 3 * time.Second; before < 30*time.Second; before += 3 * time.Second { // With one of these, the two clusters' numbers nearly meet.
		f(before)
	}
}

func TestASpoolIsKeptWhileItsTokenIsRefused(t *testing.T) {
	for _, probesPass := range []int{0, 1} { // The token may be revoked just after a probe.
		withHost(t, func(h *host) {
			h.cluster.SetFault(shardtest.Away)
			h.run(30 * time.Second)
			d := h.restartOnDetour(func(_ context.Context, encoded [][]byte) ([]batch.Verdict, error) {
				outcome := batch.Invalid
				if probesPass > 0 {
					outcome, probesPass = batch.Saved, 0
				}
				return slices.Repeat([]batch.Verdict{{Outcome: outcome}}, len(encoded)), nil
			})
			time.Sleep(time.Minute)
			h.cluster.SetFault(shardtest.None)
			d.to(h.cluster.Send)
			time.Sleep(time.Minute)
			h.expectAllSaved()
		})
	}
}

func TestAnUpThatIsNoTargetsOwnDoesNotKeepItsStreamRunning(t *testing.T) {
	withHost(t, func(h *host) {
		h.commit(h.set.Hold(nil), h.sample("up", time.Now().UnixMilli(), 1))
		time.Sleep(quietAfter + time.Minute)
		h.expectState(rosterview.Retired)
	})
}
