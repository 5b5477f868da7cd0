package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/collector/shardtest"
	"vouch/internal/collector/spool"
	"vouch/internal/wire/batch"
)

// A breakingLine passes batches on until one has had a sample of a certain time.
type breakingLine struct {
	*shardtest.Cluster
	after  atomic.Int64
	broken atomic.Bool
}

func (l *breakingLine) Send(ctx context.Context, encoded [][]byte) (verdicts []batch.Verdict, _ error) {
	for _, one := range encoded {
		var b batch.Batch
		if l.broken.Load() || b.Decode(one) != nil {
			return nil, errors.New("the line is broken")
		}
		got, err := l.Cluster.Send(ctx, [][]byte{one})
		if err != nil {
			return nil, err
		}
		verdicts = append(verdicts, got...)
		l.broken.Store(slices.Contains(b.Samples.Times, l.after.Load()))
	}
	return verdicts, nil
}

// Each scrape takes two batches, with up in the first and x in the second. Every run begins with an empty folder, and the last finds no x.
func TestASeriesInTheLostHalfOfAScrapeIsNotTakenToHaveGone(t *testing.T) {
	const interval = 10 * time.Second
	for _, c := range []struct{ spooled, lost bool }{{false, true}, {true, true}, {false, false}} {
		withHost(t, func(h *host) {
			line := &breakingLine{Cluster: h.cluster}
			restart := func(dir string) {
				h.set.SignOff = false
				h.stop()
				sp, err := spool.Open(dir, 1<<30, time.Now().UnixMilli(), h.set.logger)
				if err != nil {
					t.Fatal(err)
				}
				h.dir, h.set = dir, Start(line, sp, h.set.logger)
			}
			wait := func() { // A shard whose log is silent takes it that it has been away, and finds no collector silent.
				for range 20 {
					time.Sleep(interval / 20)
					_, _ = h.cluster.Send(t.Context(), nil) // It fails in an outage.
				}
			}
			run := func(scrapes int, more ...string) {
				names := []string{"up"}
				for i := range 220 {
					names = append(names, fmt.Sprint(strings.Repeat("y", 10_000), i))
				}
				for range scrapes {
					scrape := &Scrape{At: time.Now().UnixMilli(), Interval: interval.Milliseconds()}
					for _, name := range slices.Concat(names, more) {
						scrape.Samples = append(scrape.Samples, h.sample(name, scrape.At, 1))
					}
					h.set.Hold([]string{h.name}).Commit(map[string]*Scrape{h.name: scrape})
					wait()
				}
			}
			restart(t.TempDir())
			run(3, "x")
			restart(t.TempDir())
			time.Sleep(time.Millisecond) // The last collector has sealed the moment at which it stopped, and clean answers have covered that.
			divided := time.Now().UnixMilli()
			switch {
			case !c.lost:
				run(1)
			case c.spooled:
				h.cluster.SetFault(shardtest.Away)
				run(1, "x")
				line.after.Store(divided)
				restart(h.dir)
				h.cluster.SetFault(shardtest.None)
				wait()
			default:
				line.after.Store(divided)
				run(1, "x")
			}
			restart(t.TempDir())
			line.broken.Store(false)
			run(5)

			x := h.cluster.Saved()[h.sample("x", 0, 0).Labels.String()].Floats
			isPassedOver := c.lost && !c.spooled // Nothing of it is whole, so the next collector's first scrape ends x.
			if marker := x[len(x)-1]; len(x) != 4 || !value.IsStaleNaN(marker.F) || marker.T < divided-1 || marker.T > divided != isPassedOver {
				t.Errorf("%+v: x has %v, and the divided scrape was at %d", c, x, divided)
			}
			for at := divided; at < divided+interval.Milliseconds(); at += 1000 { // That scrape has the turn, and so ends x. If it is torn, its time is named.
				if named := h.cluster.NamedAt(h.name, at); named != c.lost {
					t.Errorf("%+v: %d ms after the divided scrape, named is %v", c, at-divided, named)
				}
			}
			if got := h.cluster.NamedIn(h.name, batch.Span{From: time.Now().Add(-interval).UnixMilli(), To: time.Now().UnixMilli()}); got != "" {
				t.Errorf("%+v: the host is still named as %q", c, got)
			}
		})
	}
}

// The timestamp of x stands still, so only notes show that it is there.
func TestASpoolWithoutItsNotesDoesNotShowWhenASeriesWent(t *testing.T) {
	const interval = 10 * time.Second
	withHost(t, func(h *host) {
		x := h.sample("x", time.Now().UnixMilli()-1000, 1)
		x.Stamped = true
		run := func(cluster Cluster, scrapes int, more ...Sample) {
			h.set.SignOff = false
			h.stop()
			sp, err := spool.Open(h.dir, 1<<30, time.Now().UnixMilli(), h.set.logger)
			if err != nil {
				t.Fatal(err)
			}
			h.set = Start(cluster, sp, h.set.logger)
			for range scrapes {
				at := time.Now().UnixMilli()
				h.set.Hold([]string{h.name}).Commit(map[string]*Scrape{h.name: {At: at, Interval: interval.Milliseconds(), Samples: append(more, h.sample("up", at, 1))}})
				time.Sleep(interval)
			}
		}
		run(h.cluster, 3, x)
		h.cluster.SetFault(shardtest.Away)
		h.cluster.DropNotes()
		run(h.cluster, 5, x)
		had := time.Now().Add(-interval).UnixMilli()
		run(h.cluster, 0)
		h.cluster.SetFault(shardtest.None)
		run(h.cluster, 5)
		if saved := h.cluster.Saved()[x.Labels.String()].Floats; len(saved) != 2 || saved[1].T <= had {
			t.Errorf("x has %v, and was there at %d", saved, had)
		}
	})
}
