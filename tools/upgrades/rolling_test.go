package upgrades_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"golang.org/x/sync/errgroup"

	"vouch/internal/cli/client"
	"vouch/internal/roster"
	"vouch/internal/storage/rawstore"
	"vouch/internal/wire/format"
	"vouch/tools/faults/rig"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

// lastRelease is the commit that ended format.OldestLive.
const lastRelease = "46ae9285"

var buildLast = sync.OnceValues(func() (string, error) { return rig.BuildRelease(context.Background(), lastRelease) })

// releases builds the last one before the test runs beside others, whose servers that would starve.
func releases(t *testing.T) (last, next string) {
	last, err := buildLast()
	harness.Must(t, err)
	t.Parallel()
	return last, harness.Vouch()
}

// replace restarts servers in turn on a release. It stops each as soon as the one before says that it is ready.
func (s *site) replace(binary string, signal syscall.Signal, servers ...int) {
	s.t.Helper()
	s.binary = binary
	for _, i := range servers {
		s.servers[i].Stop(signal)
		s.startServer(i)
		harness.Eventually(s.t, func() error {
			if !s.servers[i].Running() {
				s.t.Fatalf("server %d has ended", i)
			}
			reply, err := harness.Do(s.t.Context(), "GET", s.url(i)+"/-/ready", nil)
			if err == nil && reply.StatusCode != http.StatusOK {
				err = errors.New(reply.Text)
			}
			return err
		})
	}
}

// awaitStatus waits until `vouch status` of the first server has some lines.
func (s *site) awaitStatus(lines ...string) {
	s.t.Helper()
	harness.Eventually(s.t, func() error {
		output, _ := harness.Run(s.t, s.binary, "status", "--server", s.url(0))
		return lacks(output, lines...)
	})
}

func lacks(output string, texts ...string) error {
	for _, text := range texts {
		if !strings.Contains(output, text) {
			return fmt.Errorf("%q is not in:\n%s", text, output)
		}
	}
	return nil
}

// wantRefused runs a command that must fail, and say some things.
func (s *site) wantRefused(argv []string, texts ...string) {
	s.t.Helper()
	output, err := harness.Run(s.t, argv...)
	if err == nil {
		s.t.Fatalf("%q succeeded: %s", argv, output)
	}
	harness.Must(s.t, lacks(output, texts...))
}

// wantOldRefused stops a server and starts it on the last release, which must end and give the remedy.
func (s *site) wantOldRefused(i int) {
	s.t.Helper()
	s.servers[i].Stop(syscall.SIGTERM)
	s.binary, _ = buildLast() // It has been built.
	s.startServer(i)
	testkit.Within(harness.Timeout)(s.t, "the old release has ended", func() bool { return !s.servers[i].Running() })
	harness.Must(s.t, lacks(s.servers[i].Output(), fmt.Sprint("run a version that knows ", format.Current), "vouch upgrade finalize"))
}

// A checkpoint is all that one holds, in a form that is the same on every replica.
type checkpoint struct {
	position        uint64
	format          int
	roster, samples string
}

func readCheckpoint(dir, snapshot string) (c checkpoint, err error) {
	if err := rawstore.Install(dir, strings.NewReader(snapshot)); err != nil {
		return c, err
	}
	db, state, err := rawstore.Open(rawstore.Config{Dir: dir, ProducerLabel: "instance"})
	if err != nil {
		return c, err
	}
	defer db.Close()
	r, err := roster.Restore("instance", state.Data)
	if err != nil {
		return c, err
	}
	q, err := db.Querier(time.Now().Add(-48*time.Hour).UnixMilli(), math.MaxInt64) // Each replica drops a moved day in its own time.
	if err != nil {
		return c, err
	}
	defer q.Close()
	var samples bytes.Buffer
	all := q.Select(context.Background(), true, nil, labels.MustNewMatcher(labels.MatchNotEqual, "__name__", ""))
	for all.Next() {
		fmt.Fprintln(&samples, all.At().Labels())
		for it := all.At().Iterator(nil); it.Next() == chunkenc.ValFloat; {
			at, value := it.At()
			fmt.Fprintln(&samples, at, math.Float64bits(value))
		}
	}
	return checkpoint{state.Position, state.Format, string(r.Checkpoint()), samples.String()}, all.Err()
}

// wantEqualCheckpoints has each shard's replicas take checkpoints at once, until all three are of one position.
func (s *site) wantEqualCheckpoints(inFormat int) {
	s.t.Helper()
	status, err := client.New(s.url(0), nil).Status(s.t.Context())
	harness.Must(s.t, err)
	for shard := range status.Shards {
		var all [3]checkpoint
		harness.Eventually(s.t, func() error {
			var taking errgroup.Group
			for i := range all {
				dir := s.t.TempDir()
				taking.Go(func() error {
					reply, err := harness.Do(s.t.Context(), "GET", fmt.Sprintf("%s/internal/v1/store/shards/%d/backup", s.url(i), shard), nil, "Vouch-History", status.History)
					if err == nil && reply.StatusCode != http.StatusOK {
						err = errors.New(reply.Text)
					} else if err == nil {
						all[i], err = readCheckpoint(dir, reply.Text)
					}
					return err
				})
			}
			if err := taking.Wait(); err != nil || all[0].position != all[1].position || all[1].position != all[2].position {
				return errors.Join(err, errors.New("they are of different positions"))
			}
			return nil
		})
		for i, c := range all {
			if c != all[0] || c.format != inFormat || c.samples == "" {
				s.t.Fatalf("shard %d of server %d has format %d and %d bytes of samples at position %d; the same roster as the first: %t; the same samples: %t",
					shard, i, c.format, len(c.samples), c.position, c.roster == all[0].roster, c.samples == all[0].samples)
			}
		}
	}
}

func (s *site) alertBegan() time.Time {
	var reply struct {
		Data struct {
			Alerts []struct{ ActiveAt time.Time }
		}
	}
	harness.Must(s.t, json.Unmarshal([]byte(s.awaitPage("/api/v1/alerts", "firing")), &reply))
	return reply.Data.Alerts[0].ActiveAt
}

const rollingRules = `groups:
- name: g
  interval: 1s
  rules:
  - {alert: Busy, expr: sum(parcels) > 0}
  - {record: parcels:count, expr: count(parcels)}
`

func TestAnUpgradeRollsForwardAndBackUnderLoad(t *testing.T) {
	last, next := releases(t)
	s := newSite(t, last)
	bucket := t.TempDir()
	s.flags = []string{"--retention", "400d", "--object-store", bucket, "--local-retention", "2d"}
	s.found()
	imports := 0
	importOld := func() { // The first day moves to the bucket.
		for _, age := range []time.Duration{5 * 24 * time.Hour, time.Hour} {
			s.importHistory(fmt.Sprint("history-", imports), age)
			imports++
		}
	}
	importOld()
	traffic := s.startTraffic()
	pair := traffic.startPair()
	s.vouch("rules", "apply", harness.File(t, "rules.yml", rollingRules))
	alertBegan := s.alertBegan()
	harness.Eventually(t, func() error { return hasMovedDay(bucket) })
	finalize := []string{next, "upgrade", "finalize", "--server", s.url(0)}
	roll := func(binary string, signal syscall.Signal, servers ...int) {
		pair.noteCleanAnswers()
		s.replace(binary, signal, servers...)
	}

	roll(next, syscall.SIGTERM, 0)
	s.awaitStatus("runs on server-0.", "Release "+lastRelease+" runs on server-1, server-2.", "is pending, and any server may go back")
	s.wantRefused(finalize, "nothing was changed", "server-1 runs", "server-2 runs")
	importOld()
	s.wantEqualCheckpoints(format.OldestLive)
	roll(next, syscall.SIGTERM, 1, 2)
	importOld()

	roll(last, syscall.SIGKILL, 2) // It applies the tail of the next release's log.
	s.wantEqualCheckpoints(format.OldestLive)
	roll(last, syscall.SIGTERM, 1, 0)
	s.awaitStatus(fmt.Sprintf("in format %d, and no upgrade is pending", format.OldestLive))

	roll(next, syscall.SIGTERM, 0, 1, 2)
	s.awaitStatus("until `vouch upgrade finalize`")
	pair.noteCleanAnswers()
	s.vouch("upgrade", "finalize")
	s.awaitStatus(fmt.Sprintf("in format %d, and no upgrade is pending", format.Current))
	s.wantOldRefused(1)
	roll(next, syscall.SIGTERM, 1)
	importOld()
	s.wantEqualCheckpoints(format.Current)

	traffic.judge(t)
	pair.judge()
	s.await(float64(imports*importedCount), traffic.next-1, "sum(count_over_time(imported[10d]))")
	steps := traffic.next - 1 - alertBegan.Unix()
	s.await(float64(steps*int64(*trafficHosts*linesOfHost)), traffic.next-1, fmt.Sprintf("sum_over_time(parcels:count[%ds])", steps))
	if began := s.alertBegan(); !began.Equal(alertBegan) {
		t.Errorf("the alert began at %s, and now at %s", alertBegan, began)
	}
}

func hasMovedDay(bucket string) error {
	found := errors.New("no day is in the bucket")
	err := filepath.WalkDir(bucket, func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".day" {
			found = nil
		}
		return err
	})
	return errors.Join(err, found)
}

// Of five servers, two have only a mirror of each shard. Each of them in turn is the only one of its release.
func TestEitherReleaseMirrorsTheOther(t *testing.T) {
	last, next := releases(t)
	s := newSite(t, last)
	s.servers = make([]*harness.Program, 5)
	s.found()
	traffic := s.startTraffic()
	for _, step := range []struct {
		binary  string
		servers []int
	}{{next, []int{4}}, {next, []int{0, 1, 2, 3}}, {last, []int{4}}} {
		s.replace(step.binary, syscall.SIGTERM, step.servers...)
		harness.Eventually(t, func() error { return traffic.ask(s.url(4), 0) })
	}
	traffic.judge(t)
}

func TestFinalizingOutlastsAKillOfAllServers(t *testing.T) {
	last, next := releases(t)
	for name, point := range map[string]string{"after the first consent": "consented to finalizing", "after the first has finalized": "the upgrade is finalized"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, last)
			s.found()
			s.replace(next, syscall.SIGTERM, 0, 1, 2)
			harness.Eventually(t, func() error { return client.New(s.url(0), nil).Finalize(t.Context()) })
			testkit.Within(harness.Timeout)(t, name, func() bool {
				return strings.Contains(s.servers[0].Output()+s.servers[1].Output()+s.servers[2].Output(), point)
			})
			for _, server := range s.servers {
				server.Signal(syscall.SIGKILL)
			}
			s.wantOldRefused(0)
			s.binary = next
			for i, server := range s.servers {
				server.Stop(syscall.SIGKILL)
				s.startServer(i)
			}
			s.vouch("status", "--wait", "1m")
			s.awaitStatus(fmt.Sprintf("in format %d, and no upgrade is pending", format.Current))
			s.wantOldRefused(2)
		})
	}
}

func TestAMemberThatIsAwayKeepsAnUpgradeFromBeingFinalized(t *testing.T) {
	last, next := releases(t)
	s := newSite(t, last)
	s.found()
	s.replace(next, syscall.SIGTERM, 0, 1, 2)
	s.vouch("backup", filepath.Join(s.dir, "backup"))
	s.servers[2].Stop(syscall.SIGKILL)
	s.wantRefused([]string{next, "upgrade", "finalize", "--server", s.url(0)}, "nothing was changed", "server-2 is unreachable")

	// A backup from before finalizing is the old release's too.
	s.servers[0].Stop(syscall.SIGKILL)
	s.servers[1].Stop(syscall.SIGKILL)
	s.binary = last
	s.restore()
	s.vouch("status", "--wait", "1m")
}

func TestAClusterThatTheNextReleaseFoundsAdmitsNoOldServer(t *testing.T) {
	last, next := releases(t)
	s := newSite(t, next)
	s.found()
	for i, server := range s.servers {
		if strings.Contains(server.Output(), "finaliz") {
			t.Errorf("server %d has begun in the older format", i)
		}
	}
	s.awaitStatus(fmt.Sprintf("in format %d, and no upgrade is pending", format.Current))
	s.wantRefused([]string{last, "server", "--dir", t.TempDir(), "--name", "late", "--listen", testkit.Address(s.port + 5), "--join", s.url(0)}, fmt.Sprint("the cluster has format ", format.Current))
	backup := filepath.Join(s.dir, "backup")
	s.vouch("backup", backup)
	s.wantRefused([]string{last, "server", "--dir", t.TempDir(), "--shards", "2", "--restore", backup}, fmt.Sprint("run a version that knows ", format.Current))

	s.servers[2].Stop(syscall.SIGTERM)
	harness.Must(t, os.RemoveAll(filepath.Join(s.dir, "server-2")))
	s.wantOldRefused(2)
	s.replace(next, syscall.SIGTERM, 2)
	s.awaitStatus("runs on server-0, server-1, server-2.", "no upgrade is pending")
}
