package store

import (
	"bytes"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/log/shardlog"
	"vouch/internal/roster"
	"vouch/internal/storage/backup"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// A lone node is one whose log can be closed, harmed and opened again.
type lone struct {
	*node
	log shardlog.Config
}

func startLone(t *testing.T, adjust ...func(*Config)) *lone {
	n := &lone{log: shardlog.Config{Name: "a", Dir: t.TempDir(), Streams: Streams(1), Checkpointed: Streams(1)}}
	n.node = &node{t: t, cfg: Config{
		Name: "a", Dir: t.TempDir(), Shards: 1, ProducerLabel: "instance", Limits: roster.DefaultLimits(),
		Peers: func() map[string]string { return map[string]string{"a": ""} }, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}}
	for _, f := range adjust {
		f(&n.cfg)
	}
	n.open()
	t.Cleanup(n.close)
	return n
}

func (n *lone) open() {
	var err error
	n.cfg.Log, err = shardlog.Open(n.t.Context(), n.log)
	must(n.t, err)
	n.start()
}

func (n *lone) close() {
	n.stop()
	must(n.t, n.cfg.Log.Close())
}

// forceJoin starts the node with consent to a recovery, and again once that has begun a new history, as a server does.
func (n *lone) forceJoin() {
	n.log.ConsentToRecovery = true
	n.open()
	eventually(n.t, "the log is recovered", func() bool {
		select {
		case <-n.cfg.Log.Superseded():
			return true
		default:
			return false
		}
	})
	n.close()
	n.log.ConsentToRecovery = false
	n.open()
}

// saveAndLoseTheLogsEnd leaves a checkpoint with all the samples, and a log that is trimmed and ends before that.
func (n *lone) saveAndLoseTheLogsEnd() (first, second []sample) {
	first = n.save("first-", 4)
	n.stop()
	must(n.t, n.cfg.Log.Trim(n.t.Context(), "shard-0", 3))
	n.close()
	n.open() // Each start begins a new file of the log.
	second = n.save("second-", 4)
	n.close()
	files, err := filepath.Glob(filepath.Join(n.log.Dir, "*.wal"))
	must(n.t, err)
	must(n.t, os.Remove(files[len(files)-1]))
	return first, second
}

func TestALogThatHasLostItsEndGoesOnFromTheCheckpoint(t *testing.T) {
	t.Parallel()
	n := startLone(t)
	first, second := n.saveAndLoseTheLogsEnd()
	n.forceJoin()
	n.wantAtOnce(append(first, second...))
}

func TestARecoveryKeepsACheckpointThatLacksAFile(t *testing.T) {
	t.Parallel()
	n := startLone(t)
	n.saveAndLoseTheLogsEnd()
	segments, _ := filepath.Glob(filepath.Join(n.cfg.Dir, "shard-0", "segment-*"))
	if len(segments) == 0 {
		t.Fatal("there is no segment to lose")
	}
	must(t, os.Remove(segments[0]))
	n.forceJoin()
	if _, err := os.Stat(filepath.Join(n.cfg.Dir, otherHistory)); err == nil {
		t.Error("the only checkpoint was set aside")
	}
}

func TestABlankedBatchOfACollectorDoesNotTakeTheLaterOnesWithIt(t *testing.T) {
	t.Parallel()
	n := startLone(t)
	n.awaitReady()
	began := time.Now().UnixMilli()
	submit := func(b batch.Batch) (v batch.Verdict) {
		b.Producer = "host"
		eventually(t, "a batch is saved", func() bool {
			verdicts, err := n.store.Load().Submit(t.Context(), [][]byte{b.AppendTo(nil)})
			if err == nil {
				v = verdicts[0]
			}
			return v.Outcome == batch.Saved
		})
		return v
	}
	epoch := submit(batch.Batch{Kind: batch.Open, Seq: 7}).Epoch
	var saved []sample
	for i := range int64(3) {
		b := batch.Batch{Kind: batch.Sequenced, Epoch: epoch, Seq: uint64(i + 1), Seal: began + i}
		b.Samples.Add(labels.FromStrings("__name__", "m", "instance", "host"), []promql.FPoint{{T: began + i, F: float64(began + i)}}, nil)
		saved = append(saved, sample{"host", began + i})
		submit(b)
		n.close()
		n.open() // Each start begins a new file of the log.
		n.awaitReady()
	}
	n.close()
	must(t, os.RemoveAll(filepath.Join(n.cfg.Dir, "shard-0")))
	files, err := filepath.Glob(filepath.Join(n.log.Dir, "*.wal"))
	must(t, err)
	must(t, os.Truncate(files[1], 0))
	n.forceJoin()
	n.wantAtOnce([]sample{saved[0], saved[2]})
	if n.samples()[saved[1]] {
		t.Error("no batch was lost, so this shows nothing")
	}
}

func TestAStoreIsNotSetAsideForALogFromBeforeARecovery(t *testing.T) {
	t.Parallel()
	n := startLone(t)
	first, second := n.saveAndLoseTheLogsEnd()
	old := t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(n.log.Dir)))
	n.forceJoin()
	saved := slices.Concat(first, second, n.save("third-", 2))
	newer := n.cfg.Log.History()
	n.close()

	n.log.Dir, n.log.ConsentToRecovery = old, true
	var err error
	n.cfg.Log, err = shardlog.Open(t.Context(), n.log)
	must(t, err)
	if s, err := Open(t.Context(), n.cfg); err == nil {
		must(t, s.Close())
		t.Fatal("the only copy of the samples was given up")
	}
	must(t, os.Rename(filepath.Join(n.cfg.Dir, markOf(newer)), filepath.Join(n.cfg.Dir, markOf(n.cfg.Log.History())))) // As the error advises.
	n.close()
	n.forceJoin()
	n.wantAtOnce(saved)
}

func TestTheTimeOfBlankedEntriesIsNamedAsLost(t *testing.T) {
	t.Parallel()
	n := startLone(t)
	var times []int64
	for _, producer := range []string{"before", "blanked", "after"} {
		times = append(times, n.save(producer, 1)[0].t)
		n.close()
		n.open() // Each start begins a new file of the log.
	}
	n.awaitReady()
	time.Sleep(10 * time.Millisecond)
	n.close()
	must(t, os.RemoveAll(filepath.Join(n.cfg.Dir, "shard-0")))
	files, err := filepath.Glob(filepath.Join(n.log.Dir, "*.wal"))
	must(t, err)
	must(t, os.Truncate(files[1], 0))
	n.forceJoin()
	if lost := n.readers()[0].Roster().Lost(); len(lost) != 2 || lost[0].From > times[1] || lost[0].To < times[2] {
		t.Errorf("%v is named, for the blanks at %d and the recovery", lost, times[1])
	}
}

func TestABackupWhosePieceIsAtAnotherPositionIsRefused(t *testing.T) {
	t.Parallel()
	n := startLone(t)
	n.save("host-", 1)
	snapshot := httptest.NewRecorder()
	must(t, n.store.Load().Backup(t.Context(), "shard-0", snapshot, 0))
	position, err := rawstore.SnapshotPosition(bytes.NewReader(snapshot.Body.Bytes()))
	must(t, err)
	for _, claimed := range []uint64{position, position ^ 1<<20} {
		b := backupOf(t, snapshot.Body.Bytes(), claimed)
		r := newHandle(&Store{cfg: Config{Dir: t.TempDir(), Restore: b, Logger: n.cfg.Logger}}, 0, "shard-0").replica
		restored, err := r.restore(t.Context(), 1)
		if checked := CheckPosition(b, b.Piece("shard-0")); restored != (claimed == position) || (err == nil) != restored || (checked == nil) != restored {
			t.Errorf("a piece at %d that is said to be at %d: the check gives %v, and the restore %v", position, claimed, checked, err)
		}
	}
}

func backupOf(t *testing.T, snapshot []byte, position uint64) *backup.Backup {
	dir := t.TempDir()
	w, err := backup.Create(t.Context(), dir)
	must(t, err)
	piece, err := w.Add("shard-0", func(to *backup.PieceWriter) (uint64, error) {
		_, err := to.Write(snapshot)
		return position, err
	})
	must(t, err)
	_, err = w.Finish(backup.Manifest{Shards: 1, Pieces: []backup.Piece{piece}})
	must(t, err)
	b, err := backup.Open(t.Context(), dir)
	must(t, err)
	return b
}

func TestAStoreWithARivalNeitherAnswersNorAcknowledges(t *testing.T) {
	t.Parallel()
	var rival atomic.Value
	rival.Store("")
	n := startLone(t, func(cfg *Config) { cfg.Rival = func() string { return rival.Load().(string) } })
	saved, s := n.save("before-", 1), n.store.Load()
	rival.Store("b")
	wantUnavailable(t, n.node)
	if _, err := s.Submit(t.Context(), [][]byte{sample{"during", saved[0].t}.encode()}); err == nil {
		t.Error("it takes a sample that may be given up")
	}
	if _, doubt, err := s.ShardsFor(t.Context(), shard.Need{Unconfirmed: true}); err != nil || doubt == "" {
		t.Errorf("its doubt is %q: %v", doubt, err)
	}
	rival.Store("")
	n.readers()
	n.wantAtOnce(saved)
}
