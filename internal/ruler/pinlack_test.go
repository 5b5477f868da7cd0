package ruler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/roster/moved"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/history"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

func TestALackOfMemoryOrOfABucketIsNeverArchived(t *testing.T) {
	for _, lack := range []error{meter.Exceeded("the query would take more memory"), errors.New("connection refused"), context.DeadlineExceeded} {
		const day = 24 * 60 * archiveMinute
		d := newDesk(t, epoch+170*archiveMinute)
		d.cfg.Late, d.cfg.Retention, d.cfg.Horizon = 10*time.Minute, keeping(50*time.Hour), func() int64 { return 0 }
		d.Limits.Keep = 50 * time.Hour
		d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="h"} 1x169 stale`)...)
		d.Jump(epoch + 2*day)
		d.Advance(time.Minute)
		d.MoveDays(epoch + day)
		d.load("rules", `groups: [{name: g, interval: 1h, labels: {vouch_retention: 30d}, rules: [{record: r, expr: 'sum(x)'}]}]`)

		var left atomic.Int64
		fail := func(context.Context) error {
			if left.Add(-1) < 0 {
				return lack
			}
			return nil
		}
		d.BeforeRead.Store(&fail)
		p := d.pinningOf("r")
		var err error
		for reads := range int64(40) { // Each attempt gets one read further.
			left.Store(reads)
			if g := must(p.due()); g.Len() > 0 {
				err = cmp.Or(p.add(t.Context(), g), err)
			}
		}
		d.BeforeRead.Store(nil)
		d.archiveAll()
		a, unanswered := d.Ask(`r`, minutes(0, 120, time.Hour))
		if err == nil || unanswered != nil || engine.ToMatrix(a.Value).TotalSamples() != 3 || a.Certificate.Verifiable == nil || strings.Contains(fmt.Sprint(a.Warnings), "fails") {
			t.Errorf("after %q, archiving has said %v, and the archive has %v: %v", lack, err, a.Value, unanswered)
		}
	}
}

// withGivenUpDay has three hours of x on the first day, whose object is away.
func withGivenUpDay(t *testing.T) (_ *desk, putBack func()) {
	const day = 24 * 60 * archiveMinute
	d := newDesk(t, epoch+170*archiveMinute)
	d.cfg.Late, d.cfg.Retention, d.cfg.Horizon = 10*time.Minute, keeping(100*time.Hour), func() int64 { return 0 }
	d.Limits.Keep = 100 * time.Hour
	d.Push(querytest.Series(t, epoch, time.Minute, "x{instance='h'} 1x169 stale\nother{instance='h'} 1x169 stale")...)
	d.Jump(epoch + 2*day)
	d.Advance(time.Minute)
	d.MoveDays(epoch + day)
	shard := slices.Index(d.Shards, d.ShardOf("h"))
	away := d.Shards[shard].Moving().Days.On(moved.DateOf(epoch))
	path := filepath.Join(d.Bucket.Location(), away.Name)
	must(0, os.Rename(path, path+".away"))
	d.Bucket = history.New(history.Config{Location: d.Bucket.Location()}) // It has nothing cached.
	d.Step(shard, moved.Step{Kind: moved.Salvage, Date: away.Date, Name: away.Name, Damage: moved.InDepartures})
	return d, func() { must(0, os.Rename(path+".away", path)) }
}

func TestAnArchiveFollowsAGivenUpDayThatIsPutBack(t *testing.T) {
	for _, movesAgain := range []bool{false, true} {
		d, putBack := withGivenUpDay(t)
		d.load("rules", `groups: [{name: g, interval: 1h, labels: {vouch_retention: 30d}, rules: [{record: r, expr: 'sum(x)'}]}]`)
		must(d.Ask(`r`, minutes(0, 120, time.Hour), listingAll)) // The steps are now cached.
		d.archiveAll()
		p := d.pinningOf("r")
		expect := func(points int) {
			t.Helper()
			for range 20 {
				d.Advance(10 * time.Second)
				d.recountAt = 0 // It goes by how long a count really takes.
				p.advance(t.Context())
			}
			a := must(d.Ask(`r`, minutes(0, 120, time.Hour), listingAll))
			if engine.ToMatrix(a.Value).TotalSamples() != points || p.term().Revised != 0 || namesMissedHistory(a) {
				t.Errorf("movesAgain=%t: the archive has %v, for %d points, and warns %q", movesAgain, a.Value, points, a.Warnings)
			}
		}
		expect(0)
		putBack()
		if movesAgain {
			d.delete("other", batch.Span{From: batch.Never, To: batch.Forever})
			d.MoveDays(moved.DateOf(epoch).End())
		}
		expect(3)
	}
}

func TestCachedStepsFollowAGivenUpDayThatIsPutBack(t *testing.T) {
	d, putBack := withGivenUpDay(t)
	d.load("rules", `groups: [{name: g, interval: 1h, rules: [{record: r, expr: 'sum(x)'}]}]`)
	points := func(options ...querytest.Option) int {
		a := must(d.Ask(`r`, minutes(0, 120, time.Hour), append(options, listingAll)...))
		if len(a.Warnings) == 0 {
			t.Error("the answer does not warn")
		}
		return engine.ToMatrix(a.Value).TotalSamples()
	}
	points()
	putBack()
	d.Advance(10 * time.Second)
	cached := points()
	if exact := points(querytest.From(certificate.Exact)); exact != 3 {
		t.Fatalf("the exact path has %d points", exact)
	}
	testkit.KnownIssue(t, "cached-steps-lack-a-day-that-is-back", testkit.SymptomIf(cached != 3, "the rule has %d points of 3", cached))
}

func TestWhatWasTooLargeForAClientIsNotArchived(t *testing.T) {
	d := newDesk(t, epoch+170*archiveMinute)
	d.cfg.Late, d.cfg.Retention, d.cfg.Horizon = 10*time.Minute, keeping(50*time.Hour), func() int64 { return 0 }
	d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="h"} 1x169 stale`)...)
	d.Jump(epoch + 30*60*archiveMinute)
	d.Advance(time.Minute)
	d.load("rules", `groups: [{name: g, interval: 1h, labels: {vouch_retention: 30d}, rules: [
		{record: large, expr: 'max(max_over_time(x[2h:1ms]))'}, {record: reader, expr: large}]}]`)
	for _, name := range []string{"large", "reader"} {
		if _, err := d.Ask(name, minutes(0, 29*60, time.Hour)); !strings.Contains(fmt.Sprint(err), "the recording rule "+name+" fails") {
			t.Errorf("%s gives %v", name, err)
		}
		p := d.pinningOf(name)
		var err error
		for g := must(p.due()); g.Len() > 0 && err == nil; g = must(p.due()) {
			err = p.add(t.Context(), g)
		}
		if !strings.Contains(fmt.Sprint(err), "too large") {
			t.Errorf("archiving %s has said %v", name, err)
		}
	}
}

func TestARuleThatIsTooLargeStopsNoQueryThatMerelyTakesItIn(t *testing.T) {
	d := newDesk(t, epoch+10*archiveMinute)
	d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="h",job="j"} 1x10`)...)
	d.load("rules", `groups: [{name: g, interval: 1m, rules: [{record: large, expr: 'max by (job) (max_over_time(x[90d:1s]))'}, {record: reader, expr: large}]}]`)
	for range 2 { // The second finds the failures remembered.
		a, err := d.Ask(`{job="j"}`, minutes(1, 5, time.Minute), querytest.MinCoverage(0))
		if err != nil {
			t.Fatal(err)
		} else if said := fmt.Sprint(a.Warnings); engine.ToMatrix(a.Value).TotalSamples() != 5 || !strings.Contains(said, "a subquery has") {
			t.Errorf("it gives %v, and warns %s", a.Value, said)
		}
	}
}
