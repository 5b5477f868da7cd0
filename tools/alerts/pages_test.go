package alerts_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

// serviceRules are the same for both systems. A depot serves 40 requests a second.
const serviceRules = `
groups:
  - name: service
    interval: 2s
    rules:
      - record: depot_code:requests:rate20s
        expr: sum by (depot, code) (rate(requests_total[20s]))
      - record: depot:requests:rate20s
        expr: sum by (depot) (depot_code:requests:rate20s)
      - alert: ErrorSpike
        expr: depot_code:requests:rate20s{code="500"} / on (depot) depot:requests:rate20s > 0.1
        for: 12s
        annotations: {summary: "{{ $labels.depot }} fails"}
      - alert: TrafficDropped
        expr: depot:requests:rate20s < 30 or sum(depot:requests:rate20s) < 100
        for: 4s
      - alert: Jammed
        expr: sum by (depot) (rate(jams_total[20s])) > 2
`

// prometheusFleetRules are the nearest that a Prometheus that is pushed to has to examples/rules/fleet.yml.
const prometheusFleetRules = `
groups:
  - name: fleet
    interval: 5s
    rules:
      - {alert: DepotDark, expr: 'max by (depot) (timestamp(up)) < time() - 12', keep_firing_for: 1m}
      - {alert: HostDead, expr: 'timestamp(up) < time() - 12', for: 5s}
`

// prometheusArgv runs a Prometheus that takes pushes and notifies a pager, with some more configuration.
func prometheusArgv(t *testing.T, address string, p *pager, more string) []string {
	return []string{
		harness.Installed(t, "prometheus"), "--web.listen-address", address, "--storage.tsdb.path", t.TempDir(),
		"--web.enable-remote-write-receiver", "--web.enable-lifecycle", "--config.file", harness.File(t, "prometheus.yml", fmt.Sprintf(`
storage: {tsdb: {out_of_order_time_window: 1h}}
alerting: {alertmanagers: [{static_configs: [{targets: [%q]}]}]}
%s
`, p.address, more)),
	}
}

// A world is Vouch and Prometheus, each with its own pager, watching one fleet.
type world struct {
	*fleet
	t             *testing.T
	vouch         *harness.Cluster
	pager, theirs *pager

	prometheus     *harness.Program
	prometheusArgv []string
}

// newWorld returns once depots a and b have paged for their jams, which go on for ever.
func newWorld(t *testing.T) *world {
	t.Parallel()
	w := &world{t: t, pager: startPager(t), theirs: startPager(t)}
	w.vouch = harness.Up(t, "--rules", "../../examples/rules/fleet.yml", "--alertmanager", "http://"+w.pager.address)
	address, rules := testkit.Address(testkit.Ports(t)), harness.File(t, "service.yml", "groups: []")
	w.prometheusArgv = prometheusArgv(t, address, w.theirs, fmt.Sprintf("rule_files: [%q, %q]", rules, rules+".fleet"))
	w.prometheus = harness.Start(t, w.prometheusArgv...)
	awaitReady(t, "http://"+address)
	w.fleet = startFleet(t, w.vouch.Push[0], "http://"+address)

	harness.Must(t, w.vouch.Server(1).PutRules(t.Context(), "service", []byte(serviceRules)))
	harness.Must(t, os.WriteFile(rules, []byte(serviceRules), 0o644))
	harness.Must(t, os.WriteFile(rules+".fleet", []byte(prometheusFleetRules), 0o644))
	_, err := harness.Do(t.Context(), "POST", "http://"+address+"/-/reload", nil)
	harness.Must(t, err)
	// The jams take 10 s to show, and Prometheus drops alerts for 5 s after a reload.
	w.do(func() { w.depots[0].jammed, w.depots[1].jammed = true, true })
	for _, p := range []*pager{w.pager, w.theirs} {
		p.await(t, "firing Jammed a")
		p.await(t, "firing Jammed b")
	}
	return w
}

// settle waits until every rule has been decided this far into the future, and its pages have got through.
func (w *world) settle(d time.Duration) {
	until := time.Now().Add(d)
	harness.Eventually(w.t, func() error {
		groups, err := w.vouch.Server(2).Rules(w.t.Context())
		if slices.ContainsFunc(groups, func(g apiv1.RuleGroup) bool { return g.Last.Before(until) }) {
			return fmt.Errorf("some rule has not reached %s: %+v", until, groups)
		}
		return err
	})
	pause.For(w.t.Context(), 3*time.Second)
}

// expect holds Vouch to exactly these pages, beside the jams, and logs how Prometheus did.
func (w *world) expect(pages ...string) {
	w.t.Helper()
	pages = append(pages, "firing Jammed a", "firing Jammed b")
	wrong, missed := w.theirs.score(pages)
	w.t.Logf("Prometheus: false %q, missed %q", wrong, missed)
	if wrong, missed = w.pager.score(pages); len(wrong)+len(missed) > 0 {
		w.t.Errorf("Vouch: false %q, missed %q", wrong, missed)
	}
}

func (w *world) awaitAlert(name, state string) (found apiv1.Alert) {
	w.t.Helper()
	harness.Eventually(w.t, func() error {
		alerts, err := w.vouch.Server(2).Alerts(w.t.Context())
		for _, found = range alerts {
			if found.Labels.Get("alertname") == name && found.State == state {
				return nil
			}
		}
		return fmt.Errorf("%s is not %s: %v, %v", name, state, alerts, err)
	})
	return found
}

func TestASpikePagesAndRoutineTroubleDoesNot(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	w.do(func() { w.depots[2].failing = 0.5 })
	w.replay(ctx)
	w.do(func() {
		for _, d := range w.depots {
			d.good, d.bad, d.jams = 0, 0, 0
		}
	})
	var rollout apiv1.Set
	for i := range 300 {
		rollout.Queries = append(rollout.Queries, apiv1.Declared{Expr: fmt.Sprintf("sum(rate(requests_total[%ds]))", 20+i), Range: apiv1.Duration(time.Hour)})
	}
	_, err := w.vouch.Server(0).PutSet(ctx, "rollout", rollout)
	harness.Must(t, err)

	// Reloads, good and bad, leave a pending alert as it is.
	pending := w.awaitAlert("ErrorSpike", "pending")
	harness.Must(t, w.vouch.Server(0).PutRules(ctx, "service", []byte(strings.Replace(serviceRules, "> 0.1", "> 0.11", 1))))
	err = w.vouch.Server(0).PutRules(ctx, "service", []byte(strings.Replace(serviceRules, "> 0.1", ">", 1)))
	if err == nil || !strings.Contains(err.Error(), "service: 11:15: ") {
		t.Errorf("a bad file got %v", err)
	}

	p := w.pager.await(t, "firing ErrorSpike c")
	if !p.StartsAt.Equal(pending.ActiveAt.Add(12*time.Second)) || p.Annotations["summary"] != "c fails" ||
		p.Annotations["vouch_source"] == "" || p.Annotations["vouch_watermark"] == "" || p.Annotations["vouch_absent"] != "none" {
		t.Errorf("pending since %s, it paged as %#v", pending.ActiveAt, p)
	}
	server, view, _ := strings.Cut(p.GeneratorURL, "/#/query?") // The page asks for this.
	source := server + "/api/v1/query?" + strings.NewReplacer("end=", "time=", "expr=", "query=").Replace(view)
	for _, link := range []string{source, p.Annotations["vouch_answer"]} {
		if reply, err := harness.Do(ctx, "GET", link, nil); err != nil || !strings.Contains(reply.Text, `"result":[{"metric":{"depot":"c"}`) {
			t.Errorf("%s: %v, %s", link, err, reply.Text)
		}
	}
	w.do(func() { w.depots[2].failing = 0 })
	w.pager.await(t, "resolved ErrorSpike c")
	w.settle(2 * time.Second)
	w.expect("firing ErrorSpike c", "resolved ErrorSpike c")
}

func TestADarkDepotIsOnePage(t *testing.T) {
	w := newWorld(t)
	w.do(func() { w.depots[1].cutOff, w.depots[1].failing = true, 0.3 })
	began := time.Now()
	t.Logf("it paged after %s", w.pager.await(t, "firing DepotDark b").heard.Sub(began))
	w.do(func() { w.depots[1].failing = 0 })
	if dead := w.awaitAlert("HostDead", "firing"); dead.Labels.Get("depot") != "b" {
		t.Errorf("the dead host is %v", dead)
	}
	w.settle(12 * time.Second)
	w.expect("firing DepotDark b")
	w.do(func() { w.depots[1].cutOff = false })

	// The errors that nobody could see come to light. They are an incident of their own, and are listed once they are known to be over.
	harness.Eventually(t, func() error {
		found, err := w.vouch.Server(1).Corrections(t.Context())
		if !slices.ContainsFunc(found, func(c apiv1.Correction) bool { return c.Rule == "ErrorSpike" && c.Was == "unknown" && c.Is == "true" }) {
			return fmt.Errorf("corrections: %v, %v", found, err)
		}
		return nil
	})
	if list := w.pager.await(t, "firing "+missedList+" b"); !strings.Contains(list.Annotations["description"], "ErrorSpike") {
		t.Errorf("the list is %v", list.Annotations)
	}
	w.settle(2 * time.Second)
	w.expect("firing DepotDark b", "firing "+missedList+" b")
}

func TestAHealthyDepotThatGoesDarkAndReturnsIsOnePage(t *testing.T) {
	w := newWorld(t)
	w.do(func() { w.depots[1].cutOff = true })
	w.pager.await(t, "firing DepotDark b")
	w.settle(12 * time.Second)
	w.do(func() { w.depots[1].cutOff = false })
	w.settle(20 * time.Second) // for the backlog and some rechecks; the page lasts a minute longer
	w.expect("firing DepotDark b")
}

func TestAKilledServerChangesNoPage(t *testing.T) {
	w := newWorld(t)
	w.do(func() { w.depots[2].failing = 0.5 })
	pending := w.awaitAlert("ErrorSpike", "pending")
	pause.For(t.Context(), 4*time.Second)
	w.vouch.Kill("server-0") // The notifying server.
	w.prometheus.Stop(syscall.SIGKILL)
	w.do(func() { w.depots[2].failing = 0 }) // The spike stays in the window for 14 s more.
	pause.For(t.Context(), 8*time.Second)
	w.prometheus = harness.Start(t, w.prometheusArgv...)

	if p := w.pager.await(t, "firing ErrorSpike c"); !p.StartsAt.Equal(pending.ActiveAt.Add(12 * time.Second)) {
		t.Errorf("pending since %s, it fired at %s", pending.ActiveAt, p.StartsAt)
	}
	w.vouch.Restart("server-0")
	w.pager.await(t, "resolved ErrorSpike c")
	awaitReady(t, w.vouch.Query[0])
	w.settle(10 * time.Second)
	w.expect("firing ErrorSpike c", "resolved ErrorSpike c")
}
