package store

import (
	"bytes"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"hash"
	"hash/crc32"
	"math"
	"os"
	"runtime"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/log/shardlog"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/retention"
	"vouch/internal/wire/format"
)

// testdata/README.md says what the logs are, and how to add some.
var (
	releasedLogs = flag.String("logs", "testdata/logs-of-format-8", "the `folder` of the logs that are replayed")
	makeSums     = flag.Bool("sums", false, "write their checksums, which only the last release may do")
)

const (
	recordsPerSum     = 16
	recordsPerRestart = 53
)

type keptLog struct {
	Name    string
	Records [][]byte
	Breaks  []uint64
}

func readPacked(t *testing.T, file string, into any) {
	packed, err := os.ReadFile(file)
	must(t, err)
	plain, err := zstd.NewReader(bytes.NewReader(packed))
	must(t, err)
	defer plain.Close()
	must(t, gob.NewDecoder(plain).Decode(into))
}

// sums replays the log, and returns checksums of all the verdicts and checkpoints so far. The last one covers the stored samples too.
func (l keptLog) sums(t *testing.T) (sums []uint32) {
	db, _, err := rawstore.Open(rawstore.Config{Dir: t.TempDir(), ProducerLabel: "instance"})
	must(t, err)
	defer db.Close()
	r := &replica{store: &Store{retention: new(retention.Policy)}}
	f := &follower{replica: r, core: shard.New("instance", db), breaks: l.Breaks}
	sum := crc32.NewIEEE()
	for n, record := range l.Records {
		f.core.SetFormat(format.OldestLive)
		must(t, errors.Join(f.applyRecord(shardlog.Entry{Position: uint64(n + 1), Data: record}), f.core.Publish()))
		for _, ours := range f.ours {
			for _, d := range ours.decisions {
				fmt.Fprint(sum, d.Verdict.Outcome, d.Verdict.Refused, d.After)
			}
		}
		f.ours = nil
		checkpoint := f.core.WorkingRoster().AppendLate(f.core.Checkpoint(), 0)
		sum.Write(checkpoint)
		if (n+1)%recordsPerSum == 0 {
			sums = append(sums, sum.Sum32())
		}
		if (n+1)%recordsPerRestart == 0 {
			f.core, err = shard.Restore("instance", db, checkpoint)
			must(t, err)
		}
	}
	sumSamples(t, db, sum)
	return append(sums, sum.Sum32())
}

func sumSamples(t *testing.T, db *rawstore.DB, sum hash.Hash) {
	q, err := db.Querier(0, math.MaxInt64)
	must(t, err)
	defer q.Close()
	all := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".*"))
	for all.Next() {
		fmt.Fprint(sum, all.At().Labels())
		it := all.At().Iterator(nil)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			if kind == chunkenc.ValFloat {
				_, value := it.At()
				fmt.Fprint(sum, math.Float64bits(value), " ")
			}
			fmt.Fprint(sum, it.AtT(), " ")
		}
	}
	must(t, all.Err())
}

// If this fails, a rule has changed for the last release's format, and replicas of the two releases would differ for good.
// Put the change behind a gate of package format. The checksums are the last release's, and never change.
func TestTheLastReleasesLogsGiveItsCheckpoints(t *testing.T) {
	var logs []keptLog
	readPacked(t, *releasedLogs+"/records.zst", &logs)
	want := make([][]uint32, len(logs))
	if *makeSums {
		t.Cleanup(func() {
			var plain bytes.Buffer
			packer, err := zstd.NewWriter(nil)
			must(t, errors.Join(err, gob.NewEncoder(&plain).Encode(want)))
			must(t, os.WriteFile(*releasedLogs+"/sums.zst", packer.EncodeAll(plain.Bytes(), nil), 0o644))
		})
	} else {
		readPacked(t, *releasedLogs+"/sums.zst", &want)
	}
	turns := make(chan struct{}, runtime.GOMAXPROCS(0))
	for i, l := range logs {
		t.Run(l.Name, func(t *testing.T) {
			t.Parallel()
			turns <- struct{}{}
			defer func() { <-turns }()
			got := l.sums(t)
			if *makeSums {
				want[i] = got
			}
			for n := range got {
				if got[n] != want[i][n] {
					t.Fatalf("the shard differs from the last release's, first within %d records after position %d of %d", recordsPerSum, n*recordsPerSum, len(l.Records))
				}
			}
		})
	}
}
