package e2e_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
)

func TestAGatewayTellsEmptiedFoundersWhatTheyHaveLost(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "2")
	write := func() error {
		return harness.Write(t.Context(), c.Push[0], harness.Sample{Labels: labels.FromStrings("__name__", "parcels", "instance", "a"), T: time.Now().UnixMilli(), V: 1})
	}
	harness.Eventually(t, write)
	servers := []string{"server-0", "server-1", "server-2"}
	for _, name := range servers {
		c.Kill(name)
	}
	for _, name := range servers {
		harness.Must(t, os.RemoveAll(c.Process(name).Dir))
		c.Restart(name)
	}
	harness.Eventually(t, func() error {
		if err := write(); err != nil {
			return err
		}
		reply, err := c.Ask(0, "sum(count_over_time(parcels[1h])) or vector(0)", "source", "exact", "min_coverage", "0")
		if err != nil {
			return err
		}
		return lacks(strings.Join(reply.Warnings, " "), "may have lost samples")
	})
}

// The survivor is a restored server whose backup is gone, which the new history must not ask for.
func TestTwoDeadMachinesAreReplacedAfterARecovery(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "2")
	write := func(instance string) {
		sample := harness.Sample{Labels: labels.FromStrings("__name__", "parcels", "instance", instance), T: time.Now().UnixMilli(), V: 1}
		harness.Eventually(t, func() error { return harness.Write(t.Context(), c.Push[0], sample) })
	}
	insist := func(args ...string) {
		harness.Eventually(t, func() error {
			if output, err := c.Vouch(args...); err != nil {
				return errors.New(output)
			}
			return nil
		})
	}
	write("before")
	backup := filepath.Join(t.TempDir(), "backup")
	succeeds(t, c, []string{"backup", backup})
	c.Up.Stop(syscall.SIGINT)
	c.Renew("--shards", "2", "--restore", backup)
	succeeds(t, c, []string{"status", waitFlag})
	harness.Must(t, os.RemoveAll(backup))

	c.Kill("server-1")
	c.Kill("server-2")
	insist("recover", "--yes", "--without", "server-1,server-2")
	harness.Start(t, joinArgv(t, c, 3)...)
	harness.Start(t, joinArgv(t, c, 4)...)
	insist("remove", "server-1")
	insist("remove", "server-2")
	succeeds(t, c, []string{"status", waitFlag}, "safe to stop any one server")
	write("after")
	awaitValue(t, c, 0, 2, "sum(count_over_time(parcels[1h]))", "source", "exact", "min_coverage", "0")
}

func TestWrongFlagsAreNotWrittenOverADamagedIdentity(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "2")
	c.Up.Stop(syscall.SIGINT)
	p := c.Process("server-0")
	harness.Must(t, os.WriteFile(filepath.Join(p.Dir, "server.json"), []byte("junk"), 0o600))
	if output, err := harness.Run(t, append(slices.Clone(p.Argv), "--shards", "3")...); err == nil {
		t.Fatal("it has run with the wrong number of shards: ", output)
	}
	c.Resume()
}
