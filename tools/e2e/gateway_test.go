package e2e_test

import (
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/tools/harness"
)

func TestOneURLOutlivesAnyServer(t *testing.T) {
	t.Parallel()
	c := harness.Up(t)
	f := func(method, path, body, want string) {
		t.Helper()
		reply, err := harness.Do(t.Context(), method, c.Push[0]+"/api/v1/"+path, []byte(body))
		if err != nil || reply.StatusCode != 200 || !strings.Contains(reply.Text, want) {
			t.Fatalf("%s %s: %v, %s", method, path, err, reply.Text)
		}
	}
	f("PUT", "plan/sets/mine", `{"queries": [{"expr": "sum(x)"}]}`, "version")
	f("POST", "plan/explain", `{"queries": [{"expr": "sum(x)"}]}`, "summary")
	f("DELETE", "plan/sets/mine", "", "")
	for _, path := range []string{"plan", "labels", "label/job/values", "series?match[]=x", "metadata", "rules", "alerts", "status/buildinfo"} {
		f("GET", path, "", "")
	}
	askAll := func() { // Some of thirty expressions are each server's.
		for i := range 30 {
			f("GET", fmt.Sprintf("query?query=%d", i), "", fmt.Sprintf(`"%d"]`, i))
		}
	}
	frozen := c.Process("server-0").Pid
	harness.Must(t, syscall.Kill(frozen, syscall.SIGSTOP))
	defer syscall.Kill(frozen, syscall.SIGCONT)
	began := time.Now()
	askAll()
	if took := time.Since(began); took > 4*time.Second {
		t.Errorf("getting past a frozen server took %s", took)
	}
	harness.Must(t, syscall.Kill(frozen, syscall.SIGCONT))
	c.Kill("server-1")
	askAll()
}

func TestAnOpenClusterIsClosedToWebPagesAndOtherUsers(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1", "--hosts", "1")
	for _, base := range []string{c.Query[0], c.Push[0], c.Demo} {
		reply, err := harness.Do(t.Context(), "POST", base+"/api/v1/producers/retire?producer=host-0", nil, "Origin", "http://evil.example")
		if err != nil || reply.StatusCode != 403 {
			t.Errorf("%s from another origin: %v, %s", base, err, reply.Text)
		}
	}
	awaitValue(t, c, 0, 1, secureHosts)
	filepath.WalkDir(c.Dir, func(path string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil && path != c.Dir && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s is %s", path, info.Mode())
		}
		return nil
	})
}

func TestAServerRefusesWhatIsMeantForAnotherCluster(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1")
	for _, request := range [][2]string{{"POST", "/internal/v1/batches"}, {"GET", "/internal/v1/cluster"}, {"GET", "/api/v1/query?query=1"}} {
		status, reply := caller{t: t}.do(request[0], c.Query[0]+request[1], nil, "Vouch-Cluster", "another")
		if err := lacks(reply, "and not of another"); status != 503 || err != nil {
			t.Errorf("%v got a %d: %v", request, status, err)
		}
	}
}

func TestAPushgatewaysFailureIsNamedThroughTwoGateways(t *testing.T) {
	t.Parallel()
	c, failed := harness.Up(t, "--nodes", "4", "--gateways", "2"), time.Now().UnixMilli()
	for gateway, series := range [...]struct {
		name, instance string
		last           float64
	}{{"up", "pushgateway", 0}, {"x", "a", math.Float64frombits(value.StaleNaN)}} {
		l := labels.FromStrings("__name__", series.name, "instance", series.instance)
		harness.Eventually(t, func() error {
			return harness.Write(t.Context(), c.Push[gateway], harness.Sample{Labels: l, T: failed - 1000, V: 1}, harness.Sample{Labels: l, T: failed, V: series.last})
		})
	}
	harness.Eventually(t, func() error {
		_, reply := caller{t: t}.do("GET", c.Query[0]+"/api/v1/query?source=exact&query=sum(x)", nil)
		return lacks(reply, `"id":"a"`)
	})
}
