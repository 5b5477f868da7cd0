package store

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// withWriter hands f a writer whose first tick is settled. The test plays the log and the follower.
func withWriter(t *testing.T, f func(t *testing.T, w *writer)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWriter(&Config{Name: "a"}, "s", nil)
		w.start(0)
		w.settle(wantSent(t, w, isTick|claimsLease, 0).header.nonce, nil, nil)
		f(t, w)
	})
}

func offer(w *writer, batches ...[]byte) (tickets []ticket, taken bool) {
	tickets = make([]ticket, len(batches))
	var all []int
	for i := range batches {
		all = append(all, i)
	}
	return tickets, w.enqueue(batches, all, tickets)
}

func wantSent(t *testing.T, w *writer, flags recordFlags, batches int) *parcel {
	t.Helper()
	p, wait := w.next()
	if p == nil {
		t.Fatalf("nothing is due for %v", wait)
	}
	if p.header.flags != flags || p.batches != batches {
		t.Fatalf("sent flags %03b with %d batches, want %03b with %d", p.header.flags, p.batches, flags, batches)
	}
	p.appended = now()
	return p
}

func wantQuiet(t *testing.T, w *writer, want time.Duration) {
	t.Helper()
	if p, wait := w.next(); p != nil || wait != want {
		t.Fatalf("next() = %+v, %v; want to wait %v", p, wait, want)
	}
}

func TestWriterSendsAtOnceWhenIdleAndGathersUnderLoad(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		offer(w, []byte("1"))
		wantSent(t, w, 0, 1)

		reused := []byte("2")
		offer(w, reused)
		reused[0] = '3'
		offer(w, reused)
		wantQuiet(t, w, recordSpacing)
		time.Sleep(recordSpacing)
		if p := wantSent(t, w, 0, 2); !bytes.Equal(p.body, []byte("\x012\x013")) {
			t.Errorf("the record holds %q", p.body)
		}

		time.Sleep(tickEvery)
		offer(w, []byte("4"))
		wantSent(t, w, isTick|claimsLease, 1)
	})
}

func TestWriterThatIsBehindStopsTickingAndTurnsProducersAway(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		time.Sleep(tickEvery)
		tick := wantSent(t, w, isTick|claimsLease, 0)
		time.Sleep(maxLag + 1)
		wantQuiet(t, w, tickEvery)
		if _, taken := offer(w, []byte("1")); taken {
			t.Fatal("took a batch while the follower was behind")
		}

		w.settle(tick.header.nonce, nil, nil)
		w.settle(wantSent(t, w, isTick|claimsLease|isDeaf, 0).header.nonce, nil, nil)
		time.Sleep(deafFor)
		wantSent(t, w, isTick|claimsLease, 0)
	})
}

func TestWriterBoundsItsQueue(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		large := make([]byte, recordBytes)
		offer(w, slices.Repeat([][]byte{large}, maxQueuedBytes/recordBytes)...)
		first := wantSent(t, w, 0, 1)
		if _, taken := offer(w, large); taken {
			t.Fatal("took a batch beyond the bound")
		}
		w.settle(first.header.nonce, nil, nil)
		if _, taken := offer(w, large); !taken {
			t.Fatal("a settled record made no room")
		}
	})
}

func TestFailedAppendCannotBeOvertaken(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		large := make([]byte, recordBytes)
		tickets, _ := offer(w, large, large)
		w.giveUp(wantSent(t, w, 0, 1))
		for _, ticket := range tickets {
			if <-ticket.parcel.done; ticket.parcel.decisions != nil {
				t.Error("a batch has a verdict without having been applied")
			}
		}
		wantSent(t, w, isTick|claimsLease|isDeaf, 0)
		if n := w.queuedBytes(); n != 0 {
			t.Errorf("%d bytes are still counted", n)
		}
	})
}

func TestTickFromBeforeAReopeningGivesNoLease(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		time.Sleep(tickEvery)
		old := wantSent(t, w, isTick|claimsLease, 0)
		w.stop()
		w.start(0)
		wantSent(t, w, isTick|claimsLease, 0)
		if w.settle(old.header.nonce, nil, nil) != nil {
			t.Fatal("the old tick was recognized")
		}
	})
}

func TestBarrierIsSharedOnlyByThoseWhoCameBeforeIt(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		time.Sleep(time.Millisecond)
		early := now()
		w.wantBarrier(early)
		time.Sleep(time.Millisecond)
		wantSent(t, w, 0, 0)
		w.wantBarrier(early)
		wantQuiet(t, w, tickEvery-2*time.Millisecond)

		w.wantBarrier(now())
		time.Sleep(time.Millisecond)
		wantSent(t, w, 0, 0)
	})
}

func TestBacklogWaitsInTheQueueAndTicksPassIt(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		large := make([]byte, recordBytes)
		offer(w, large, large, large)
		first := wantSent(t, w, 0, 1)
		wantQuiet(t, w, tickEvery)
		time.Sleep(maxLag + 1)
		w.settle(wantSent(t, w, isTick|claimsLease|isDeaf, 0).header.nonce, nil, nil)

		w.settle(first.header.nonce, nil, nil)
		wantSent(t, w, 0, 1)
		if _, taken := offer(w, []byte("1")); taken {
			t.Fatal("took a batch behind one that had waited too long")
		}
	})
}
