package e2e_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
	"vouch/tools/testkit"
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

// foundTwice grows a cluster into two more zones. While those are away, its founders lose their disks and found another. Mend brings them back.
func foundTwice(t *testing.T) (c *harness.Cluster, tr *traffic, mend func()) {
	c = harness.Up(t, "--zones=1", "--shards=1")
	var argvs [][]string
	var joiners []*harness.Program
	for i := 3; i < 7; i++ {
		argvs = append(argvs, append(joinArgv(t, c, i), fmt.Sprint("--zone=zone-", 1+i%2)))
		joiners = append(joiners, harness.Start(t, argvs[i-3]...))
	}
	awaitSettledWith(t, c, anyZone, "server-3", "server-4", "server-5", "server-6")
	tr = newTraffic(t, c)
	stop := tr.run(t)
	tr.awaitMore(t)
	stop()
	for _, p := range joiners {
		p.Stop(syscall.SIGTERM)
	}
	emptyFounders(t, c)
	awaitSettledWith(t, c)
	return c, tr, func() {
		for _, argv := range argvs {
			harness.Start(t, argv...)
		}
	}
}

func emptyFounders(t *testing.T, c *harness.Cluster) {
	for _, p := range c.Processes {
		c.Kill(p.Name)
		harness.Must(t, os.RemoveAll(p.Dir))
	}
	for _, p := range c.Processes {
		c.Restart(p.Name)
	}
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
	for _, p := range c.Processes {
		c.Kill(p.Name)
		harness.Must(t, os.RemoveAll(p.Dir))
	}
	for _, p := range c.Processes[:len(c.Query)] {
		c.Restart(p.Name)
	}
	awaitWarning(true)
	c.Restart("gateway-0")
	awaitWarning(false)
}

func TestFoundersOfASecondClusterGoBackToTheFirst(t *testing.T) {
	t.Parallel()
	c, tr, mend := foundTwice(t)
	mend()
	awaitSettledWith(t, c, anyZone)
	tr.auditAll(t)
}

func TestFoundersThatHaveTakenSamplesRefuseUntilTheyAreEmptied(t *testing.T) {
	t.Parallel()
	c, tr, mend := foundTwice(t)
	stray := harness.Sample{Labels: labels.FromStrings("__name__", "stray", "instance", "h"), T: time.Now().Add(-time.Minute).UnixMilli(), V: 1}
	harness.Eventually(t, func() error { return harness.Write(t.Context(), c.Push[0], stray) })
	mend()
	harness.Eventually(t, func() error {
		output, _ := c.Vouch("query", "stray")
		return lacks(output, "foundings of the cluster")
	})
	emptyFounders(t, c)
	awaitSettledWith(t, c, anyZone)
	tr.auditAll(t)
	output, _ := c.Vouch("query", "last_over_time(stray[1h])")
	testkit.KnownIssue(t, "an-emptied-zone-founded-a-second-cluster", lacks(output, `instance="h"`))
}
