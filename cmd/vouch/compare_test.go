package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

// A compared is two rigs, of which one stands for a Prometheus.
type compared struct {
	t                 *testing.T
	prometheus, vouch *querytest.Rig
}

func newCompared(t *testing.T) compared {
	return compared{t, querytest.New(t, 1, querytest.Epoch), querytest.New(t, 1, querytest.Epoch)}
}

// live lets a minute pass, and gives each side some series.
func (c compared) live(ofPrometheus, ofVouch string) {
	for r, text := range map[*querytest.Rig]string{c.prometheus: ofPrometheus, c.vouch: ofVouch} {
		r.Advance(time.Minute)
		r.Push(querytest.Series(c.t, r.Now(), 0, text)...)
	}
}

// loadTotal gives Vouch the rule that both say they have.
func (c compared) loadTotal() {
	file, err := rule.Parse([]byte(`groups: [{name: g, interval: 1m, rules: [{record: total, expr: sum(depth)}]}]`))
	if err == nil {
		_, err = ruler.Simulate(c.t.Context(), ruler.Config{Engine: c.vouch.Engine, Options: query.Defaults()}, map[string]rule.File{"f": file}, labels.EmptyLabels(), evaluate.Shift{})
	}
	if err != nil {
		c.t.Fatal(err)
	}
}

// serve answers queries from a rig, and says that the rule `total: sum(depth)` is loaded.
func (c compared) serve(rig *querytest.Rig) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/rules") {
			io.WriteString(w, `{"status": "success", "data": {"groups": [{"interval": 60, "rules": [{"type": "recording", "name": "total", "query": "sum(depth)"}]}]}}`)
			return
		}
		var g engine.Grid
		g.Start, _ = apiv1.ParseTime(r.FormValue("start") + r.FormValue("time"))
		g.End, _ = apiv1.ParseTime(r.FormValue("end") + r.FormValue("time"))
		step, _ := apiv1.ParseDuration(r.FormValue("step"))
		g.Step = step.Milliseconds()
		if g.End == 0 || g.End > rig.Now() { // It asks about the server itself.
			io.WriteString(w, `{"status": "success", "data": {"resultType": "matrix", "result": []}}`)
			return
		}
		a, err := rig.Ask(r.FormValue("query"), g)
		reply := map[string]any{"status": "error", "error": fmt.Sprint(err), "certificate": a.Certificate}
		if err == nil {
			reply["status"], reply["data"] = "success", map[string]any{"resultType": "matrix", "result": append(promql.Matrix{}, engine.ToMatrix(a.Value)...)}
		}
		json.NewEncoder(w).Encode(reply)
	}))
	c.t.Cleanup(server.Close)
	return server.URL
}

// run compares one rule up to a minute ago, and returns what the command printed.
func (c compared) run(spec string, flags ...string) (string, error) {
	file := filepath.Join(c.t.TempDir(), "rules.yml")
	if err := os.WriteFile(file, []byte(`groups: [{name: g, interval: 1m, rules: [{`+spec+`}]}]`), 0o644); err != nil {
		c.t.Fatal(err)
	}
	var out strings.Builder
	cmd := rootCommand()
	cmd.SetArgs(append([]string{"compare", file, "--server", c.serve(c.vouch), "--prometheus", c.serve(c.prometheus), "--time", fmt.Sprint(c.vouch.Now()/1000 - 60)}, flags...))
	cmd.SetOut(&out)
	cmd.SetErr(io.Discard)
	err := cmd.Execute()
	return out.String(), err
}

func TestCompareFailsIfItCouldCompareNothing(t *testing.T) {
	c := newCompared(t)
	const lives = "depth{instance='a'} 1\n"
	const both = lives + "depth{instance='b'} 1\ndepth{instance='c'} 1"
	for minute := range 24 {
		c.live(both, map[bool]string{true: both, false: lives}[minute < 20])
	}
	out, err := c.run(`record: all, expr: 'sum(count_over_time(depth[1m]))'`, "--range", "1m")
	if !strings.Contains(out, "0 the same, 0 different, 1 withheld") {
		t.Fatal(out, err)
	}
	if err == nil {
		t.Error("it succeeds, with all withheld")
	}
	if out, err := c.run(`record: all, expr: 'sum(count_over_time(depth[1m]))'`, "--range", "10m"); err != nil {
		t.Errorf("with the same results before the withheld ones: %v\n%s", err, out)
	}
}

func TestCompareLooksAtTheSamplesOfAQuietAlert(t *testing.T) {
	c := newCompared(t)
	for range 5 {
		c.live("depth{instance='a'} 1\ndropped{instance='a'} 1", "depth{instance='a'} 1")
	}
	for metric, want := range map[string]string{"depth": "<nil>", "dropped": "differ", "mistyped": "nothing was compared"} {
		if out, err := c.run(`alert: Deep, expr: `+metric+` > 100`, "--range", "2m"); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: %v, want %s\n%s", metric, err, want, out)
		}
	}
}

// Vouch alone has a stray host for two minutes, and its alert fires.
func TestCompareFailsForAPageOfVouchAlone(t *testing.T) {
	c := newCompared(t)
	c.loadTotal()
	const both = "depth{instance='a'} 10\ntotal 10\n"
	for minute := 1; minute <= 13; minute++ {
		c.live(both, both+map[int]string{8: "depth{instance='stray'} 500", 9: "depth{instance='stray'} 500", 10: "depth{instance='stray'} stale"}[minute])
	}
	const alert = `alert: Deep, expr: total > 100`
	if out, err := c.run(alert, "--range", "10m"); err == nil || !strings.Contains(err.Error(), "differ") {
		t.Fatal(out, err)
	}
	if out, err := c.run(alert); err == nil || !strings.Contains(out, `DIFFERENT  alert "Deep"`) {
		t.Errorf("over a day: %v\n%s", err, out)
	}
}

// Prometheus has recorded its results at other moments, and the samples are the same.
func TestCompareExcusesTheMomentsOfRecording(t *testing.T) {
	c := newCompared(t)
	c.loadTotal()
	for minute := range 13 {
		both := fmt.Sprintf("depth{instance='a'} %d\ntotal %d.5", minute, minute)
		c.live(both, both)
	}
	for _, expr := range []string{"2 * total", "sum_over_time(total[3m])", "total offset 2m"} {
		if out, err := c.run(`record: r, expr: '`+expr+`'`, "--range", "6m"); err != nil || !strings.Contains(out, "at moments of its own") {
			t.Errorf("%s: %v\n%s", expr, err, out)
		}
	}
}

// A pair begins to send at minute 10, and b's scrapes are shown. The history of a is then imported.
func TestCompareWithASenderPassesWhereItsImportEnds(t *testing.T) {
	c := newCompared(t)
	scrape := func(b batch.Batch, at int64, minute int) {
		b.Producer, b.Kind = "h", batch.Push
		if b.Sender != "" {
			b.HAReplica = batch.HAReplicaOf([]byte(b.Sender))
		}
		for _, s := range querytest.Series(t, at, 0, fmt.Sprintf("up{instance='h'} 1\nx{instance='h'} %d", minute)) {
			b.Samples.Add(s.Metric, s.Floats, nil)
		}
		c.vouch.Send(&b)
	}
	for minute := range 20 {
		c.prometheus.Advance(time.Minute)
		c.prometheus.Push(querytest.Series(t, c.prometheus.Now(), 0, fmt.Sprintf("x{instance='h'} %d", minute))...)
		c.vouch.Advance(50 * time.Second)
		if minute >= 10 {
			scrape(batch.Batch{Sender: "b"}, c.vouch.Now(), minute+1)
		}
		c.vouch.Advance(10 * time.Second)
		if minute >= 10 {
			scrape(batch.Batch{Sender: "a"}, c.vouch.Now(), minute)
		}
		for past := 0; minute == 12 && past <= minute; past++ {
			scrape(batch.Batch{Imported: true}, querytest.Epoch+60_000*int64(past+1), past)
		}
	}
	const recent = `record: recent, expr: 'sum(sum_over_time(x[3m]))'`
	if out, err := c.run(recent, "--sender", "a", "--range", "4m"); err != nil {
		t.Fatal(out, err)
	}
	if out, err := c.run(recent, "--sender", "a", "--range", "12m"); err != nil {
		t.Error(out, err)
	}
}
