package alerts_test

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/sched/pause"
	"vouch/tools/harness"
)

// The long tests wait out the real delays of pages, and are off for the minutes that takes. Turn them on after changing the rules'
// engine or the notifier. No gain was measured: journal/decisions/alerts/alerts.md.
var long = flag.Bool("long", false, "run the tests that take minutes")

const unknownAfter, heldBackAfter = 2 * time.Minute, time.Minute

// A ward is a cluster and its pager, without the example's rules, so that nothing is inhibited.
type ward struct {
	*harness.Cluster
	*pager
	t *testing.T
}

func newWard(t *testing.T) *ward {
	if !*long {
		t.Skip("it takes minutes; give -long")
	}
	t.Parallel()
	p := startPager(t)
	return &ward{harness.Up(t, "--alertmanager", "http://"+p.address), p, t}
}

func (w *ward) wait(d time.Duration) { pause.For(w.t.Context(), d) }

func (w *ward) signal(server int, signal syscall.Signal) {
	harness.Must(w.t, syscall.Kill(w.Process(fmt.Sprint("server-", server)).Pid, signal))
}

func (w *ward) kill(server int) { w.Kill(fmt.Sprint("server-", server)) }

func (w *ward) wipe(server int) {
	w.kill(server)
	dir := w.Process(fmt.Sprint("server-", server)).Dir
	harness.Must(w.t, os.RemoveAll(dir))
	harness.Must(w.t, os.Mkdir(dir, 0o755))
}

func (w *ward) revive(servers ...int) {
	for _, server := range servers {
		w.Restart(fmt.Sprint("server-", server))
	}
	for _, server := range servers {
		awaitReady(w.t, w.Query[server])
	}
}

// watchDepots loads 51 rules that would all page if they took a missing depot for an idle one, and
// returns once depot b has paged for its jam.
func (w *ward) watchDepots() *fleet {
	f := startFleet(w.t, w.Push[0])
	rules := []byte(serviceRules)
	for i := range 48 {
		rules = fmt.Appendf(rules, "      - {alert: Low%d, expr: 'sum(rate(requests_total[20s])) < %d'}\n", i, 60+i)
	}
	harness.Must(w.t, w.Server(1).PutRules(w.t.Context(), "service", rules))
	f.do(func() { f.depots[1].jammed = true })
	w.await(w.t, "firing Jammed b")
	return f
}

// expectOneUnknownRulesAlert holds the whole record to the jam, which must not have resolved, and one VouchRulesUnknown.
func (w *ward) expectOneUnknownRulesAlert(cause string, began time.Time) {
	w.await(w.t, "resolved VouchRulesUnknown")
	w.wait(35 * time.Second) // Whatever a server still believes, it has sent again by now.
	var record strings.Builder
	for _, p := range w.all() {
		fmt.Fprintf(&record, "\n%6.1f s: %s %s, by %s", p.heard.Sub(began).Seconds(), p, p.Labels["cause"], p.Annotations["vouch_reported_by"])
	}
	w.t.Log(record.String())
	if wrong, missed := w.score([]string{"firing Jammed b", "firing VouchRulesUnknown", "resolved VouchRulesUnknown"}); len(wrong)+len(missed) > 0 {
		w.t.Errorf("false %q, missed %q", wrong, missed)
	}
	// Being unknown is counted from a step, which may be just before the fault.
	p := w.await(w.t, "firing VouchRulesUnknown")
	earliest, latest := unknownAfter-2*pushEvery, time.Hour
	if cause == "withheld" { // The rules are holding alerts back, so the missing hosts are to be named within 2 minutes.
		earliest, latest = heldBackAfter-2*pushEvery, unknownAfter
	}
	if took := p.heard.Sub(began); p.Labels["cause"] != cause || took < earliest || took > latest {
		w.t.Errorf("%s after the fault, it paged as %v", p.heard.Sub(began), p.Labels)
	}
}

func TestUnknownForLackOfADepotIsOneAlert(t *testing.T) {
	w := newWard(t)
	f := w.watchDepots()
	began := time.Now()
	f.do(func() { f.depots[1].cutOff = true })
	w.signal(0, syscall.SIGSTOP) // The notifying server sleeps through it, and wakes with an old ledger.
	w.wait(unknownAfter)
	w.await(t, "firing VouchRulesUnknown")
	w.wait(5 * time.Second)
	w.signal(0, syscall.SIGCONT)
	w.wait(10 * time.Second)
	f.do(func() { f.depots[1].cutOff = false })
	w.expectOneUnknownRulesAlert("withheld", began)
}

func TestUnknownForLackOfAMajorityIsOneAlert(t *testing.T) {
	w := newWard(t)
	w.watchDepots()
	began := time.Now()
	w.kill(0)
	w.kill(1)
	w.wait(unknownAfter)
	w.await(t, "firing VouchRulesUnknown")
	w.revive(0, 1)
	w.expectOneUnknownRulesAlert("stalled", began)
}

func TestRefusedSamplesAreHeardOfWithNoRules(t *testing.T) {
	t.Parallel()
	p := startPager(t)
	c := harness.Up(t, "--nodes", "1", "--max-series", "1", "--alertmanager", "http://"+p.address)
	sample := func(name string) harness.Sample {
		return harness.Sample{Labels: labels.FromStrings("__name__", name, "instance", "greedy"), T: time.Now().UnixMilli()}
	}
	if harness.Write(t.Context(), c.Push[0], sample("x"), sample("y")) == nil {
		t.Error("both series were taken")
	}
	if notes := p.await(t, "firing VouchSamplesRefused").Annotations; !strings.Contains(notes["summary"], "greedy") || !strings.Contains(notes["description"], "series") {
		t.Errorf("the alert says %v", notes)
	}
}
