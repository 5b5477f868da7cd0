package logwriter

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/storage/lease"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/storage/store/uptime"
	"vouch/internal/wire/batch"
)

// withWriter hands f a writer whose first tick is settled. The test plays the log and the follower.
func withWriter(t *testing.T, f func(t *testing.T, w *Writer)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(uptime.Time(0)) + time.Hour) // The fake clock begins before ours.
		w := New(Config{Name: "a", GroupCommit: new(GroupCommit), Absent: func(p string) bool { return p == "absent" }, KeptUp: func(uint64) bool { return true }})
		w.Start(0)
		settle(w, wantSent(t, w, logrecord.IsTick, 0))
		settle(w, wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 0))
		f(t, w)
	})
}

// offer lines up batches of a producer that usually sends as much.
func offer(w *Writer, encoded ...[]byte) (batches []*PendingBatch, taken bool) {
	producer := fmt.Sprint(rand.Uint64())
	w.writeQueue.meter.Charge(producer, maxQueuedBytes, uptime.Now()-2*time.Minute, false)
	return offerAs(w, producer, encoded...)
}

func offerAs(w *Writer, producer string, encoded ...[]byte) (batches []*PendingBatch, taken bool) {
	waiting := new(sync.WaitGroup)
	for _, b := range encoded {
		batches = append(batches, &PendingBatch{Encoded: b, Producer: producer, Waiting: waiting})
	}
	return batches, w.Enqueue(batches)
}

func settle(w *Writer, p *RecordInFlight) *RecordInFlight {
	return w.Settle(p.Header.Nonce, 1, nil, lease.Hold{})
}

func wantSent(t *testing.T, w *Writer, flags logrecord.RecordFlags, batches int) *RecordInFlight {
	t.Helper()
	p, wait := w.next()
	if p == nil {
		t.Fatalf("nothing is due for %v", wait)
	}
	if p.Header.Flags != flags || p.batches != batches {
		t.Fatalf("sent flags %03b with %d batches, want %03b with %d", p.Header.Flags, p.batches, flags, batches)
	}
	p.appended = uptime.Now()
	return p
}

func wantQuiet(t *testing.T, w *Writer, want time.Duration) {
	t.Helper()
	if p, wait := w.next(); p != nil || wait != want {
		t.Fatalf("next() = %+v, %v; want to wait %v", p, wait, want)
	}
}

func TestWriterSendsAtOnceWhenIdleAndGathersUnderLoad(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		offer(w, []byte("1"))
		wantSent(t, w, 0, 1)

		reused := []byte("2")
		batches, _ := offer(w, reused, []byte("3"))
		wantQuiet(t, w, RecordSpacing)
		time.Sleep(RecordSpacing)
		p := wantSent(t, w, 0, 2)
		batches[0].Waiting.Wait() // From then on, the buffer is the caller's again.
		reused[0] = '!'
		if !bytes.Equal(p.body, []byte("\x012\x013")) {
			t.Errorf("the record holds %q", p.body)
		}

		time.Sleep(TickEvery)
		offer(w, []byte("4"))
		wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 1)
	})
}

func TestWriterThatIsBehindStopsTickingAndTurnsProducersAway(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		time.Sleep(TickEvery)
		tick := wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 0)
		time.Sleep(MaxLag + 1)
		wantQuiet(t, w, TickEvery)
		if _, taken := offer(w, []byte("1")); taken {
			t.Fatal("took a batch while the follower was behind")
		}

		settle(w, tick)
		settle(w, wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease|logrecord.IsRefusing, 0))
		time.Sleep(RefusingFor)
		wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 0)
	})
}

func TestAFullWriteQueueTurnsAwayTheHeaviest(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		storm, _ := offerAs(w, "storm", slices.Repeat([][]byte{make([]byte, recordBytes-pendingBatchBytes)}, maxQueuedBytes/recordBytes)...)
		modest, _ := offerAs(w, "modest", make([]byte, minOverQuotaWindow))
		last := len(storm) - 1
		if modest[0].busy || storm[last-1].busy || !storm[last].busy || w.QueuedBytes() > maxQueuedBytes {
			t.Fatalf("it holds %d bytes, or turned away another than the storm's last", w.QueuedBytes())
		}
		if p := wantSent(t, w, logrecord.HasOverQuota, 1); modest[0].RecordInFlight != p {
			t.Error("the lighter producer did not go first")
		}
	})
}

func TestUsualBatchesPassOverQuotaWhichIsThenTurnedAway(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		storm, _ := offerAs(w, "storm", slices.Repeat([][]byte{make([]byte, minOverQuotaWindow)}, 3)...)
		first := wantSent(t, w, logrecord.HasOverQuota, 1)
		time.Sleep(RecordSpacing)
		wantQuiet(t, w, PeerPoll)
		offer(w, make([]byte, 4*minOverQuotaWindow))
		settle(w, wantSent(t, w, 0, 1))

		time.Sleep(MaxLag)
		settle(w, first)
		wantAwaited(t, wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 0), "storm")
		if !storm[1].busy || !storm[2].busy {
			t.Error("over-quota data still waits")
		}
	})
}

func TestAWriterThatIsCutOffDoesNotSayBusy(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		overQuota, _ := offerAs(w, "spool", make([]byte, minOverQuotaWindow))
		time.Sleep(MaxLag + 1)
		offer(w, []byte("1"))
		overQuota[0].Waiting.Wait()
		if overQuota[0].busy {
			t.Error("its sender would not try another server")
		}
	})
}

func TestOverQuotaKeepsPaceWithTheSlowestCopy(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		var applied uint64
		w.cfg.KeptUp = func(position uint64) bool { return position <= applied }
		offerAs(w, "storm", slices.Repeat([][]byte{make([]byte, minOverQuotaWindow)}, 3)...)
		settle(w, wantSent(t, w, logrecord.HasOverQuota, 1))
		time.Sleep(overQuotaDelay)
		wantQuiet(t, w, PeerPoll)
		applied = 1
		wantSent(t, w, logrecord.HasOverQuota, 1)
	})
}

func TestFailedAppendCannotBeOvertaken(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		large := make([]byte, recordBytes)
		batches, _ := offer(w, large, large)
		w.giveUp(wantSent(t, w, 0, 1))
		batches[0].Waiting.Wait()
		<-batches[0].RecordInFlight.done
		if batches[0].RecordInFlight.Decisions != nil || batches[1].RecordInFlight != nil {
			t.Error("a batch has a verdict without having been applied, or was sent after the failure")
		}
		wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease|logrecord.IsRefusing, 0)
		if n := w.QueuedBytes(); n != 0 {
			t.Errorf("%d bytes are still counted", n)
		}
	})
}

func TestAShardWhoseLogHasStoppedKeepsNoRequestWaiting(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		time.Sleep(TickEvery)
		w.giveUp(wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 0))
		tick := wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 0)
		if _, taken := offer(w, []byte("1")); taken {
			t.Error("a batch waits for the next append to fail")
		}
		settle(w, tick)
		if _, taken := offer(w, []byte("2")); !taken {
			t.Error("a batch is refused though the log is back")
		}
	})
}

func TestAWriterThatWasAwayCatchesUpBeforeItClaimsALease(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		time.Sleep(time.Minute)
		replaying := wantSent(t, w, logrecord.IsTick, 0)
		time.Sleep(time.Minute)
		settle(w, replaying)
		wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 0)
	})
}

func TestTickFromBeforeAReopeningGivesNoLease(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		time.Sleep(TickEvery)
		old := wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 0)
		w.Stop()
		w.Start(0)
		wantSent(t, w, logrecord.IsTick, 0)
		if settle(w, old) != nil {
			t.Fatal("the old tick was recognized")
		}
	})
}

func TestBarrierIsSharedOnlyByThoseWhoCameBeforeIt(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		time.Sleep(time.Millisecond)
		early := uptime.Now()
		w.WantBarrier(early)
		time.Sleep(time.Millisecond)
		wantSent(t, w, 0, 0)
		w.WantBarrier(early)
		wantQuiet(t, w, TickEvery-2*time.Millisecond)

		w.WantBarrier(uptime.Now())
		time.Sleep(time.Millisecond)
		wantSent(t, w, 0, 0)
	})
}

func TestBacklogWaitsInTheQueueAndTicksPassIt(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		large := make([]byte, recordBytes)
		offer(w, large, large, large)
		first := wantSent(t, w, 0, 1)
		wantQuiet(t, w, PeerPoll)
		time.Sleep(MaxLag + 1)
		settle(w, wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease|logrecord.IsRefusing, 0))

		settle(w, first)
		wantSent(t, w, 0, 1)
		if _, taken := offer(w, []byte("1")); taken {
			t.Fatal("took a batch behind one that had waited too long")
		}
	})
}

func TestAHeavyProducerIsNotRefusedForEver(t *testing.T) {
	var l writeQueue
	var waiting sync.WaitGroup
	// In each round there is room for one batch, and a new producer comes with a quarter of the bytes.
	for round := range 15 {
		at := time.Duration(round) * 2 * time.Second
		heavy := &PendingBatch{Encoded: make([]byte, 64<<10), Producer: "heavy", Waiting: &waiting}
		l.add(heavy, at, false)
		l.add(&PendingBatch{Encoded: make([]byte, 16<<10), Producer: fmt.Sprint(round), Waiting: &waiting}, at, false)
		l.fill(new(RecordInFlight), 1)
		if heavy.RecordInFlight != nil {
			if round < 2 {
				t.Errorf("it went first in round %d already", round)
			}
			return
		}
		l.drop(func(*PendingBatch) bool { return true })
		l.closed = at
	}
	t.Error("it has had no turn in half a minute")
}

func probe(w *Writer, producer string) *PendingBatch {
	k := &PendingBatch{Encoded: batch.Probe(producer), Producer: producer, Kind: batch.Resend, Probe: true, Waiting: new(sync.WaitGroup)}
	w.Enqueue([]*PendingBatch{k})
	return k
}

func fillAdmission(t *testing.T, w *Writer) {
	t.Helper()
	for i := range maxGrants {
		if !probe(w, fmt.Sprint(i)).granted {
			t.Fatalf("sender %d is not admitted", i)
		}
	}
}

func TestAFewCollectorsAtATimeBringTheirBacklogs(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		fillAdmission(t, w)
		offerAs(w, "0", make([]byte, minOverQuotaWindow), make([]byte, minOverQuotaWindow))
		first := wantSent(t, w, logrecord.HasOverQuota, 1)
		if k := probe(w, "late"); k.granted || !k.busy {
			t.Error("another was admitted while an admitted sender's backlog was still in line")
		}
		settle(w, first)
		time.Sleep(RecordSpacing)
		wantSent(t, w, logrecord.HasOverQuota, 1)
		if !probe(w, "late").granted || probe(w, "later").granted {
			t.Error("one admitted sender left, and not one came in")
		}
	})
}

func TestTheAdmissionNarrowsWhileSendersWaitInVain(t *testing.T) {
	var d backlogAdmission
	round := func(served bool) (granted int) {
		for d.probe(fmt.Sprint(granted), 0) {
			granted++
		}
		for i := range granted {
			d.leave(fmt.Sprint(i), served)
		}
		return granted
	}
	if got := []int{round(false), round(false), round(true), round(true), round(true), round(true), round(true)}; !slices.Equal(got, []int{32, 4, 4, 8, 16, 32, 32}) {
		t.Errorf("the rounds had %v admitted senders", got)
	}
}

func TestSendersWhoNeverComeDoNotKeepTheAdmissionShut(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		fillAdmission(t, w)
		time.Sleep(MaxLag + 1)
		if k := probe(w, "late"); k.granted || k.busy {
			t.Error("the log has stood still, and the collector would not try another server")
		}
		time.Sleep(grantLife - MaxLag)
		if !probe(w, "late").granted {
			t.Error("the admission is still shut")
		}
	})
}

func TestRefusingThoseWhoAreAbsentAlreadyLeavesAShardListening(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		fillAdmission(t, w)
		probe(w, "absent")
		time.Sleep(TickEvery)
		settle(w, wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 0))
		if w.writeQueue.turnedAway.areAwaited(uptime.Now()) {
			t.Error("answers wait")
		}
		probe(w, "live")
		time.Sleep(TickEvery)
		wantAwaited(t, wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 0), "live", "absent")
	})
}

func TestAHostThatHasCaughtUpIsUsualThoughNobodyKnowsItsUsualRate(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		w.PauseAbsence()
		for _, size := range []int{100 << 10, 7 << 10} {
			k := &PendingBatch{Encoded: make([]byte, size), Producer: "host", Kind: batch.Sequenced, Waiting: new(sync.WaitGroup)}
			w.Enqueue([]*PendingBatch{k})
			if k.overQuota != (size > modestBytes) {
				t.Errorf("%d bytes: over-quota data is %v", size, k.overQuota)
			}
		}
	})
}

func TestTheOverQuotaWindowFollowsTheCostOfApplyingAndNotTheLogsDelay(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		serve := func(perKiB time.Duration) (overQuota int) {
			for range 20 {
				offerAs(w, "spool", slices.Repeat([][]byte{make([]byte, 4<<10)}, 100)...)
				p, _ := w.next()
				p.appended = uptime.Now()
				time.Sleep(3 * overQuotaDelay)
				w.Measure(p.size, perKiB*time.Duration(p.size>>10))
				settle(w, p)
				overQuota = p.overQuota
			}
			return overQuota
		}
		if cheap, dear := serve(time.Millisecond), serve(10*time.Millisecond); cheap < 100<<10 || dear > 12<<10 {
			t.Errorf("records took %d bytes of cheap over-quota data, and %d of dear", cheap, dear)
		}
	})
}

func TestEagerBatchesWaitOnlyForOneAnotherAndTakeTheRestAlong(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		offerEagerly := func() {
			w.Enqueue([]*PendingBatch{{Encoded: []byte("e"), Producer: fmt.Sprint(rand.Uint64()), Eager: true, Waiting: new(sync.WaitGroup)}})
		}
		offer(w, []byte("1"))
		wantSent(t, w, 0, 1)
		offer(w, []byte("2"))
		offerEagerly()
		time.Sleep(eagerWait / 2)
		offerEagerly()
		wantQuiet(t, w, eagerWait/2)
		time.Sleep(eagerWait / 2)
		wantSent(t, w, 0, 3)

		time.Sleep(2 * groupCommitWidth)
		offer(w, []byte("3"))
		wantQuiet(t, w, RecordSpacing-eagerWait-2*groupCommitWidth)
	})
}

func TestWritersAppendInOneGroupCommit(t *testing.T) {
	withWriter(t, func(t *testing.T, a *Writer) {
		b := New(a.cfg)
		b.Start(0)
		settle(b, wantSent(t, b, logrecord.IsTick, 0))
		settle(b, wantSent(t, b, logrecord.IsTick|logrecord.ClaimsLease, 0))
		offer(a, []byte("1"))
		offer(b, []byte("2"))
		settle(a, wantSent(t, a, 0, 1))
		time.Sleep(RecordSpacing / 2) // One that wakes late has not missed the group commit.
		settle(b, wantSent(t, b, 0, 1))

		offer(a, []byte("3"))
		offer(b, []byte("4"))
		wantQuiet(t, a, RecordSpacing/2)
		wantQuiet(t, b, RecordSpacing/2)
	})
}

func TestAnOwedPieceIsUsualThoughItsHostsRateIsUnknownButAFloodOfThemIsNot(t *testing.T) {
	var queue writeQueue
	isOverQuota := func(host string, owed bool, pieces int) bool {
		var k *PendingBatch
		for range pieces {
			k = &PendingBatch{Encoded: make([]byte, 4<<10), Producer: host, Kind: batch.Push, Owed: owed, Waiting: new(sync.WaitGroup)}
			queue.addAll([]*PendingBatch{k}, 0)
		}
		return k.overQuota
	}
	if got := [...]bool{isOverQuota("a", false, 1), isOverQuota("b", true, 10), isOverQuota("c", true, 300)}; got != [...]bool{true, false, true} {
		t.Errorf("over quota, of a plain piece, owed ones and a flood: %v", got)
	}
}
