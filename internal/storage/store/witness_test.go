package store

import (
	"context"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"vouch/internal/storage/backup/place"
	"vouch/internal/storage/history"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

func inNewestFormat(cfg *Config) {
	cfg.InUse = new(format.InUse)
	cfg.InUse.Raise(format.Current)
}

// closeAndSnapshot returns what puts the volume back, once the node is closed again.
func (n *lone) closeAndSnapshot() (rollBack func()) {
	n.close()
	snapshot := n.t.TempDir()
	must(n.t, os.CopyFS(filepath.Join(snapshot, "log"), os.DirFS(n.log.Dir)))
	must(n.t, os.CopyFS(filepath.Join(snapshot, "store"), os.DirFS(n.cfg.Dir)))
	return func() { n.log.Dir, n.cfg.Dir = filepath.Join(snapshot, "log"), filepath.Join(snapshot, "store") }
}

// saveUntilWitnessed returns once the bucket has only receipts from after the sample, so all earlier ones have been judged.
func (n *lone) saveUntilWitnessed(producer string) (at int64) {
	_, at = n.saveForReceipt(producer)
	founding := history.Founding{Cluster: n.cfg.Log.History().Cluster, At: n.store.Load().letterhead.founded}
	eventually(n.t, "the bucket has heard", func() bool {
		receipts, _ := n.cfg.History.Bucket.Receipts(n.t.Context(), founding)
		return len(receipts) > 0 && !slices.ContainsFunc(receipts, func(r string) bool { return batch.ReceiptTime(r) < at })
	})
	return at
}

func (n *lone) wantNothingLost(after string) {
	n.t.Helper()
	if lost := n.readers()[0].Roster().Lost(); lost != nil {
		n.t.Errorf("after %s, %v is named as lost", after, lost)
	}
}

func TestTheBucketShowsARollbackThatNoCollectorRemembers(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	n := startLone(t, inNewestFormat, func(cfg *Config) {
		cfg.History = History{Bucket: history.New(history.Config{Location: folder}), Local: 24 * time.Hour, Grace: time.Hour}
	})
	n.saveUntilWitnessed("before")
	rollBack := n.closeAndSnapshot()
	n.open()
	lostAt := n.saveUntilWitnessed("after")
	n.wantNothingLost("a restart")
	n.close()

	rollBack()
	hung := make(chan struct{})
	answer := sync.OnceFunc(func() { close(hung) })
	defer answer()
	n.cfg.History.Bucket = history.New(history.Config{Location: folder, Open: func(ctx context.Context, location string) (place.Place, error) {
		<-hung
		return place.Of(ctx, location)
	}})
	n.open()
	n.saveForReceipt("while it hangs")
	n.close()
	n.open()
	n.saveForReceipt("while it still hangs")
	answer()
	eventually(t, "the time is named", func() bool { return n.namesAsLost(lostAt) })

	n.close()
	n.log.Dir, n.cfg.Dir = t.TempDir(), t.TempDir()
	n.open()
	n.saveUntilWitnessed("anew")
	n.wantNothingLost("a founding on the old bucket")
}

func TestTheLastBackupShowsARollbackThatNoCollectorRemembers(t *testing.T) {
	t.Parallel()
	n := startLone(t, inNewestFormat)
	backUp := func(last int64) (reached int64) {
		must(t, n.store.Load().Backup(t.Context(), "shard-0", httptest.NewRecorder(), last))
		return n.replicaOf("host").silences.latestRecord()
	}
	n.saveForReceipt("before")
	reached := backUp(0)
	rollBack := n.closeAndSnapshot()
	n.open()
	_, lostAt := n.saveForReceipt("after")
	reached = backUp(reached)
	n.wantNothingLost("a restart")
	n.close()

	rollBack()
	n.open()
	n.saveForReceipt("now")
	backUp(reached)
	if !n.namesAsLost(lostAt) {
		t.Error("the next backup was taken, and the time is not named")
	}
}
