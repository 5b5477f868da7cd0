package coverage_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

const (
	epoch = querytest.Epoch
	step  = 15 * time.Second
)

// A fleet has these depots, whose hosts each have x = 1 and up = 1:
//
//	big    20 hosts, of which 2 fall silent at epoch: a coverage of 0.9
//	pair    2 hosts, of which 1 does
//	thin    4 hosts, of which 2 do
//	dark    1 host, which does
//	well    2 hosts, which also have y = 5
type fleet struct {
	*querytest.Rig
	t      *testing.T
	depots map[string]string // by host
	silent map[string]bool
}

func newFleet(t *testing.T) *fleet {
	f := &fleet{querytest.New(t, 2, epoch-2*step.Milliseconds()), t, map[string]string{}, map[string]bool{}}
	for depot, hosts := range map[string]int{"big": 20, "pair": 2, "thin": 4, "dark": 1, "well": 2} {
		for i := range hosts {
			f.depots[fmt.Sprint(depot, i)] = depot
		}
	}
	f.run(2 * step)
	for _, host := range []string{"big0", "big1", "pair0", "thin0", "thin1", "dark0"} {
		f.silent[host] = true
	}
	f.run(time.Minute)
	return f
}

func (f *fleet) series(host string, at int64) []promql.Series {
	text := fmt.Sprintf("x{instance=%q,depot=%q} 1\nup{instance=%[1]q,depot=%[2]q} 1\n", host, f.depots[host])
	if f.depots[host] == "well" {
		text += fmt.Sprintf(`y{instance=%q,depot="well"} 5`, host)
	}
	return querytest.Series(f.t, at, step, text)
}

func (f *fleet) run(d time.Duration) {
	for ; d > 0; d -= step {
		f.Advance(step)
		for host := range f.depots {
			if !f.silent[host] {
				f.Push(f.series(host, f.Now())...)
			}
		}
	}
}

// ask wants one answer from both sources, and returns it as text: values, then what is withheld.
func (f *fleet) ask(expr string, g engine.Grid, options ...querytest.Option) (string, *query.Answer) {
	f.t.Helper()
	f.Declare(plan.Query{Expr: expr, Step: step, Range: 30 * time.Minute})
	a, err := f.Ask(expr, g, append(options, querytest.From(certificate.Summary))...)
	exact, exactErr := f.Ask(expr, g, append(options, querytest.From(certificate.Exact))...)
	text := describe(a, err)
	if other := describe(exact, exactErr); other != text || !slices.Equal(a.Certificate.Producers.Absent, exact.Certificate.Producers.Absent) {
		f.t.Errorf("%s is %s from summaries, and %s from exact data", expr, text, other)
	}
	return text, a
}

func describe(a *query.Answer, err error) string {
	if refused, ok := errors.AsType[*refusal.Error](err); ok {
		return "refused: " + string(refused.Reason)
	} else if err != nil {
		return err.Error()
	}
	var words []string
	for _, s := range engine.ToMatrix(a.Value) {
		for _, p := range s.Floats {
			words = append(words, fmt.Sprint(name(s.Metric.Map()), "=", p.F))
		}
	}
	slices.Sort(words)
	for _, w := range a.Certificate.Withheld {
		words = append(words, "-"+name(w.Labels))
	}
	return strings.Join(words, " ")
}

// name is the host, else the other labels' values, else "all".
func name(l map[string]string) string {
	delete(l, "__name__")
	if host := l["instance"]; host != "" {
		return host
	} else if len(l) == 0 {
		return "all"
	}
	return strings.Join(slices.Sorted(maps.Values(l)), ",")
}

func (f *fleet) want(expr string, coverage float64, want string) {
	f.t.Helper()
	if got, _ := f.ask(expr, querytest.At(f.Now()), querytest.MinCoverage(coverage)); got != want {
		f.t.Errorf("%s with min_coverage %g:\n got %s\nwant %s", expr, coverage, got, want)
	}
}

// The silent hosts' last samples are within the lookback, so they still count.
func TestGroupsAreWithheldUnderMinCoverage(t *testing.T) {
	f := newFleet(t)
	f.want(`sum by (depot) (x)`, 0.9, "big=20 pair=2 well=2 -dark -thin")
	f.want(`sum by (depot) (x)`, 0.95, "pair=2 well=2 -big -dark -thin") // A group may lack one,
	f.want(`sum by (depot) (x)`, 1, "well=2 -big -dark -pair -thin")     // unless it is to be strict.
	f.want(`sum by (depot) (x)`, 0.01, "big=20 pair=2 thin=4 well=2 -dark")
	f.want(`sum by (depot) (x)`, 0, "big=20 dark=1 pair=2 thin=4 well=2")
	f.want(`sum without (instance) (x)`, 0.9, "big=20 pair=2 well=2 -dark -thin")
	f.want(`sum(x)`, 0.79, "all=29") // 23 of 29
	f.want(`sum(y)`, 1, "all=10")
}

func TestAnAnswerWithNothingLeftIsARefusal(t *testing.T) {
	f := newFleet(t)
	f.want(`sum(x)`, 0.8, "refused: incomplete")
	f.want(`x{instance="dark0"}`, 0.9, "refused: incomplete")
	f.want(`scalar(sum(x))`, 0.9, "refused: incomplete")
	f.want(`sum by (depot) (x) > 100`, 0.79, "-dark -thin") // Some groups were there, and none passed.
	f.want(`sum by (depot) (x) > 100`, 0.8, "refused: incomplete")
	f.want(`sum(nothing)`, 0.9, "")
}

func TestCoverageIsJudgedOnTheOutermostMerge(t *testing.T) {
	f := newFleet(t)
	f.want(`avg(sum by (instance) (x{depot="pair"}))`, 0.9, "all=1")
	f.want(`max(sum by (depot) (x{depot=~"big|dark|well"}))`, 0.85, "all=20")
	f.want(`sum by (instance) (x{depot="pair"})`, 0.9, "pair1=1 -pair0")
	f.want(`x{depot="pair"}`, 0.9, "pair1=1 -pair0")
	f.want(`count_over_time(x{depot="pair"}[30s])`, 0.9, "pair1=2 -pair0")
	f.want(`topk(5, x{depot="pair"})`, 0.9, "pair1=1 -pair0")
	f.want(`bottomk(9, sum by (depot) (x))`, 0.9, "big=20 pair=2 well=2 -dark -thin")
	f.want(`sum by (site) (label_replace(x, "site", "s-$1", "depot", "(.*)"))`, 0.9, "s-big=20 s-pair=2 s-well=2 -s-dark -s-thin")
}

func TestWhatIsComputedFromAWithheldGroupIsWithheld(t *testing.T) {
	f := newFleet(t)
	f.want(`sum by (depot) (x) / count by (depot) (up)`, 0.9, "big=1 pair=1 well=1 -dark -thin")
	f.want(`sum(y) / sum(x{depot="thin"})`, 0.9, "refused: incomplete") // Each operand on its own.
	f.want(`sum(x{depot="thin"}) or vector(0)`, 0.9, "refused: incomplete")
	f.want(`sum(x{depot="dark"} > 5) or on () vector(0)`, 0.9, "refused: incomplete")
	f.want(`sum by (depot) (x) or on () vector(0)`, 0.9, "big=20 pair=2 well=2 -dark -thin")
	f.want(`sum by (depot) (x > 5) or 0 * count by (depot) (up)`, 0.9, "big=0 pair=0 well=0 -dark -thin")
	f.want(`count by (depot) (up) unless sum by (depot) (x > 5)`, 0.9, "big=20 pair=2 well=2 -dark -thin")
	f.want(`y * scalar(sum(x{depot="thin"}))`, 0.9, "refused: incomplete")
	f.want(`max_over_time(sum by (depot) (x)[5m:15s])`, 0.9, "big=20 pair=2 well=2 -dark -thin")
	f.want(`label_replace(sum by (depot) (x), "depot", "<$1>", "depot", "(.*)")`, 0.9, "<big>=20 <pair>=2 <well>=2 -<dark> -<thin>")
}

func TestAGroupIsJudgedOverAllTheProducersThatFeedIt(t *testing.T) {
	const hosts = `x{depot=~"pair|well"}`
	f := newFleet(t)
	f.want(`sum by (depot) (`+hosts+` / scalar(sum(`+hosts+`)))`, 1, "refused: incomplete")
	f.want(`sum by (depot) (`+hosts+` / scalar(sum(`+hosts+`)))`, 0.9, "pair=0.5 well=0.5")
	// A join within each producer spreads nothing, even where one side lacks the group's label.
	f.want(`sum by (depot) (sum by (instance) (`+hosts+`) * on (instance) group_left (depot) `+hosts+`)`, 1, "well=2 -pair")
	f.want(`sum by (depot) (`+hosts+` and on (instance) `+hosts+`)`, 1, "well=2 -pair")
}

func TestQuestionsAboutPresenceAreNeverWithheld(t *testing.T) {
	f := newFleet(t)
	f.want(`absent_over_time(x{depot="dark"}[30s])`, 1, "dark=1")
	f.want(`absent(x{depot="dark"} > 5)`, 1, "all=1")
	f.want(`count(present_over_time(x{depot="thin"}[30s]))`, 1, "all=2")
	f.want(`sum by (depot) (up)`, 1, "big=20 dark=1 pair=2 thin=4 well=2")
	f.want(`up{depot="dark"}`, 1, "dark0=1")
	f.want(`sum({__name__=~"up"})`, 1, "all=29")
}

func TestOnlyTheStepsAfterAHostsLastAreWithheld(t *testing.T) {
	f := newFleet(t)
	g := engine.Grid{Start: epoch - step.Milliseconds(), End: f.Now(), Step: step.Milliseconds()}
	got, a := f.ask(`sum(x{depot="thin"})`, g)
	if w := a.Certificate.Withheld; got != "all=4 all=4 -all" || w[0].From != certificate.Seconds(epoch)+15 || w[0].To != certificate.Seconds(f.Now()) || w[0].Coverage != 0.5 {
		t.Errorf("got %s, with %+v", got, w)
	}
	f.want(`sum(x{depot="thin"} offset 1m)`, 0.9, "all=4")
	if warning := a.Warnings[len(a.Warnings)-1]; !strings.Contains(warning, "thin0, thin1") || !strings.Contains(warning, "1 group is withheld") {
		t.Errorf("the last warning is %q", warning)
	}
}

func (f *fleet) wantAbsent(expr string, required int, want ...certificate.Absent) {
	f.t.Helper()
	_, a := f.ask(expr, querytest.At(f.Now()))
	if p := a.Certificate.Producers; p.Required != required || p.AbsentCount != len(want) || !slices.Equal(p.Absent, want) {
		f.t.Errorf("%s: %+v, want %d required and %+v", expr, p, required, want)
	}
}

func since(state string, hosts ...string) (all []certificate.Absent) {
	for _, host := range hosts {
		all = append(all, certificate.Absent{ID: host, Through: certificate.Seconds(epoch), State: state})
	}
	return all
}

func TestASilentHostIsAbsentThenDownThenRetired(t *testing.T) {
	const thin = `sum(x{depot="thin"})`
	f := newFleet(t)
	f.wantAbsent(thin, 2, since("absent", "thin0", "thin1")...)
	f.wantAbsent(`sum(y)`, 2)

	f.run(14 * time.Minute)
	f.want(thin, 0.9, "refused: incomplete")
	f.run(step)
	f.want(thin, 1, "all=2")
	f.wantAbsent(thin, 2, since("down", "thin0", "thin1")...)

	f.Limits.Retire = 16 * time.Minute
	f.run(time.Minute)
	f.wantAbsent(thin, 2)
}

func TestWaysOffTheRoster(t *testing.T) {
	f := newFleet(t)
	f.Retire("thin0")
	f.run(step) // The steps that it missed go on naming it.
	f.wantAbsent(`sum(x{depot="thin"})`, 2, since("absent", "thin1")...)

	markers := f.series("thin1", f.Now())
	for _, s := range markers {
		s.Floats[0].F = math.Float64frombits(value.StaleNaN)
	}
	f.Push(markers...)
	f.wantAbsent(`sum(x{depot="thin"})`, 2)
	f.want(`sum(x{depot="thin"})`, 1, "all=2")

	f.Collect(querytest.Series(t, f.Now(), step, `z{instance="own"} 1`)...)
	f.run(time.Minute)
	f.want(`z`, 0.9, "refused: incomplete")
	f.Send(&batch.Batch{Producer: "own", Kind: batch.Retire, Epoch: 1})
	f.want(`z`, 1, "own=1")
}

func TestAHostIsRequiredAgainOnceItHasCaughtUp(t *testing.T) {
	const expr = `sum(count_over_time(x{depot="dark"}[1m]))`
	f := newFleet(t)
	f.Push(f.series("dark0", epoch+step.Milliseconds())...)
	f.want(expr, 0.9, "refused: incomplete")
	f.want(expr, 0, "all=1")
	for at := epoch + 2*step.Milliseconds(); at <= f.Now(); at += step.Milliseconds() {
		f.Push(f.series("dark0", at)...)
	}
	f.want(expr, 1, "all=4")
	f.wantAbsent(expr, 1)
}

func TestAPusherIsOverdueOnlyBeyondItsUsualInterval(t *testing.T) {
	f := newFleet(t)
	f.Advance(step + 9*time.Second)
	f.wantAbsent(`sum(y)`, 2)
	f.Advance(2 * time.Second)
	if _, a := f.ask(`sum(y)`, querytest.At(f.Now())); a.Certificate.Producers.AbsentCount != 2 {
		t.Errorf("11 s after their turn: %+v", a.Certificate.Producers)
	}
}

func TestACutWithholdsWhatItDidWhenItWasTaken(t *testing.T) {
	const expr = `{depot="pair", __name__="x"}`
	f := newFleet(t)
	want, a := f.ask(expr, querytest.At(f.Now()))
	marker := f.series("pair0", epoch+1)[0]
	marker.Floats[0].F = math.Float64frombits(value.StaleNaN)
	f.Push(marker)
	got := describe(f.Ask(expr, querytest.At(f.Now()), func(r *query.Request) { r.Cut = a.Certificate.Cut }))
	if got != want || want != "pair1=1 -pair0" {
		t.Errorf("it was %s, and at its cut is %s", want, got)
	}
}

func TestABriefCertificateListsTwenty(t *testing.T) {
	f := newFleet(t)
	for host, depot := range f.depots {
		f.silent[host] = depot != "well"
	}
	f.run(time.Minute)
	for full, listed := range map[bool]int{false: 20, true: 27} {
		_, a := f.ask(`x`, querytest.At(f.Now()), func(r *query.Request) { r.Full = full })
		if c := a.Certificate; c.Producers.AbsentCount != 27 || c.WithheldCount != 27 || len(c.Producers.Absent) != listed || len(c.Withheld) != listed {
			t.Errorf("full=%t: %+v", full, c)
		}
	}
}
