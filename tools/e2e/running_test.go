package e2e_test

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/format"
	"vouch/tools/harness"
)

// Retention drops whole segments, and a restart has every copy write one.
func TestRetentionDropsOldSamplesAndSaysSo(t *testing.T) {
	t.Parallel()
	f := func(name string, age time.Duration, flags ...string) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Up(t, append(flags, "--shards", "1")...)
			const long, short, beyond = "sum(count_over_time(aged[6h]))", "sum(count_over_time(aged[5s]))", "beyond the retention"
			_, err := c.Server(0).PutSet(t.Context(), "aged", apiv1.Set{Queries: []apiv1.Declared{{Expr: long}}})
			harness.Must(t, err)
			push := func(age time.Duration, v float64) {
				harness.Eventually(t, func() error {
					return harness.Write(t.Context(), c.Push[0], harness.Sample{Labels: labels.FromStrings("__name__", "aged", "instance", "h"), T: time.Now().Add(-age).UnixMilli(), V: v})
				})
			}
			warns := func(server int, expr, source string) error {
				reply, err := c.Ask(server, expr, "min_coverage", "0", "source", source)
				if err != nil {
					return err
				}
				return lacks(strings.Join(reply.Warnings, " "), beyond)
			}
			push(age, 1)
			c.Up.Stop(syscall.SIGINT)
			c.Resume()
			awaitValue(t, c, 0, 1, "max_over_time(aged[6h])", "min_coverage", "0", "source", "exact")
			if warns(0, long, "exact") == nil {
				t.Fatal("it warns while nothing has been dropped")
			}

			for server := range c.Query { // One of four has only a mirror.
				harness.Eventually(t, func() error {
					push(0, 0)
					reply, err := c.Ask(server, "max_over_time(aged[6h])", "min_coverage", "0", "source", "exact")
					if err != nil {
						return err
					} else if len(reply.Data.Series) != 1 {
						t.Fatalf("server %d has lost the newest sample too: %s", server, reply.JSON)
					} else if reply.Data.Series[0].Values[0].Value == 1 {
						return errors.New("the old sample is still there")
					} else if err := lacks(strings.Join(reply.Warnings, " "), beyond); err != nil {
						t.Fatalf("server %d dropped it in silence: %v", server, err)
					}
					return warns(server, long, "summary")
				})
				if warns(server, short, "auto") == nil {
					t.Errorf("server %d warns of a query within the retention", server)
				}
			}

			params := url.Values{"query": {long}, "min_coverage": {"0"}, "time": {fmt.Sprint(time.Now().Unix())}}
			if v, err := c.Server(0).Verify(t.Context(), params); err != nil {
				harness.Must(t, lacks(err.Error(), beyond))
			} else if len(v.Differences) > 0 {
				t.Errorf("verify takes dropped samples for a bug: %+v", v.Differences)
			}

			// Summaries are kept for the range that was declared, and the rest is left to the raw samples.
			reply, _ := c.Ask(0, long, "source", "summary", "min_coverage", "0", "time", fmt.Sprint(time.Now().Add(-time.Hour).Truncate(time.Minute).Unix()))
			harness.Must(t, lacks(string(reply.JSON), `"refused"`, `{"name":"range","ok":false`))
		})
	}
	f("by size", 5*time.Hour, "--nodes", "4", "--retention-bytes", "1")
	f("by time", 0, "--nodes", "1", "--retention", "10s", "--max-late", "10s")
}

func TestAWellClusterIsQuietAndShowsItsState(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "4", "--shards", "2")
	tr := newTraffic(t, c)
	stop := tr.run(t)
	tr.awaitMore(t)
	stop()
	var pages strings.Builder
	for _, url := range c.Query {
		page, err := harness.Do(t.Context(), "GET", url+"/metrics", nil)
		harness.Must(t, errors.Join(err, lacks(page.Text, "vouch_plan_version 1", "vouch_exact_slots", `vouch_disk_used_bytes{folder="log"}`, `vouch_shard_lag_records{shard="1"}`)))
		pages.WriteString(page.Text)
	}
	if mirrors := strings.Count(pages.String(), `vouch_shard_mirrored{shard="0"} 1`); mirrors != 1 {
		t.Errorf("%d servers mirror shard 0", mirrors)
	}
	for _, counter := range []string{`vouch_batches_total{outcome="saved"} `, `vouch_shard_samples_total{shard="0"} `} {
		if strings.Count(pages.String(), counter) == strings.Count(pages.String(), counter+"0\n") {
			t.Errorf("%s is 0 everywhere", counter)
		}
	}
	logs, _ := filepath.Glob(filepath.Join(c.Dir, "*.log"))
	for _, log := range logs {
		if text, _ := os.ReadFile(log); strings.Contains(string(text), "connection refused") || strings.Contains(string(text), "level=ERROR") {
			t.Errorf("%s has:\n%s", log, text)
		}
	}

	// A folder from another version is left alone.
	c.Up.Stop(syscall.SIGINT)
	p := c.Process("server-0")
	identity, err := os.ReadFile(filepath.Join(p.Dir, "server.json"))
	harness.Must(t, err)
	harness.Must(t, os.WriteFile(filepath.Join(p.Dir, "server.json"), []byte(strings.Replace(string(identity), fmt.Sprint(`"format":`, format.Current), `"format":99`, 1)), 0o644))
	output, _ := harness.Run(t, p.Argv...)
	harness.Must(t, lacks(output, fmt.Sprint("has format 99, and this version of Vouch knows ", format.Oldest)))
}

func TestApplyingARuleFileNamesTheRulesThatItReplaces(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes=1", "--gateways=0", "--shards=1")
	file := func(name string) string {
		return harness.File(t, "alerts.yml", "groups: [{name: g, rules: [{record: kept, expr: x}, {record: "+name+", expr: x}]}]")
	}
	succeeds(t, c, []string{"rules", "apply", file("ours")}, "Loaded alerts.yml")
	succeeds(t, c, []string{"rules", "apply", file("theirs")}, "no longer has these rules: ours.")
}

func TestAnotherFoldersRuleFileOfTheSameNameReplacesNoneUnasked(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes=1", "--gateways=0", "--shards=1")
	file := func(name string) string {
		return harness.File(t, "alerts.yml", "groups: [{name: g, rules: [{record: "+name+", expr: x}]}]")
	}
	ours, theirs := file("ours"), file("theirs")
	succeeds(t, c, []string{"rules", "apply", ours})
	if output, err := c.Vouch("rules", "apply", theirs); err == nil || lacks(output, "ours", "--replace") != nil {
		t.Errorf("the second file is applied with the error %v: %s", err, output)
	}
	succeeds(t, c, []string{"rules", "apply", "--replace", theirs}, "no longer has these rules: ours.")

	// A file that is known by its base name stays so beside a namesake, or its old rules would run on.
	for range 2 {
		succeeds(t, c, []string{"rules", "apply", ours, theirs}, "Loaded "+ours, "Loaded alerts.yml")
	}
	succeeds(t, c, []string{"rules", "delete", ours})

	// A file that is known by its path stays so, or its old rules would run beside the new.
	succeeds(t, c, []string{"rules", "delete", "alerts.yml"})
	succeeds(t, c, []string{"rules", "apply", ours, theirs}, "Loaded "+ours)
	succeeds(t, c, []string{"rules", "apply", ours}, "Loaded "+ours)
}

func TestAServerThatWasFrozenDoesNotAnswerByTheOldRules(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--gateways=0", "--shards=1")
	frozen := c.Process("server-2").Pid
	for i := range 3 {
		name := fmt.Sprint("recorded", i)
		harness.Must(t, syscall.Kill(frozen, syscall.SIGSTOP))
		harness.Eventually(t, func() error {
			return c.Server(0).PutRules(t.Context(), name, fmt.Appendf(nil, "groups: [{name: g, rules: [{record: %s, expr: vector(1)}]}]", name))
		})
		thaw := time.AfterFunc(200*time.Millisecond, func() { syscall.Kill(frozen, syscall.SIGCONT) })
		if reply, err := c.Ask(2, name); err == nil && len(reply.Data.Series) != 1 {
			t.Errorf("it answers %s", reply.JSON)
		}
		thaw.Stop()
	}
}
