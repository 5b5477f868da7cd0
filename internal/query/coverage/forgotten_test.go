package coverage_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif"
	"vouch/internal/ruler/whatif/whatiftest"
	"vouch/internal/wire/batch"
)

// A story is of hosts that start, move to another depot or team, are dark for a while and leave.
type story struct {
	*fleet
	hosts     []*life
	others    int  // in a depot of their own, to whom nothing happens
	sameAgain bool // a host that returns has the labels that it had
	queries   []string
	at        int
}

// A life has its times in steps.
type life struct {
	born, dark, back, moved, left int
	depots, teams                 [2]int
	returns                       int  // to its first depot, with another series
	dies                          bool // it leaves without stale markers
}

func newStory(t *testing.T, rng *rand.Rand, others int) *story {
	s := &story{fleet: &fleet{Rig: querytest.New(t, 2, epoch), t: t}, others: others, queries: overStories}
	sometimes := func(at, otherwise int) int { return []int{at, otherwise}[rng.IntN(2)] }
	for range 3 + rng.IntN(8) {
		h := &life{born: sometimes(1+rng.IntN(20), 1), dark: sometimes(30+rng.IntN(30), 0), moved: sometimes(24+rng.IntN(52), 1e6), left: sometimes(90+rng.IntN(5), 1e6)}
		if h.dark > 0 {
			if h.back = h.dark + 2 + rng.IntN(10); h.dark-4 <= h.moved && h.moved <= h.back+4 {
				h.moved = h.back + 5
			}
		}
		h.returns = sometimes(87, 1e6)
		h.dies = rng.IntN(2) == 0
		h.depots, h.teams = [2]int{rng.IntN(2), 2 + rng.IntN(2)}, [2]int{rng.IntN(2), 2 + rng.IntN(2)}
		s.hosts = append(s.hosts, h)
	}
	s.play(85)
	return s
}

func (s *story) play(steps int) {
	for range steps {
		s.at++
		var text strings.Builder
		for i, h := range s.hosts {
			say := func(n int, value string) {
				fmt.Fprintf(&text, "owner{instance='kube',pod='p%d',team='t%d'} %s\n", i, h.teams[n], value)
				if s.at < h.dark || s.at >= h.back {
					fmt.Fprintf(&text, "x{instance='h%d',pod='p%[1]d',depot='d%d'} %s\nbuild{instance='h%[1]d',version='v%[4]d'} %[3]s\n", i, h.depots[n], value, h.teams[n])
				}
			}
			if s.sameAgain && h.returns <= s.at && h.moved < 70 {
				fmt.Fprintf(&text, "x{instance='h%d',pod='p%[1]d',depot='d%d'} 1\n", i, h.depots[0])
			} else if h.returns <= s.at && s.at < h.left {
				fmt.Fprintf(&text, "x{instance='h%d',pod='again%[1]d',depot='d%d'} 1\n", i, h.depots[0])
			}
			if s.at == h.moved {
				say(0, "stale")
			}
			n := min(s.at/h.moved, 1)
			if s.at == h.left && !h.dies {
				say(n, "stale")
			} else if h.born <= s.at && s.at < h.left {
				say(n, "1")
			}
		}
		for i := range s.others {
			fmt.Fprintf(&text, "x{instance='o%d',depot='calm'} 1\n", i)
		}
		s.Advance(step)
		s.Push(querytest.Series(s.t, s.Now(), step, text.String()+"owner{instance='kube',pod='kube',team='kube'} 1")...)
	}
}

var overStories = []string{
	`sum(x)`, `sum by (depot) (x)`, `sum by (depot) (rate(x[1m] offset 1m))`, `sum without (instance, pod) (x)`, `x`,
	`sum by (site) (label_replace(x, "site", "s$1", "depot", "d(.*)"))`, `sum by (depot) (x) / count by (depot) (x)`,
	`sum by (team) (x * on (pod) group_left (team) owner)`, `sum by (version) (x * on (instance) group_left (version) build)`,
	`sum(x and on (pod) owner{team="t0"})`, `sum by (depot) (x / x offset 15s)`, `sum(x{pod=~"p[0-2]"} * x)`, `sum by (team) (owner and on (pod) sum by (pod) (x))`,
	`max_over_time(sum by (depot) (x)[1m:15s])`,
}

// shown lists the points that each query has in the time when hosts were dark.
func (s *story) shown(least float64) (all []string) {
	g := engine.Grid{Start: epoch + 25*step.Milliseconds(), End: epoch + 80*step.Milliseconds(), Step: step.Milliseconds()}
	for _, expr := range s.queries {
		a, err := s.Ask(expr, g, querytest.MinCoverage(least))
		if err != nil {
			all = append(all, fmt.Sprint(expr, " ", describe(a, err)))
			continue
		}
		for _, series := range engine.ToMatrix(a.Value) {
			for _, p := range series.Floats {
				all = append(all, fmt.Sprint(expr, " ", series.Metric, " at ", (p.T-epoch)/step.Milliseconds()))
			}
		}
	}
	slices.Sort(all)
	return all
}

func TestWhatAnOldStepWithholdsOutlastsRetiringAndForgetting(t *testing.T) {
	for _, seed := range seedsAnd(4**seeds, 42) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, others := rand.New(rand.NewPCG(seed, 0)), 0
			if seed >= 3**seeds { // The counts are then kept from one answer to the next.
				others = 40
			}
			s, least := newStory(t, rng, others), []float64{0.9, 0.6, 1}[rng.IntN(3)]
			want := s.shown(least)
			same := func(when string) {
				got := s.shown(least)
				if more, fewer := without(got, want), without(want, got); len(more)+len(fewer) > 0 {
					for i, h := range s.hosts {
						t.Logf("h%d %+v", i, *h)
					}
					t.Fatalf("with %g, %s, it also shows %q, and no longer %q", least, when, more[:min(5, len(more))], fewer[:min(5, len(fewer))])
				}
			}
			s.Limits.Down, s.Limits.Retire = 5*time.Minute, 5*time.Minute
			s.play(40)
			same("once hosts have retired")
			s.forget()
			for range 3 {
				s.play(25)
				same("as series are forgotten")
			}
			s.Restart()
			same("after a restart")
		})
	}
}

// seedsAnd returns so many seeds, and some that have found faults.
func seedsAnd(n uint64, more ...uint64) []uint64 {
	for seed := range n {
		more = append(more, seed)
	}
	return more
}

func TestWhatAnOldStepWithholdsOutlastsTheReturnOfASeries(t *testing.T) {
	for _, seed := range seedsAnd(*seeds, 70, 84) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 1))
			s, least := newStory(t, rng, 0), []float64{0.9, 0.6}[rng.IntN(2)]
			s.queries, s.sameAgain = overStories[:7], true // A join's partners are still taken to be there throughout.
			want := s.shown(least)
			s.play(4)
			for _, when := range []string{"once they are back", "after a restart"} {
				if got := s.shown(least); !slices.Equal(got, want) {
					t.Fatalf("with %g, %s, it also shows %q, and no longer %q", least, when, without(got, want), without(want, got))
				}
				s.Restart()
			}
		})
	}
}

// forget makes everybody forget ended series after 15 minutes, and leaves no room for a witness.
func (f *fleet) forget() { f.Limits.MaxLabelBytes = 200 }

// leaving returns a fleet in which one of two hosts was dark from step 5 to 8, and the other has since been forgotten.
func leaving(t *testing.T) *fleet {
	f := playing(t, 12, func(at int, say func(string, ...any)) {
		if at < 5 || at > 8 {
			say(`x{instance="dark"} %s`, map[bool]string{false: "1", true: "stale"}[at == 12])
		}
		say(`x{instance="gone"} %s`, map[bool]string{false: "1", true: "stale"}[at == 12])
	})
	f.forget()
	f.Advance(20 * time.Minute)
	if f.ShardOf("gone").Roster().Catalog("gone").Names().Len() > 0 {
		t.Fatal("nothing is forgotten")
	}
	return f
}

func TestWhatWasLookedUpOutlivesNoDeletionOrImport(t *testing.T) {
	f, then := leaving(t), querytest.At(epoch+7*step.Milliseconds())
	f.Declare(plan.Query{Expr: `sum(x)`, Step: step, Range: time.Hour})
	want := func(want string) {
		t.Helper()
		for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
			f.Backfill()
			if got := describe(f.Ask(`sum(x)`, then, querytest.From(source))); got != want {
				t.Errorf("%s gives %s, want %s", source, got, want)
			}
		}
	}
	want("all=2")
	f.Delete(`x{instance="gone"}`, batch.Span{From: batch.Never, To: batch.Forever})
	want("refused: incomplete")

	f.Limits.MaxLabelBytes = 1 << 20
	f.Advance(step)
	f.Push(querytest.Series(t, epoch, step, `x{instance="gone"} 1 1 1 1 1 1 1 1 1 1 stale`)...)
	f.forget()
	f.Advance(20 * time.Minute)
	want("all=2")
}

// A raw store that is closed fails every read.
func TestOnlyAnOldStepThatIsInDoubtIsLookedUpAndOnlyOnce(t *testing.T) {
	f, then := leaving(t), querytest.At(epoch+7*step.Milliseconds())
	for at := range 8 {
		f.Advance(step)
		if at < 3 {
			f.Push(querytest.Series(t, f.Now(), step, `x{instance="new"} 1`)...)
		}
	}
	f.Declare(plan.Query{Expr: `sum(x)`, Step: step, Range: time.Hour}, plan.Query{Expr: `count(x)`, Step: step, Range: time.Hour})
	ask := func(expr string, g engine.Grid) string {
		return describe(f.Ask(expr, g, querytest.From(certificate.Summary)))
	}
	ask(`sum(x)`, then)
	f.Close()
	if got := ask(`sum(x)`, then); got != "all=2" {
		t.Errorf("the same again is %s", got)
	}
	if got := ask(`count(x)`, querytest.At(f.Now()/step.Milliseconds()*step.Milliseconds()-step.Milliseconds())); got != "refused: incomplete" {
		t.Errorf("a recent step is %s", got)
	}
	if got := ask(`count(x)`, then); got == "all=2" || got == "refused: incomplete" {
		t.Errorf("a lookup that failed gave a verdict: %s", got)
	}
}

func TestAViewerWithAnOlderCutLooksNothingUpAgain(t *testing.T) {
	f, then := leaving(t), querytest.At(epoch+7*step.Milliseconds())
	f.Declare(plan.Query{Expr: `sum(x)`, Step: step, Range: time.Hour})
	first, err := f.Ask(`sum(x)`, then, querytest.From(certificate.Summary))
	if err != nil {
		t.Fatal(err)
	}
	f.Advance(step)
	f.Close()
	for _, cut := range []string{"", first.Certificate.Cut} {
		if got := describe(f.Ask(`sum(x)`, then, querytest.From(certificate.Summary), func(r *query.Request) { r.Cut = cut })); got != "all=2" {
			t.Errorf("at the cut %q it is %s", cut, got)
		}
	}
}

// One host of a depot was dark, and the other has been forgotten. The rest of the fleet is healthy.
func TestARefreshThatRecallsOneHostDoesNotCountTheFleetAgain(t *testing.T) {
	allocations := func(others int) float64 {
		f := &fleet{Rig: querytest.New(t, 2, epoch), t: t}
		f.forget()
		for at := 1; at < 90; at++ {
			var text strings.Builder
			value := map[bool]string{false: "1", true: "stale"}[at == 12]
			if at <= 12 && (at < 5 || at > 8) {
				fmt.Fprintln(&text, `x{instance="dark",depot="d"}`, value)
			}
			if at <= 12 {
				fmt.Fprintln(&text, `x{instance="gone",depot="d"}`, value)
			}
			for i := range others {
				fmt.Fprintf(&text, "x{instance='h%d',depot='e'} 1\n", i)
			}
			f.Advance(step)
			f.Push(querytest.Series(t, f.Now(), step, text.String())...)
		}
		const expr = `sum by (depot) (x)`
		f.Declare(plan.Query{Expr: expr, Step: step, Range: time.Hour})
		return testing.AllocsPerRun(3, func() {
			if got := describe(f.Ask(expr, querytest.At(epoch+7*step.Milliseconds()), querytest.From(certificate.Summary))); got != fmt.Sprint("d=2 e=", others) {
				t.Errorf("it is %s", got)
			}
		})
	}
	if few, many := allocations(20), allocations(220); many > few+200 {
		t.Errorf("it allocates %g times beside 20 hosts, and %g beside 220", few, many)
	}
}

// The last bound leaves room for no lookup at all.
func TestAnOutageStaysWithheldHoweverMuchIsForgotten(t *testing.T) {
	f := handedOver(t)
	f.forget()
	f.Advance(2 * time.Minute)
	ask := func(window string, at int64, want string) {
		t.Helper()
		expr := `sum by (team) (x * on (pod) group_left (team) last_over_time(owner[` + window + `]))`
		if got := describe(f.Ask(expr, querytest.At(epoch+at*step.Milliseconds()))); got != want {
			t.Errorf("with %s, step %d is %s, want %s", window, at, got, want)
		}
	}
	ask("15d", 7, "big=38 -old")
	ask("20y", 7, "refused: incomplete")
	ask("20y", 3, "big=38 old=2")
	f.MostRecalled = 1
	ask("1m", 7, "refused: incomplete")
	ask("1m", 3, "big=38 old=2")
}

func TestWhereverTheLookupsStopNothingMoreIsShown(t *testing.T) {
	for _, seed := range seedsAnd(2**seeds, 66) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 2))
			s, least := newStory(t, rng, 0), []float64{0.9, 0.6, 1}[rng.IntN(3)]
			want := s.shown(least)
			s.Limits.Down, s.Limits.Retire = 5*time.Minute, 5*time.Minute
			s.play(40)
			s.forget()
			for range 2 {
				s.play(35)
				for _, s.MostRecalled = range []int64{1, 1 + rng.Int64N(40_000)} {
					isRefusal := func(line string) bool { return strings.HasSuffix(line, "refused: incomplete") }
					if more := slices.DeleteFunc(without(s.shown(least), want), isRefusal); len(more) > 0 {
						t.Fatalf("with %g and a bound of %d, it also shows %q", least, s.MostRecalled, more[:min(5, len(more))])
					}
				}
			}
		})
	}
}

func TestAnAlertingRuleJudgesAnOldStepAsAGraphDoes(t *testing.T) {
	fallingShort := func(f *fleet, expr string) (groups []string) {
		a, err := whatiftest.Ask(t, whatif.New(f.Engine), reading.Gone, expr, querytest.At(epoch+7*step.Milliseconds()))
		if err != nil {
			t.Fatal(err)
		}
		for _, w := range a.Withheld {
			groups = append(groups, fmt.Sprint(w.Pattern))
		}
		return groups
	}
	f := handedOver(t)
	f.forget()
	f.Advance(2 * time.Minute)
	if got := fallingShort(f, `sum by (team) (x * on (pod) group_left (team) owner)`); fmt.Sprint(got) != "[[{team old}]]" {
		t.Errorf("with a forgotten partner, %s fall short", got)
	}
	if got := fallingShort(leaving(t), `sum(x)`); got != nil {
		t.Errorf("with a forgotten host that was complete, %s fall short", got)
	}
}

// Every ten minutes each host's pod is replaced, and at every step two hosts are dark. From step 100 to 107, half are.
func TestALongGraphOfAFleetThatChurnsAndAlwaysLacksSomebodyIsAnswered(t *testing.T) {
	const hosts, steps = 200, 240
	f := &fleet{Rig: querytest.New(t, 2, epoch), t: t}
	f.Limits.MaxLabelBytes = 1000
	for at := 1; at <= steps; at++ {
		var text strings.Builder
		for i := range hosts {
			pod, begins := (at+i)/40, (at+i)%40 == 0
			dark := at > 10 && at/4%30 == i/2 || 100 <= at && at < 108 && i%2 == 0
			if begins {
				fmt.Fprintf(&text, "x{instance='h%d',pod='p%d',job='web'} stale\n", i, pod-1)
			}
			if !dark {
				fmt.Fprintf(&text, "x{instance='h%d',pod='p%d',job='web'} 1\nload{instance='h%[1]d'} 1\nbuild{instance='h%[1]d',version='v'} 1\n", i, pod)
			}
		}
		f.Advance(step)
		f.Push(querytest.Series(t, f.Now(), step, text.String())...)
	}
	g := engine.Grid{Start: epoch + 20*step.Milliseconds(), End: epoch + 140*step.Milliseconds(), Step: step.Milliseconds()}
	ask := func(expr string) (points int, warnings string) {
		a, err := f.Ask(expr, g)
		if err != nil {
			t.Fatalf("%s: %v", expr, err)
		}
		return engine.ToMatrix(a.Value).TotalSamples(), fmt.Sprint(a.Warnings)
	}
	f.MostRecalled = 120_000 // Looking up all the pods would take over twice that.
	for _, expr := range []string{`sum(x)`, `sum by (job) (rate(x[1m]))`, `sum by (version) (load * on (instance) group_left (version) build)`} {
		if points, _ := ask(expr); points > g.Len()-8 || points < g.Len()-12 {
			t.Errorf("%s has %d of %d points", expr, points, g.Len())
		}
	}
	f.MostRecalled = 5000
	if points, warnings := ask(`sum(x)`); points > g.Len()/2 || !strings.Contains(warnings, "shorter range") {
		t.Errorf("over the bound it has %d points, and the warnings %s", points, warnings)
	}
}

func without(all, sorted []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(s string) bool { _, found := slices.BinarySearch(sorted, s); return found })
}

// One host is dark twice: while the group's only other host has its series, and while that series is away.
func TestAPauseStillCountsOnceTheRosterHasForgottenIt(t *testing.T) {
	for _, ends := range []bool{false, true} {
		f := playing(t, 200, func(at int, say func(string, ...any)) {
			if at < 5 || at > 8 && at < 35 || at > 39 {
				say(`x{instance="dark"} 1`)
			}
			say(`y{instance="back"} 1`)
			switch {
			case at == 20, ends && at == 70:
				say(`x{instance="back"} stale`)
			case at < 20, at > 60 && (at < 70 || !ends):
				say(`x{instance="back"} 1`)
			}
		})
		for _, when := range []string{"at first", "later", "after a restart"} {
			for at, want := range map[int64]string{7: "all=1", 37: "refused: incomplete"} {
				if got := describe(f.Ask(`sum(count_over_time(x[15s])) or vector(0)`, querytest.At(epoch+at*step.Milliseconds()))); got != want {
					t.Errorf("%s, step %d is %s, want %s; the series ends: %t", when, at, got, want, ends)
				}
			}
			f.Limits.Late = time.Minute
			f.forget()
			f.Advance(2 * time.Minute)
			if when == "later" {
				f.Restart()
			}
		}
	}
}

// The other pod of the dark host's team has no owner at that time, and so is in no team.
func TestAPartnerThatComesBackMakesNoOutageGood(t *testing.T) {
	f := playing(t, 80, func(at int, say func(string, ...any)) {
		if at < 35 || at > 39 {
			say(`x{instance="dark",pod="a"} 1`)
		}
		say(`x{instance="well",pod="b"} 1`)
		say(`owner{instance="kube",pod="a",team="t"} 1`)
		if at == 10 {
			say(`owner{instance="kube",pod="b",team="t"} stale`)
		} else if at < 10 || at > 60 {
			say(`owner{instance="kube",pod="b",team="t"} 1`)
		}
	})
	const expr = `sum by (team) (count_over_time(x[15s]) * on (pod) group_left (team) owner) or label_replace(vector(0), "team", "none", "", "")`
	if got := describe(f.Ask(expr, querytest.At(epoch+37*step.Milliseconds()))); got != "none=0 -t" {
		t.Errorf("it is %s", got)
	}
}
