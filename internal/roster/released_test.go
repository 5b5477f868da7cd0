package roster_test

import (
	"archive/zip"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/roster"
	"vouch/internal/storage/rawstore"
	"vouch/internal/wire/batch"
)

// A reader that takes a field too many or too few soon falls into step again, and reports no damage. So the times
// in the checkpoints of earlier releases are held to the samples that were saved with them.
func TestReleasedCheckpointsHaveTheTimesOfTheirSamples(t *testing.T) {
	for _, fixture := range []string{"senders-of-e4d012a", "senders-of-58391f9b", "senders-of-7b64f192", "senders-of-7ea33814",
		"killed-worlds-of-7ea33814", "stopped-worlds-of-7ea33814"} {
		t.Run(fixture, func(t *testing.T) {
			compared := 0
			for _, dir := range unpackShards(t, "../../tools/upgrades/testdata/"+fixture+".zip") {
				compared += compareTimes(t, dir)
			}
			if compared == 0 {
				t.Error("no series was compared")
			}
		})
	}
}

// unpackShards returns the folders of the first server's shards.
func unpackShards(t *testing.T, fixture string) []string {
	files, err := zip.OpenReader(fixture)
	if err != nil {
		t.Fatal(err)
	}
	defer files.Close()
	dir := t.TempDir()
	store, _ := fs.Sub(files, "server-0/store") // The path is valid.
	if err := os.CopyFS(dir, store); err != nil {
		t.Fatal(err)
	}
	shards, _ := filepath.Glob(filepath.Join(dir, "shard-*")) // So is the pattern.
	return shards
}

func compareTimes(t *testing.T, dir string) (compared int) {
	db, state, err := rawstore.Open(rawstore.Config{Dir: dir, ProducerLabel: "instance"})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	r, err := roster.Restore("instance", state.Data)
	if err != nil {
		t.Fatal(err)
	}
	stored := storedTimes(t, db)
	for _, p := range r.Producers() {
		for name, got := range p.SeriesTimes {
			want, isStored := stored[name.String()]
			if !isStored {
				want = [2]int64{batch.Forever, batch.Never}
			}
			compared++
			if got != want {
				t.Errorf("%s has samples from %d to %d, and the roster says %d to %d", name, want[0], want[1], got[0], got[1])
			}
		}
	}
	return compared
}

// storedTimes returns the times of each series' first and last samples.
func storedTimes(t *testing.T, db *rawstore.DB) map[string][2]int64 {
	q, err := db.Querier(math.MinInt64, math.MaxInt64)
	if err != nil {
		t.Fatal(err)
	}
	defer q.Close()
	times := map[string][2]int64{}
	all := q.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+"))
	for all.Next() {
		first, last := int64(batch.Forever), int64(batch.Never)
		for samples := all.At().Iterator(nil); samples.Next() != chunkenc.ValNone; {
			first, last = min(first, samples.AtT()), max(last, samples.AtT())
		}
		times[all.At().Labels().String()] = [2]int64{first, last}
	}
	if all.Err() != nil {
		t.Fatal(all.Err())
	}
	return times
}
