package e2e_test

import (
	"net/url"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"vouch/tools/harness"
)

// With four servers, each answers for some shards from a mirror.
func TestDeletedSeriesStayDeletedOnEveryServer(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "4", "--shards", "4")
	allowDeletion(t, c)
	declareCounts(t, c)
	tr := newTraffic(t, c)
	stop := tr.run(t)
	pushOneByOne(t, c, "before", 5)
	pushOneByOne(t, c, "lost", 5)
	firstCountIs(t, c, "lost", 5)
	deletes := func(selector string, status string) error {
		reply, err := harness.Do(t.Context(), "POST", c.Push[0]+"/api/v1/admin/tsdb/delete_series?match[]="+url.QueryEscape(selector), nil)
		if err != nil {
			return err
		}
		return lacks(reply.Status+reply.Text, status)
	}
	harness.Must(t, deletes(`{job=""}`, "matches every series"))

	t.Log("A server that is frozen with its leases does not answer from before the deletion.")
	frozen := c.Process("server-0").Pid
	harness.Must(t, syscall.Kill(frozen, syscall.SIGSTOP))
	harness.Eventually(t, func() error { return deletes("lost", "204") })
	harness.Must(t, syscall.Kill(frozen, syscall.SIGCONT))
	firstCountIs(t, c, "lost", 0)
	harness.Eventually(t, func() error { return lacks(askRaw(t, c.Query[0], "label/__name__/values"), `["before","parcels"]`) })

	t.Log("The deletion is replayed, and spares what came after it.")
	pushOneByOne(t, c, "lost", 2)
	check := func() {
		t.Helper()
		firstCountIs(t, c, "lost", 2)
		firstCountIs(t, c, "before", 5)
	}
	stop()
	c.Crash()
	c.Resume()
	check()
	tr.auditAll(t)

	t.Log("It is in checkpoints, and so in a backup, and reaches a server with an empty disk.")
	dir := filepath.Join(t.TempDir(), "backup")
	succeeds(t, c, []string{"backup", dir}, "is whole")
	c.Up.Stop(syscall.SIGINT)
	c.Renew("--shards", "4", "--restore", dir)
	check()
	awaitSettled(t, c)
	c.Kill("server-1")
	harness.Must(t, os.RemoveAll(c.Process("server-1").Dir))
	c.Restart("server-1")
	awaitSettled(t, c)
	check()
}

func allowDeletion(t *testing.T, c *harness.Cluster) {
	c.Kill("gateway-0")
	gateway := c.Process("gateway-0")
	gateway.Argv = append(gateway.Argv, "--allow-deletion")
	c.Restart("gateway-0")
	harness.Eventually(t, func() error { return lacks(askRaw(t, c.Push[0], "labels"), "200 OK") })
}
