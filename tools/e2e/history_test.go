package e2e_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
)

func countOf(metric string) string { return "sum(count_over_time(" + metric + "[30m]))" }

// pushOneByOne has n samples of a metric acknowledged, each in a record of its own, by a producer of the same name.
func pushOneByOne(t *testing.T, c *harness.Cluster, metric string, n int) {
	t.Helper()
	from := time.Now().Add(-5 * time.Minute).UnixMilli()
	for i := range int64(n) {
		sample := harness.Sample{Labels: labels.FromStrings("__name__", metric, "instance", metric), T: from + i}
		harness.Eventually(t, func() error { return harness.Write(t.Context(), c.Push[0], sample) })
	}
}

// firstCountIs checks the first answer that each server gives by itself, from either source.
func firstCountIs(t *testing.T, c *harness.Cluster, metric string, want int) {
	t.Helper()
	for server := range c.Query {
		for _, source := range []string{"exact", "summary"} {
			got := awaitSeries(t, c, server, countOf(metric), "min_coverage", "0", "source", source)
			if want == 0 && len(got) > 0 || want > 0 && (len(got) != 1 || int(got[0].Values[0].Value) != want) {
				t.Fatalf("server %d, %s: %d samples of %s are saved, and it counts %v", server, source, want, metric, got)
			}
		}
	}
}

func declareCounts(t *testing.T, c *harness.Cluster) {
	t.Helper()
	_, err := c.Server(0).PutSet(t.Context(), "counts", apiv1.Set{Queries: []apiv1.Declared{{Expr: countOf("before")}, {Expr: countOf("lost")}, {Expr: countOf("after")}}})
	harness.Must(t, err)
}

func awaitSettled(t *testing.T, c *harness.Cluster) {
	t.Helper()
	harness.Eventually(t, func() error { _, err := c.Vouch("status", "--wait", "20s"); return err })
}

// stopGently has a server take its last checkpoint.
func stopGently(t *testing.T, c *harness.Cluster, name string) {
	t.Helper()
	pid := c.Process(name).Pid
	harness.Must(t, syscall.Kill(pid, syscall.SIGTERM))
	harness.Eventually(t, func() error {
		if syscall.Kill(pid, 0) == nil {
			return fmt.Errorf("%s is still there", name)
		}
		return nil
	})
}

// restartWith gives a dead server more flags, for one start.
func restartWith(c *harness.Cluster, name string, flags ...string) {
	p := c.Process(name)
	defer func(usual []string) { p.Argv = usual }(p.Argv)
	p.Argv = slices.Concat(p.Argv, flags)
	c.Restart(name)
}

// recoverFrom carries on from a dead survivor's disk, in place of dead servers whose folders are empty.
func recoverFrom(t *testing.T, c *harness.Cluster, survivor string, lost ...string) {
	t.Helper()
	names := append(lost, survivor)
	for _, i := range rand.Perm(len(names)) {
		c.Restart(names[i])
	}
	harness.Eventually(t, func() error {
		output, _ := c.Vouch("recover")
		return lacks(output, "shard-0", survivor, "all that was acknowledged after", "run this again with --yes")
	})
	harness.Eventually(t, func() error { // A server that comes into touch only now must first say what checkpoints it has.
		output, err := c.Vouch("recover", "--yes")
		if err != nil && !strings.Contains(output, "has yet to read or to save its checkpoint") {
			t.Fatalf("vouch recover --yes: %v\n%s", err, output)
		}
		return errors.Join(err, lacks(output, survivor))
	})
}

// cutOf returns a cut that shows the newest samples. A cut fixes the watermark too, and that of a learned
// instant query is the last step of its grid, up to 15 s before them.
func cutOf(t *testing.T, c *harness.Cluster, expr string) string {
	t.Helper()
	reply, err := c.Ask(0, expr, "min_coverage", "0", "source", "exact")
	harness.Must(t, err)
	return reply.Certificate.Cut
}

func cutIsRefused(t *testing.T, c *harness.Cluster, cut string) {
	t.Helper()
	for server := range c.Query {
		harness.Eventually(t, func() error {
			reply, err := c.Ask(server, countOf("lost"), "min_coverage", "0", "cut", cut)
			if err == nil {
				t.Fatalf("server %d answers at a cut of another history: %s", server, reply.JSON)
			} else if reply == nil {
				return err
			}
			return lacks(string(reply.JSON), `"refused":"cut_expired"`, "restored or recovered")
		})
	}
}

// The new history runs past the old disk's checkpoint, so that nothing but its name tells them apart.
func TestAFolderFromAnotherHistoryIsNeverResumed(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"restore", "recover"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			c := harness.Up(t, "--shards", "1")
			declareCounts(t, c)
			pushOneByOne(t, c, "before", 5)
			backup, oldDisk := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "old")
			succeeds(t, c, []string{"backup", backup})
			awaitSettled(t, c)
			stopGently(t, c, "server-2")
			pushOneByOne(t, c, "lost", 30)
			cut := cutOf(t, c, countOf("lost"))
			stopGently(t, c, "server-0")
			c.Kill("server-1")
			harness.Must(t, os.Rename(c.Process("server-0").Dir, oldDisk))
			harness.Must(t, os.RemoveAll(c.Process("server-1").Dir))

			if how == "recover" {
				recoverFrom(t, c, "server-2", "server-0", "server-1")
			} else {
				harness.Must(t, os.RemoveAll(c.Process("server-2").Dir))
				for _, name := range []string{"server-0", "server-1", "server-2"} {
					restartWith(c, name, "--restore", backup)
				}
			}
			pushOneByOne(t, c, "after", 80)
			awaitSettled(t, c)
			cutIsRefused(t, c, cut)

			c.Kill("server-0")
			harness.Must(t, os.RemoveAll(c.Process("server-0").Dir))
			harness.Must(t, os.Rename(oldDisk, c.Process("server-0").Dir))
			c.Restart("server-0")
			awaitSettled(t, c)
			firstCountIs(t, c, "before", 5)
			firstCountIs(t, c, "after", 80)
			firstCountIs(t, c, "lost", 0)
		})
	}
}

// holdersOf names the servers that keep a shard.
func holdersOf(t *testing.T, c *harness.Cluster, shard int) (names []string) {
	t.Helper()
	status, err := c.Server(0).Status(t.Context())
	harness.Must(t, err)
	for _, s := range status.Placement.Servers {
		if slices.Contains(s.Streams, fmt.Sprint("shard-", shard)) {
			names = append(names, s.Name)
		}
	}
	return names
}

// Two servers only mirror the shard, and stay up with all that they know of the positions that are used again.
func TestRunningServersForgetAHistoryThatIsGivenUp(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "5", "--shards", "1")
	declareCounts(t, c)
	pushOneByOne(t, c, "before", 5)
	holders := holdersOf(t, c, 0)
	awaitSettled(t, c)
	stopGently(t, c, holders[2])
	pushOneByOne(t, c, "lost", 60)
	for _, name := range holders[:2] {
		c.Kill(name)
		harness.Must(t, os.RemoveAll(c.Process(name).Dir))
	}
	recoverFrom(t, c, holders[2], holders[:2]...)
	pushOneByOne(t, c, "after", 5)
	firstCountIs(t, c, "after", 5)
	firstCountIs(t, c, "before", 5)
	firstCountIs(t, c, "lost", 0)
}

func TestAServerThatHasLostItsOnlyLogDoesNotPassForEmpty(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1", "--shards", "1")
	pushOneByOne(t, c, "before", 1)
	stopGently(t, c, "server-0")
	p := c.Process("server-0")
	harness.Must(t, os.RemoveAll(filepath.Join(p.Dir, "log")))
	output, _ := harness.Run(t, p.Argv...)
	harness.Must(t, lacks(output, "holds samples of the cluster", "restore a backup"))
}
