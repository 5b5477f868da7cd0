package ruler

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/clock"
	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/whatif/whatiftest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/promjson"
	"vouch/internal/wire/refusal"
)

const archiveMinute = 60_000

func retainedRule(interval, expr string) string {
	return fmt.Sprintf(`groups: [{name: g, interval: %s, rules: [{record: r, expr: '%s', labels: {vouch_retention: 30d}},
		{record: h, expr: sum(latency), labels: {vouch_retention: 30d}}, {record: twice, expr: 2 * r}]}]`, interval, expr)
}

func keeping(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

// newArchiveDesk has an hour of three depots. One host of d0 loses ten minutes, and all of d1 five.
func newArchiveDesk(t *testing.T) *desk {
	d := newDesk(t, epoch)
	d.cfg.Late, d.cfg.Retention, d.cfg.Horizon = 10*time.Minute, keeping(3*time.Hour), func() int64 { return 0 }
	hosts := newHosts(3, 3)
	for now := int64(epoch); now <= epoch+60*archiveMinute; now += 1000 {
		d.Jump(now)
		minute := (now - epoch) / archiveMinute
		for i, h := range hosts {
			h.load = float64(i) + float64(now-epoch)/7e3
			if lost := i == 0 && 10 <= minute && minute < 20 || h.depot == "d1" && 30 <= minute && minute < 35; !lost {
				d.Push(h.scrape(now, 1, 1)...)
			}
		}
		if now%15_000 == 0 {
			d.Push(querytest.Series(t, now, time.Second, fmt.Sprintf(`latency{instance="l"} {{schema:0 count:3 sum:%d buckets:[1 2]}}`, minute))...)
		}
	}
	d.load("rules", retainedRule("1m", "sum by (depot) (load)"))
	return d
}

// pinnings returns what a server that has just started knows of each term, in their order.
func (d *desk) pinnings() (all []*pinning) {
	book := d.KnownRecordings().Book()
	for _, serial := range slices.Sorted(maps.Keys(book.Terms)) {
		if r := book.Terms[serial]; r.Query != nil && r.IsPinned() {
			all = append(all, &pinning{Ruler: d.Ruler, rule: r, submit: d.submit, steps: 7})
		}
	}
	return all
}

// pinningOf returns that of the last rule with a name.
func (d *desk) pinningOf(name string) (last *pinning) {
	for _, p := range d.pinnings() {
		if p.rule.Name == name && !p.rule.Sent {
			last = p
		}
	}
	return last
}

// archiveAll adds the blocks that are due.
func (d *desk) archiveAll() {
	for _, p := range d.pinnings() {
		must(0, p.reportRevisions(d.t.Context()))
		for g := must(p.due()); g.Len() > 0; g = must(p.due()) {
			must(0, p.add(d.t.Context(), g))
		}
	}
}

// redoAll has the pinned steps follow the samples that have come for them, without waiting for those to settle.
func (d *desk) redoAll() {
	all := d.pinnings()
	for _, p := range all {
		must(0, p.reportRevisions(d.t.Context()))
	}
	for range 3 { // A rule waits for those that it reads.
		for _, p := range all {
			p.seen, p.seenAt = p.term().RevisedAt, 0
			must(0, p.redo(d.t.Context()))
		}
	}
}

// carryOn has all the hosts send a load of 1 for some time.
func (d *desk) carryOn(span time.Duration) {
	for range span / time.Second {
		d.Advance(time.Second)
		for _, h := range newHosts(3, 3) {
			h.load = 1
			d.Push(h.scrape(d.Now(), 1, 1)...)
		}
	}
}

// expire lets three hours pass, after which the samples of the first are gone.
func (d *desk) expire() {
	d.Retain(time.Hour)
	d.Jump(epoch + 180*archiveMinute)
	d.carryOn(8 * time.Minute)
	d.Retain(time.Hour)
}

func minutes(from, to int64, step time.Duration) engine.Grid {
	return engine.Grid{Start: epoch + from*archiveMinute, End: epoch + to*archiveMinute, Step: step.Milliseconds()}
}

// outcome is what a client sees of an answer, but for its warnings.
func outcome(answer *query.Answer, err error) string {
	if refused, ok := errors.AsType[*refusal.Error](err); ok {
		return string(refused.Reason)
	}
	var absent []string
	for _, p := range must(answer, err).Certificate.Producers.Absent {
		absent = append(absent, p.ID)
	}
	series := engine.ToMatrix(answer.Value)
	sort.Sort(series)
	return fmt.Sprint(string(promjson.AppendData(nil, series)), absent)
}

func TestAnArchiveAnswersAsTheViewDidWhateverBecomesOfTheRule(t *testing.T) {
	d := newArchiveDesk(t)
	type question struct {
		expr  string
		grid  engine.Grid
		least float64
	}
	want := map[question]string{}
	grids := []engine.Grid{minutes(8, 58, time.Minute), minutes(8, 44, 3*time.Minute), minutes(8, 8, 0), minutes(15, 15, 0), minutes(28, 28, 0), minutes(33, 33, 0)}
	for _, expr := range []string{`r`, `twice`, `h`, `histogram_sum(h)`, `r offset 2m`, `avg_over_time(r[3m])`, `rate(r[3m] offset 1m)`, `absent(r{depot="d9"})`,
		`max_over_time((r > 9)[3m:1m])`, `r / on (depot) sum by (depot) (load)`, `r{depot="d1"} or on () vector(0)`, fmt.Sprintf(`r @ %d`, epoch/1000+12*60)} {
		for _, g := range grids {
			for _, least := range []float64{0, 0.9, 1} {
				want[question{expr, g, least}] = outcome(d.Ask(expr, g, querytest.MinCoverage(least)))
			}
		}
	}
	check := func(when string, until int64) {
		for q, want := range want {
			if q.grid.End > until {
				continue
			}
			answer, err := d.Ask(q.expr, q.grid, querytest.MinCoverage(q.least))
			got := outcome(answer, err)
			if strings.Contains(q.expr, "{") { // An archive names the absent of all its groups.
				got, want = got[:strings.LastIndex(got, "}")+1], want[:strings.LastIndex(want, "}")+1]
			}
			if got != want {
				t.Fatalf("%s, %+v:\n got %s\nwant %s", when, q, got, want)
			}
			if err == nil && (answer.Certificate.Verifiable == nil || !strings.Contains(fmt.Sprint(answer.Warnings), "can no longer be verified")) {
				t.Fatalf("%s, %+v has the warnings %q", when, q, answer.Warnings)
			}
		}
	}
	d.archiveAll()
	through := d.pinningOf("r").term().Through()
	if through < epoch+43*archiveMinute || through >= epoch+50*archiveMinute {
		t.Fatalf("it is archived through minute %d", (through-epoch)/archiveMinute)
	}
	check("archived", d.Now())
	must(0, d.Ruler.load(statelog.EncodeQuickly(d.Ledger())))
	check("from a snapshot", d.Now())
	d.load("rules", retainedRule("15s", "-sum by (depot) (load)"))
	check("edited", d.Now())
	d.Retire("l")
	d.carryOn(15 * time.Second)
	d.wantValues(`r`, d.Now(), "", -3, -3, -3)
	d.load("rules", `groups: [{name: g, rules: [{record: twice, expr: 2 * r}]}]`)
	check("deleted", d.Now())
	d.carryOn(11 * time.Minute)
	d.archiveAll()
	check("deleted and archived to its end", d.Now())
	if _, err := d.Ask(`r`, minutes(8, 8, 0), querytest.From(certificate.Summary)); err == nil || !strings.Contains(err.Error(), "can no longer be verified") {
		t.Errorf("summaries answer: %v", err)
	}
}

func TestStepsThatWereNeverArchivedAreNotShownAsEmpty(t *testing.T) {
	d := newArchiveDesk(t)
	d.archiveAll()
	d.expire()
	for _, g := range []engine.Grid{minutes(55, 55, 0), minutes(54, 58, time.Minute), minutes(-600, -600, 0)} {
		for _, expr := range []string{`r`, `twice`, `sum(r) or vector(0)`, `count_over_time(r[2h])`} {
			if _, err := d.Ask(expr, g); err == nil || !strings.Contains(err.Error(), "lacks steps") {
				t.Errorf("%s on %v: %v", expr, g, err)
			}
			if answer := must(d.Ask(expr, g, querytest.MinCoverage(0))); !strings.Contains(fmt.Sprint(answer.Warnings), "lacks steps") {
				t.Errorf("%s on %v has the warnings %q", expr, g, answer.Warnings)
			}
			if alerting := must(whatiftest.Ask(t, d.whatIf, reading.Gone, expr, g)); len(alerting.Unknown) == 0 {
				t.Errorf("a rule would decide %s on %v", expr, g)
			}
		}
	}
	if answer := must(d.Ask(`r`, minutes(40, 58, time.Minute))); len(engine.ToMatrix(answer.Value)) != 3 || answer.Certificate.WithheldCount == 0 {
		t.Errorf("a range into the gap gives %v, %+v", answer.Value, answer.Certificate)
	}
	d.Jump(epoch + 31*24*60*archiveMinute)
	d.record(alert.Record{})
	if len(d.ledger.Terms.Files()) > 0 {
		t.Error("the archives outlast their retention")
	}
}

func TestABacklogIsArchivedWithFewRewrites(t *testing.T) {
	d := newArchiveDesk(t)
	d.load("fine", `groups: [{name: fine, interval: 5s, rules: [{record: target, expr: vector(1), labels: {vouch_retention: 30d}}]}]`)
	p := d.pinningOf("target")
	for g := must(p.due()); g.Len() > 0; g = must(p.due()) {
		must(0, p.add(t.Context(), g))
	}
	var listed, written int64
	for _, b := range p.term().Blocks {
		listed += b.Size
	}
	for _, entry := range must(os.ReadDir(d.cfg.ArchiveFiles.Dir)) {
		written += must(entry.Info()).Size()
	}
	if listed == 0 || written > 10*listed {
		t.Errorf("it wrote %d bytes for an archive of %d", written, listed)
	}
	d.expire()
	g := minutes(1, 45, 5*time.Second)
	if m := engine.ToMatrix(must(d.Ask("target", g)).Value); len(m) != 1 || len(m[0].Floats) != g.Len() {
		t.Errorf("the archive has %v", m)
	}
}

// Archiving stops, before its first block or after some, and the samples of the next steps expire.
func TestStepsThatExpireWhileArchivingIsStuckAreWithheld(t *testing.T) {
	for _, begun := range []bool{false, true} {
		d := newArchiveDesk(t)
		if begun {
			d.archiveAll()
		}
		d.expire()
		for _, expr := range []string{`r`, `sum(r) or vector(0)`, `count_over_time(r[3m])`} {
			for _, g := range []engine.Grid{minutes(55, 55, 0), minutes(54, 58, time.Minute)} {
				if _, err := d.Ask(expr, g); err == nil || !strings.Contains(err.Error(), "lacks steps") {
					t.Errorf("%s on %v: %v", expr, g, err)
				}
			}
			if alerting := must(whatiftest.Ask(t, d.whatIf, reading.Gone, expr, minutes(55, 55, 0))); len(alerting.Unknown) == 0 {
				t.Errorf("a rule would decide %s", expr)
			}
		}
		if answer, err := d.Ask(`sum_over_time(r[150m])`, minutes(187, 187, 0)); err == nil {
			t.Errorf("a window over the lost steps gives %v", answer.Value)
		}
		if answer := must(d.Ask(`r`, minutes(187, 187, 0))); len(vectorOf(answer)) != 3 || answer.Certificate.Verifiable != nil {
			t.Errorf("a step that the view still has gives %v, %+v", answer.Value, answer.Certificate)
		}
	}
}

func TestAFileThatNoServerHasIsAGap(t *testing.T) {
	d := newArchiveDesk(t)
	d.archiveAll()
	if n := len(d.pinningOf("r").term().Blocks); n != 1 {
		t.Errorf("half an hour is in %d files", n)
	}
	want := values(must(d.Ask(`sum(load)`, minutes(8, 8, 0))))
	must(0, os.RemoveAll(d.cfg.ArchiveFiles.Dir))
	d.wantValues(`sum(r) or vector(0)`, epoch+8*archiveMinute, "", want...) // Its samples are still there.
	d.expire()
	if _, err := d.Ask(`sum(r) or vector(0)`, minutes(8, 8, 0)); err == nil || !strings.Contains(err.Error(), "lacks steps") {
		t.Error(err)
	}
}

func TestABlockIsAddedOnceAndTermsFollowEachOtherWithoutAGap(t *testing.T) {
	d := newArchiveDesk(t)
	d.archiveAll()
	p := d.pinningOf("r")
	blocks := p.term().Blocks
	last := blocks[len(blocks)-1]
	next := pinned.Block{From: last.To + last.Step, To: last.To + last.Step, Step: last.Step, File: "next"}
	for _, add := range []pinned.Addition{
		{Term: p.rule.Term, Deadline: d.Now(), Block: last},
		{Term: p.rule.Term, Deadline: d.Now() - 1, Block: next},
		{Term: p.rule.Term, Deadline: d.Now(), Block: next, Replaces: "one that another server has replaced"},
		{Term: 1, Deadline: d.Now(), Block: next},
	} {
		d.record(alert.Record{Pin: &add})
		if !reflect.DeepEqual(p.term().Blocks, blocks) {
			t.Fatalf("%+v is taken", add)
		}
	}

	// No time falls between two intervals.
	d.Advance(30 * time.Second)
	d.load("rules", retainedRule("5m", "vector(1)"))
	d.Advance(8 * time.Minute)
	d.load("rules", retainedRule("20s", "vector(2)"))
	d.Advance(25 * time.Minute)
	d.archiveAll()
	g := minutes(40, 90, 10*time.Second)
	if m := engine.ToMatrix(must(d.Ask(`count(r) % 2 == 1`, g, querytest.MinCoverage(0))).Value); len(m) != 1 || len(m[0].Floats) != g.Len() {
		t.Errorf("across the edit it gives %v", m)
	}
}

func TestARuleThatCannotBeArchivedSaysWhy(t *testing.T) {
	d := newDesk(t, epoch)
	d.cfg.Late, d.cfg.Retention, d.cfg.Horizon = time.Hour, keeping(24*time.Hour), func() int64 { return 0 }
	for expr, why := range map[string]string{`rate(x[1d])`: "shorter window", `x @ 5`: "uses @", `count(ALERTS)`: "own metrics"} {
		d.load("rules", retainedRule("1m", expr))
		a := d.pinningOf("r")
		_, err := a.due()
		a.note(err)
		if h := d.Health(d.rules.Load().Rules[0]); !strings.Contains(h.Error, why) {
			t.Errorf("the health of %s is %+v", expr, h)
		}
	}
}

func TestAFailingStepIsWithheldAndStopsNoArchive(t *testing.T) {
	d := newDesk(t, epoch+170*archiveMinute)
	d.cfg.Late, d.cfg.Retention, d.cfg.Horizon = 10*time.Minute, keeping(3*time.Hour), func() int64 { return 0 }
	d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="h"} 1x170`+"\n"+`owner{instance="h",team="a"} 1x170`+"\n"+`owner{instance="h",team="b"} _x40 1 stale`)...)
	const joined = `expr: 'sum(x * on (instance) group_left (team) owner)'`
	d.load("rules", `groups: [{name: g, interval: 1m, labels: {vouch_retention: 30d}, rules: [{record: alone, `+joined+`},
		{record: r, labels: {kind: joined}, `+joined+`}, {record: r, labels: {kind: plain}, expr: sum(x)}]}]`)
	d.archiveAll()
	for expr, want := range map[string]int{`r{kind="plain"}`: 21, `r{kind="joined"}`: 20, `alone`: 20, `sum(r)`: 20, `alone or vector(0)`: 20} {
		a := must(d.Ask(expr, minutes(30, 50, time.Minute)))
		if m := engine.ToMatrix(a.Value); m.TotalSamples() != want || a.Certificate.Verifiable == nil {
			t.Errorf("%s gives %v", expr, m)
		}
	}
}

func TestSamplesThatComeForArchivedStepsGetIntoTheArchiveButNotIntoAnEarlierCut(t *testing.T) {
	d := newArchiveDesk(t)
	d.archiveAll()
	const at = epoch + 8*archiveMinute
	through := d.pinningOf("r").term().Through()
	d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `load{instance="imported",depot="d9"} 42x5 stale`)...)
	before := must(d.Ask(`twice`, querytest.At(at)))
	d.redoAll()
	d.wantValues(`r{depot="d9"}`, at, "archive", 42)
	d.wantValues(`twice{depot="d9"}`, at, "archive", 84)
	if term := d.pinningOf("r").term(); term.Revised != 0 || term.Through() != through {
		t.Errorf("the archive ends at %d and not %d, and is revised from %d", term.Through(), through, term.Revised)
	}
	d.load("rules", `groups: []`)
	again := must(d.Ask(`twice`, querytest.At(at), func(r *query.Request) { r.Cut = before.Certificate.Cut }))
	if got := values(again); len(got) != 3 || !slices.Equal(got, values(before)) {
		t.Errorf("the cut gave %v, and gives %v", values(before), got)
	}
}

// importAndRedo has an archive follow some samples for its fifth to tenth minute.
func (d *desk) importAndRedo(series string) {
	d.t.Helper()
	d.Push(querytest.Series(d.t, epoch+5*archiveMinute, time.Minute, series+` 42x5 stale`)...)
	d.redoAll()
}

func TestOtherSamplesTakeNothingFromAnArchive(t *testing.T) {
	for name, change := range map[string]func(*desk){
		"all deleted":     func(d *desk) { d.Rig.Delete(`load`, batch.Span{From: 0, To: batch.Forever}) },
		"a depot deleted": func(d *desk) { d.Rig.Delete(`load{depot="d2"}`, batch.Span{From: 0, To: batch.Forever}) },
		"a time deleted": func(d *desk) {
			d.Rig.Delete(`load`, batch.Span{From: epoch + 20*archiveMinute, To: epoch + 29*archiveMinute})
		},
		"renamed":  func(d *desk) { d.load("rules", retainedRule("1m", "sum by (depot) (weight)")) },
		"rescaled": func(d *desk) { d.load("rules", retainedRule("1m", "8 * sum by (depot) (load)")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newArchiveDesk(t)
			d.archiveAll()
			ask := func() string { return outcome(d.Ask(`r`, minutes(2, 40, time.Minute))) }
			want := ask()
			change(d)
			d.importAndRedo(`other{instance="imported"}`)
			if got := ask(); got != want {
				t.Errorf("the archive has\n%s\nand had\n%s", got, want)
			}
		})
	}
}

func TestAnImportThatChangesNoValueDoesNotMakeUpForALaterDeletion(t *testing.T) {
	d := newArchiveDesk(t)
	d.load("rules", retainedRule("1m", "max(load)"))
	d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `load{instance="a",kind="peak"} 9000x5 stale`)...)
	d.archiveAll()
	d.importAndRedo(`load{instance="a",kind="usual"}`)
	d.Rig.Delete(`load{kind="peak"}`, batch.Span{From: 0, To: batch.Forever})
	d.importAndRedo(`other{instance="imported"}`)
	d.wantValues(`r`, epoch+8*archiveMinute, "archive", 9000)
}

func TestAnArchiveOfTwoMetricsWithTheSameLabelsTakesAnImport(t *testing.T) {
	for _, selector := range []string{`{__name__=~"sent|received"}`, `{job="net"}`} {
		d := newArchiveDesk(t)
		d.load("rules", retainedRule("1m", "sum("+selector+")"))
		for _, name := range []string{"sent", "received"} {
			d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, name+`{instance="a",job="net"} 1x5 stale`)...)
		}
		d.archiveAll()
		d.importAndRedo(`sent{instance="imported",job="net"}`)
		d.wantValues(`r`, epoch+8*archiveMinute, "archive", 44)
		d.Rig.Delete(`received`, batch.Span{From: 0, To: batch.Forever})
		d.importAndRedo(`other{instance="imported"}`)
		d.wantValues(`r`, epoch+8*archiveMinute, "archive", 44)
	}
}

func TestAnArchiveKeepsWhatWasSentUnderTheNamesThatItUses(t *testing.T) {
	for _, name := range []string{"r", "inner"} {
		d := newArchiveDesk(t)
		d.load("rules", retainedRule("1m", "inner"))
		d.load("inner", `groups: [{name: g, interval: 1m, rules: [{record: inner, expr: sum by (depot) (load)}]}]`)
		d.archiveAll()
		d.importAndRedo(name + `{depot="edge",instance="edge"}`)
		d.Rig.Delete(name, batch.Span{From: 0, To: batch.Forever})
		d.importAndRedo(`other{instance="imported"}`)
		d.wantValues(`r{depot="edge"}`, epoch+8*archiveMinute, "archive", 42)
	}
}

func TestAnImportGetsIntoTheArchiveOfAnEditedRule(t *testing.T) {
	d := newArchiveDesk(t)
	d.archiveAll()
	d.load("rules", retainedRule("1m", "-sum by (depot) (load)"))
	d.importAndRedo(`load{instance="imported",depot="d9"}`)
	d.wantValues(`r{depot="d9"}`, epoch+8*archiveMinute, "archive", 42)

	// What a deletion has left only in the archive stays beside it.
	d.Rig.Delete(`load`, batch.Span{From: 0, To: batch.Forever})
	d.importAndRedo(`load{instance="later",depot="d8"}`)
	d.wantValues(`count(r)`, epoch+8*archiveMinute, "archive", 5)
}

func TestALeapOfTheClockExpiresNoArchive(t *testing.T) {
	const day = 24 * time.Hour
	d := newArchiveDesk(t)
	d.archiveAll()
	leaps := clock.Leaps{{End: millis(d.Now()) + 60*day, By: 60 * day}}
	f := func(later time.Duration, leaps clock.Leaps, wantFiles int) {
		t.Helper()
		e := entry{Record: alert.Record{Leaps: leaps}, Time: d.Now() + later.Milliseconds()}
		d.apply(shardlog.Entry{Position: d.ledger.Position + 1, Data: statelog.EncodeQuickly(&e)})
		if got := len(d.ledger.Terms.Files()); got != wantFiles {
			t.Fatalf("%s later the archives have %d files, want %d", later, got, wantFiles)
		}
	}
	f(60*day, leaps, 4)
	f(time.Minute, clock.Leaps{}, 4) // This server has not followed the others yet.
	f(89*day, leaps, 4)
	f(91*day, leaps, 0)
}

func TestFilesThatARecoveryHasUnlistedAreKept(t *testing.T) {
	d := newArchiveDesk(t)
	d.archiveAll()
	files := d.ledger.Terms.Files()
	must(0, d.Ruler.load(statelog.Encode(struct{ Position uint64 }{100}))) // The snapshot was blanked.
	d.breaks = []uint64{100}
	d.apply(shardlog.Entry{Position: 101, Data: statelog.EncodeQuickly(&entry{Time: d.now()})})
	for range 2 {
		must(0, d.cfg.ArchiveFiles.Tend(t.Context(), nil, math.MaxInt64))
	}
	for _, name := range files {
		if _, err := os.Stat(filepath.Join(d.cfg.ArchiveFiles.Dir, "unlisted", name)); err != nil {
			t.Error(err)
		}
	}
}

func TestWhatIsSentUnderAnArchivedNameGetsIntoTheArchive(t *testing.T) {
	d := newArchiveDesk(t)
	d.archiveAll()
	d.importAndRedo(`r{depot="edge"}`)
	d.expire()
	d.wantValues(`r{depot="edge"}`, epoch+8*archiveMinute, "archive", 42)
}

func TestAnArchiveNeitherRepeatsNorSkipsWhatIsStillSaved(t *testing.T) {
	d := newArchiveDesk(t)
	d.Push(querytest.Series(t, epoch+1000, 3*time.Minute, `r{depot="slow",instance="slow"} 1x5`)...)
	d.Push(querytest.Series(t, epoch+1000, 20*time.Second, `r{depot="fast",instance="fast"} 1x45`)...)
	d.archiveAll()
	d.wantValues(`count_over_time(r{depot="slow"}[6m])`, epoch+10*archiveMinute, "archive", 2)
	d.wantValues(`count_over_time(r{depot="slow"}[2m])`, epoch+9*archiveMinute, "archive")
	d.wantValues(`count_over_time(r{depot="fast"}[6m])`, epoch+10*archiveMinute, "archive", 18)
}

func TestAnArchiveTakesInAnImportThatCameJustBeforeARestart(t *testing.T) {
	d := newArchiveDesk(t)
	d.archiveAll()
	d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `load{instance="imported",depot="d9"} 42x5 stale`)...)
	restarted := func() *pinned.Term {
		must(0, d.Ruler.load(statelog.Encode(d.ledger)))
		p := d.pinningOf("r")
		must(0, p.reportRevisions(t.Context()))
		return p.term()
	}
	first, serial := restarted(), d.pinningOf("r").rule.Term
	if first.Revised == 0 || first.Revised > epoch+5*archiveMinute {
		t.Fatalf("from the log that it has replayed, the steps from %d on are to be done again", first.Revised)
	}
	if second := restarted(); second.Revised != first.Revised || second.RevisedAt != first.RevisedAt {
		t.Fatalf("by the ledger, the steps from %d on are to be done again, since position %d", second.Revised, second.RevisedAt)
	}
	d.record(alert.Record{Repin: &pinned.Revision{Term: serial, From: first.Revised, Watched: first.Watched}}) // More has come meanwhile.
	d.record(alert.Record{Repin: &pinned.Revision{Term: serial, Done: first.RevisedAt}})
	third := restarted()
	d.redoAll()
	d.wantValues(`r{depot="d9"}`, epoch+8*archiveMinute, "archive", 42)
	if last := restarted(); third.Revised == 0 || last.Revised != 0 {
		t.Errorf("the steps from %d on were to be done again, and then those from %d", third.Revised, last.Revised)
	}
}

func TestArchivedNamesakesKeepToTheirOwnSteps(t *testing.T) {
	for _, file := range []string{"ahead", "slow"} { // The files' order is the rules'.
		for _, interval := range []string{"5m", "60001ms", "30s"} {
			d := newArchiveDesk(t)
			d.load(file, `groups: [{name: g, interval: `+interval+`, rules: [{record: r, expr: 'sum(load{depot="d2"})', labels: {depot: all}}]}]`)
			answers := func() (all []string) {
				for _, expr := range []string{`r`, `count_over_time(r[10m])`, `sum_over_time(r[10m])`, `rate(r[11m])`, `count_over_time(h[10m])`} {
					all = append(all, expr+outcome(d.Ask(expr, minutes(15, 58, time.Minute), querytest.MinCoverage(0))))
				}
				return all
			}
			want := answers()
			d.archiveAll()
			for i, got := range answers() {
				if got != want[i] {
					t.Errorf("with %s at %s:\n got %.300s\nwant %.300s", file, interval, got, want[i])
				}
			}
		}
	}
}

// The servers die just after some samples have come, and then are long down or start from a checkpoint. Shard 1 is read through a mirror.
func TestAnArchiveTakesInAnImportThatNoServerLivedToSee(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		shard      int
		minute     int64 // of the samples
		checkpoint bool
	}{{0, 5, false}, {1, 5, true}, {0, 5, true}, {1, 55, true}, {0, 55, false}} {
		d, id := newArchiveDesk(t), "imported"
		for batch.ShardOf(id, 2) != c.shard {
			id += "0"
		}
		push := func(at int64, values string) {
			d.Push(querytest.Series(t, at, time.Minute, fmt.Sprintf(`load{instance=%q,depot="d9"} %s`, id, values))...)
		}
		d.archiveAll()
		push(epoch+c.minute*archiveMinute, "42x3 stale")
		if c.checkpoint {
			d.Restart()
		} else {
			d.Advance(20 * time.Minute)
			push(d.Now()-archiveMinute, "1") // A shard always keeps its last revision.
		}
		p := d.pinningOf("r")
		must(0, p.reportRevisions(t.Context()))
		isImport := c.minute == 5 // The others are a backlog, for steps that are yet to be archived.
		revised := p.term().Revised
		if redone := revised != 0 && revised <= p.term().Through(); redone != isImport || isImport && revised > epoch+c.minute*archiveMinute {
			t.Fatalf("%+v: the steps from %d on are to be done again", c, revised)
		}
		d.redoAll()
		if isImport {
			d.wantValues(`r{depot="d9"}`, epoch+8*archiveMinute, "archive", 42)
		}
		d.Restart()
		must(0, d.pinningOf("r").reportRevisions(t.Context()))
		if p.term().Revised != 0 {
			t.Errorf("%+v: after the next restart, the steps from %d on are news again", c, p.term().Revised)
		}
	}
}

func TestAStepWhoseLookbackHasLostTimeWarnsOfIt(t *testing.T) {
	d := newArchiveDesk(t)
	d.load("rules", retainedRule("1m", "sum(load)"))
	d.Shards[0].Lose(batch.Span{From: epoch + 22*archiveMinute, To: epoch + 23*archiveMinute})
	d.Advance(time.Second)
	for expr, want := range map[string]bool{`r offset 36m`: false, `r offset 29m`: true, `max_over_time(r[2m] offset 28m)`: true, `r offset 26m`: false} {
		warnings := fmt.Sprint(must(d.Ask(expr, minutes(56, 56, 0), querytest.MinCoverage(0))).Warnings)
		if strings.Contains(warnings, "may have lost") != want {
			t.Errorf("%s has the warnings %s", expr, warnings)
		}
	}
}

func TestAStepWhoseWindowHasLostTimeWarnsOfItFromTheArchiveToo(t *testing.T) {
	for shard := range 2 {
		d := newArchiveDesk(t)
		d.load("rules", retainedRule("1m", "sum(increase(requests_total[5m]))"))
		d.Shards[shard].Lose(batch.Span{From: epoch + 22*archiveMinute, To: epoch + 23*archiveMinute})
		d.Advance(time.Second)
		check := func(when string) {
			for expr, want := range map[string]bool{`r offset 36m`: false, `r offset 30m`: true, `max_over_time(r[2m] offset 29m)`: true, `r offset 25m`: false} {
				warnings := fmt.Sprint(must(d.Ask(expr, minutes(56, 56, 0), querytest.MinCoverage(0))).Warnings)
				if strings.Contains(warnings, "may have lost") != want {
					t.Errorf("%s, %s has the warnings %s", when, expr, warnings)
				}
			}
		}
		check("as a view")
		d.archiveAll()
		check("archived")
		d.load("rules", retainedRule("1m", "sum(load)"))
		check("edited")
	}
}

func TestTheLastStepsOfADeletedRuleAreKept(t *testing.T) {
	d := newArchiveDesk(t)
	d.archiveAll()
	want := map[string]string{}
	for _, expr := range []string{`r`, `sum(r) or vector(0)`, `count_over_time(r[20m])`} {
		want[expr] = outcome(d.Ask(expr, minutes(58, 58, 0)))
	}
	d.load("rules", `groups: []`)
	for range 3 {
		d.carryOn(time.Minute)
		d.load("other", `groups: [{name: g, rules: [{record: other, expr: load}]}]`)
	}
	for _, expr := range []string{`r`, `sum(r) or vector(0)`, `count_over_time(r[20m])`} {
		if got := outcome(d.Ask(expr, minutes(58, 58, 0))); got != want[expr] {
			t.Errorf("%s is %s, and was %s", expr, got, want[expr])
		}
	}
	if got := must(d.Ask(`sum(r) or vector(0)`, minutes(61, 61, 0))); len(vectorOf(got)) != 1 || len(got.Warnings) > 0 {
		t.Errorf("after the deletion it is %v, with the warnings %q", got.Value, got.Warnings)
	}
	d.load("rules", retainedRule("1m", "sum by (depot) (load)"))
	if got := must(d.Ask(`count_over_time(r[20m])`, minutes(58, 58, 0))); len(vectorOf(got)) != 3 || vectorOf(got)[0].F != 20 {
		t.Errorf("once the rule is back, it has %v steps", got.Value)
	}
}

// ruleOfDepot is one of several that record r, each for its own label.
func ruleOfDepot(depot string) string {
	return fmt.Sprintf(`groups: [{name: g, interval: 1m, rules: [{record: r, expr: 'count(load{depot="%s"})', labels: {vouch_retention: 30d, of: %[1]s}}]}]`, depot)
}

func TestTheLastStepsOfOneOfANamesRulesAreNotLeftOutOnceItIsDeleted(t *testing.T) {
	d := newArchiveDesk(t)
	d.load("rules", ruleOfDepot("d0"))
	d.load("other", ruleOfDepot("d2"))
	d.archiveAll()
	d.load("other", `groups: []`)
	if got := vectorOf(must(d.Ask(`sum(r)`, minutes(40, 40, 0)))); len(got) != 1 || got[0].F != 6 {
		t.Errorf("an archived step is %v", got)
	}
	d.wantValues(`sum(r)`, epoch+58*archiveMinute, "", 6)
}

func TestANewRuleHasHistoryUnlessItTakesThePlaceOfAnother(t *testing.T) {
	d := newArchiveDesk(t)
	load := func(depots ...string) {
		var rules []string
		for pair := range slices.Chunk(depots, 2) {
			rules = append(rules, fmt.Sprintf(`{record: r, expr: '%s * count(load{depot="d2"})', labels: {vouch_retention: 30d, of: %s}}`, pair[1], pair[0]))
		}
		d.load("rules", "groups: [{name: g, interval: 1m, rules: ["+strings.Join(rules, ",")+"]}]")
		d.archiveAll()
		d.carryOn(time.Minute)
	}
	const then = epoch + 40*archiveMinute
	load("a", "1")
	load("a", "2", "b", "10") // One is edited, and one is new.
	d.wantValues(`r`, then, "archive", 3, 30)
	d.wantValues(`r`, d.Now(), "", 6, 30)
	load("a", "2", "c", "10") // The second gets another label, and must not count twice.
	d.wantValues(`r`, then, "archive", 3, 30)
	d.wantValues(`r{of="c"}`, d.Now(), "", 30)
	load("a", "4", "c", "10") // Its second version has had no step pinned yet.
	d.wantValues(`r{of="a"}`, then, "archive", 3)
	d.wantValues(`r{of="a"}`, d.Now()-archiveMinute, "", 6)
	d.wantValues(`r{of="a"}`, d.Now(), "", 12)
}
