package ruler

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/certificate"
	"vouch/internal/cli/importer"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/ruler/alert"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

func (d *desk) submit(_ context.Context, r alert.Record) error { d.record(r); return nil }

// delete is the request for a deletion.
func (d *desk) delete(selector string, span batch.Span) { d.deleteWith(d.submit, selector, span) }

func (d *desk) deleteWith(submit func(context.Context, alert.Record) error, selector string, span batch.Span) {
	erase := func() error { d.Rig.Delete(selector, span); return nil }
	must(0, d.noteDeletion(d.t.Context(), [][]*labels.Matcher{must(engine.ParseSelector(selector))}, span, erase, submit))
}

// gapsOf returns the steps for which `vouch import` would refuse some series.
func (d *desk) gapsOf(series []promql.Series) (steps []apiv1.ArchivedSteps) {
	job := importer.Job{From: series[0].Floats[0].T, To: d.Now()}
	source := storage.QueryableFunc(func(_, _ int64) (storage.Querier, error) {
		return &storage.MockQuerier{SelectMockFunction: func(bool, *storage.SelectHints, ...*labels.Matcher) storage.SeriesSet {
			return &seriesLeft{SeriesSet: storage.EmptySeriesSet(), rest: series}
		}}, nil
	})
	fixed := must(d.fixedSteps(d.t.Context(), batch.Span{From: job.From - 1, To: job.To}))
	for _, gap := range must(importer.Gaps(d.t.Context(), source, job, fixed)) {
		steps = append(steps, gap.ArchivedSteps)
	}
	return steps
}

type seriesLeft struct {
	storage.SeriesSet
	rest []promql.Series
}

func (s *seriesLeft) Next() bool { return len(s.rest) > 0 }

func (s *seriesLeft) At() storage.Series {
	defer func() { s.rest = s.rest[1:] }()
	return promql.NewStorageSeries(s.rest[0])
}

func namesMissedHistory(a *query.Answer) bool {
	return slices.ContainsFunc(a.Certificate.Producers.Absent, func(p certificate.Absent) bool { return p.ID == recording.MissedHistory })
}

func (d *desk) wantMissedHistory(minute int64, want bool) {
	d.t.Helper()
	if a := must(d.Ask(`r`, minutes(minute, minute, 0), listingAll)); namesMissedHistory(a) != want {
		d.t.Errorf("minute %d has the warnings %q", minute, a.Warnings)
	}
}

func listingAll(r *query.Request) { r.Full, r.MinCoverage = true, 0 }

var archiveSeeds = flag.Int("archive-seeds", 20, "how many archives to put through imports, deletions and expiry")

var archivedExprs = []string{
	`sum by (depot) (parcels)`, `sum(parcels)`, `avg(parcels)`, `max by (depot) (parcels)`, `parcels > 50`, `topk(1, parcels)`, `topk by (depot) (2, parcels)`,
	`sum by (depot) (parcels) < 90`, `sum(parcels{depot="d1"}) or on () vector(100)`, `absent(parcels{depot="d2"}) or parcels`,
	`sum by (depot) (sum_over_time(parcels[8m]))`, `sum by (depot) (parcels offset 3m)`, `parcels / on () group_left sum(parcels)`,
	`sum by (depot) (parcels) unless on (depot) parcels > 80`, `sum(inner)`, `max_over_time(inner[6m])`, `sum(kept)`, `max(parcels or r)`,
	`max by (depot) (parcels or r)`, `count_over_time(kept{depot="edge"}[4m])`,
}

// One desk has an archive, and imports, deletions and expiry. The other gets every sample that the first acknowledges, and keeps it.
func TestEachArchivedPointIsOfAllAcknowledgedSamplesOrIsNamed(t *testing.T) {
	t.Parallel()
	did := map[string]int{}
	for seed := range uint64(*archiveSeeds) {
		playArchive(t, seed, did)
	}
	for _, what := range []string{"followed", "followed a deletion", "refused", "allowed", "unannounced", "named", "expired"} {
		if did[what] == 0 {
			t.Errorf("no seed has %s: %v", what, did)
		}
	}
	t.Log(did)
}

func playArchive(t *testing.T, seed uint64, did map[string]int) {
	const archived = 60 // minutes
	rng, expr := rand.New(rand.NewPCG(seed, 0)), archivedExprs[int(seed)%len(archivedExprs)]
	d, all := newDesk(t, epoch+90*archiveMinute), newDesk(t, epoch+90*archiveMinute)
	defer d.Close()
	defer all.Close()
	d.cfg.Late, d.cfg.Retention, d.cfg.Horizon = 10*time.Minute, keeping(3*time.Hour), func() int64 { return 0 }
	rules := `groups: [{name: g, interval: 1m, rules: [{record: inner, expr: sum by (depot) (parcels)},
		{record: kept, expr: max by (depot) (parcels), labels: {%s}}, {record: r, expr: '%s', labels: {%[1]s}}]}]`
	d.load("rules", fmt.Sprintf(rules, "vouch_retention: 400d", expr))
	all.load("rules", fmt.Sprintf(rules, "", expr))

	var story []string
	hosts, oldest := 0, int64(0)
	newHost := func() []promql.Series {
		hosts++
		name, from := fmt.Sprintf(`parcels{depot="d%d",`, rng.IntN(4)), oldest+rng.Int64N(archived-10-oldest)
		if strings.Contains(expr, "edge") {
			name = `kept{depot="edge",`
		}
		text := fmt.Sprintf(`%sinstance="h%d"} %d.%02[2]d+1x%[4]d stale`, name, hosts, rng.IntN(90), 1+rng.IntN(15))
		story = append(story, fmt.Sprint("from minute ", from, ": ", text))
		return querytest.Series(t, epoch+from*archiveMinute+1+rng.Int64N(archiveMinute), 40*time.Second, text)
	}
	var markers []int64
	push := func(series []promql.Series) {
		d.Push(series...)
		all.Push(series...)
		markers = append(markers, series[0].Floats[len(series[0].Floats)-1].T)
	}
	for range 5 {
		push(newHost())
	}
	d.archiveAll()

	mayName, deleted := false, false
	for range 8 {
		switch op := rng.IntN(10); {
		case op < 3:
			selector := []string{`parcels`, fmt.Sprintf(`{instance="h%d"}`, 1+rng.IntN(hosts)), fmt.Sprintf(`parcels{depot="d%d"}`, rng.IntN(4))}[rng.IntN(3)]
			from := epoch + rng.Int64N(archived-10)*archiveMinute
			if rng.IntN(3) == 0 { // It may take only a stale marker.
				from = markers[rng.IntN(len(markers))] - 1
			}
			span := batch.Span{From: from, To: from + rng.Int64N(20*archiveMinute)}
			story = append(story, fmt.Sprint("delete ", selector, " after minute ", (span.From-epoch)/archiveMinute, " to ", (span.To-epoch)/archiveMinute))
			deleted = true
			if rng.IntN(4) > 0 {
				d.delete(selector, span)
			} else { // It comes during an import, whose samples follow before the archive has looked.
				series := newHost()
				d.redoAll()
				must(0, d.nameGaps(t.Context(), d.gapsOf(series), d.submit))
				erase := func() error { d.Rig.Delete(selector, span); push(series); return nil }
				must(0, d.noteDeletion(t.Context(), [][]*labels.Matcher{must(engine.ParseSelector(selector))}, span, erase, d.submit))
				mayName = true
			}
		case op < 4 && oldest < 30:
			d.redoAll()
			oldest += 1 + rng.Int64N(10)
			for _, each := range []*desk{d, all} {
				each.Jump(epoch + (180+oldest)*archiveMinute)
			}
			d.archiveAll()
			d.expireBefore(epoch + (oldest-1)*archiveMinute)
			story = append(story, fmt.Sprint("expire before minute ", oldest))
			did["expired"]++
		default:
			series := newHost()
			switch gaps, choice := d.gapsOf(series), rng.IntN(3); {
			case gaps == nil:
				did[map[bool]string{false: "followed", true: "followed a deletion"}[deleted]]++
			case choice == 0:
				story[len(story)-1] += " is refused"
				did["refused"]++
				continue
			case choice == 1 && !strings.Contains(expr, "over_time(inner"): // It was pushed, after --max-late had been raised.
				story[len(story)-1] += " is not announced"
				did["unannounced"]++
				mayName = true
			default:
				must(0, d.nameGaps(t.Context(), gaps, d.submit))
				did["allowed"]++
				mayName = true
			}
			push(series)
		}
		if rng.IntN(2) == 0 {
			d.redoAll()
		}
	}
	d.redoAll()
	d.expireBefore(epoch + 80*archiveMinute)

	for minute := range int64(archived) {
		at := minutes(minute, minute, 0)
		got, want := must(d.Ask(`r`, at, listingAll)), querytest.Flatten(must(all.Ask(`r`, at, listingAll)).Value)
		if namesMissedHistory(got) && mayName {
			did["named"]++
		} else if namesMissedHistory(got) || querytest.Flatten(got.Value).Differences(want, 0) != nil || got.Certificate.Verifiable == nil {
			t.Fatalf("seed %d: %s at minute %d is\n%v\nwith the warnings %q, want\n%v\n%s", seed, expr, minute, got.Value, got.Warnings, want, strings.Join(story, "\n"))
		}
	}
}

func TestADeletionOfAStaleMarkerAlone(t *testing.T) {
	for _, expr := range []string{`sum(parcels)`, `sum(parcels) > 40`, `sum by (depot) (parcels) > 40`} {
		d := newArchiveDesk(t)
		d.loadRetained("rules", "r", expr, "400d")
		d.Push(querytest.Series(t, epoch, time.Minute, `parcels{instance="n",depot="d"} 5x6 stale`)...)
		d.archiveAll()
		d.delete(`parcels`, batch.Span{From: epoch + 6*archiveMinute, To: epoch + 7*archiveMinute})
		gaps := d.gapsOf(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `parcels{instance="w",depot="other"} 42x5 stale`))
		if isApart := strings.Contains(expr, "depot"); isApart != (gaps == nil) {
			t.Errorf("%s: an import of another depot has the gaps %v", expr, gaps)
		}
		d.importAndRedo(`parcels{instance="w",depot="d"}`)
		d.wantValues(`r`, epoch+8*archiveMinute, "archive")
		d.wantMissedHistory(8, true)
	}
}

// No count can show these samples, and no point that can be evaluated again does.
func TestAStepIsNamedJustIfUnannouncedSamplesHaveComeForIt(t *testing.T) {
	t.Parallel()
	expire := func(d *desk) {
		d.Jump(epoch + 184*archiveMinute)
		d.archiveAll()
		d.expireBefore(epoch + 4*archiveMinute)
	}
	for name, fix := range map[string]func(*desk){
		"expiring":     expire,
		"of no origin": func(d *desk) { d.asInFormat7("r", func(_ *pinning, b *pinned.Block) { b.Origin = pinned.Origin{} }) },
		"of format 5": func(d *desk) {
			d.ledger.Archives = pinned.Archives{"r": {Retention: 30 * 24 * 60 * archiveMinute, Interval: archiveMinute, Blocks: d.pinningOf("r").term().Blocks}}
			d.ledger.Terms = nil
			d.loadRetained("rules", "r", `max_over_time(peak[10m]) * 1`, "400d")
			d.Advance(30 * time.Minute)
			d.archiveAll()
		},
		"about to expire": nil,
	} {
		for _, c := range []struct {
			sent           string
			restart, named bool
		}{{`peak{instance="n"} 1x1`, false, true}, {`peak{instance="n"} stale`, false, true}, {`peak{instance="n"} 1x1`, true, true}, {`other{instance="n"} 1x1`, false, false}} {
			t.Run(fmt.Sprint(name, c), func(t *testing.T) {
				d := newDesk(t, epoch+90*archiveMinute)
				d.cfg.Late, d.cfg.Retention, d.cfg.Horizon = 10*time.Minute, keeping(3*time.Hour), func() int64 { return 0 }
				d.loadRetained("rules", "r", `max_over_time(peak[10m])`, "400d")
				d.Push(querytest.Series(t, epoch+9*archiveMinute, time.Minute, `peak{instance="n"} 5x20 stale`)...)
				d.archiveAll()
				if fix != nil {
					fix(d)
				}
				d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, c.sent)...)
				if c.restart {
					d.Restart()
				}
				if fix == nil {
					must(0, d.pinningOf("r").reportRevisions(t.Context()))
					d.Jump(epoch + 184*archiveMinute)
				}
				d.redoAll()
				d.wantMissedHistory(7, c.named)
				d.wantMissedHistory(3, false)
				if !c.restart {
					d.wantMissedHistory(25, false)
				}
			})
		}
	}
}

func TestAnImportAfterTheRetentionWasRaisedIsRefusedOrNamedInAClosedTerm(t *testing.T) {
	d := newDesk(t, epoch+90*archiveMinute)
	d.cfg.Late, d.cfg.Retention, d.cfg.Horizon = 10*time.Minute, keeping(3*time.Hour), func() int64 { return 0 }
	d.loadRetained("rules", "r", `sum(parcels)`, "400d")
	d.Push(querytest.Series(t, epoch, time.Minute, `parcels{instance="n"} 5x20 stale`)...)
	d.archiveAll()
	p := d.pinningOf("r")
	d.loadRetained("rules", "r", `sum(boxes)`, "400d")
	d.Jump(epoch + 300*archiveMinute)
	d.cfg.Horizon = func() int64 { return epoch + 120*archiveMinute }
	p.rule = d.KnownRecordings().Book().Terms[p.rule.Term]
	must(0, p.close(t.Context()))
	p.rule = d.KnownRecordings().Book().Terms[p.rule.Term]

	d.cfg.Retention = keeping(24 * time.Hour)
	must(0, p.watchClosed(t.Context()))
	d.wantMissedHistory(8, false)
	for metric, want := range map[string]int{"parcels": 1, "other": 0} {
		if gaps := d.gapsOf(querytest.Series(t, epoch+5*archiveMinute, time.Minute, metric+`{instance="w"} 42x5 stale`)); len(gaps) != want {
			t.Errorf("%s has the gaps %v", metric, gaps)
		}
	}
	d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `parcels{instance="w"} 42x5 stale`)...)
	must(0, p.watchClosed(t.Context()))
	d.wantMissedHistory(8, true)
	d.wantMissedHistory(3, false)
}

func TestAnArchiveHasEachSentSampleAtItsOwnTime(t *testing.T) {
	t.Parallel()
	exprs := []string{`r{depot="edge"}`, `timestamp(r{depot="edge"})`, `count_over_time(r{depot="edge"}[7m])`, `sum_over_time(r{depot="edge"}[20s])`,
		`sum(rate(r{depot="edge"}[4m]))`, `histogram_count(r{depot="edge"})`}
	for seed := range uint64(4) {
		rng, d := rand.New(rand.NewPCG(seed, 0)), newArchiveDesk(t)
		rule := func() string { return retainedRule([]string{"15s", "1m", "7m"}[rng.IntN(3)], "sum by (depot) (load)") }
		send := func(host int) {
			values := []string{`1+1x9 stale _ 5+2x7 stale`, `1+1x20 stale`, `{{schema:0 count:3 sum:4 buckets:[1 2]}}x9 stale`}[rng.IntN(3)]
			every := time.Duration(1+rng.IntN(100)) * time.Second
			d.Push(querytest.Series(t, epoch+rng.Int64N(5*archiveMinute), every, fmt.Sprintf(`r{depot="edge",instance="e%d"} %s`, host, values))...)
		}
		var want map[string]querytest.Numbers
		answers := func() map[string]querytest.Numbers {
			all := map[string]querytest.Numbers{}
			for _, expr := range exprs {
				all[expr] = querytest.Flatten(must(d.Ask(expr, minutes(0, 35, 7*time.Second), listingAll)).Value)
			}
			return all
		}
		check := func(when string) {
			for expr, got := range answers() {
				if places := got.Differences(want[expr], 0); places != nil {
					t.Fatalf("seed %d: %s, %s gives %s", seed, when, expr, got.Describe(want[expr], places[0]))
				}
			}
		}
		d.load("rules", rule())
		send(0)
		send(1)
		d.Jump(epoch + 110*archiveMinute) // All their steps are then due, at any interval.
		d.Advance(time.Minute)
		want = answers()
		d.archiveAll()
		check("beside the raw samples")
		send(2)
		want = answers()
		d.redoAll()
		d.delete(`r{instance="e0"}`, batch.Span{To: batch.Forever})
		d.expireBefore(epoch + 50*archiveMinute)
		check("without the raw samples")
	}
}

// Six hosts each have a load of 10, and two lose six minutes. One rule keeps the lowest total, and one the last.
func TestACycleThatHasReadAGapStaysNamedAndPagesNobodyUntilItsReadingsAgree(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.Limits.Keep = 100 * time.Hour
	d.cfg.Late, d.cfg.Retention, d.cfg.Horizon = 10*time.Minute, keeping(d.Limits.Keep), func() int64 { return 0 }
	run := func(span time.Duration, hosts int, load float64) {
		for range span / time.Minute {
			d.Jump(d.Now() + archiveMinute)
			for h := range hosts {
				d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf("up{instance='h%d'} 1\nload{instance='h%[1]d'} %v", h, load))...)
			}
		}
		d.catchUp()
	}
	run(10*time.Minute, 6, 10)
	d.load("rules", `groups: [{name: g, interval: 4m, rules: [{record: total, expr: 'sum(last_over_time(load[90s]))'},
		{record: lowest, expr: total < lowest or lowest or total}, {record: last, expr: total or last}, {record: half, expr: lowest / 2},
		{alert: Low, expr: lowest < 50}, {alert: HalfLow, expr: half < 25}]}]`)
	run(10*time.Minute, 6, 10)
	run(6*time.Minute, 4, 10)
	for range 5 { // The rosters name a gap for a day.
		run(5*time.Hour, 6, 10)
		d.archiveAll()
	}
	d.wantValues(`lowest`, d.Now(), "h4", 40)
	d.wantValues(`half`, d.Now(), "h5", 20)
	d.wantValues(`last`, d.Now(), "", 60)
	wantTold(t, d.told)

	run(time.Hour, 6, 5)
	wantTold(t, d.told, "firing Low ", "firing HalfLow ")
	for range 5 {
		run(5*time.Hour, 6, 5)
		d.archiveAll()
	}
	d.wantValues(`lowest`, d.Now(), "", 30)
}

// asInFormat7 writes the files of each term with a name again, after a change to each block.
func (d *desk) asInFormat7(name string, change func(*pinning, *pinned.Block)) {
	for _, p := range d.pinnings() {
		must(0, p.reportRevisions(d.t.Context()))
		for i := 0; p.rule.Name == name && i < len(p.term().Blocks); i++ {
			file := p.term().Blocks[i]
			blocks := must(pinned.Loader(d.ArchiveFile).Blocks(d.t.Context(), file.File))
			for j := range blocks {
				change(p, &blocks[j])
			}
			must(0, p.list(d.t.Context(), blocks, file))
		}
	}
}

func TestABlockOfAnOlderFormatFollowsAnImportOrIsFixed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		origin func(now pinned.Origin, samples int64) pinned.Origin
		want   []float64
	}{
		"whole": {func(now pinned.Origin, samples int64) pinned.Origin {
			return pinned.Origin{Rule: now.Rule, Inputs: []int64{samples}}
		}, []float64{47}},
		"after a deletion": {func(now pinned.Origin, samples int64) pinned.Origin {
			return pinned.Origin{Rule: now.Rule, Inputs: []int64{samples}, Kept: []struct{ Series uint64 }{{1}}}
		}, []float64{5}},
		"of no known origin": {func(pinned.Origin, int64) pinned.Origin { return pinned.Origin{} }, []float64{5}},
	} {
		d := newArchiveDesk(t)
		d.loadRetained("rules", "r", `sum by (depot) (parcels)`, "400d")
		d.Push(querytest.Series(t, epoch, time.Minute, `parcels{instance="n",depot="d"} 5x10 stale`)...)
		d.archiveAll()
		d.asInFormat7("r", func(p *pinning, b *pinned.Block) {
			var samples int64
			for _, n := range b.Origin.Samples {
				samples += n
			}
			if !p.rule.Sent {
				b.Origin = c.origin(b.Origin, samples)
			}
		})
		series := querytest.Series(t, epoch+5*archiveMinute, time.Minute, `parcels{instance="w",depot="d"} 42x5 stale`)
		gaps := d.gapsOf(series)
		if isFixed := c.want[0] == 5; isFixed != (gaps != nil) {
			t.Errorf("%s: the gaps are %v", name, gaps)
		}
		must(0, d.nameGaps(t.Context(), gaps, d.submit))
		d.Push(series...)
		d.redoAll()
		d.wantValues(`r`, epoch+8*archiveMinute, "archive", c.want...)
		d.wantMissedHistory(8, gaps != nil)
		d.wantMissedHistory(30, false)
	}
}

func TestSentSeriesThatFormat7ArchivedAtItsStepsAreStillRead(t *testing.T) {
	t.Parallel()
	d := newArchiveDesk(t)
	d.Push(querytest.Series(t, epoch+1000, 3*time.Minute, `r{depot="slow",instance="slow"} 1x5`)...)
	d.archiveAll()
	d.asInFormat7("r", func(p *pinning, b *pinned.Block) {
		if p.rule.Sent {
			c := must(pinned.Decode(b.Data))
			steps := must(d.Ask(p.rule.Expr, engine.Grid{Start: b.From, End: b.To, Step: b.Step}, listingAll))
			c.Series, c.Sent = engine.ToMatrix(steps.Value), nil
			b.Data = c.Encode()
		}
	})
	const expr, at = `count_over_time(r{depot="slow"}[6m])`, epoch + 10*archiveMinute
	d.wantValues(expr, at, "archive", 2)
	d.expireBefore(epoch + 30*archiveMinute)
	d.wantValues(expr, at, "archive", 6)
}

func TestAnImportIsRefusedOrNamedInAnArchiveOfFormat5(t *testing.T) {
	t.Parallel()
	d := newArchiveDesk(t)
	d.archiveAll()
	d.ledger.Archives = pinned.Archives{"r": {Retention: 30 * 24 * 60 * archiveMinute, Interval: archiveMinute, Blocks: d.pinningOf("r").term().Blocks}}
	d.ledger.Terms = nil
	d.load("rules", retainedRule("1m", "sum by (depot) (load * 1)"))
	if gaps := d.gapsOf(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `other{instance="w"} 42x5 stale`)); gaps != nil {
		t.Errorf("another metric has the gaps %v", gaps)
	}
	must(0, d.nameGaps(t.Context(), d.gapsOf(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `load{instance="w"} 42x5 stale`)), d.submit))
	d.wantMissedHistory(8, true)
	d.wantMissedHistory(30, false)
}
