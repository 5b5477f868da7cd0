package logwriter

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"vouch/internal/sched/share"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/storage/store/uptime"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

func TestAHostTakesOnePlaceForTheBacklogsOfAllItsPorts(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		for port := range 2 * maxGrants {
			probe(w, fmt.Sprint("a:", port))
		}
		if !probe(w, "b").granted || w.writeQueue.turnedAway.areAwaited(uptime.Now()) {
			t.Error("one host has filled the admission")
		}
	})
}

func TestOneHostThatIsRefusedAllTheTimeDoesNotPauseAbsenceForLong(t *testing.T) {
	f := func(every time.Duration, hosts, least, most int) {
		t.Helper()
		l, paused := writeQueue{}, 0
		for at := time.Duration(0); at < 5*time.Minute; at += time.Second {
			for host := 0; at%every == 0 && host < hosts; host++ {
				l.refuse(&PendingBatch{Producer: fmt.Sprintf("h%d:%d", host, at/every)}, at)
			}
			if l.turnedAway.areAwaited(at) {
				paused++
			}
		}
		if paused < least || paused > most {
			t.Errorf("refusing %d hosts every %v paused it for %d s", hosts, every, paused)
		}
	}
	f(time.Second, 1, 3, 6)
	f(10*time.Second, 1, 3, 6)
	f(time.Second, 2, 20, 26)
	f(5*time.Second, share.Few, 12, 26)
	f(time.Second, share.Few+1, 300, 300)
}

func TestEmptyBatchesOfALargeProducerCannotMakeARecordTakeLong(t *testing.T) {
	var l writeQueue
	var waiting sync.WaitGroup
	for range 5000 {
		l.add(&PendingBatch{Encoded: make([]byte, 40), Producer: "large", Series: 200_000, Waiting: &waiting}, 0, true)
	}
	small := &PendingBatch{Encoded: make([]byte, 1000), Producer: "small", Waiting: &waiting}
	l.add(small, 0, true)
	p := new(RecordInFlight)
	l.fill(p, recordBytes)
	if p.batches > 20 || small.RecordInFlight != p {
		t.Errorf("the record has %d batches, or lacks the small producer's", p.batches)
	}
}

func TestThePiecesOfLikeHostsEnterTheLogAsTheyCameAndAFarLighterHostPassesThem(t *testing.T) {
	var l writeQueue
	var waiting sync.WaitGroup
	piece := func(host string, bytes int) *PendingBatch {
		k := &PendingBatch{Encoded: make([]byte, bytes), Producer: host, Waiting: &waiting}
		l.add(k, 0, true)
		return k
	}
	for host := range 10 {
		piece(fmt.Sprint(host), 3000+100*host)
	}
	l.fill(new(RecordInFlight), recordBytes)
	var pieces []*PendingBatch
	for i := range 160 {
		pieces = append(pieces, piece(fmt.Sprint(i/16), 120))
	}
	pieces = slices.Insert(pieces, 0, piece("light", 120))
	l.fill(new(RecordInFlight), recordBytes)
	for i, k := range pieces {
		if k.Slot != i {
			t.Fatalf("batch %d, of host %s, has place %d", i, k.Producer, k.Slot)
		}
	}
}

func TestAFloodOfSmallRequestsIsOverQuota(t *testing.T) {
	var l writeQueue
	var waiting sync.WaitGroup
	var k *PendingBatch
	for port := range 1000 {
		k = &PendingBatch{Encoded: make([]byte, modestBytes), Producer: fmt.Sprint("a:", port), Waiting: &waiting}
		l.add(k, 0, true)
	}
	if !k.overQuota {
		t.Error("12 MB from one host pass for usual")
	}
}

func TestMadeUpHostsDoNotFillAShardsMeter(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		for host := range maxMetered + 100 {
			w.writeQueue.meter.Charge(fmt.Sprint(host), 1, uptime.Now(), false)
		}
		if n := w.writeQueue.meter.Producers(); n > maxMetered {
			t.Errorf("it remembers %d", n)
		}
	})
}

func TestTicksListAHostThatAloneIsRefusedAlsoOnceItIsAbsent(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		absent, listed := false, holdup.List("")
		w.writeQueue.absent = func(producer string) bool { return absent || producer != "a" }
		for second := range 90 {
			absent = second > 15
			if second%4 == 0 && second < 60 {
				w.writeQueue.refuse(&PendingBatch{Producer: "a", Kind: batch.Sequenced}, uptime.Now())
			}
			time.Sleep(TickEvery)
			p, _ := w.next()
			listed = settle(w, p).Header.Limits.HeldUp
			listsItAlone := lists(listed, "a") && len(slices.Collect(listed.All)) == 1
			if second < 60 && !listsItAlone {
				t.Fatalf("after %d s a tick lists %v", second, listed)
			}
		}
		if listed != "" {
			t.Error("it is listed for good")
		}
	})
}

func TestOneHostsUsualFloodKeepsOutNobodyWhileTheLogMoves(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		w.writeQueue.meter.Charge("heavy", 100*maxQueuedBytes, uptime.Now()-2*time.Minute, false)
		offerAs(w, "heavy", slices.Repeat([][]byte{make([]byte, recordBytes)}, 50)...)
		for range 20 {
			time.Sleep(250 * time.Millisecond)
			p, _ := w.next()
			settle(w, p)
		}
		if _, taken := offerAs(w, "light", []byte("x")); !taken {
			t.Error("a light host was refused")
		}
	})
}

func TestTwoHostsThatAreRefusedAllTheTimeDoNotPauseAbsenceForGood(t *testing.T) {
	l := writeQueue{}
	for second := range 3600 {
		l.refuse(&PendingBatch{Producer: fmt.Sprint(second % 2)}, time.Duration(second)*time.Second)
	}
	if l.turnedAway.areAwaited(time.Hour) {
		t.Error("after an hour, answers still wait for them")
	}
}

func TestEveryTickListsAHostThatIsRefusedBesideAFewWithManyPorts(t *testing.T) {
	l := writeQueue{}
	for at := time.Duration(0); at < time.Minute; at += time.Second {
		for port := range 2 * maxListedOfHost * (share.Few - 1) {
			l.refuse(&PendingBatch{Producer: fmt.Sprintf("h%d:%d", port%(share.Few-1), port)}, at)
		}
		l.refuse(&PendingBatch{Producer: "honest"}, at)
		if !lists(l.turnedAway.list(at), "honest") {
			t.Fatalf("after %v it could be paged for", at)
		}
	}
	l.turnedAway.list(2 * time.Minute)
	if len(l.turnedAway.byHost) > 0 {
		t.Error("they are kept for good")
	}
}

func TestAFewHostsUsualFloodsKeepOutNobodyWhileTheLogMoves(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		for _, host := range []string{"heavy", "as heavy"} {
			w.writeQueue.meter.Charge(host, 100*maxQueuedBytes, uptime.Now()-2*time.Minute, false)
			offerAs(w, host, slices.Repeat([][]byte{make([]byte, recordBytes)}, 25)...)
		}
		for range 20 {
			time.Sleep(250 * time.Millisecond)
			p, _ := w.next()
			settle(w, p)
		}
		if _, taken := offerAs(w, "light", []byte("x")); !taken {
			t.Error("a light host was refused")
		}
	})
}

func lists(list holdup.List, producer string) bool {
	return slices.ContainsFunc(slices.Collect(list.All), func(s holdup.Sender) bool { return s.Producer == holdup.HashOf(producer) })
}

// wantAwaited checks for whom a tick has answers wait.
func wantAwaited(t *testing.T, tick *RecordInFlight, producers ...string) {
	t.Helper()
	got := slices.Collect(tick.Header.Limits.HeldUp.All)
	isLeftOut := func(id string) bool {
		return !slices.Contains(got, holdup.Sender{Producer: holdup.HashOf(id), Awaited: true})
	}
	if len(got) != len(producers) || slices.ContainsFunc(producers, isLeftOut) {
		t.Fatalf("the tick lists %v, want %q", got, producers)
	}
}

func TestManyHostsThatAreRefusedAllTheTimePauseAbsenceOnlyForThemselves(t *testing.T) {
	for _, n := range []int{share.Few + 1, 500} {
		withWriter(t, func(t *testing.T, w *Writer) {
			hosts := make([]string, n)
			for range 100 {
				for i := range hosts {
					hosts[i] = fmt.Sprint(i)
					w.writeQueue.refuse(&PendingBatch{Producer: hosts[i]}, uptime.Now())
				}
				time.Sleep(TickEvery)
				wantAwaited(t, settle(w, wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 0)), hosts...)
			}
		})
	}
}

func TestALongListAndTheLargestBatchDoNotShareARecord(t *testing.T) {
	withWriter(t, func(t *testing.T, w *Writer) {
		for i := range 1000 {
			w.writeQueue.refuse(&PendingBatch{Producer: fmt.Sprint(i)}, uptime.Now())
		}
		time.Sleep(TickEvery)
		offer(w, make([]byte, MaxBatchBytes))
		wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 0)
		if p, _ := w.next(); p == nil || p.batches != 1 {
			t.Error("the batch does not follow")
		}
	})
}
