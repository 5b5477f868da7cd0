package store

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/wire/batch"
)

// saveForReceipt has a sample acknowledged, as a collector would.
func (n *node) saveForReceipt(producer string) (receipt string, at int64) {
	eventually(n.t, "there is a receipt", func() bool {
		at = time.Now().UnixMilli()
		encoded, s := [][]byte{sample{producer, at}.encode()}, n.store.Load()
		verdicts, _ := s.Submit(n.t.Context(), encoded)
		receipt = s.Receipt(encoded, verdicts, at)
		return receipt != ""
	})
	return receipt, at
}

func (n *node) namesAsLost(at int64) bool {
	return slices.ContainsFunc(n.readers()[0].Roster().Lost(), func(s batch.Span) bool { return s.From <= at && at <= s.To })
}

func (n *node) showUntilDone(receipt string) {
	eventually(n.t, "the receipt has been judged", func() bool { return n.store.Load().JudgeReceipt(receipt, nil) })
}

// saveAndRollBack has a sample acknowledged, and then starts the node on a snapshot from before that.
func (n *lone) saveAndRollBack() (receipt string, at int64) {
	return n.saveAndRollBackAfter(2100 * time.Millisecond)
}

func (n *lone) saveAndRollBackAfter(stopped time.Duration) (receipt string, at int64) {
	n.close()
	snapshot := n.t.TempDir() // Another folder is like another boot.
	must(n.t, os.CopyFS(filepath.Join(snapshot, "log"), os.DirFS(n.log.Dir)))
	must(n.t, os.CopyFS(filepath.Join(snapshot, "store"), os.DirFS(n.cfg.Dir)))
	time.Sleep(10 * time.Millisecond)
	n.open()
	receipt, at = n.saveForReceipt("after")
	n.close()
	time.Sleep(stopped)
	n.log.Dir, n.cfg.Dir = filepath.Join(snapshot, "log"), filepath.Join(snapshot, "store")
	n.open()
	return receipt, at
}

func TestAReceiptShowsThatTheOnlyVolumeWasRolledBack(t *testing.T) {
	t.Parallel()
	n := startLone(t)
	kept, keptAt := n.saveForReceipt("before")
	lost, lostAt := n.saveAndRollBack()

	n.readers()
	n.showUntilDone(kept)
	for range 2 {
		if !n.store.Load().JudgeReceipt(lost, func() bool { return false }) {
			t.Error("a receipt that was made up is to be shown again")
		}
	}
	n.saveForReceipt("now")
	if n.namesAsLost(keptAt) || n.namesAsLost(lostAt) {
		t.Fatal("time is named as lost, on a sound receipt or on one that was made up")
	}
	n.store.Load().JudgeReceipt(lost, func() bool { return true })
	eventually(t, "the time is named", func() bool { return n.namesAsLost(lostAt) })
	n.showUntilDone(lost)
}

func TestAReceiptShowsThatAllFoundersHaveLostTheirDisks(t *testing.T) {
	t.Parallel()
	n := startLone(t)
	lost, at := n.saveForReceipt("host")
	n.close()
	time.Sleep(10 * time.Millisecond)
	n.log.Dir, n.cfg.Dir = t.TempDir(), t.TempDir()
	n.log.Streams, n.cfg.OtherStreams = append(n.log.Streams, "rules"), []string{"rules"}
	n.open()

	n.readers()
	elsewhere, _ := parseReceipt(lost)
	if given := batch.ReceiptTime(lost); given != elsewhere.span.To {
		t.Errorf("a collector reads %d in a receipt from %v", given, elsewhere.span)
	}
	later := elsewhere
	elsewhere.server++
	later.span.To = time.Now().UnixMilli()
	for _, harmless := range []string{elsewhere.String(), later.String(), "", "junk"} {
		if !n.store.Load().JudgeReceipt(harmless, nil) {
			t.Errorf("%q is held against the cluster", harmless)
		}
	}
	n.showUntilDone(lost)
	if !n.namesAsLost(at) || !n.namesAsLost(0) {
		t.Error("the time before the founding is not named")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if entries, err := n.cfg.Log.Read(ctx, "rules", 1); err != nil || len(entries[0].Data) > 0 {
		t.Errorf("the rules' log has no mark: %v", err)
	}

	s := n.store.Load()
	defer s.readers.Store(s.readers.Swap(new(make([]shard.Reader, len(s.handles))))) // As after a restart.
	if s.JudgeReceipt(lost, func() bool { return false }) {
		t.Error("the receipt was judged afresh before its shard was open")
	}
}

func TestAServerThatHasJoinedGivesReceiptsAtAFoundersAddress(t *testing.T) {
	members := []shardlog.Member{{Name: "a", Late: true}, {Name: "b"}, {Name: "c"}}
	if got := []string{founderFor("a", members), founderFor("c", members), founderFor("a", members[:1])}; !slices.Equal(got, []string{"b", "c", "a"}) {
		t.Errorf("they are at those of %v", got)
	}
}

// hear takes a record that shows no restart.
func (s *silences) hear(t int64) { s.hearFrom("", 0, t) }

func TestASilenceHoldsNoRecord(t *testing.T) {
	var s silences
	s.resume(1000, nil)
	s.hear(3_600_000) // One clock is ahead.
	s.hear(2000)
	if lost, _ := s.around(batch.Span{From: 5000, To: 5010}); lost != (batch.Span{}) {
		t.Errorf("%v is taken for silent", lost)
	}
}

func TestAReceiptFromJustBeforeTheServersReturnShowsARollback(t *testing.T) {
	var s silences
	s.resume(1000, nil)
	s.hear(60_000)
	gone, slow := batch.Span{From: 59_500, To: 59_510}, batch.Span{From: 59_800, To: 59_810}
	for _, span := range []batch.Span{gone, slow} {
		if lost, known := s.around(span); known || lost != (batch.Span{}) {
			t.Errorf("%v is judged while its record may yet come", span)
		}
	}
	s.hear(59_805) // from a server whose clock is behind
	s.hear(61_000)
	if lost, _ := s.around(gone); lost != (batch.Span{From: 1000, To: 59_805}) {
		t.Errorf("the lost time is %v", lost)
	}
	if lost, known := s.around(slow); !known || lost != (batch.Span{}) {
		t.Errorf("a sound receipt shows %v as lost", lost)
	}
}

func TestTheTimeOfAnEmptyEntryOfTheLogIsDoubtedThoughTheStoreRestarts(t *testing.T) {
	t.Parallel()
	n := startLone(t)
	_, at := n.saveForReceipt("host")
	n.stop()
	_, err := n.cfg.Log.Append(t.Context(), "shard-0", nil)
	must(t, err)
	marked := time.Now().UnixMilli()
	n.start()
	n.stop()
	n.start()
	roster := n.readers()[0].Roster()
	if doubted := roster.Doubted(); len(doubted) != 1 || doubted[0].From > marked || doubted[0].To < marked || roster.Lost() != nil {
		t.Errorf("after %d, %v is doubted and %v lost", at, doubted, roster.Lost())
	}
}

func TestAReceiptShowsThatServersWentOnAfterARecoveryWithoutThem(t *testing.T) {
	t.Parallel()
	n := startLone(t)
	kept, _ := n.saveForReceipt("host")
	n.saveAndLoseTheLogsEnd()
	n.forceJoin()
	named := n.readers()[0].Roster().Lost()
	n.showUntilDone(kept)

	later, _ := parseReceipt(kept)
	later.span = batch.Span{From: named[0].To + 60_000, To: named[0].To + 60_010}
	r := n.replicaOf("host")
	if lost := r.lossAfterRecovery(named, later); lost != (batch.Span{From: named[0].To, To: later.span.To}) {
		t.Errorf("%v is lost, after %v", lost, named)
	}
	later.founded++
	if lost := r.lossAfterRecovery(named, later); lost != (batch.Span{}) {
		t.Errorf("%v is lost, on the word of a cluster that was restored from this one", lost)
	}
	if now := n.readers()[0].Roster().Lost(); !slices.Equal(now, named) {
		t.Errorf("a receipt from before the recovery has made %v of %v", now, named)
	}
}

// The way out of a wrong jump of all clocks is a restore. The collectors then hold receipts from the future.
func TestAReceiptFromTheFutureIsNotKeptUntilItsTimeComes(t *testing.T) {
	t.Parallel()
	n := startLone(t)
	kept, _ := n.saveForReceipt("host")
	n.saveAndLoseTheLogsEnd()
	n.forceJoin()
	n.readers()
	n.showUntilDone(kept)

	early, _ := parseReceipt(kept)
	early.span.From, early.span.To = early.span.From+86_400_000, early.span.To+86_400_000
	eventually(t, "the collector may forget it", func() bool { return n.store.Load().JudgeReceipt(early.String(), nil) })
}

// A checkpoint between the two would know nothing of the empty one.
func TestAnEmptyEntryIsHeldBackUntilTheNext(t *testing.T) {
	t.Parallel()
	n := startLone(t)
	f := &follower{replica: n.replicaOf("host")}
	n.stop()
	empty, err := n.cfg.Log.Append(t.Context(), "shard-0", nil)
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	reads := make(chan []shardlog.Entry)
	var reader sync.WaitGroup
	reader.Go(func() { _ = f.read(ctx, empty, reads) })
	defer reader.Wait()
	defer cancel()
	time.Sleep(100 * time.Millisecond) // If it has not read by then, the test shows less.
	_, err = n.cfg.Log.Append(t.Context(), "shard-0", new(logrecord.Record).AppendHeader(nil))
	must(t, err)
	if entries := <-reads; len(entries) < 2 || entries[0].Position != empty {
		t.Errorf("the follower gets %v", entries)
	}
	n.start()
}

func TestAReceiptShowsARollbackThoughTheStoreHasRestartedSince(t *testing.T) {
	t.Parallel()
	n := startLone(t)
	kept, keptAt := n.saveForReceipt("before")
	lost, lostAt := n.saveAndRollBack()
	n.saveForReceipt("since")
	for range 2 { // Each takes a checkpoint.
		n.close()
		n.open()
	}

	n.readers()
	n.showUntilDone(kept)
	if n.namesAsLost(keptAt) {
		t.Fatal("time is named as lost, on a sound receipt")
	}
	n.showUntilDone(lost)
	if !n.namesAsLost(lostAt) {
		t.Error("the collector may forget its receipt, and the time is not named")
	}
}

func TestAReceiptShowsARollbackHoweverSoonTheServerIsBack(t *testing.T) {
	t.Parallel()
	n := startLone(t)
	n.saveForReceipt("before")
	lost, lostAt := n.saveAndRollBackAfter(10 * time.Millisecond)
	n.saveForReceipt("now")
	eventually(t, "the time is named", func() bool {
		n.store.Load().JudgeReceipt(lost, func() bool { return true })
		return n.namesAsLost(lostAt)
	})
}

func TestAServerThatReturnsLastSeesAShortRollback(t *testing.T) {
	var s silences
	s.started.Store(5000)
	s.resume(1000, nil)
	s.hearFrom("a", 1, 1000)
	for at := int64(2500); at < 80_000; at += 500 {
		s.hearFrom("a", 2, at)
	}
	if lost, _ := s.around(batch.Span{From: 1500, To: 1510}); lost != (batch.Span{From: 1000, To: 2500}) {
		t.Errorf("the log has no record of a receipt's time, and %v is lost", lost)
	}
	if kept := s.all(); len(kept) > 2 {
		t.Errorf("one restart has left the silences %v", kept)
	}
}
