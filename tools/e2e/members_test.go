package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"vouch/internal/cli/client"
	"vouch/internal/sched/pause"
	"vouch/internal/server/api/clusterapi"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

const waitFlag = "--wait=3m"

// changing is a cluster whose members change while belts push and every server is asked.
type changing struct {
	*harness.Cluster
	t       *testing.T
	traffic *traffic
	stop    func()
	answers atomic.Int64
}

// underLoad asks on the ports of seven servers, whichever of them exist.
func underLoad(t *testing.T, flags ...string) *changing {
	c := &changing{Cluster: harness.Up(t, flags...), t: t}
	c.traffic = newTraffic(t, c.Cluster)
	_, err := c.Server(0).PutSet(t.Context(), "each", apiv1.Set{Queries: []apiv1.Declared{{Expr: eachBelt}}})
	harness.Must(t, err)
	stopPushing := c.traffic.run(t)
	c.traffic.awaitMore(t)
	ctx, cancel := context.WithCancel(t.Context())
	var asking sync.WaitGroup
	for i := range 7 {
		server := client.New(testkit.Address(c.Port+i), nil)
		asking.Go(func() {
			for n := 0; pause.For(ctx, 200*time.Millisecond); n++ {
				if err := c.check(ctx, server, []string{"summary", "exact"}[n%2]); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	c.stop = func() { cancel(); asking.Wait(); stopPushing() }
	t.Cleanup(c.stop)
	return c
}

const eachBelt = "sum by (instance) (sum_over_time(parcels[30m]))"

// check fails on an answer that lacks a sample acknowledged before it was asked for, or counts one twice.
func (c *changing) check(ctx context.Context, server client.Client, source string) error {
	var before []int64
	for _, b := range c.traffic.belts {
		before = append(before, b.acked.Load())
	}
	reply, err := server.Query(ctx, url.Values{"query": {eachBelt}, "source": {source}, "min_coverage": {"0"}})
	if err != nil || reply.Err() != nil {
		return nil // A refusal costs time, and is no wrong answer.
	}
	sums := map[string]float64{}
	for _, s := range reply.Data.Series {
		sums[string(s.Metric["instance"])] = float64(s.Values[0].Value)
	}
	for i, b := range c.traffic.belts {
		n := int64(math.Sqrt(2 * sums[b.name]))
		if float64(n*(n+1)/2) != sums[b.name] || n < before[i] || n > b.acked.Load()+1 {
			return fmt.Errorf("%s: %s had %d samples acknowledged before and %d after this answer: %s", server.URL, b.name, before[i], b.acked.Load(), reply.JSON)
		}
	}
	c.answers.Add(1)
	return nil
}

// finish waits until the cluster has settled on these servers, and audits each of them.
func (c *changing) finish(servers ...int) {
	c.t.Helper()
	succeeds(c.t, c.Cluster, []string{"status", waitFlag}, "safe to stop any one server")
	var want, got []string
	for _, i := range servers {
		want = append(want, "http://"+testkit.Address(c.Port+i))
	}
	status, shards := c.status(), []int{}
	for i, s := range status.Servers {
		held := slices.DeleteFunc(status.Placement.Servers[i].Streams, func(s string) bool { return !strings.HasPrefix(s, "shard-") })
		got, shards = append(got, s.URL), append(shards, len(held))
	}
	if !slices.Equal(got, want) || slices.Max(shards) > slices.Min(shards)+1 {
		c.t.Fatalf("the servers are %v with %v shards, want %v with even shares", got, shards, want)
	}
	c.traffic.awaitMore(c.t)
	c.stop()
	c.t.Logf("%d answers were checked", c.answers.Load())
	if c.answers.Load() < 20 {
		c.t.Error("that is too few to show anything")
	}
	c.Use(want)
	c.traffic.auditAll(c.t)
}

func (c *changing) status() apiv1.Status {
	c.t.Helper()
	status, err := c.Server(0).Status(c.t.Context())
	harness.Must(c.t, err)
	return status
}

// awaitMove returns once a shard is on its way.
func (c *changing) awaitMove() {
	c.t.Helper()
	harness.Eventually(c.t, func() error {
		if !slices.ContainsFunc(c.status().Placement.Moves, func(m apiv1.Move) bool { return strings.HasPrefix(m.Stream, "shard-") }) {
			return errors.New("no shard is moving")
		}
		return nil
	})
}

func joinArgv(t *testing.T, c *harness.Cluster, i int) []string {
	return []string{
		harness.Vouch(), "server", "--dir", t.TempDir(), "--name", fmt.Sprint("server-", i),
		"--listen", testkit.Address(c.Port + i), "--join", testkit.Address(c.Port),
	}
}

func fails(t *testing.T, c *harness.Cluster, args []string, parts ...string) {
	t.Helper()
	output, err := c.Vouch(args...)
	if err == nil {
		t.Fatalf("vouch %q succeeded:\n%s", args, output)
	}
	harness.Must(t, lacks(output, parts...))
}

func TestAServerJoinsAndAnotherIsDrainedThoughBothAreKilledInMidMove(t *testing.T) {
	t.Parallel()
	c := underLoad(t, "--shards=6")
	fails(t, c.Cluster, []string{"drain", "server-1"}, "join another first")

	argv := joinArgv(t, c.Cluster, 3)
	joiner := harness.Start(t, argv...)
	c.awaitMove()
	joiner.Stop(syscall.SIGKILL)
	c.traffic.awaitMore(t)
	harness.Start(t, argv...)
	succeeds(t, c.Cluster, []string{"status", waitFlag}, "server-3")

	fails(t, c.Cluster, []string{"remove", "server-1"}, "server-1 is running")
	succeeds(t, c.Cluster, []string{"drain", "server-1"}, "leaving")
	c.awaitMove()
	c.Kill("server-1")
	c.traffic.awaitMore(t)
	drained := harness.Start(t, c.Process("server-1").Argv...)
	succeeds(t, c.Cluster, []string{"drain", "server-1", waitFlag})
	harness.Eventually(t, func() error {
		if drained.Running() {
			return errors.New("the drained server is still running")
		}
		return lacks(drained.Output(), "removed from the cluster")
	})
	c.finish(0, 2, 3)
}

func TestADeadServerIsReplacedThoughAnotherIsKilledInMidMove(t *testing.T) {
	t.Parallel()
	c := underLoad(t, "--shards=6")
	c.Kill("server-2")
	c.traffic.awaitMore(t)
	fails(t, c.Cluster, []string{"status", "--wait=1s"}, "server-2 is unreachable")
	harness.Eventually(t, func() error {
		if s := c.status().Placement.Servers[1]; s.SafeToStop {
			return errors.New("with one of three dead, it is said to be safe to stop another")
		}
		return nil
	})

	harness.Start(t, joinArgv(t, c.Cluster, 3)...)
	c.awaitMove()
	succeeds(t, c.Cluster, []string{"remove", "server-2"})
	c.Kill("server-1")
	c.Restart("server-1")
	c.finish(0, 1, 3)

	output, err := harness.Run(t, c.Process("server-2").Argv...)
	if err == nil {
		t.Error("a removed server came back without complaint")
	}
	harness.Must(t, lacks(output, "removed from the cluster"))
}

func TestSixServersAreRestartedOneAtATime(t *testing.T) {
	t.Parallel()
	c := underLoad(t, "--nodes=6", "--shards=4")
	for i := range 6 {
		succeeds(t, c.Cluster, []string{"status", waitFlag}, "safe to stop any one server")
		name := fmt.Sprint("server-", i)
		c.Kill(name)
		c.traffic.awaitMore(t)
		c.Restart(name)
	}
	c.finish(0, 1, 2, 3, 4, 5)
}

func TestOnlyAServersCredentialsCanJoinASecureCluster(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--secure", "--gateways=0", "--shards=2")
	holder := access.ForServer("server-3", "127.0.0.1")
	_, err := access.Issue(c.Credentials, holder)
	harness.Must(t, err)
	admin := c.FolderOf(access.ForRole(access.Admin))
	credentials, err := access.Load(admin)
	harness.Must(t, err)
	resp, err := credentials.Client().Post(c.Query[0]+clusterapi.JoinPath, "application/json", strings.NewReader(`{"name":"x","log_addr":"127.0.0.1:1"}`))
	harness.Must(t, err)
	resp.Body.Close()
	if resp.StatusCode != 403 {
		t.Errorf("an administrator's token got %s from joining", resp.Status)
	}

	harness.Start(t, append(joinArgv(t, c, 3), "--credentials", filepath.Join(c.Credentials, holder.Folder))...)
	harness.Eventually(t, func() error {
		output, _ := c.Vouch("status", "--credentials", admin)
		return lacks(output, "https://"+testkit.Address(c.Port+3), "safe to stop any one server")
	})
}

func awaitSettledWith(t *testing.T, c *harness.Cluster, parts ...string) {
	t.Helper()
	harness.Eventually(t, func() error {
		output, _ := c.Vouch("status")
		return lacks(output, append(parts, "safe to stop any one server")...)
	})
}

func TestServersThatJoinFollowAFounderToItsNewAddressAndFlags(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--gateways=0", "--shards=2", "--max-staleness=50s")
	argv := joinArgv(t, c, 3)
	early := harness.Start(t, argv...)
	awaitSettledWith(t, c, "server-3")

	moved := testkit.Address(c.Port + 5)
	change := strings.NewReplacer(testkit.Address(c.Port+1), moved, "--max-staleness=50s", "--max-staleness=70s")
	for _, p := range slices.Backward(c.Processes) {
		for i := range p.Argv {
			p.Argv[i] = change.Replace(p.Argv[i])
		}
		c.Kill(p.Name)
	}
	for _, p := range c.Processes {
		harness.Start(t, p.Argv...)
	}
	harness.Start(t, joinArgv(t, c, 4)...)
	awaitSettledWith(t, c, "server-4", moved)

	c.Use([]string{"http://" + testkit.Address(c.Port+3)})
	awaitSettledWith(t, c, "server-4", moved)
	harness.Eventually(t, func() error { // On a busy machine, the founders may answer too late for one start.
		early.Stop(syscall.SIGTERM)
		early = harness.Start(t, argv...)
		awaitSettledWith(t, c)
		reply, err := c.Ask(0, "1")
		if err != nil {
			return err
		}
		return lacks(string(reply.JSON), `"max_staleness":70`)
	})
}

func TestAServerThatCouldNotStartIsNotAdmitted(t *testing.T) {
	t.Parallel()
	config := harness.File(t, "prometheus.yml", "global: {external_labels: {site: north}}")
	c := harness.Up(t, "--gateways=0", "--shards=2", "--alerting-config", config)
	refused := func(why string, flags ...string) {
		t.Helper()
		output, _ := harness.Run(t, append(joinArgv(t, c, 3), flags...)...)
		harness.Must(t, lacks(output, why))
		if status, _ := c.Vouch("status"); strings.Contains(status, "server-3") {
			t.Fatalf("it was admitted, and then said: %s", output)
		}
	}
	refused("--shards 2", "--shards=3")
	refused("choose another --listen", "--listen", testkit.Address(c.Port+1), "--advertise", testkit.Address(c.Port+3))
	harness.Must(t, os.Remove(config))
	refused("--alerting-config")
}

func TestAReloadDoesNotEndAServerThatIsStillJoining(t *testing.T) {
	t.Parallel()
	port := testkit.Ports(t)
	listener, err := net.Listen("tcp", testkit.Address(port))
	harness.Must(t, err)
	var asked atomic.Int64
	busy := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
	})}
	go busy.Serve(listener)
	defer busy.Close()
	joiner := harness.Start(t, joinArgv(t, &harness.Cluster{Port: port}, 1)...)
	testkit.Within(harness.Timeout)(t, "it asks", func() bool { return asked.Load() > 0 })
	joiner.Signal(syscall.SIGHUP)
	before := asked.Load()
	testkit.Within(harness.Timeout)(t, "it asks on, or ends", func() bool { return asked.Load() > before+1 || !joiner.Running() })
	if !joiner.Running() {
		t.Error("it has ended")
	}
}

func TestUpResumesWithoutAServerThatWasDrained(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes=4", "--shards=2")
	tr := newTraffic(t, c)
	stop := tr.run(t)
	tr.awaitMore(t)
	stop()
	c.Use(c.Query[1:])
	left := slices.Clone(c.Query)
	succeeds(t, c, []string{"drain", "server-0", waitFlag})
	c.Up.Stop(syscall.SIGINT)
	c.Resume()
	if !slices.Equal(c.Query, left) || c.Processes[0].Name != "server-1" || !slices.Contains(c.Process("gateway-0").Argv, strings.Join(left, ",")) {
		t.Errorf("cluster.json has %+v", c.Manifest)
	}
	stop = tr.run(t)
	tr.awaitMore(t)
	stop()
	tr.auditAll(t)
}

func TestAServerStartsThoughTheFilesThatSayWhoItIsAreDamaged(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards=2")
	argv := joinArgv(t, c, 3)
	joiner, dir := harness.Start(t, argv...), argv[slices.Index(argv, "--dir")+1]
	tr := newTraffic(t, c)
	stop := tr.run(t)
	tr.awaitMore(t)
	stop()
	flip := func(after string) func([]byte) []byte {
		return func(b []byte) []byte { b[strings.Index(string(b), after)+len(after)] ^= 1; return b }
	}
	cut := func(b []byte) []byte { return b[:len(b)/2] }
	lose := func([]byte) []byte { return nil }
	for _, harms := range []map[string]func([]byte) []byte{
		{"server.json": flip(`"shards":`), "joined.json": flip("shards=")},
		{"server.json": cut, "joined.json": cut},
		{"joined.json": lose, "store/history-*": lose},
	} {
		awaitSettledWith(t, c, "server-3")
		joiner.Stop(syscall.SIGTERM)
		for pattern, harm := range harms {
			paths, _ := filepath.Glob(filepath.Join(dir, pattern))
			content, err := os.ReadFile(paths[0])
			harness.Must(t, errors.Join(err, os.Remove(paths[0])))
			if content = harm(content); content != nil {
				harness.Must(t, os.WriteFile(paths[0], content, 0o600))
			}
		}
		joiner = harness.Start(t, argv...)
		testkit.Within(harness.Timeout)(t, "it is ready, or has ended", func() bool {
			return !joiner.Running() || strings.Contains(joiner.Output(), "msg=ready")
		})
		if !joiner.Running() {
			t.Fatal(joiner.Output())
		}
	}
	c.Use([]string{"http://" + testkit.Address(c.Port+3)})
	tr.auditAll(t)
}
