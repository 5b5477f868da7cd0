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
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

type sendFunc func(context.Context, [][]byte) ([]batch.Verdict, error)

// A detour is a cluster whose requests go where the test says.
type detour struct {
	*shardtest.Cluster
	send   atomic.Pointer[sendFunc]
	format int
}

func (d *detour) Send(ctx context.Context, encoded [][]byte) ([]batch.Verdict, error) {
	return (*d.send.Load())(ctx, encoded)
}

func (d *detour) Format() int { return d.format }

func (d *detour) to(send sendFunc) {
	d.send.Store(new(sendFunc(func(ctx context.Context, encoded [][]byte) ([]batch.Verdict, error) {
		encoded = slices.Clone(encoded)
		for i := range encoded {
			encoded[i] = batch.Rewrite(encoded[i], d.format)
		}
		return send(ctx, encoded)
	})))
}

// restartOnDetour starts the host again, with its requests going to send.
func (h *host) restartOnDetour(clusterFormat int, send sendFunc) *detour {
	h.stop()
	d, logger := &detour{Cluster: h.cluster, format: clusterFormat}, slog.New(slog.DiscardHandler)
	d.to(send)
	sp, err := spool.Open(h.dir, h.spoolLimit, time.Now().UnixMilli(), logger)
	if err != nil {
		h.Fatal(err)
	}
	h.set = Start(d, sp, logger)
	return d
}

func TestBatchesAreNotTakenForReplaysAfterAnotherClusterGaveOutTheEpoch(t *testing.T) {
	f := func(clusterFormat int, before time.Duration) {
		withHost(t, func(h *host) {
			d := h.restartOnDetour(clusterFormat, h.cluster.Send)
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
	f(format.Partials, time.Minute)
	for before := 3 * time.Second; before < 30*time.Second; before += 3 * time.Second { // With one of these, the two clusters' numbers nearly meet.
		f(format.Mended, before)
	}
}

func TestASpoolIsKeptWhileItsTokenIsRefused(t *testing.T) {
	for _, probesPass := range []int{0, 1} { // The token may be revoked just after a probe.
		withHost(t, func(h *host) {
			h.cluster.SetFault(shardtest.Away)
			h.run(30 * time.Second)
			d := h.restartOnDetour(format.Mended, func(_ context.Context, encoded [][]byte) ([]batch.Verdict, error) {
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

func TestASpoolStaysInTheFormatOfItsCluster(t *testing.T) {
	withHost(t, func(h *host) {
		h.restartOnDetour(format.Partials, h.cluster.Send)
		h.cluster.SetFault(shardtest.Away)
		now := time.Now().UnixMilli()
		h.set.Hold(nil).Commit(map[string]*Scrape{h.name: {At: now, Interval: 1000, Samples: []Sample{h.sample("x", now, 1)}}})
		h.stop()
		sp, err := spool.Open(h.dir, h.spoolLimit, now, slog.New(slog.DiscardHandler))
		if err != nil {
			h.Fatal(err)
		}
		if _, encoded, _ := sp.Queue(h.name).Oldest(); len(encoded) != 1 || !batch.Fits(encoded[0], format.Partials) {
			h.Errorf("the spool has %x", encoded)
		}
	})
}

func TestAnUpThatIsNoTargetsOwnDoesNotKeepItsStreamRunning(t *testing.T) {
	withHost(t, func(h *host) {
		h.commit(h.set.Hold(nil), h.sample("up", time.Now().UnixMilli(), 1))
		time.Sleep(quietAfter + time.Minute)
		h.expectState(roster.Retired)
	})
}
