package alerts_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sys/unix"

	"vouch/internal/sched/pause"
	"vouch/tools/harness"
)

// says checks a text for some parts, whatever its spacing. One that begins with ! must be missing.
func says(text string, parts ...string) (err error) {
	for _, part := range parts {
		part, unwanted := strings.CutPrefix(part, "!")
		if strings.Contains(strings.Join(strings.Fields(text), " "), part) == unwanted {
			err = errors.Join(err, fmt.Errorf("%q is wanted: %v, in:\n%s", part, !unwanted, text))
		}
	}
	return err
}

func awaitStatus(t *testing.T, c *harness.Cluster, parts ...string) {
	t.Helper()
	harness.Eventually(t, func() error {
		status, _ := c.Vouch("status") // It fails without the plan, after it has shown the rest.
		return says(status, parts...)
	})
}

func awaitReply(t *testing.T, url string, parts ...string) {
	t.Helper()
	harness.Eventually(t, func() error {
		reply, err := harness.Do(t.Context(), http.MethodGet, url, nil)
		return errors.Join(err, says(reply.Text, parts...))
	})
}

func keepPushing(t *testing.T, c *harness.Cluster, series ...labels.Labels) {
	var pushing sync.WaitGroup
	t.Cleanup(pushing.Wait)
	pushing.Go(func() {
		for pause.For(t.Context(), 200*time.Millisecond) {
			var samples []harness.Sample
			for _, l := range series {
				samples = append(samples, harness.Sample{Labels: l, T: time.Now().UnixMilli(), V: 1})
			}
			_ = harness.Write(t.Context(), c.Push[0], samples...) // The test looks at what the cluster says.
		}
	})
}

func (p *pager) heard() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	var all []string
	for _, a := range p.pages {
		all = append(all, fmt.Sprint(a.Labels))
	}
	return strings.Join(all, "\n")
}

func (p *pager) awaitLabels(t *testing.T, parts ...string) {
	t.Helper()
	harness.Eventually(t, func() error { return says(p.heard(), parts...) })
}

func TestDisksThatFillAreAnnouncedWithNoRules(t *testing.T) {
	t.Parallel()
	p := startPager(t)
	c, disks := harness.UpOnDisks(t, 64, "--shards", "2", "--alertmanager", "http://"+p.address)
	keepPushing(t, c, labels.FromStrings("__name__", "load", "instance", "a"))
	const query = "/api/v1/query?query=load"
	awaitReply(t, c.Query[0]+query, `"1"]`)
	awaitStatus(t, c, "SERVER MEMORY FOR SERIES DISK CORES", "of 64.0 MiB", "!the disk")
	harness.Must(t, says(p.heard(), "!Vouch"))

	disks[1].Fill(6)
	awaitStatus(t, c, "Warning: the disk of server-1 is 9", "!disk of server-0", "Settled")
	p.awaitLabels(t, "alertname:VouchDiskFilling server:server-1 severity:ticket", "!server-0", "!VouchDiskFull")
	awaitReply(t, c.Query[1]+query, `"1"]`)

	disks[1].Fill(0)
	disks[2].Fill(0)
	awaitReply(t, c.Query[0]+query, "the disk is full on server-1 and server-2", "!catching up", "!bring back")
	awaitStatus(t, c, "The disk is full on server-1 and server-2", "waiting for a majority", "!catching up", "!mend the network")

	disks[0].Fill(0)
	awaitReply(t, c.Push[0]+query, "the disk is full on server-0, server-1 and server-2", "!catching up")
	awaitStatus(t, c, "disk full", "(full)", "Warning: the disk of server-0 is full", "!catching up")
	p.awaitLabels(t, "VouchDiskFull server:server-0 severity:page", "VouchDiskFull server:server-2 severity:page")

	for _, d := range disks {
		d.Fill(40)
	}
	awaitStatus(t, c, "Settled", "!disk full", "!the disk")
	awaitReply(t, c.Push[0]+query, `"1"]`)
}

func TestADiskThatHasRoomAndTakesNoWritesIsCalledFailing(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1", "--shards", "1")
	keepPushing(t, c, labels.FromStrings("__name__", "load", "instance", "a"))
	allowBytes := func(size uint64) {
		harness.Must(t, unix.Prlimit(c.Process("server-0").Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
	}
	allowBytes(1)
	awaitStatus(t, c, "disk failing", "file too large", "!catching up", "!is full")
	allowBytes(unix.RLIM_INFINITY)
	awaitStatus(t, c, "ready", "!the disk")
}

func TestOnePushThatIsNotItsTeamsRaisesATicket(t *testing.T) {
	t.Parallel()
	p := startPager(t)
	c := harness.Up(t, "--nodes", "1", "--shards", "1", "--alertmanager", "http://"+p.address)
	_, err := c.Vouch("teams", "set", "shop", `{namespace=~"shop-.+"}`)
	harness.Must(t, err)
	const export = `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"orders","gauge":{"dataPoints":[{"asInt":"1","timeUnixNano":"1"}]}}]}]}]}`
	harness.Eventually(t, func() error {
		reply, err := harness.Do(t.Context(), http.MethodPost, c.Push[0]+"/v1/metrics", []byte(export), "Content-Type", "application/json", "THANOS-TENANT", "shop")
		if err == nil && reply.StatusCode != http.StatusForbidden {
			err = fmt.Errorf("the push gets %d: %s", reply.StatusCode, reply.Text)
		}
		return err
	})
	awaitStatus(t, c, "pushed as team shop's were refused")
	p.awaitLabels(t, "alertname:VouchSamplesRefused limit:selector severity:ticket team:shop")
}

func TestATeamIsWarnedBeforeItsLimits(t *testing.T) {
	t.Parallel()
	p := startPager(t)
	c := harness.Up(t, "--nodes", "1", "--shards", "2", "--alertmanager", "http://"+p.address)
	for _, team := range []string{"near", "roomy"} {
		most := map[string]string{"near": "10", "roomy": "100"}[team]
		_, err := c.Vouch("teams", "set", team, `{team="`+team+`"}`, "--max-series", most, "--max-rules", most, "--max-samples", "1")
		harness.Must(t, err)
		var series []labels.Labels
		for i := range 8 {
			series = append(series, labels.FromStrings("__name__", "x", "instance", team, "team", team, "n", fmt.Sprint(i)))
		}
		keepPushing(t, c, series...)
	}
	asNear := func(method, url, body string) {
		_, err := harness.Do(t.Context(), method, url, []byte(body), "X-Scope-OrgID", "near")
		harness.Must(t, err)
	}
	asNear(http.MethodPut, c.Query[0]+"/api/v1/rules/files/own.yml", "groups: [{name: g, rules: [{record: a, expr: x}, {record: b, expr: x}]}]")
	asNear(http.MethodPut, c.Query[0]+"/api/v1/plan/sets/own", `{"queries": [{"expr": "sum(x)", "step": "15s"}]}`)
	awaitStatus(t, c, "near 8 of 10 (80%)", "2 of 10 (20%) 1 of 10 (10%) 0 roomy 8 of 100 (8%)", "team near uses 8 of its 10 series", "!team roomy", "!were refused")
	p.awaitLabels(t, "alertname:VouchTeamNearLimit limit:max-series severity:ticket team:near", "!roomy", "!VouchSamplesRefused")
	awaitReply(t, c.Query[0]+"/metrics", `vouch_team_series{team="near"} 8`, `vouch_team_limit{limit="max-series",team="near"} 10`,
		`vouch_team_usage{limit="max-rules",team="near"} 2`, `vouch_server_limit{limit="disk"}`, `!vouch_team_limit{limit="max-exact-samples"`)

	for _, url := range []string{c.Query[0], c.Push[0]} {
		awaitReply(t, url+"/metrics", `vouch_build_info{format="`)
	}

	// Hosts in both shards send samples that are too old, and one repeats a time with another value.
	var beyond []harness.Sample
	for i := range 6 {
		beyond = append(beyond, harness.Sample{Labels: labels.FromStrings("__name__", "z", "instance", fmt.Sprint("old", i), "team", "near"), T: 1})
	}
	twice := harness.Sample{Labels: labels.FromStrings("__name__", "z", "instance", "near", "team", "near"), T: time.Now().UnixMilli(), V: 1}
	harness.Must(t, harness.Write(t.Context(), c.Push[0], twice))
	twice.V = 2
	if harness.Write(t.Context(), c.Push[0], append(beyond, twice)...) == nil {
		t.Error("old samples and a second value were taken")
	}
	awaitStatus(t, c, "REFUSED SAMPLES", "1 of 10 (10%) 7 roomy", "0 of 100 (0%) 0 Warning")
	awaitReply(t, c.Query[0]+"/metrics", `vouch_team_refused_samples_total{shard="1",team="roomy"} 0`, `!vouch_team_refused_samples_total{shard="1",team="near"} 0`)

	// Only the gateway knows a team's rate of pushes, and only the sender would hear that it is too high.
	harness.Eventually(t, func() error {
		var samples []harness.Sample
		for i := range 100 {
			samples = append(samples, harness.Sample{Labels: labels.FromStrings("__name__", "y", "instance", "roomy", "team", "roomy"), T: time.Now().UnixMilli() - 100 + int64(i)})
		}
		_ = harness.WriteWith(t.Context(), c.Push[0], []string{"X-Scope-OrgID", "roomy"}, samples...) // All but the first are refused.
		status, err := c.Vouch("status")
		return errors.Join(err, says(status, "team roomy has reached its limit of 1 samples a second"))
	})
}
