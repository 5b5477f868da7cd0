package query_test

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/mirror/mirrortest"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/refusal"
)

func hostName(i int) string { return fmt.Sprintf("host-%d.example.com:9100", i) }

// hostList is what Grafana makes of a variable that has the hosts from one number up to another.
func hostList(from, to int) string {
	var values []string
	for i := from; i < to; i++ {
		values = append(values, regexp.QuoteMeta(hostName(i)))
	}
	return strconv.Quote("(" + strings.Join(values, "|") + ")")
}

// requests gives hosts two counters each, with a sample every 15 s from start.
func requests(t testing.TB, from, to int, start int64, samples int) []promql.Series {
	var text strings.Builder
	for i := from; i < to; i++ {
		for j, code := range []string{"200", "500"} {
			fmt.Fprintf(&text, "requests_total{instance=%q,depot=\"d%d\",code=%q} 0+%dx%d\n", hostName(i), i%5, code, 1+i*i%17+j, samples-1)
		}
	}
	return querytest.Series(t, start, 15*time.Second, text.String())
}

func wantEqualToExact(t *testing.T, r *querytest.Rig, expr string, g engine.Grid) {
	t.Helper()
	parsed, err := engine.Parse(expr) // With no help from the cache of lists.
	if err != nil {
		t.Fatal(err)
	}
	raw := storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		var all []storage.Querier
		for _, s := range r.Shards {
			q, err := s.Latest().Querier(from, to)
			if err != nil {
				return nil, err
			}
			all = append(all, q)
		}
		return storage.NewMergeQuerier(all, nil, storage.ChainedSeriesMerge), nil
	})
	value, _, err := engine.Eval(t.Context(), parsed, g, engine.Input{Raw: raw})
	want := querytest.Flatten(value)
	for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
		if got, _ := answerFrom(t, r, source, expr, g); err != nil || len(want) == 0 || !maps.Equal(got, want) {
			t.Errorf("%.100s from %s is %v, want %v (%v)", expr, source, got, want, err)
		}
	}
}

func TestAListThatLeavesNothingOutNeedsNoPlanOfItsOwn(t *testing.T) {
	t.Parallel()
	const format, now = `sum by (code) (rate(requests_total{instance=~%s}[1m]))`, querytest.Epoch
	r, g := querytest.New(t, 3, now), engine.Grid{Start: now - 120_000, End: now, Step: 15_000}
	r.Push(requests(t, 1, 50, now-300_000, 21)...)
	r.Push(requests(t, 0, 1, now-3600_000, 21)...)
	r.Declare(plan.Query{Expr: fmt.Sprintf(format, hostList(0, 1000)), Range: 2 * time.Hour})

	for _, hosts := range [][2]int{{0, 50}, {1, 50}, {1, 2000}} {
		wantEqualToExact(t, r, fmt.Sprintf(format, hostList(hosts[0], hosts[1])), g)
	}
	all := fmt.Sprintf(format, hostList(1, 50))
	wantRefused(t, r, refusal.Unplanned, fmt.Sprintf(format, hostList(2, 50)), g)
	wantRefused(t, r, refusal.Unplanned, all, engine.Grid{Start: now - 3600_000, End: now, Step: 15_000}) // Host 0 was there then.

	before, _ := r.Ask(all, g)
	r.Push(requests(t, 50, 51, now-60_000, 5)...)
	wantRefused(t, r, refusal.Unplanned, all, g)
	wantEqualToExact(t, r, fmt.Sprintf(format, hostList(1, 51)), g)
	wantEqualToExact(t, r, all, engine.Grid{Start: now - 120_000, End: now - 75_000, Step: 15_000})
	if _, err := r.Ask(all, g, func(r *query.Request) { r.Cut = before.Certificate.Cut }); err != nil {
		t.Error(err)
	}
}

func TestAListIsHeldAgainstSeriesThatTheRosterHasForgotten(t *testing.T) {
	t.Parallel()
	const format, then, day = `sum(requests_total{instance=~%s})`, querytest.Epoch, 24 * 3600_000
	r := querytest.New(t, 2, then)
	r.Push(requests(t, 0, 40, then, 1)...)
	r.Jump(then + day + 3600_000)
	r.Advance(20 * time.Second) // They are retired.
	r.Jump(then + 2*day)
	r.Advance(2 * time.Minute)
	if members, _ := r.Engine.Fleet(t.Context()); len(members) > 0 {
		t.Fatalf("the roster still has %d producers", len(members))
	}
	r.Declare(plan.Query{Expr: fmt.Sprintf(format, `".+"`), Step: time.Hour, Range: 72 * time.Hour})
	g := engine.Grid{Start: then, End: then + day, Step: 3600_000}
	for range 2 {
		wantEqualToExact(t, r, fmt.Sprintf(format, hostList(0, 40)), g)
		wantRefused(t, r, refusal.Unplanned, fmt.Sprintf(format, hostList(1, 40)), g)
	}
}

var listedPanels = []string{
	`sum by (code) (rate(requests_total{instance=~$list}[1m]))`,
	`avg without (instance) (requests_total{instance=~$list})`,
	`max by (instance) (requests_total{instance=~$list}) / scalar(count(requests_total))`,
	`sum(requests_total{code="500",instance=~$list} / ignoring (code) requests_total{code="200",instance=~$list})`,
	`requests_total{instance=~$list} > 30`,
	`count_values("n", requests_total{instance=~$list})`,
	`count(count by (depot) (requests_total{instance=~$list}))`,
	`max_over_time(min(requests_total{instance=~$list})[1m:15s])`,
	`absent(requests_total{instance=~$list,code="404"})`,
}

func TestOnePlanServesEveryChoiceOfValues(t *testing.T) {
	t.Parallel()
	const now = querytest.Epoch
	r, g := querytest.New(t, 3, now), engine.Grid{Start: now - 120_000, End: now, Step: 15_000}
	r.Push(requests(t, 0, 60, now-300_000, 21)...)
	for _, c := range []struct {
		planned string
		variant plan.Variant
		asked   []string
	}{
		{`".+"`, plan.Variant{Apart: "instance"}, []string{hostList(0, 60), hostList(0, 59), hostList(20, 2000)}},
		{hostList(3, 9), plan.Variant{Each: true}, []string{hostList(3, 9), hostList(4, 6), hostList(8, 9)}},
	} {
		for _, panel := range listedPanels {
			r.Declare(plan.Query{Expr: strings.ReplaceAll(panel, "$list", c.planned), Range: time.Hour, Variant: c.variant})
			for _, list := range c.asked {
				wantEqualToExact(t, r, strings.ReplaceAll(panel, "$list", list), g)
			}
		}
	}
}

func TestListsThatCannotBePickedOutOfSummariesAreNot(t *testing.T) {
	t.Parallel()
	const now = querytest.Epoch
	r := querytest.New(t, 2, now)
	r.Push(requests(t, 0, 60, now, 1)...)
	codes := strconv.Quote("(500" + strings.Repeat("|none", 40) + ")")
	for _, c := range []struct{ label, format, first, second string }{
		{"code", `sum(max by (instance) (requests_total{code=~%s})) + count(requests_total{code=~%s})`, codes, codes},
		{"instance", `sum(requests_total{instance=~%s}) / sum(requests_total{instance=~%s})`, hostList(0, 50), hostList(5, 60)},
		{"instance", `sum(requests_total{instance=~%s}) / sum(requests_total{instance=~%s})`, hostList(0, 50), `".+"`},
	} {
		general := fmt.Sprintf(c.format, `".+"`, `".+"`)
		r.Declare(plan.Query{Expr: general}, plan.Query{Expr: general, Variant: plan.Variant{Apart: c.label}})
		wantRefused(t, r, refusal.Unplanned, fmt.Sprintf(c.format, c.first, c.second), querytest.At(now))
	}
}

func BenchmarkListOf40000Hosts(b *testing.B) {
	const format, now = `sum by (code) (rate(requests_total{instance=~%s}[1m]))%s`, querytest.Epoch
	r, g := querytest.New(b, 8, now), engine.Grid{Start: now - 60_000, End: now, Step: 15_000}
	r.Push(requests(b, 0, 5000, now-120_000, 9)...)
	r.Declare(plan.Query{Expr: fmt.Sprintf(format, `".+"`, ""), Range: time.Hour})
	list := hostList(0, 40_000)
	listed, general := fmt.Sprintf(format, list, ""), fmt.Sprintf(format, `".+"`, "")
	run := func(name string, expr func(i int) string) {
		b.Run(name, func(b *testing.B) {
			for i := -1; i < 0 || b.Loop(); i++ {
				if _, err := r.Ask(expr(i), g, querytest.From(certificate.Summary), func(r *query.Request) { r.Encode = []byte{} }); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	run("no list", func(int) string { return general })
	run("refresh", func(int) string { return listed })
	run("new panel", func(i int) string { return fmt.Sprintf(format, list, fmt.Sprint(" + ", i)) })
	run("new list", func(i int) string { return fmt.Sprintf(format, hostList(0, 40_002+i), "") })
}

// A restarting mirror has its roster replaced by a snapshot after some reads.
type restartingMirror struct {
	shard.Reader
	reads    int
	snapshot *rosterview.View
}

func (m *restartingMirror) Roster() *rosterview.View {
	if m.reads--; m.reads < 0 {
		return m.snapshot
	}
	return m.Reader.Roster()
}

// A snapshot knows nothing of the positions before it, which is not to say that nobody was there.
func TestASnapshotInMidQueryHidesNoStrayFromAList(t *testing.T) {
	t.Parallel()
	const format = `sum(requests_total{instance=~%s})`
	r := querytest.New(t, 1, epoch)
	r.Push(requests(t, 0, 40, epoch-minute, 5)...)
	general := []plan.Query{{Expr: fmt.Sprintf(format, `".+"`), Range: time.Minute}}
	r.Declare(general...)
	owner := func() *shard.Shard { return r.Shards[0] }
	before, after := mirrortest.New(querytest.Label, owner), mirrortest.New(querytest.Label, owner)
	err := before.CatchUp(owner())
	r.Advance(time.Second)
	if err != nil || after.CatchUp(owner()) != nil {
		t.Fatal(err)
	}
	want, _ := answerFrom(t, r, certificate.Exact, fmt.Sprintf(format, hostList(1, 40)), querytest.At(epoch))
	p := plan.Build(1, general, querytest.Label, nil)
	for reads := range 6 {
		m := &restartingMirror{before, reads, after.Roster()}
		e := query.New(query.Config{
			ProducerLabel: querytest.Label, Shards: func(context.Context) ([]shard.Reader, error) { return []shard.Reader{m}, nil },
			Distant: mirrortest.Client(func(int) *shard.Shard { return owner() }).Read, Plan: func() *plan.Plan { return p },
			Saw: func(string, plan.Query, bool) {}, Budget: exact.NewBudget(exact.Config{}), Now: func() time.Time { return time.UnixMilli(r.Now()) },
		})
		a, err := e.Query(t.Context(), query.Request{Expr: fmt.Sprintf(format, hostList(1, 40)), Grid: querytest.At(epoch), Options: query.Defaults()})
		if got := querytest.Flatten(a.Value); err == nil && len(got.Differences(want, 0)) > 0 {
			t.Errorf("after %d reads, the answer is %v from %s, want %v", reads, got, a.Certificate.Source, want)
		}
	}
}
