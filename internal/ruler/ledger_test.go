package ruler

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/decide"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/ruler/rule"
)

func TestDecisionsThatFollowAVoidOneAreVoid(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("r", `groups: [{name: g, rules: [{alert: A, expr: x > 0}]}]`)
	r, s := d.named("A")
	step := func(n int64) alert.Decision {
		return alert.Decision{Rule: r.ID, After: s.Last + (n-1)*15_000, Step: s.Last + n*15_000}
	}
	rival := step(1)
	rival.True, rival.Evidence = []alert.Instance{{Labels: labels.FromStrings("alertname", "A")}}, &alert.Evidence{}
	d.record(alert.Record{Decisions: []alert.Decision{rival}})
	d.record(alert.Record{Decisions: []alert.Decision{step(1), step(2), step(3)}})
	if _, s := d.named("A"); s.Last != rival.Step || len(s.Alerts) != 1 {
		t.Errorf("steps that knew nothing of the alert have led to %+v", s)
	}
}

func TestAnEditDuringACatchUpLosesNoEvidence(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("r", `groups: [{name: g, rules: [{alert: A, expr: x > 0}]}]`)
	d.Advance(3 * time.Minute)
	d.Push(querytest.Series(t, epoch, 15*time.Second, `x{instance="h"} 0 1 0x10`)...)
	r, s := d.named("A")
	decisions := must(d.evaluator.Advance(t.Context(), &d.slot(r).task, s, certificate.Auto, d.Now()))
	d.load("r", `groups: [{name: g, rules: [{alert: A, expr: x > 0, keep_firing_for: 10m}]}]`)
	d.record(alert.Record{Decisions: decisions})
	if _, s := d.named("A"); len(s.Alerts) != 1 || s.Alerts[0].Evidence == nil {
		t.Errorf("the state is %+v", s)
	}
	d.ledger.States[r.ID].Alerts[0].Evidence = nil // as an earlier release may have left it
	if alerts := d.firstPost(); len(alerts) != 1 {
		t.Errorf("without evidence, the post is %v", alerts)
	}
}

func TestARuleThatWaitsLongForItsProducersPages(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("r", `groups: [{name: g, rules: [{alert: A, expr: x > 0, annotations: {vouch_max_staleness: 30m}}]}]`)
	r, s := d.named("A")
	d.Jump(epoch + 17*60_000)
	d.record(alert.Record{Decisions: []alert.Decision{{
		Rule: r.ID, After: s.Last, Step: r.Next(s.Last), StalenessBound: 30 * 60_000,
		True: []alert.Instance{{Labels: labels.FromStrings("alertname", "A")}}, Evidence: &alert.Evidence{},
	}}})
	wantTold(t, d.told, "firing A ")
}

func TestARuleOnItsOwnAlertsCatchesUpAsItRunsLive(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("r", `groups: [{name: g, rules: [{alert: A, expr: 'x > 10 or x > 5 and on (instance) ALERTS{alertname="A"}'}]}]`)
	d.Advance(3 * time.Minute)
	d.Push(querytest.Series(t, epoch, 15*time.Second, `x{instance="h"} 0 20 7x10`)...)
	d.catchUp()
	wantTold(t, d.told, "firing A h")
}

func TestAlertsTooLargeForTheLogFailTheirRule(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.load("r", `groups: [{name: g, rules: [{alert: Down, expr: up == 0}]}]`)
	r, s := d.named("Down")
	for name, junk := range map[string]func() string{
		"in memory": func() string { return strings.Repeat("<", 15_000) },
		"in a record": func() string {
			b := make([]byte, 9000)
			must(rand.Read(b))
			return fmt.Sprintf("%x", b)
		},
	} {
		at := evaluate.Observation{Certificate: &certificate.Certificate{}}
		for i := range 1400 {
			at.True = append(at.True, decide.Result{Sample: promql.Sample{Metric: labels.FromStrings("junk", junk(), "n", fmt.Sprint(i))}})
		}
		if err := d.evaluator.Observe(t.Context(), r, s, at, &alert.Decision{}); err != evaluate.ErrTooLarge {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestTheHistoryOfLargeAlertsIsBounded(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.load("r", `groups: [{name: g, interval: 1s, rules: [{alert: Down, expr: up == 0}]}]`)
	l := labels.FromStrings("junk", strings.Repeat("<", 200_000))
	for step := range 100 {
		r, s := d.named("Down")
		decision := alert.Decision{Rule: r.ID, After: s.Last, Step: r.Next(s.Last), Evidence: &alert.Evidence{}}
		if step%2 == 0 {
			decision.True = []alert.Instance{{Series: l, Labels: l}}
		}
		d.ledger.Apply(d.ledger.Position+1, d.Now(), &alert.Record{Decisions: []alert.Decision{decision}})
	}
	if _, s := d.named("Down"); len(d.ledger.Ended) > 30 || len(s.Runs) > 15 || s.Since <= epoch {
		t.Errorf("of 50 alerts of 2 MB, it keeps %d, and %d runs since %d", len(d.ledger.Ended), len(s.Runs), s.Since)
	}
}

func TestARestartTakesTheRulesBackOnlyIfAllServersHaveGoneBack(t *testing.T) {
	log, dirs := openLog(t), map[string]string{"a": t.TempDir(), "b": t.TempDir()}
	// restart starts a server on some files, after which the cluster must have so many.
	restart := func(name string, want int, files ...string) {
		must(0, os.RemoveAll(dirs[name]))
		must(0, os.Mkdir(dirs[name], 0o755))
		for _, file := range files {
			must(0, os.WriteFile(filepath.Join(dirs[name], file), []byte("groups: []"), 0o644))
		}
		r, stop := start(t, log, name, filepath.Join(dirs[name], "*"))
		defer stop()
		version := fingerprint(r.cfg.Files, rule.Defaults{})
		eventually(t, "it has looked at its files", func() bool { return r.Ledger().Disks[name] == version })
		eventually(t, "the cluster has the right files", func() bool { return len(r.Ledger().Files) == want })
	}
	restart("a", 1, "old")
	restart("b", 1, "old")
	restart("a", 2, "old", "new")
	restart("b", 2, "old") // It was down meanwhile.
	restart("b", 2, "old", "new")
	restart("b", 2, "old") // It has an old disk.
	restart("a", 1, "old")
}

func TestAServerWithoutRuleFilesDoesNotKeepTheOthersFromGoingBack(t *testing.T) {
	log, old, newer := openLog(t), t.TempDir(), t.TempDir()
	for _, path := range []string{filepath.Join(old, "old"), filepath.Join(newer, "old"), filepath.Join(newer, "new")} {
		must(0, os.WriteFile(path, []byte("groups: []"), 0o644))
	}
	restart := func(name, dir string, want int) {
		r, stop := start(t, log, name, filepath.Join(dir, "*"))
		defer stop()
		version := fingerprint(r.cfg.Files, rule.Defaults{})
		eventually(t, "it has looked at its files", func() bool { return r.Ledger().Disks[name] == version })
		eventually(t, "the cluster has the right files", func() bool { return len(r.Ledger().Files) == want })
	}
	restart("a", old, 1)
	restart("a", newer, 2)
	restart("a", old, 2) // Nothing is known of b, which may have the newer files.
	restart("a", newer, 2)
	for range 2 { // At first b has never had files, and then it has given them up.
		b, stop := start(t, log, "b")
		eventually(t, "it has said that it has no files", func() bool {
			version, noted := b.Ledger().Disks["b"]
			return noted && version == 0
		})
		stop()
		restart("a", old, 1)
		restart("a", newer, 2)
		restart("b", newer, 2)
	}
}

func TestARuleOnAlertsWaitsForOneThatIsCatchingUpButNotForOneThatIsStalled(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("r", `groups: [{name: g, rules: [{alert: A, expr: vector(1)}, {alert: B, expr: 'ALERTS{alertname="A"}'}]}]`)
	r, s := d.named("B")
	for _, want := range []bool{false, true} {
		d.Advance(5 * time.Minute)
		d.record(alert.Record{})
		if got := d.inTurn(d.slot(r), r.Next(s.Last)); got != want {
			t.Errorf("at %d, it is its turn: %v", d.Now()-epoch, got)
		}
	}
}

func TestTemplatesNeitherResolveAnAlertNorFailItsRule(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("r", `groups: [{name: g, rules: [{alert: A, expr: x, labels: {team: '{{ query "owner" | first | label "team" }}'},
		annotations: {list: '{{ range 1000 }}host {{ end }}'}}]}]`)
	for _, owner := range []string{"1", "1", "stale"} {
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, `x{instance="h"} 1`+"\n"+`owner{instance="o",team="a"} `+owner)...)
		d.catchUp()
	}
	wantTold(t, d.told, "firing A h")
}

// lastsAfterAnOutage has the rules catch up on an alert that was true for some steps, and go on until it has ended. It returns how
// long the alert then lasts from the catch-up, as sent by a server that has only a snapshot of the ledger.
func lastsAfterAnOutage(t *testing.T, steps, missed int) time.Duration {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, interval: 15s, rules: [{alert: Hot, expr: load > 0}]}]`)
	var caughtUp time.Time
	for step := 1; step <= max(steps+1, missed); step++ {
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprint(`load{instance="h"} `, max(0, steps+1-step)))...)
		if step >= missed {
			d.catchUp()
			caughtUp = cmp.Or(caughtUp, time.UnixMilli(d.Now()))
		}
	}
	next := newDesk(t, d.Now())
	must(0, json.Unmarshal(must(json.Marshal(d.ledger)), next.ledger))
	next.ledger.Restored()
	return next.firstPost()[0].EndsAt.Sub(caughtUp)
}

func TestAnAlertOfAnOutageLastsAsLongWhicheverServerSendsIt(t *testing.T) {
	if lasts := lastsAfterAnOutage(t, 6, 10); lasts != 90*time.Second {
		t.Errorf("an alert of 90 s lasts %s", lasts)
	}
}

func TestAnAlertOfAnOutageLastsAsLongIfItEndsJustAfterIt(t *testing.T) {
	if lasts := lastsAfterAnOutage(t, 6, 6); lasts != 90*time.Second {
		t.Errorf("an alert of 90 s lasts %s", lasts)
	}
}

func TestALateAlertResolvesAtOnceIfItsRuleIsRemoved(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{alert: Late, expr: vector(1)}]}]`)
	d.Advance(2 * time.Minute)
	d.catchUp()
	d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Remove: []string{"f"}}})
	d.Advance(time.Second)
	now := time.UnixMilli(d.Now())
	if a := d.firstPost()[0]; a.EndsAt.After(now) {
		t.Errorf("it lasts for %s more", a.EndsAt.Sub(now))
	}
}

// decideOn decides the next step of a rule as if it had some results.
func (d *desk) decideOn(name string, results []labels.Labels) *alert.State {
	r, s := d.named(name)
	at, decision := evaluate.Observation{Certificate: &certificate.Certificate{}}, alert.Decision{Rule: r.ID, After: s.Last, Step: r.Next(s.Last)}
	for _, l := range results {
		at.True = append(at.True, decide.Result{Sample: promql.Sample{Metric: l}})
	}
	if err := d.evaluator.Observe(d.t.Context(), r, s, at, &decision); err != nil {
		decision.Refuse(err)
	}
	d.ledger.Apply(d.ledger.Position+1, d.Now(), &alert.Record{Decisions: []alert.Decision{decision}})
	return d.state(r.ID)
}

func seriesOf(host string, first, count int, junk string) (all []labels.Labels) {
	for i := range count {
		all = append(all, labels.FromStrings("instance", host, "n", fmt.Sprint(first+i), "junk", junk))
	}
	return all
}

func TestAHostThatFloodsARuleFailsItForNobodyElse(t *testing.T) {
	t.Parallel()
	for _, flood := range [][]labels.Labels{seriesOf("flood", 0, evaluate.MaxInstances+1, "x"), seriesOf("flood", 0, 400, strings.Repeat("<", 15_000))} {
		d := newDesk(t, epoch)
		d.load("r", `groups: [{name: g, rules: [{alert: Down, expr: up == 0}]}]`)
		d.decideOn("Down", append(seriesOf("back", 0, 1, "x"), flood[0]))
		s := d.decideOn("Down", append(seriesOf("dead", 0, 1, "x"), flood...))
		var firing []string
		for _, a := range s.Alerts {
			firing = append(firing, a.Labels.Get("instance"))
		}
		if strings.Join(firing, " ") != "flood dead" || !s.HeldBack || !strings.HasPrefix(s.Missing, "flood") {
			t.Errorf("%q fire, it lacks %q, and is refused for %q", firing, s.Missing, s.Refused)
		}
	}
}

func TestAlertsThatKeepFiringAreBounded(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.load("r", `groups: [{name: g, interval: 1m, rules: [{alert: Down, expr: up == 0, keep_firing_for: 8m}]}]`)
	junk, most := strings.Repeat("<", 100_000), 0
	var s *alert.State
	for step := range 8 { // Each takes nearly half of what a decision may.
		s = d.decideOn("Down", seriesOf("", 25*step, 25, junk))
		most = max(most, len(s.Alerts))
	}
	if most > 125 || !s.HeldBack {
		t.Errorf("it has had %d alerts of over 1 MB, and holds back none", most)
	}
	for range 8 {
		s = d.decideOn("Down", seriesOf("dead", 0, 1, "x"))
	}
	if len(s.Alerts) != 1 {
		t.Errorf("in the end it has %d alerts", len(s.Alerts))
	}
}
