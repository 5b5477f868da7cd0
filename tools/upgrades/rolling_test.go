package upgrades_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

const nextFormat = format.Current + 1

var buildNext = sync.OnceValues(func() (string, error) { return harness.BuildPatched("testdata/next-release.patch", "next") })

// releases builds the next one before the test runs beside others, whose servers that would starve.
func releases(t *testing.T) (this, next string) {
	next, err := buildNext()
	harness.Must(t, err)
	t.Parallel()
	return harness.Vouch(), next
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

// wantOldRefused stops a server and starts it on this release, which must end and give the remedy.
func (s *site) wantOldRefused(i int) {
	s.t.Helper()
	s.servers[i].Stop(syscall.SIGTERM)
	s.binary = harness.Vouch()
	s.startServer(i)
	testkit.Within(harness.Timeout)(s.t, "the old release has ended", func() bool { return !s.servers[i].Running() })
	harness.Must(s.t, lacks(s.servers[i].Output(), fmt.Sprint("run a version that knows ", nextFormat), "vouch upgrade finalize"))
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
	q, err := db.Querier(0, math.MaxInt64)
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
		var all [len(s.servers)]checkpoint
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

func TestAnUpgradeRollsForwardAndBackUnderLoad(t *testing.T) {
	this, next := releases(t)
	s := newSite(t, this)
	s.found()
	traffic := s.startTraffic()
	s.vouch("rules", "apply", harness.File(t, "rules.yml", "groups: [{name: g, interval: 1s, rules: [{alert: Busy, expr: sum(parcels) > 0}]}]"))
	alertBegan := s.alertBegan()
	finalize := []string{next, "upgrade", "finalize", "--server", s.url(0)}

	s.replace(next, syscall.SIGTERM, 0)
	s.awaitStatus("Release next runs on server-0.", "runs on server-1, server-2.", "is pending, and any server may go back")
	s.wantRefused(finalize, "nothing was changed", "server-1 runs", "server-2 runs")
	s.wantEqualCheckpoints(format.Current)
	s.replace(next, syscall.SIGTERM, 1, 2)

	s.replace(this, syscall.SIGKILL, 2) // It applies the tail of the next release's log.
	s.wantEqualCheckpoints(format.Current)
	s.replace(this, syscall.SIGTERM, 1, 0)
	s.awaitStatus(fmt.Sprintf("in format %d, and no upgrade is pending", format.Current))

	s.replace(next, syscall.SIGTERM, 0, 1, 2)
	s.awaitStatus("until `vouch upgrade finalize`")
	before := time.Now().Unix()
	s.vouch("upgrade", "finalize")
	s.awaitStatus(fmt.Sprintf("in format %d, and no upgrade is pending", nextFormat))
	s.wantOldRefused(1)
	s.replace(next, syscall.SIGTERM, 1)
	s.wantEqualCheckpoints(nextFormat)

	traffic.judge(t)
	const quarters = "sum(parcels - floor(parcels))"
	s.await(0.25*float64(*trafficHosts*linesOfHost), before-2, quarters)
	s.await(0, traffic.next-1, quarters)
	if began := s.alertBegan(); !began.Equal(alertBegan) {
		t.Errorf("the alert began at %s, and now at %s", alertBegan, began)
	}
}

func TestFinalizingOutlastsAKillOfAllServers(t *testing.T) {
	this, next := releases(t)
	for name, point := range map[string]string{"after the first consent": "consented to finalizing", "after the first has finalized": "the upgrade is finalized"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, this)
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
			s.awaitStatus(fmt.Sprintf("in format %d, and no upgrade is pending", nextFormat))
			s.wantOldRefused(2)
		})
	}
}

func TestAMemberThatIsAwayKeepsAnUpgradeFromBeingFinalized(t *testing.T) {
	this, next := releases(t)
	s := newSite(t, this)
	s.found()
	s.replace(next, syscall.SIGTERM, 0, 1, 2)
	s.vouch("backup", filepath.Join(s.dir, "backup"))
	s.servers[2].Stop(syscall.SIGKILL)
	s.wantRefused([]string{next, "upgrade", "finalize", "--server", s.url(0)}, "nothing was changed", "server-2 is unreachable")

	// A backup from before finalizing is the old release's too.
	s.servers[0].Stop(syscall.SIGKILL)
	s.servers[1].Stop(syscall.SIGKILL)
	s.binary = this
	s.restore()
	s.vouch("status", "--wait", "1m")
}

func TestAClusterThatTheNextReleaseFoundsAdmitsNoOldServer(t *testing.T) {
	this, next := releases(t)
	s := newSite(t, next)
	s.found()
	s.awaitStatus(fmt.Sprintf("in format %d, and no upgrade is pending", nextFormat))
	s.wantRefused([]string{this, "server", "--dir", t.TempDir(), "--name", "late", "--listen", testkit.Address(s.port + 5), "--join", s.url(0)}, fmt.Sprint("the cluster has format ", nextFormat))
	backup := filepath.Join(s.dir, "backup")
	s.vouch("backup", backup)
	s.wantRefused([]string{this, "server", "--dir", t.TempDir(), "--shards", "2", "--restore", backup}, fmt.Sprint("run a version that knows ", nextFormat))

	s.servers[2].Stop(syscall.SIGTERM)
	harness.Must(t, os.RemoveAll(filepath.Join(s.dir, "server-2")))
	s.wantOldRefused(2)
	s.replace(next, syscall.SIGTERM, 2)
	s.awaitStatus("Release next runs on server-0, server-1, server-2.", "no upgrade is pending")
}
