package backups_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"

	"vouch/internal/storage/backup/place"
	"vouch/tools/harness"
)

// A thanosBlock has the series x of some hosts once a minute, in some hours that count from a day ago.
type thanosBlock struct {
	labels     string // such as "region=eu replica=a"
	hosts      string
	from, to   int
	late       int64 // by which each scrape is, in milliseconds
	resolution int
	with       string // a further file
	without    string // a file that is not uploaded
}

var dayAgo = time.Now().Add(-24 * time.Hour).Truncate(time.Hour)

func hour(n int) time.Time { return dayAgo.Add(time.Duration(n) * time.Hour) }

func (b thanosBlock) upload(t *testing.T, to place.Place) {
	var all []storage.Series
	for host := range strings.FieldsSeq(b.hosts) {
		s := promql.Series{Metric: labels.FromStrings("__name__", "x", "instance", host)}
		for at := hour(b.from); at.Before(hour(b.to)); at = at.Add(time.Minute) {
			s.Floats = append(s.Floats, promql.FPoint{T: at.UnixMilli() + b.late, F: 1})
		}
		all = append(all, promql.NewStorageSeries(s))
	}
	dir, err := tsdb.CreateBlock(all, t.TempDir(), 24*3600_000, slog.New(slog.DiscardHandler))
	harness.Must(t, err)
	external := map[string]string{}
	for pair := range strings.FieldsSeq(b.labels) {
		name, value, _ := strings.Cut(pair, "=")
		external[name] = value
	}
	files := []map[string]string{{"rel_path": "chunks/000001"}, {"rel_path": "index"}, {"rel_path": "meta.json"}}
	meta := map[string]any{"thanos": map[string]any{"labels": external, "downsample": map[string]int{"resolution": b.resolution}, "files": files}}
	text, err := os.ReadFile(filepath.Join(dir, "meta.json"))
	harness.Must(t, errors.Join(err, json.Unmarshal(text, &meta)))
	text, _ = json.Marshal(meta)
	harness.Must(t, os.WriteFile(filepath.Join(dir, "meta.json"), text, 0o600))
	for name := range strings.FieldsSeq("chunks/000001 index meta.json " + b.with) {
		content, err := os.ReadFile(filepath.Join(dir, name))
		if errors.Is(err, fs.ErrNotExist) {
			content = []byte("{}")
		}
		if name != b.without {
			harness.Must(t, to.At(filepath.Base(dir)).Put(name, func(w io.Writer) error { _, err := w.Write(content); return err }))
		}
	}
}

func importsBlocks(t *testing.T) {
	c, downloads := harness.Up(t, "--nodes", "1", "--shards", "2"), t.TempDir()
	fill := func(prefix string, blocks ...thanosBlock) string {
		to, err := place.Of(t.Context(), "s3://backups/"+prefix)
		harness.Must(t, err)
		for _, b := range blocks {
			b.upload(t, to)
		}
		return to.String()
	}
	says := func(location, flags string, succeeds bool, parts ...string) {
		t.Helper()
		output, err := c.Vouch(append([]string{"import", location, "--download-dir", downloads, "--bookmark", filepath.Join(t.TempDir(), "bookmark")}, strings.Fields(flags)...)...)
		for _, part := range parts {
			if (err == nil) != succeeds || !strings.Contains(output, part) {
				t.Fatalf("import %s %s should say %q, and gives %v after\n%s", location, flags, part, err, output)
			}
		}
	}
	has := func(want string) {
		t.Helper()
		harness.Eventually(t, func() error {
			output, err := c.Vouch("query", "--time", fmt.Sprint(hour(5).Unix()), "--min-coverage", "0", "--source", "exact", "--json", `sum by (region, replica) (count_over_time(x[6h]))`)
			var reply struct {
				Data struct {
					Result []struct {
						Metric labels.Labels
						Value  [2]any
					}
				}
			}
			if err := errors.Join(err, json.Unmarshal([]byte(output), &reply)); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			var got []string
			for _, s := range reply.Data.Result {
				got = append(got, fmt.Sprint(s.Metric, s.Value[1]))
			}
			slices.Sort(got)
			if strings.Join(got, " ") != want {
				return fmt.Errorf("the cluster has %q, and should have %q", got, want)
			}
			return nil
		})
	}

	thanos := fill("thanos",
		// Two receivers have one host in common, and a compacted block overlaps with its source.
		thanosBlock{labels: "region=eu replica=0", hosts: "a b", to: 2},
		thanosBlock{labels: "region=eu replica=0", hosts: "a b", to: 4},
		thanosBlock{labels: "region=eu replica=1", hosts: "b c", to: 4},
		thanosBlock{labels: "region=eu replica=1", hosts: "deleted", to: 4, with: "deletion-mark.json"},
		thanosBlock{labels: "region=eu replica=1", hosts: "uploading", to: 4, without: "meta.json"},
		thanosBlock{labels: "region=eu replica=1", hosts: "coarse", from: -2, to: 4, resolution: 300_000},
		// A pair has scraped one host, and its first replica has lost two hours.
		thanosBlock{labels: "region=us replica=a", hosts: "d", to: 2, with: "no-compact-mark.json"},
		thanosBlock{labels: "region=us replica=b", hosts: "d", to: 4, late: 7000},
	)
	mimir := fill("mimir/shop",
		thanosBlock{labels: "__compactor_shard_id__=1_of_2", hosts: "e", to: 2},
		thanosBlock{labels: "__compactor_shard_id__=2_of_2", hosts: "f", to: 2},
		thanosBlock{hosts: "e f", from: 1, to: 3},
	)
	const replicas = "--replica-label replica "
	says(thanos, "", false, "nothing is imported", "--replica-label replica")
	says(thanos, replicas+"--blocks {", false, "--blocks")
	says(thanos, replicas+`--blocks {region="mars"}`, false, "6 blocks with other labels", "no block is left")
	says(thanos, replicas+"--download-dir "+filepath.Join(downloads, "none"), false, "--download-dir")
	says("s3://backups/mimir", "", false, "one at a time", mimir)
	says("s3://backups/nothing", "", false, "has no blocks")
	says("s3://nowhere", "", false, "no bucket called")
	says(fill("torn", thanosBlock{hosts: "g", to: 1}, thanosBlock{hosts: "g", from: 1, to: 2, without: "chunks/000001"}), "", false, "lacks all or some of its file chunks/000001")
	says(t.TempDir(), "--dry-run", false, "only for a bucket")
	says(thanos, replicas+"--dry-run", true, `{region="eu"}: 3 blocks`, `{region="us"}: 2 blocks`, "1 block marked for deletion", "1 block partly uploaded", "1 block downsampled",
		fmt.Sprintf("Warning: between %s and", hour(-2).UTC().Format(time.RFC3339)))
	has("")

	says(thanos, replicas, false, "after 1 of 2 sites", "would count twice", `--blocks '{region="us", replica="a"}'`)
	says(thanos, replicas, false, `{region="eu"} has been imported`)
	has(`{region="eu"}720`)
	harness.Must(t, errors.Join(os.RemoveAll(downloads), os.Mkdir(downloads, 0o700)))
	says(thanos, replicas+`--blocks {replica!="b"}`, false, "Imported 840 samples", "are not imported, since they have only downsampled blocks")
	says(thanos, replicas+fmt.Sprintf(`--blocks {replica!="b"} --from %d`, hour(0).Unix()), true, "Imported 840 samples")
	says(thanos, replicas+fmt.Sprintf(`--blocks {replica="b"} --from %d`, hour(2).Unix()), true, "Imported 120 samples")
	says(mimir, "--label region=shop", true, "Imported 360 samples")
	has(`{region="eu"}720 {region="shop"}360 {region="us"}240`)
	if left, _ := os.ReadDir(downloads); len(left) > 0 {
		t.Errorf("the downloads are left: %v", left)
	}

	full := harness.NewDisk(t, 1)
	full.Fill(0)
	says(mimir, "--download-dir "+full.Dir, false, "nothing is imported", "give --download-dir a larger disk")
}
