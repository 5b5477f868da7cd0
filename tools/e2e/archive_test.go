package e2e_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
)

func archivedRule(factor int) []byte {
	return fmt.Appendf(nil, `groups: [{name: g, interval: 1s, rules: [
  {record: depot:weight, expr: '%d * sum by (depot) (sum_over_time(weight[1s]))', labels: {vouch_retention: 400d}}]}]`, factor)
}

func weight(host, depot string, second int64, v float64) harness.Sample {
	return harness.Sample{Labels: labels.FromStrings("__name__", "weight", "instance", host, "depot", depot), T: second * 1000, V: v}
}

// Two depots weigh parcels for ten seconds, but the south's only host stops after five. What was
// answered of that must stay the same, long after the samples have gone.
func TestARuleWithARetentionOutlivesItsSamples(t *testing.T) {
	t.Parallel()
	flags := []string{"--shards", "1", "--retention", "50s", "--max-late", "20s", "--overdue", "2s"}
	c := harness.Up(t, flags...)
	harness.Must(t, c.Server(0).PutRules(t.Context(), "weights.yml", archivedRule(1)))
	start := time.Now().Unix() - 9
	var samples []harness.Sample
	for i := range int64(10) {
		samples = append(samples, weight("n1", "north", start+i, float64(i)), weight("n2", "north", start+i, 10))
		if i < 5 {
			samples = append(samples, weight("s1", "south", start+i, 7))
		}
	}
	harness.Eventually(t, func() error { return harness.Write(t.Context(), c.Push[0], samples...) })
	at := func(i int64) string { return strconv.FormatInt(start+i, 10) }
	whole := []string{"start", at(0), "end", at(9), "step", "1"}

	// ask returns a server's first answer, which must be right. Only a server that is starting may refuse.
	ask := func(server int) (archived bool) {
		t.Helper()
		harness.Eventually(t, func() error {
			reply, err := c.Ask(server, "depot:weight", whole...)
			if err != nil {
				return err
			}
			var got []string
			for _, s := range reply.Data.Series {
				got = append(got, s.Metric.String())
				for _, p := range s.Values {
					got = append(got, p.Value.String())
				}
			}
			const want = `depot:weight{depot="north"} 10 11 12 13 14 15 16 17 18 19 depot:weight{depot="south"} 7 7 7 7 7`
			if strings.Join(got, " ") != want {
				t.Fatalf("server %d answers %s", server, reply.JSON)
			}
			harness.Must(t, lacks(string(reply.JSON), `{"id":"s1"`, `"withheld":[{"labels":{"depot":"south"}`))
			last, err := c.Ask(server, "depot:weight", "time", at(9))
			archived = err == nil && lacks(string(last.JSON), `"verifiable":false`, "can no longer be verified") == nil
			return err
		})
		return archived
	}
	askAll := func() {
		t.Helper()
		for server := range c.Query {
			if !ask(server) {
				t.Fatalf("server %d does not answer from the archive", server)
			}
		}
	}

	c.Kill("server-1")
	harness.Eventually(t, func() error {
		if reply, err := c.Ask(0, "depot:weight", "time", at(9)); err != nil || reply.Certificate.Verifiable == nil {
			return fmt.Errorf("the last step is not archived (%v)", err)
		}
		return nil
	})
	harness.Must(t, c.Server(0).PutRules(t.Context(), "weights.yml", archivedRule(100)))
	harness.Must(t, os.RemoveAll(c.Process("server-1").Dir))
	c.Restart("server-1")
	askAll()

	// The wiped server has fetched the archive's files. The others' copies rot, and are replaced with its.
	files := func(server string) []string {
		found, _ := filepath.Glob(filepath.Join(c.Process(server).Dir, "archives", "*-????????"))
		return found
	}
	harness.Eventually(t, func() error {
		reply, _ := harness.Do(t.Context(), "GET", c.Query[1]+"/-/ready", nil)
		return lacks(reply.Text, "ready\n")
	})
	if len(files("server-1")) == 0 {
		t.Fatal("a server is ready without the archive's files")
	}
	for _, path := range files("server-1") {
		for _, other := range []string{"server-0", "server-2"} {
			harness.Must(t, os.WriteFile(strings.Replace(path, "server-1", other, 1), []byte("rot"), 0o600))
		}
	}
	askAll()

	dir := filepath.Join(t.TempDir(), "backup")
	succeeds(t, c, []string{"backup", dir}, "is whole")
	c.Kill("server-1") // It is no child of `up`.
	c.Up.Stop(syscall.SIGINT)
	c.Renew(append(flags, "--restore", dir)...)
	askAll()

	// Retention goes by the newest sample.
	var newest int64
	harness.Eventually(t, func() error {
		if now := time.Now().Unix(); now > newest {
			if err := harness.Write(t.Context(), c.Push[0], weight("w1", "west", now, 3)); err != nil {
				return err
			}
			newest = now
		}
		for server := range c.Query {
			if raw, err := c.Ask(server, "weight[10s]", "time", at(9), "min_coverage", "0"); err != nil || len(raw.Data.Series) > 0 {
				return fmt.Errorf("server %d still has the samples (%v)", server, err)
			}
		}
		return nil
	})
	askAll()
	awaitValue(t, c, 0, 300, `depot:weight{depot="west"}`, "time", strconv.FormatInt(newest, 10))
	awaitValue(t, c, 0, 145, `sum_over_time(depot:weight{depot="north"}[10s])`, "time", at(9))
	if _, err := c.Ask(0, "sum(depot:weight) or vector(0)", "time", at(-3600)); err == nil || !strings.Contains(err.Error(), "lacks steps") {
		t.Errorf("a step from before the archive began: %v", err)
	}
	if _, err := c.Ask(0, "sum(depot:weight)", "time", at(9)); err == nil || !strings.Contains(err.Error(), "incomplete") {
		t.Errorf("a sum without the south: %v", err)
	}
}

func TestArchivingGoesByTheClustersRetentionAndNotByAForgottenFlag(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1", "--shards", "1", "--retention", "500d")
	harness.Eventually(t, func() error {
		return harness.Write(t.Context(), c.Push[0], weight("n1", "north", time.Now().Unix(), 1))
	})
	c.Kill("server-0")
	server := c.Process("server-0")
	server.Argv = slices.DeleteFunc(server.Argv, func(arg string) bool { return strings.HasPrefix(arg, "--retention") })
	c.Restart("server-0")
	harness.Eventually(t, func() error { return c.Server(0).PutRules(t.Context(), "weights.yml", archivedRule(1)) })
	harness.Eventually(t, func() error {
		rules, err := harness.Do(t.Context(), "GET", c.Query[0]+"/api/v1/rules", nil)
		return cmp.Or(err, lacks(rules.Text, "no longer than the cluster's --retention of 500d"))
	})
}
