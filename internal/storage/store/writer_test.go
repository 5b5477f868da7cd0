package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/wire/batch"
)

// withWriter hands f a writer whose first tick is settled. The test plays the log and the follower.
func withWriter(t *testing.T, f func(t *testing.T, w *writer)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(started) + time.Hour) // The fake clock begins before ours.
		w := newWriter(&Config{Name: "a"}, "s", &peers{}, func() int64 { return 0 }, func(p string) bool { return p == "absent" }, nil)
		w.start(0)
		settle(w, wantSent(t, w, isTick|claimsLease, 0))
		f(t, w)
	})
}

// offer lines up batches of a producer that usually sends as much.
func offer(w *writer, batches ...[]byte) (tickets []*ticket, taken bool) {
	producer := fmt.Sprint(rand.Uint64())
	w.lineup.meter.Charge(producer, maxQueuedBytes, now()-2*time.Minute, false)
	return offerAs(w, producer, batches...)
}

func offerAs(w *writer, producer string, batches ...[]byte) (tickets []*ticket, taken bool) {
	waiting := new(sync.WaitGroup)
	for _, b := range batches {
		tickets = append(tickets, &ticket{encoded: b, producer: producer, waiting: waiting})
	}
	return tickets, w.enqueue(tickets)
}

func settle(w *writer, p *parcel) *parcel {
	return w.settle(applied{nonce: p.header.nonce, position: 1}, w.peers.hold())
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
		tickets, _ := offer(w, reused, []byte("3"))
		wantQuiet(t, w, recordSpacing)
		time.Sleep(recordSpacing)
		p := wantSent(t, w, 0, 2)
		tickets[0].waiting.Wait() // From then on, the buffer is the caller's again.
		reused[0] = '!'
		if !bytes.Equal(p.body, []byte("\x012\x013")) {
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

		settle(w, tick)
		settle(w, wantSent(t, w, isTick|claimsLease|isDeaf, 0))
		time.Sleep(deafFor)
		wantSent(t, w, isTick|claimsLease, 0)
	})
}

func TestAFullLineupTurnsAwayTheHeaviest(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		storm, _ := offerAs(w, "storm", slices.Repeat([][]byte{make([]byte, recordBytes-ticketBytes)}, maxQueuedBytes/recordBytes)...)
		modest, _ := offerAs(w, "modest", make([]byte, minBulkWindow))
		last := len(storm) - 1
		if modest[0].busy || storm[last-1].busy || !storm[last].busy || w.queuedBytes() > maxQueuedBytes {
			t.Fatalf("it holds %d bytes, or turned away another than the storm's last", w.queuedBytes())
		}
		if p := wantSent(t, w, hasBulk, 1); modest[0].parcel != p {
			t.Error("the lighter producer did not go first")
		}
	})
}

func TestUsualBatchesPassBulkWhichIsThenTurnedAway(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		storm, _ := offerAs(w, "storm", slices.Repeat([][]byte{make([]byte, minBulkWindow)}, 3)...)
		first := wantSent(t, w, hasBulk, 1)
		time.Sleep(recordSpacing)
		wantQuiet(t, w, peerPoll)
		offer(w, make([]byte, 4*minBulkWindow))
		settle(w, wantSent(t, w, 0, 1))

		time.Sleep(maxLag)
		settle(w, first)
		wantSent(t, w, isTick|claimsLease|isDeaf, 0)
		if !storm[1].busy || !storm[2].busy {
			t.Error("bulk still waits")
		}
	})
}

func TestAWriterThatIsCutOffDoesNotSayBusy(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		bulk, _ := offerAs(w, "spool", make([]byte, minBulkWindow))
		time.Sleep(maxLag + 1)
		offer(w, []byte("1"))
		bulk[0].waiting.Wait()
		if bulk[0].busy {
			t.Error("its sender would not try another server")
		}
	})
}

func TestBulkKeepsPaceWithTheSlowestCopy(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		w.peers.ticked("b")
		w.peers.heard(progress{Store: "b", Applied: new(uint64(0))})
		offerAs(w, "storm", slices.Repeat([][]byte{make([]byte, minBulkWindow)}, 3)...)
		settle(w, wantSent(t, w, hasBulk, 1))
		time.Sleep(bulkDelay)
		wantQuiet(t, w, peerPoll)
		w.peers.heard(progress{Store: "b", Applied: new(uint64(1))})
		wantSent(t, w, hasBulk, 1)
	})
}

func TestFailedAppendCannotBeOvertaken(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		large := make([]byte, recordBytes)
		tickets, _ := offer(w, large, large)
		w.giveUp(wantSent(t, w, 0, 1))
		tickets[0].waiting.Wait()
		<-tickets[0].parcel.done
		if tickets[0].parcel.decisions != nil || tickets[1].parcel != nil {
			t.Error("a batch has a verdict without having been applied, or was sent after the failure")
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
		if settle(w, old) != nil {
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
		wantQuiet(t, w, peerPoll)
		time.Sleep(maxLag + 1)
		settle(w, wantSent(t, w, isTick|claimsLease|isDeaf, 0))

		settle(w, first)
		wantSent(t, w, 0, 1)
		if _, taken := offer(w, []byte("1")); taken {
			t.Fatal("took a batch behind one that had waited too long")
		}
	})
}

func TestAHeavyProducerIsNotRefusedForEver(t *testing.T) {
	var l lineup
	var waiting sync.WaitGroup
	// In each round there is room for one batch, and a new producer comes with a quarter of the bytes.
	for round := range 15 {
		at := time.Duration(round) * 2 * time.Second
		heavy := &ticket{encoded: make([]byte, 64<<10), producer: "heavy", waiting: &waiting}
		l.add(heavy, at, false)
		l.add(&ticket{encoded: make([]byte, 16<<10), producer: fmt.Sprint(round), waiting: &waiting}, at, false)
		l.fill(new(parcel), 1)
		if heavy.parcel != nil {
			if round < 2 {
				t.Errorf("it went first in round %d already", round)
			}
			return
		}
		l.drop(func(*ticket) bool { return true })
		l.turnedAway = at
	}
	t.Error("it has had no turn in half a minute")
}

func knock(w *writer, producer string) *ticket {
	k := &ticket{encoded: batch.Knock(producer), producer: producer, kind: batch.Resend, knock: true, waiting: new(sync.WaitGroup)}
	w.enqueue([]*ticket{k})
	return k
}

func fillDoor(t *testing.T, w *writer) {
	t.Helper()
	for i := range maxGuests {
		if !knock(w, fmt.Sprint(i)).invited {
			t.Fatalf("guest %d is not invited", i)
		}
	}
}

func TestAFewCollectorsAtATimeBringTheirBacklogs(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		fillDoor(t, w)
		offerAs(w, "0", make([]byte, minBulkWindow), make([]byte, minBulkWindow))
		first := wantSent(t, w, hasBulk, 1)
		if k := knock(w, "late"); k.invited || !k.busy {
			t.Error("another was invited while a guest's backlog was still in line")
		}
		settle(w, first)
		time.Sleep(recordSpacing)
		wantSent(t, w, hasBulk, 1)
		if !knock(w, "late").invited || knock(w, "later").invited {
			t.Error("one guest left, and not one came in")
		}
	})
}

func TestTheDoorNarrowsWhileGuestsWaitInVain(t *testing.T) {
	var d door
	round := func(served bool) (invited int) {
		for d.knock(fmt.Sprint(invited), 0) {
			invited++
		}
		for i := range invited {
			d.leave(fmt.Sprint(i), served)
		}
		return invited
	}
	if got := []int{round(false), round(false), round(true), round(true), round(true), round(true), round(true)}; !slices.Equal(got, []int{32, 4, 4, 8, 16, 32, 32}) {
		t.Errorf("the rounds had %v guests", got)
	}
}

func TestGuestsWhoNeverComeDoNotKeepTheDoorShut(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		fillDoor(t, w)
		time.Sleep(maxLag + 1)
		if k := knock(w, "late"); k.invited || k.busy {
			t.Error("the log has stood still, and the collector would not try another server")
		}
		time.Sleep(invitationLife - maxLag)
		if !knock(w, "late").invited {
			t.Error("the door is still shut")
		}
	})
}

func TestRefusingThoseWhoAreAbsentAlreadyLeavesAShardListening(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		fillDoor(t, w)
		knock(w, "absent")
		time.Sleep(tickEvery)
		settle(w, wantSent(t, w, isTick|claimsLease, 0))
		knock(w, "live")
		time.Sleep(tickEvery)
		wantSent(t, w, isTick|claimsLease|isDeaf, 0)
	})
}

func TestAHostThatHasCaughtUpIsUsualThoughNobodyKnowsItsHabit(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		w.deafen()
		for _, size := range []int{100 << 10, 7 << 10} {
			k := &ticket{encoded: make([]byte, size), producer: "host", kind: batch.Sequenced, waiting: new(sync.WaitGroup)}
			w.enqueue([]*ticket{k})
			if k.bulk != (size > modestBytes) {
				t.Errorf("%d bytes: bulk is %v", size, k.bulk)
			}
		}
	})
}

func TestTheBulkWindowFollowsTheCostOfApplyingAndNotTheLogsDelay(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		serve := func(perKiB time.Duration) (bulk int) {
			for range 20 {
				offerAs(w, "spool", slices.Repeat([][]byte{make([]byte, 4<<10)}, 100)...)
				p, _ := w.next()
				p.appended = now()
				time.Sleep(3 * bulkDelay)
				w.measure(p.size, perKiB*time.Duration(p.size>>10))
				settle(w, p)
				bulk = p.bulk
			}
			return bulk
		}
		if cheap, dear := serve(time.Millisecond), serve(10*time.Millisecond); cheap < 100<<10 || dear > 12<<10 {
			t.Errorf("records took %d bytes of cheap bulk, and %d of dear", cheap, dear)
		}
	})
}
