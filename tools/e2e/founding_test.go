package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/access"
	"vouch/tools/harness"
)

const asksForInit = "run `vouch init`"

func TestEmptiedFoundersTakeNothingUntilTheirClusterIsBack(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--zones=1", "--shards=1")
	var argvs [][]string
	var joiners []*harness.Program
	for i := 3; i < 7; i++ {
		argvs = append(argvs, append(joinArgv(t, c, i), fmt.Sprint("--zone=zone-", 1+i%2)))
		joiners = append(joiners, harness.Start(t, argvs[i-3]...))
	}
	awaitSettledWith(t, c, anyZone, "server-3", "server-4", "server-5", "server-6")
	before, err := c.Vouch("init")
	harness.Must(t, err)
	tr := newTraffic(t, c)
	stop := tr.run(t)
	tr.awaitMore(t)
	stop()
	for _, p := range joiners {
		p.Stop(syscall.SIGTERM)
	}
	c.EmptyServers()
	awaitOrder := func() {
		for _, url := range c.Query[:3] {
			harness.Eventually(t, func() error {
				output, _ := harness.Run(t, harness.Vouch(), "query", "stray", "--server", url)
				return lacks(output, "refused", asksForInit)
			})
		}
	}
	awaitOrder()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if harness.Write(ctx, c.Push[0], harness.Sample{Labels: labels.FromStrings("__name__", "stray", "instance", "h"), T: time.Now().UnixMilli()}) == nil {
		t.Fatal("a push is acknowledged")
	}
	awaitOrder()

	// The order comes while the founders are restarting, and the living servers are calling them.
	for _, argv := range argvs {
		harness.Start(t, argv...)
	}
	awaitSettledWith(t, c, anyZone)
	c.EmptyServers()
	succeeds(t, c, []string{"init"}, before)
	awaitSettledWith(t, c, anyZone)
	tr.auditAll(t)
}

func TestOnlyAnAdministratorWhoIsStillWaitingFoundsACluster(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--secure", "--shards=1", "--gateways=0")
	as := func(role access.Role, args ...string) (string, error) {
		return c.Vouch(append(args, "--credentials", c.FolderOf(access.ForRole(role)))...)
	}
	awaitOrder := func() {
		harness.Eventually(t, func() error {
			output, _ := as(access.Read, "status")
			return lacks(output, asksForInit)
		})
	}
	c.EmptyServers()
	awaitOrder()
	for _, role := range []access.Role{access.Read, access.Write} {
		if output, err := as(role, "init"); err == nil || lacks(output, "admin") != nil {
			t.Errorf("the role %s gets %q, %v", role, output, err)
		}
	}
	c.Kill("server-2")
	harness.Eventually(t, func() error {
		output, err := as(access.Admin, "init", "--wait=3s")
		if err == nil {
			t.Fatal("two of three founders have a cluster:", output)
		}
		return lacks(output, "gave up", "no word from the founder server-2")
	})
	awaitOrder()
	c.Restart("server-2")
	founded, err := as(access.Admin, "init", "--json")
	again, errAgain := as(access.Admin, "init", "--json")
	harness.Must(t, errors.Join(err, errAgain))
	harness.Must(t, lacks(founded, again[strings.Index(again, `"history"`):]))
}

func TestAServerOnAFolderOfAnEarlierClusterStopsAndSaysSo(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards=1", "--gateways=0")
	last, old := c.Process("server-2"), filepath.Join(t.TempDir(), "old")
	c.Kill(last.Name)
	harness.Must(t, os.Rename(last.Dir, old))
	c.Restart(last.Name)
	c.FoundAnew()
	c.Kill(last.Name)
	harness.Must(t, errors.Join(os.RemoveAll(last.Dir), os.Rename(old, last.Dir)))
	output, _ := harness.Run(t, last.Argv...)
	harness.Must(t, lacks(output, "is of the cluster"))
}

func TestFoundersThatNobodyHasReachedDoNotVouchForThePast(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards=1")
	const warning = "founded on empty folders"
	awaitWarning := func(wanted bool) {
		t.Helper()
		for _, url := range c.Query {
			harness.Eventually(t, func() error {
				output, err := c.Vouch("query", "--server", url, "count_over_time(y[1h])")
				if err != nil || (lacks(output, warning) == nil) != wanted {
					return fmt.Errorf("a warning is wanted: %t, and %s answers %q, %v", wanted, url, output, err)
				}
				return nil
			})
		}
	}
	awaitWarning(false)
	c.Kill("gateway-0")
	harness.Must(t, os.RemoveAll(c.Process("gateway-0").Dir))
	c.FoundAnew()
	awaitWarning(true)
	c.Restart("gateway-0")
	awaitWarning(false)
}
