package store

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/log/shardlog"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// A lone node is one whose log can be closed, harmed and opened again.
type lone struct {
	*node
	log shardlog.Config
}

func startLone(t *testing.T) *lone {
	n := &lone{log: shardlog.Config{Name: "a", Dir: t.TempDir(), Streams: Streams(1), Checkpointed: Streams(1)}}
	n.node = &node{t: t, cfg: Config{
		Name: "a", Dir: t.TempDir(), Shards: 1, ProducerLabel: "instance", Limits: roster.DefaultLimits(),
		Peers: func() map[string]string { return map[string]string{"a": ""} }, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}}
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
