// Package backups_test tries the built binaries' backups against a real S3 server.
package backups_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/backup"
	"vouch/internal/storage/backup/place"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestWithABucket(t *testing.T) {
	server := harness.Bucket(t)
	t.Run("it keeps files as a folder does", func(t *testing.T) {
		keepsFiles(t, t.TempDir())
		keepsFiles(t, "s3://backups/some files/")
	})
	t.Run("a backup restores", restores)
	t.Run("the blocks of Thanos and Mimir are imported", importsBlocks)
	t.Run("a mistake is named", namesMistakes)
	t.Run("a schedule reports its failures", func(t *testing.T) { reportsFailures(t, server) })
}

func keepsFiles(t *testing.T, location string) {
	root, err := place.Of(t.Context(), location)
	harness.Must(t, err)
	at := root.At("a")
	put := func(at place.Place, name string, data []byte, failure error) error {
		return at.Put(name, func(w io.Writer) error {
			if _, err := w.Write(data); err != nil {
				return err
			}
			return failure
		})
	}
	large := bytes.Repeat([]byte("0123456789"), 4<<20) // That takes several parts.
	harness.Must(t, errors.Join(put(at, "b/large", large, nil), put(at, "empty", nil, nil), put(root, "ab/neighbour", nil, nil)))
	for _, data := range [][]byte{large[:9], large[1:]} {
		if put(at, "b/large", data, io.EOF) == nil || put(at, "broken", data, io.ErrUnexpectedEOF) == nil {
			t.Error("a file that broke off is saved")
		}
	}
	if files, err := at.List(); err != nil || !maps.Equal(files, map[string]int64{"b/large": int64(len(large)), "empty": 0}) {
		t.Errorf("%s lists %v: %v", at, files, err)
	}
	f, err := at.At("c").At("..").Open("b/large")
	harness.Must(t, err)
	defer f.Close()
	if read, err := io.ReadAll(f); err != nil || !bytes.Equal(read, large) {
		t.Errorf("it reads %d other bytes: %v", len(read), err)
	}
	harness.Must(t, errors.Join(at.Remove("empty"), at.Remove("empty")))
	if _, err := at.Open("empty"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a file that was removed gives %v", err)
	}
}

func has(text, want string) error {
	if !regexp.MustCompile(want).MatchString(text) {
		return fmt.Errorf("there is no %q in:\n%s", want, text)
	}
	return nil
}

func run(t *testing.T, c *harness.Cluster, succeeds bool, want string, args ...string) {
	t.Helper()
	output, err := c.Vouch(args...)
	if (err == nil) != succeeds {
		t.Fatalf("vouch %q gives %v:\n%s", args, err, output)
	}
	harness.Must(t, has(output, want))
}

func newest(t *testing.T, location string) *backup.Backup {
	t.Helper()
	series, err := backup.OpenSeries(t.Context(), location)
	harness.Must(t, err)
	b, err := series.Newest()
	harness.Must(t, err)
	return b
}

func restores(t *testing.T) {
	const series, hosts = "s3://backups/hourly", 20
	c := harness.Up(t, "--nodes", "4", "--shards", "4") // So some shard is not on the server that is asked.
	var taken []*backup.Backup
	for range 3 {
		var samples []harness.Sample
		for host := range hosts {
			samples = append(samples, harness.Sample{Labels: labels.FromStrings("__name__", "parcels", "instance", fmt.Sprint("h", host)), T: time.Now().UnixMilli()})
		}
		harness.Eventually(t, func() error { return harness.Write(t.Context(), c.Push[0], samples...) })
		run(t, c, true, "is whole", "backup", series, "--keep", "2")
		taken = append(taken, newest(t, series))
	}
	for i, piece := range taken[0].Pieces[2:] {
		if next := taken[1].Pieces[2+i]; len(piece.Segments) == 0 || !slices.Contains(next.Segments, piece.Segments[0]) {
			t.Errorf("%s had %v, and then %v", piece.Stream, piece.Segments, next.Segments)
		}
	}
	run(t, c, true, "is whole", "backup", "s3://backups/monday")
	run(t, c, false, "is not empty", "backup", "s3://backups/monday")
	run(t, c, false, "is a single backup", "backup", "s3://backups/monday", "--keep", "2")
	run(t, c, false, "is not a backup", "backup", taken[0].Location(), "--check")
	run(t, c, true, taken[2].Location()+" is whole", "backup", series, "--check")

	for location, rounds := range map[string]int{taken[1].Location(): 2, "s3://backups/monday": 3} {
		c.Crash()
		c.Renew("--nodes", "1", "--shards", "4", "--restore", location)
		harness.Eventually(t, func() error {
			expr := fmt.Sprintf("sum(count_over_time(parcels[1h] @ %d))", taken[2].Began.Unix()+1)
			reply, err := c.Ask(0, expr, "min_coverage", "0")
			if err != nil {
				return err
			}
			return has(string(reply.JSON), fmt.Sprintf(`,"%d"\]`, rounds*hosts))
		})
	}
}

func namesMistakes(t *testing.T) {
	c := harness.Up(t, "--nodes", "1", "--shards", "1", "--gateways", "0")
	run(t, c, false, "no bucket called missing", "backup", "s3://missing/monday")
	run(t, c, false, "names no bucket", "backup", "s3:///monday")
	run(t, c, false, "how many backups to keep", "backup", "s3://backups/x", "--every", "1h")
	for _, mistake := range []struct{ name, value, want string }{
		{"AWS_SECRET_ACCESS_KEY", "wrong", "refuses these credentials"},
		{"AWS_ACCESS_KEY_ID", "nobody", "refuses these credentials"},
		{"AWS_ACCESS_KEY_ID", "", "there are no credentials"},
		{"AWS_ENDPOINT_URL_S3", "http://" + testkit.LogAddress(t), "cannot reach s3://backups"},
	} {
		t.Run(mistake.name, func(t *testing.T) {
			t.Setenv(mistake.name, mistake.value)
			t.Setenv("AWS_MAX_ATTEMPTS", "1")
			run(t, c, false, mistake.want, "backup", "s3://backups/tuesday")
			run(t, c, false, mistake.want, "backup", "s3://backups/tuesday", "--keep", "1")
		})
	}
}

func reportsFailures(t *testing.T, server *harness.Program) {
	c := harness.Up(t, "--nodes", "1", "--shards", "1", "--gateways", "0")
	status := testkit.LogAddress(t)
	start := func(every string) *harness.Program {
		return harness.Start(t, harness.Vouch(), "--server", c.Query[0], "backup", "s3://backups/often", "--keep", "2", "--every", every, "--status", status)
	}
	awaitMetric := func(want string) {
		t.Helper()
		harness.Eventually(t, func() error {
			reply, err := harness.Do(t.Context(), "GET", "http://"+status+"/metrics", nil)
			return errors.Join(err, has(reply.Text, "(?m)^"+want))
		})
	}
	run(t, c, true, "is whole", "backup", "s3://backups/often", "--keep", "2")
	first := newest(t, "s3://backups/often")
	hourly := start("1h")
	awaitMetric(regexp.QuoteMeta(fmt.Sprintf("vouch_backup_last_success_timestamp_seconds %g", float64(first.Began.Unix()))))
	if code := hourly.Stop(syscall.SIGTERM); code != 0 || newest(t, "s3://backups/often").Location() != first.Location() {
		t.Errorf("with no backup due, it ends with %d, and says: %s", code, hourly.Output())
	}

	often := start("1s")
	harness.Eventually(t, func() error { return has(often.Output(), strings.Repeat("(?s)is whole.*", 3)) })
	awaitMetric("vouch_backup_failures_total 0")
	server.Stop(syscall.SIGKILL)
	awaitMetric("vouch_backup_failures_total [1-9]")
	harness.Eventually(t, func() error { return has(often.Output(), "failed, and is tried again") })
}
