package lease

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestReleaseTime(t *testing.T) {
	var h Holders
	h.Ticked("a", 1*time.Second)
	h.Ticked("b", 2*time.Second)
	hold := h.Hold()
	want := func(why string, want time.Duration) {
		t.Helper()
		if got := h.ReleaseTime(hold, 10); got != want {
			t.Errorf("%s: released at %v, want %v", why, got, want)
		}
	}

	want("nobody has reported", 2*time.Second+Term+Margin)
	h.Ticked("b", 5*time.Second)
	h.Ticked("c", 5*time.Second)
	want("ticks after the record do not count", 2*time.Second+Term+Margin)
	h.Published("b", 9)
	want("b is one short", 2*time.Second+Term+Margin)
	h.Published("b", 10)
	want("only a is left", 1*time.Second+Term+Margin)
	h.Published("a", 11)
	h.Published("a", 3)
	want("a report that was overtaken changes nothing", 0)
}

// A reader ticks, lags, restarts from nothing and loses reports, while a writer acknowledges
// revisions by the rule. The reader must never hold a lease without an acknowledged revision.
func TestNoLeaseHolderMissesAnAcknowledgedRevision(t *testing.T) {
	type entry struct {
		tick        bool
		sent        time.Duration
		incarnation int
	}
	var leasedReads, byExpiry int
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var (
			now, leaseEnd      time.Duration
			log                []entry
			writer             Holders
			holds              = map[int]Hold{}
			applied, published int // by the writer, and by the reader
			acked, incarnation int
		)
		for range 2000 {
			now += time.Duration(rng.IntN(400)) * time.Millisecond
			switch event := rng.IntN(100); {
			case event < 5:
				log = append(log, entry{tick: true, sent: now, incarnation: incarnation})
			case event < 20:
				log = append(log, entry{})
			case event < 70:
				for ; applied < len(log); applied++ {
					if log[applied].tick {
						writer.Ticked("reader", now)
					} else {
						holds[applied+1] = writer.Hold()
					}
				}
			case event < 85:
				for end := published + rng.IntN(len(log)-published+1); published < end; published++ {
					if e := log[published]; e.tick && e.incarnation == incarnation {
						leaseEnd = e.sent + Term
					}
				}
			case event < 99:
				writer.Published("reader", uint64(published))
			default:
				incarnation, published, leaseEnd = incarnation+1, 0, 0
			}

			for position, hold := range holds {
				if at := writer.ReleaseTime(hold, uint64(position)); at <= now {
					acked = max(acked, position)
					delete(holds, position)
					if at > 0 {
						byExpiry++
					}
				}
			}
			if now < leaseEnd {
				leasedReads++
				if published < acked {
					t.Fatalf("seed %d: at %v the reader holds a lease at position %d, but %d is acknowledged", seed, now, published, acked)
				}
			}
		}
	}
	if leasedReads == 0 || byExpiry == 0 {
		t.Fatalf("%d reads under a lease and %d releases by expiry: the test proves nothing", leasedReads, byExpiry)
	}
}
