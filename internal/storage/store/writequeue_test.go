package store

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"vouch/internal/sched/share"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

func TestAHostTakesOnePlaceForTheBacklogsOfAllItsPorts(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		for port := range 2 * maxGrants {
			probe(w, fmt.Sprint("a:", port))
		}
		if !probe(w, "b").granted || w.writeQueue.turnedAway.areAwaited(now()) {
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
				l.refuse(&pendingBatch{producer: fmt.Sprintf("h%d:%d", host, at/every)}, at)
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
		l.add(&pendingBatch{encoded: make([]byte, 40), producer: "large", series: 200_000, waiting: &waiting}, 0, true)
	}
	small := &pendingBatch{encoded: make([]byte, 1000), producer: "small", waiting: &waiting}
	l.add(small, 0, true)
	p := new(recordInFlight)
	l.fill(p, recordBytes)
	if p.batches > 20 || small.recordInFlight != p {
		t.Errorf("the record has %d batches, or lacks the small producer's", p.batches)
	}
}

func TestThePiecesOfLikeHostsEnterTheLogAsTheyCameAndAFarLighterHostPassesThem(t *testing.T) {
	var l writeQueue
	var waiting sync.WaitGroup
	piece := func(host string, bytes int) *pendingBatch {
		k := &pendingBatch{encoded: make([]byte, bytes), producer: host, waiting: &waiting}
		l.add(k, 0, true)
		return k
	}
	for host := range 10 {
		piece(fmt.Sprint(host), 3000+100*host)
	}
	l.fill(new(recordInFlight), recordBytes)
	var pieces []*pendingBatch
	for i := range 160 {
		pieces = append(pieces, piece(fmt.Sprint(i/16), 120))
	}
	pieces = slices.Insert(pieces, 0, piece("light", 120))
	l.fill(new(recordInFlight), recordBytes)
	for i, k := range pieces {
		if k.slot != i {
			t.Fatalf("batch %d, of host %s, has place %d", i, k.producer, k.slot)
		}
	}
}

func TestAFloodOfSmallRequestsIsOverQuota(t *testing.T) {
	var l writeQueue
	var waiting sync.WaitGroup
	var k *pendingBatch
	for port := range 1000 {
		k = &pendingBatch{encoded: make([]byte, modestBytes), producer: fmt.Sprint("a:", port), waiting: &waiting}
		l.add(k, 0, true)
	}
	if !k.overQuota {
		t.Error("12 MB from one host pass for usual")
	}
}

func TestAProducersNameIsBoundedBeforeTheLog(t *testing.T) {
	if _, err := headerOf(batch.Probe(strings.Repeat("a", batch.MaxProducerBytes+1))); err == nil {
		t.Error("it was let in")
	}
}

func TestMadeUpHostsDoNotFillAShardsMeter(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		for host := range maxMetered + 100 {
			w.writeQueue.meter.Charge(fmt.Sprint(host), 1, now(), false)
		}
		if n := w.writeQueue.meter.Producers(); n > maxMetered {
			t.Errorf("it remembers %d", n)
		}
	})
}

func TestTicksListAHostThatAloneIsRefusedAlsoOnceItIsAbsent(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		absent, listed := false, holdup.List("")
		w.writeQueue.absent = func(producer string) bool { return absent || producer != "a" }
		for second := range 90 {
			absent = second > 15
			if second%4 == 0 && second < 60 {
				w.writeQueue.refuse(&pendingBatch{producer: "a", kind: batch.Sequenced}, now())
			}
			time.Sleep(tickEvery)
			p, _ := w.next()
			listed = settle(w, p).header.Limits.HeldUp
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
	withWriter(t, func(t *testing.T, w *writer) {
		w.writeQueue.meter.Charge("heavy", 100*maxQueuedBytes, now()-2*time.Minute, false)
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
		l.refuse(&pendingBatch{producer: fmt.Sprint(second % 2)}, time.Duration(second)*time.Second)
	}
	if l.turnedAway.areAwaited(time.Hour) {
		t.Error("after an hour, answers still wait for them")
	}
}

func TestEveryTickListsAHostThatIsRefusedBesideAFewWithManyPorts(t *testing.T) {
	l := writeQueue{}
	for at := time.Duration(0); at < time.Minute; at += time.Second {
		for port := range 2 * maxListedOfHost * (share.Few - 1) {
			l.refuse(&pendingBatch{producer: fmt.Sprintf("h%d:%d", port%(share.Few-1), port)}, at)
		}
		l.refuse(&pendingBatch{producer: "honest"}, at)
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
	withWriter(t, func(t *testing.T, w *writer) {
		for _, host := range []string{"heavy", "as heavy"} {
			w.writeQueue.meter.Charge(host, 100*maxQueuedBytes, now()-2*time.Minute, false)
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
func wantAwaited(t *testing.T, tick *recordInFlight, producers ...string) {
	t.Helper()
	got := slices.Collect(tick.header.Limits.HeldUp.All)
	isLeftOut := func(id string) bool {
		return !slices.Contains(got, holdup.Sender{Producer: holdup.HashOf(id), Awaited: true})
	}
	if len(got) != len(producers) || slices.ContainsFunc(producers, isLeftOut) {
		t.Fatalf("the tick lists %v, want %q", got, producers)
	}
}

func TestManyHostsThatAreRefusedAllTheTimePauseAbsenceOnlyForThemselves(t *testing.T) {
	for _, n := range []int{share.Few + 1, 500} {
		withWriter(t, func(t *testing.T, w *writer) {
			hosts := make([]string, n)
			for range 100 {
				for i := range hosts {
					hosts[i] = fmt.Sprint(i)
					w.writeQueue.refuse(&pendingBatch{producer: hosts[i]}, now())
				}
				time.Sleep(tickEvery)
				wantAwaited(t, settle(w, wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 0)), hosts...)
			}
		})
	}
}

func TestALongListAndTheLargestBatchDoNotShareARecord(t *testing.T) {
	withWriter(t, func(t *testing.T, w *writer) {
		for i := range 1000 {
			w.writeQueue.refuse(&pendingBatch{producer: fmt.Sprint(i)}, now())
		}
		time.Sleep(tickEvery)
		offer(w, make([]byte, maxBatchBytes))
		wantSent(t, w, logrecord.IsTick|logrecord.ClaimsLease, 0)
		if p, _ := w.next(); p == nil || p.batches != 1 {
			t.Error("the batch does not follow")
		}
	})
}
