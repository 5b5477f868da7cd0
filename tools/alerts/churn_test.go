package alerts_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"vouch/internal/sched/pause"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

var churnLasts = flag.Duration("churn", 10*time.Minute, "how long pods come and go")

const (
	deploymentSize = 20
	replacedEvery  = 10 * time.Second
)

// A deployment is pods that a real Prometheus finds by their files, and scrapes.
type deployment struct {
	t       *testing.T
	dir     string
	address string
	label   string   // that has a pod's name, besides instance
	dead    sync.Map // by path
}

func startDeployment(t *testing.T, label string, interval time.Duration, writeTo string) *deployment {
	d := &deployment{t: t, dir: t.TempDir(), label: label}
	began := time.Now()
	pods := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, dead := d.dead.Load(r.URL.Path); dead {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintf(w, "load 10\nrequests_total %f\n", 10*time.Since(began).Seconds())
	}))
	t.Cleanup(pods.Close)
	d.address = pods.Listener.Addr().String()
	config := fmt.Sprintf(`
global: {scrape_interval: %dms}
scrape_configs: [{job_name: shop, file_sd_configs: [{files: [%s/*.json]}]}]
remote_write: [{url: %s/api/v1/write, queue_config: {min_shards: 4}}]
`, interval.Milliseconds(), d.dir, writeTo)
	harness.Start(t, harness.Installed(t, "prometheus"), "--web.listen-address", testkit.Address(testkit.Ports(t)),
		"--storage.tsdb.path", t.TempDir(), "--config.file", harness.File(t, "prometheus.yml", config))
	return d
}

func (d *deployment) file(pod string) string { return filepath.Join(d.dir, pod+".json") }

func (d *deployment) add(pod string) {
	const group = `[{"targets": [%q], "labels": {"__metrics_path__": "/%s", "instance": %[2]q, %[3]q: %[2]q}}]`
	harness.Must(d.t, os.WriteFile(d.file(pod)+".new", fmt.Appendf(nil, group, d.address, pod, d.label), 0o644))
	harness.Must(d.t, os.Rename(d.file(pod)+".new", d.file(pod)))
}

func (d *deployment) remove(pod string) { harness.Must(d.t, os.Remove(d.file(pod))) }

// A tally is what a client made of its answers.
type tally struct {
	asked, clean, refused int
	ages                  []time.Duration // of the watermarks
}

// ask has a total and a rate asked for twice a second, for some time.
func (a *tally) ask(t *testing.T, c *harness.Cluster, lasting time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), lasting)
	defer cancel()
	for pause.For(ctx, 490*time.Millisecond) {
		for _, expr := range []string{`sum(load)`, `sum by (job) (rate(requests_total[2m]))`} {
			reply, err := c.Ask(0, expr)
			harness.Must(t, err)
			a.asked++
			switch {
			case reply.Status != "success":
				a.refused++
				t.Logf("%s: %s", time.Now().Format(time.TimeOnly), reply.Error)
				continue
			case len(reply.Warnings) == 0:
				a.clean++
			case (a.asked-a.clean)%100 == 1:
				t.Logf("%s: %s", time.Now().Format(time.TimeOnly), reply.Warnings)
			}
			a.ages = append(a.ages, time.Since(time.UnixMilli(int64(1000*reply.Certificate.Watermark))))
		}
	}
}

func (a *tally) String() string {
	slices.Sort(a.ages)
	age := func(percent int) float64 { return a.ages[(len(a.ages)-1)*percent/100].Seconds() }
	return fmt.Sprintf("%d answers, %d clean, %d refused; their age has a median of %.0f s, a p99 of %.0f and a maximum of %.0f",
		a.asked, a.clean, a.refused, age(50), age(99), age(100))
}

// TestPodsThatComeAndGo replaces a pod every 10 s, and in the end has one die that discovery keeps.
// Targets without a label `pod` are not waited for, and show what the wait costs and gains.
//
//	go test ./tools/alerts -long -run PodsThatComeAndGo -parallel 5 -timeout 20m -v
func TestPodsThatComeAndGo(t *testing.T) {
	if !*long {
		t.Skip("it takes minutes; give -long")
	}
	run := func(label string, interval time.Duration) {
		t.Run(fmt.Sprint(label, " ", interval), func(t *testing.T) {
			t.Parallel()
			answers := churn(t, label, interval)
			t.Log(answers)
			if answers.refused > 0 || label == "pod" && answers.clean*100 < answers.asked*99 {
				t.Error("some were refused, or too few were clean")
			}
		})
	}
	run("pod", 5*time.Second)
	run("pod", 15*time.Second)
	run("pod", 30*time.Second)
	run("task", 15*time.Second)
	run("task", 30*time.Second)
}

func churn(t *testing.T, label string, interval time.Duration) *tally {
	pager := startPager(t)
	c := harness.Up(t, "--nodes", "1", "--alertmanager", "http://"+pager.address)
	harness.Must(t, c.Server(0).PutRules(t.Context(), "shop", []byte(`groups: [{name: shop, interval: 15s, rules: [{alert: Down, expr: up == 0}]}]`)))
	d := startDeployment(t, label, interval, c.Push[0])
	d.add("doomed")
	for i := range deploymentSize {
		d.add(fmt.Sprint("p", i))
	}
	pause.For(t.Context(), 15*time.Second+3*interval)

	replaced := 0
	replaceFor := func(lasting time.Duration) (answers tally) {
		for range lasting / replacedEvery {
			d.add(fmt.Sprint("p", deploymentSize+replaced))
			d.remove(fmt.Sprint("p", replaced))
			replaced++
			answers.ask(t, c, replacedEvery)
		}
		return answers
	}
	answers := replaceFor(*churnLasts)
	died := time.Now()
	d.dead.Store("/doomed", true)
	replaceFor(2 * time.Minute) // These answers rightly name the dead pod.
	const want = "firing Down  doomed"
	if wrong, missed := pager.score([]string{want}); len(wrong)+len(missed) > 0 {
		t.Errorf("the false pages are %q, and the missed ones %q", wrong, missed)
	} else {
		t.Logf("the dead pod paged after %.0f s", pager.await(t, want).heard.Sub(died).Seconds())
	}
	return &answers
}
