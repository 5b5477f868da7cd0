package e2e_test

import (
	"fmt"
	"syscall"
	"testing"

	"vouch/tools/harness"
)

const anyZone = "The loss of any one zone would be survived"

func TestAClusterThatIsGivenZonesMovesThereAndSurvivesTheLossOfOne(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes=5", "--shards=2")
	tr := newTraffic(t, c)
	stop := tr.run(t)
	tr.awaitMore(t)
	stop()
	succeeds(t, c, []string{"status"}, "give each its --zone")

	c.Up.Stop(syscall.SIGINT)
	c.ResumeWith("--zones=3", "--shards=2")
	awaitSettledWith(t, c, anyZone, "server-0 server-1\n")
	output, _ := harness.Run(t, joinArgv(t, c, 5)...)
	harness.Must(t, lacks(output, "give the new one its --zone"))

	for _, p := range c.Processes {
		if p.Zone == "zone-0" {
			c.Kill(p.Name)
			c.Use(c.Query[1:])
		}
	}
	if len(c.Query) != 3 {
		t.Fatalf("cluster.json has %+v", c.Processes)
	}
	stop = tr.run(t)
	tr.awaitMore(t)
	stop()
	tr.auditAll(t)
	harness.Eventually(t, func() error {
		output, _ := c.Vouch("status")
		return lacks(output, "The loss of zone-1 or zone-2 would not be survived")
	})
}

func TestAServerThatStaysDeadIsReplacedWithoutAnOperator(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes=4", "--shards=1", "--gateways=0", "--replace-after=1s")
	c.Kill("server-1")
	harness.Eventually(t, func() error {
		status, err := c.Server(0).Status(t.Context())
		if err == nil && len(status.Placement.Servers[1].Streams)+len(status.Placement.Moves) > 0 {
			err = fmt.Errorf("the placement is %+v", status.Placement)
		}
		return err
	})
	succeeds(t, c, []string{"status"}, "unreachable, given up")
	c.Restart("server-1")
	awaitSettledWith(t, c)
}
