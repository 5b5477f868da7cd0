package ruler

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/control"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/builtin"
	"vouch/internal/ruler/rule"
	"vouch/tools/testkit"
)

var eventually = testkit.Within(2 * time.Minute)

func openLog(t *testing.T) *shardlog.Log {
	t.Parallel()
	log := must(shardlog.Open(t.Context(), shardlog.Config{Name: "test", Dir: t.TempDir(), Streams: []string{control.Stream, Stream}, Logger: quiet}))
	t.Cleanup(func() { log.Close() })
	return log
}

// newRuler returns one over an empty shard that is complete for the next hour.
func newRuler(t *testing.T, log *shardlog.Log, c *control.Control, name string, files ...string) *Ruler {
	return must(New(Config{
		Settings: Settings{Files: files}, Name: name, Members: func() []string { return []string{"a", "b"} }, Log: log, Control: c, ArchiveFiles: alone(t),
		Engine: querytest.New(t, 1, time.Now().Add(time.Hour).UnixMilli()).Engine, Options: query.Defaults(),
		Able: func() bool { return true }, Registry: prometheus.NewRegistry(), Logger: quiet,
	}))
}

// start runs one on a real log.
func start(t *testing.T, log *shardlog.Log, name string, files ...string) (_ *Ruler, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	c := control.New(control.Config{Log: log, ProducerLabel: querytest.Label, OnPlan: func(*plan.Plan) {}, Logger: quiet})
	r := newRuler(t, log, c, name, files...)
	var wg sync.WaitGroup
	wg.Go(func() { c.Run(ctx) })
	wg.Go(func() { r.Run(ctx) })
	stop = func() { cancel(); wg.Wait() }
	t.Cleanup(stop)
	eventually(t, "it is ready", func() bool { return r.Ready() && c.Ready() })
	return r, stop
}

const always = "groups: [{name: g, interval: 1s, rules: [{alert: Always, expr: vector(1), annotations: {a: b}}]}]"

func firedAt(r *Ruler) int64 {
	for _, s := range r.Ledger().States {
		for _, a := range s.Alerts {
			return a.FiredAt
		}
	}
	return 0
}

func isUpAt(server builtin.Timeline, at int64) bool {
	points := server.Points(at-15_000, at)
	return points[len(points)-1].F == 1
}

func TestANewServerTakesOverFromASnapshot(t *testing.T) {
	log, ctx := openLog(t), t.Context()
	a, stop := start(t, log, "a")
	must(0, a.Put(ctx, "f", []byte(always)))
	must(log.Append(ctx, Stream, statelog.Encode(entry{})))
	eventually(t, "it fires", func() bool { return firedAt(a) != 0 })
	must(0, log.Trim(ctx, Stream, must(a.snapshot(ctx))+1))
	stop()

	b, _ := start(t, log, "b")
	id, now := b.rules.Load().Rules[0].ID, time.Now().UnixMilli()
	eventually(t, "it has caught up, and speaks", func() bool { return b.state(id).Last > now && b.notifying() })
	if l := b.Ledger(); firedAt(b) != firedAt(a) || len(l.Ended) > 0 || !reflect.DeepEqual(l.Files, a.Ledger().Files) {
		t.Errorf("it fired at %d, and now the ledger is %+v", firedAt(a), l)
	}
	up := builtin.Servers(b.Ledger(), b.cfg.Members())
	graceOver := b.Ledger().Began + alert.Silence + 1 // Until then, every member counts as up.
	if at := b.Ledger().Now + 1; up[0].Points(max(at, graceOver), max(at, graceOver)+15_000)[0].F != 0 || !isUpAt(up[1], at) {
		t.Errorf("servers: %+v", up)
	}
}

func TestFilesThatSwellTogetherAreRefused(t *testing.T) {
	// Each is within what one file's aliases may repeat.
	content := "groups: [{name: g, rules: [{record: r, expr: x, labels: {a: &long " + strings.Repeat("v", 100_000) + "}}" +
		strings.Repeat(", {record: r, expr: x, labels: {a: *long}}", 150) + "]}]"
	contents := map[string][]byte{}
	for name := range strings.SplitSeq("abcdefghij", "") {
		contents[name] = []byte(content)
	}
	err := new(Ruler).PutAll(t.Context(), contents)
	if _, refused := errors.AsType[Invalid](err); !refused || !strings.Contains(err.Error(), "split the change") {
		t.Errorf("the error is %v", err)
	}
}

func TestFilesAreReloadedAndBadOnesRefused(t *testing.T) {
	log, dir := openLog(t), t.TempDir()
	write := func(name, content string) { // The ruler may read at any time, and an empty file is a valid one.
		must(0, os.WriteFile(filepath.Join(dir, "new"), []byte(content), 0o644))
		must(0, os.Rename(filepath.Join(dir, "new"), filepath.Join(dir, name)))
	}
	has := func(r *Ruler, want int) func() bool { return func() bool { return len(r.Ledger().Files) == want } }
	write("a.yml", always)
	r, _ := start(t, log, "a", filepath.Join(dir, "*.yml"))
	must(0, r.Put(t.Context(), "by-api", []byte("groups: [{name: g, rules: [{record: r, expr: sum(x)}]}]")))
	eventually(t, "it fires", func() bool { return firedAt(r) != 0 })
	fired := firedAt(r)

	for content, want := range map[string]string{
		"groups: [{name: g, rules: [{alert: A, expr: 'sum('}]}]":       "b.yml: 1:45: ",
		"groups:\n- name: g\n  rules:\n  - {record: x, expr: 'r[1m]'}": `b.yml: 4:`,
		"groups: [{name: g, rules: [{record: ALERTS, expr: other}]}]":  "own metrics",
	} {
		write("b.yml", content)
		err := r.Reload(t.Context())
		if _, refused := errors.AsType[Invalid](err); !refused || !strings.Contains(err.Error(), want) || !has(r, 2)() {
			t.Errorf("%s: got %v, want %q", content, err, want)
		}
	}
	write("b.yml", "groups: []")
	eventually(t, "the new file is loaded", has(r, 3))
	must(0, os.Remove(filepath.Join(dir, "b.yml")))
	eventually(t, "it is dropped", has(r, 2))
	if firedAt(r) != fired {
		t.Errorf("the alert of %d now dates from %d", fired, firedAt(r))
	}
}

func TestDashboardsOnRecordedNamesArePlanned(t *testing.T) {
	r, _ := start(t, openLog(t), "a")
	must(0, r.Put(t.Context(), "f", []byte("groups: [{name: g, rules: [{record: r, expr: sum by (depot) (x)}]}]")))
	must(r.cfg.Control.Put(t.Context(), "dashboard", []plan.Query{{Expr: `r{depot="d7"}`, Step: time.Minute, Range: 6 * time.Hour}}))
	eventually(t, "its rule is planned", func() bool {
		return r.cfg.Control.Plan().Covers(plan.Query{Expr: `sum by (depot) (x)`, Step: time.Minute, Range: 6 * time.Hour})
	})
	must(0, r.Delete(t.Context(), "f"))
	eventually(t, "it is dropped", func() bool { return r.cfg.Control.Sets()[PlanSet] == nil })
}

func TestADashboardOnRecordedNamesIsPlannedBeforeItsSetIsAcknowledged(t *testing.T) {
	log := openLog(t)
	r, _ := start(t, log, "a")
	other, _ := start(t, log, "b")
	must(0, r.Put(t.Context(), "f", []byte("groups: [{name: g, rules: [{record: r, expr: sum(x)}]}]")))
	must(other.cfg.Control.Put(t.Context(), "dashboard", []plan.Query{{Expr: "r", Step: time.Minute, Range: 6 * time.Hour}}))
	version := must(other.PlanRecorded(t.Context()))
	must(0, r.cfg.Control.Confirm(t.Context()))
	if p := r.cfg.Control.Plan(); version == 0 || !p.Covers(plan.Query{Expr: "sum(x)", Step: time.Minute, Range: 6 * time.Hour}) {
		t.Errorf("version %d was acknowledged, and %d lacks the rule's query", version, p.Version)
	}
}

func TestWithNoRulesNothingIsWritten(t *testing.T) {
	log := openLog(t)
	r, _ := start(t, log, "a")
	time.Sleep(3 * heartbeatEvery)
	if l := r.Ledger(); l.Position != r.barrier.Load()+1 || r.cfg.Control.Plan().Version != 0 {
		t.Errorf("the stream is at %d, and the plan at %d", l.Position, r.cfg.Control.Plan().Version)
	}
}

func TestServersComeAndGoAndEveryStepIsDecidedOnce(t *testing.T) {
	const rules = 60
	log, file := openLog(t), "groups:\n- name: g\n  interval: 1s\n  rules:\n"
	for i := range rules {
		file += fmt.Sprintf("  - {alert: A%d, expr: vector(1)}\n", i)
	}
	witness, _ := start(t, log, "z")
	must(0, witness.Put(t.Context(), "f", []byte(file)))
	running, stops := map[string]*Ruler{"z": witness}, map[string]func(){}
	change := func(add, remove string) {
		for name := range strings.FieldsSeq(add) {
			running[name], stops[name] = start(t, log, name)
		}
		for name := range strings.FieldsSeq(remove) {
			stops[name]()
			delete(running, name)
			if live, _ := must(witness.Current(t.Context())).Live(); slices.Contains(live, name) {
				t.Errorf("%s has stopped, and the others still wait for it", name)
			}
		}
		now := time.Now().UnixMilli()
		eventually(t, "each has a share, one speaks, and all rules move on", func() bool {
			owned, notifiers := 0, 0
			for _, r := range running {
				share := *r.share.Load()
				if len(share) == 0 || slices.ContainsFunc(share, func(s *slot) bool { return r.state(s.rule.ID).Last < now }) {
					return false
				}
				owned += len(share)
				if r.notifying() {
					notifiers++
				}
			}
			return owned == rules && notifiers == 1
		})
	}
	change("c d", "")
	change("a b e f g h i j k", "")
	change("l", "a") // The notifying server is replaced.
	change("", "b c d e f g h i j")
	for _, s := range witness.Ledger().States {
		if len(s.Alerts) != 1 || s.Alerts[0].TrueSince != s.Since+1000 || s.Alerts[0].Paused != 0 {
			t.Fatalf("an alert was interrupted: %+v", s)
		}
	}
}

func TestATreeOfFilesLoadsOrHasAllItsMistakesReported(t *testing.T) {
	dir := t.TempDir()
	write := func(name, content string) {
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		must(0, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644))
	}
	write("a/alerts.yml", always)
	write("b/alerts.yml", always)
	for _, patterns := range [][]string{{dir + "/*/*.yml"}, {dir + "/a/*.yml", dir + "/b/alerts.yml"}} {
		if names := slices.Sorted(maps.Keys(must(readFiles(patterns, rule.Defaults{})))); !slices.Equal(names, []string{"a/alerts.yml", "b/alerts.yml"}) {
			t.Errorf("%q: %q", patterns, names)
		}
	}
	write("c/1.yml", "groups: [{name: g, rules: [{alert: A, expr: 'sum('}, {alert: B, expr: 'x >'}]}]")
	write("c/2.yml", "groups: [{name: g, rules: [{alert: A, expr: x, annotations: {vouch_when_partial: maybe}}]}]")
	write("c/3.yml", "groups: [{name: g, rules: [{record: ALERTS, expr: r + 1}, {record: vouch_server_up, expr: s + 1}]}]")
	err := Settings{Files: []string{dir + "/*/*.yml"}}.CheckFiles()
	for file, want := range map[string]int{"1.yml": 2, "2.yml": 1, "3.yml": 2} {
		if err == nil || strings.Count(err.Error(), file) != want {
			t.Errorf("%s has %d mistakes: %v", file, want, err)
		}
	}
}

func TestARuleOnAlertsSeesTheSameStep(t *testing.T) {
	r, _ := start(t, openLog(t), "a")
	must(0, r.Put(t.Context(), "f", []byte(`groups: [{name: g, interval: 1s, rules: [
		{alert: First, expr: vector(1)}, {alert: Second, expr: 'ALERTS{alertname="First"}'}, {alert: Third, expr: 'ALERTS{alertname="Second"}'}]}]`)))
	var fired []int64
	eventually(t, "all fire", func() bool {
		fired = nil
		for _, s := range r.Ledger().States {
			for _, a := range s.Alerts {
				fired = append(fired, a.FiredAt)
			}
		}
		return len(fired) == 3
	})
	if slices.Min(fired) != slices.Max(fired) {
		t.Errorf("they fired at %v", fired)
	}
}
