package coverage_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/coverage"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/roster/rosterview"
	"vouch/internal/ruler/whatif"
	"vouch/internal/ruler/whatif/whatiftest"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

// playing returns a fleet that has pushed, at each of some steps, the series that a script gives for it.
func playing(t *testing.T, steps int, script func(at int, say func(format string, args ...any))) *fleet {
	f := &fleet{Rig: querytest.New(t, 2, epoch), t: t}
	for at := 1; at <= steps; at++ {
		var text strings.Builder
		script(at, func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) })
		f.Advance(step)
		f.Push(querytest.Series(t, f.Now(), step, text.String())...)
	}
	return f
}

// The depot "dark" has two hosts of forty, so the fleet as a whole is well above min_coverage.
func TestADarkGroupIsWithheldHoweverItGetsItsLabel(t *testing.T) {
	f := playing(t, 8, func(at int, say func(string, ...any)) {
		for i := range 40 {
			depot := map[bool]string{true: "dark", false: "lit"}[i < 2]
			if depot == "lit" || at < 5 {
				say(`x{instance="h%d",pod="p%[1]d",depot=%q} 1`, i, depot)
			}
			say(`owner{instance="kube",pod="p%d",team=%q} 1`, i, depot)
			say(`ready{instance="kube",pod="p%d",alone="%t"} 1`, i, i == 0)
		}
	})
	for _, expr := range []string{
		`sum by (team) (x * on (pod) group_left (team) owner)`,
		`sum by (team) (owner * on (pod) group_right (team) x)`,
		`sum by (team) (x * on (pod) group_left (team) max by (pod, team) (owner))`,
		`sum by (team) (x * ignoring (instance, depot, team) group_left (team) owner)`,
		`sum by (team) (owner and on (pod) x)`,
		`sum by (team) (owner and on (pod) sum by (pod) (x))`,
		`sum by (team) (owner * on (pod) group_left sum by (pod) (x))`,
		`sum without (instance, pod, depot) (x * on (pod) group_left (team) owner)`,
		`sum by (site) (label_join(x, "site", "", "unset", "depot"))`,
		`sum by (site) (label_replace(x{depot="dark"}, "site", "dark", "", "") or label_replace(x{depot="lit"}, "site", "lit", "unset", ""))`,
		`sum by (depot) (x or on (instance) legacy)`,
		`sum by (depot) (x` + strings.Repeat(` or on (instance) legacy`, 12) + `)`,
	} {
		f.want(expr, 0.9, "lit=38 -dark")
	}
	// A join that only filters makes the group as small.
	f.want(`sum(x * on (pod) group_left owner{team="dark"})`, 0.9, "refused: incomplete")
	f.want(`sum(x and on (pod) owner{team="dark"})`, 0.9, "refused: incomplete")
	f.want(`sum(x and on (pod) owner{team="lit"})`, 1, "all=38")
	// The producer of the other operand is not the second host that a group needs in order to lack one.
	f.want(`sum by (alone) (x * on (pod) group_left (alone) ready)`, 0.9, "false=39 -true")
	// A label that cannot be followed may set apart any producer.
	f.want(`sum by (name) (label_replace(x, "name", "$1", "__name__", "(.*)"))`, 0.9, "refused: incomplete")
}

func TestAHostThatLacksOneSideOfAJoinIsOneHostOfItsGroup(t *testing.T) {
	f := playing(t, 8, func(at int, say func(string, ...any)) {
		for i := range 40 {
			say(`info{instance="h%d",job="node",rack="r%d"} 1`, i, i%2)
			if i > 0 || at < 5 {
				say(`x{instance="h%d",job="app"} 1`, i)
			}
			if i < 2 && at < 5 {
				say(`rare{instance="h%d",job="app"} 1`, i)
			}
		}
	})
	for _, expr := range []string{`sum by (rack) (x * on (instance) group_left (rack) info)`, `sum by (rack) (info and on (instance) x > 0)`} {
		f.want(expr, 0.9, "r0=20 r1=20")
		f.want(expr, 1, "r1=20 -r0")
	}
	// The hosts that have only the other side feed nothing.
	f.want(`sum(rare * on (instance) group_left info)`, 0.9, "refused: incomplete")
	for _, expr := range []string{`avg(rare / x)`, `sum(x and rare)`, `sum(x - x - rare)`, `sum(rare unless x offset 1h)`} {
		f.want(expr, 0.9, "refused: incomplete")
	}
}

func TestAScalarOfAWithheldGroupIsWithheld(t *testing.T) {
	f := newFleet(t)
	g := engine.Grid{Start: epoch, End: f.Now(), Step: step.Milliseconds()}
	if got, _ := f.ask(`scalar(sum by (depot) (x{depot="thin"}))`, g); got != "all=4 -all" {
		t.Errorf("got %s", got)
	}
}

func TestAHostIsNotCompleteBeforeItsFirstSample(t *testing.T) {
	f := playing(t, 30, func(at int, say func(string, ...any)) {
		if at < 6 || at > 9 {
			say(`x{instance="first"} 1`)
		}
		if at > 20 {
			say(`x{instance="second"} 1`)
			say(`x{instance="other"} 1`) // A new job on an old host.
		}
		say(`y{instance="other"} 1`)
	})
	g := engine.Grid{Start: epoch + 5*step.Milliseconds(), End: epoch + 10*step.Milliseconds(), Step: step.Milliseconds()}
	if got, _ := f.ask(`sum(count_over_time(x[15s])) or vector(0)`, g); got != "all=1 all=1 -all" {
		t.Errorf("got %s", got)
	}
}

// After a day the pods' series are forgotten.
func TestYesterdaysOutageStaysWithheldAndItsDeployShown(t *testing.T) {
	f := playing(t, 40, func(at int, say func(string, ...any)) {
		for i := range 2 {
			if at <= 20 {
				say(`x{instance="dead%d",job="outage"} 1`, i)
				say(`x{instance="old%d",job="deploy"} 1`, i)
			} else {
				say(`x{instance="new%d",job="deploy"} 1`, i)
			}
		}
	})
	f.Limits.MaxLabelBytes = 600 // That leaves no room for witnesses, so the series are forgotten.
	then := querytest.At(epoch + 30*step.Milliseconds())
	for range 4 {
		if got := describe(f.Ask(`sum by (job) (count_over_time(x[15s]))`, then)); got != "deploy=2 -outage" {
			t.Errorf("after %d hours: %s", (f.Now()-epoch)/3600_000, got)
		}
		f.Jump(f.Now() + 25*time.Hour.Milliseconds())
		f.Advance(20 * time.Minute)
	}
}

// A producer keeps only so many absences, and merges the rest.
func TestEachOfVeryManyOutagesStaysWithheld(t *testing.T) {
	const outages, apart = 300, 16
	f := playing(t, outages*apart, func(at int, say func(string, ...any)) {
		if at%apart != 8 {
			say(`x{instance="a"} 1`)
		}
		say(`y{instance="other"} 1`)
	})
	g := engine.Grid{Start: epoch + 8*step.Milliseconds(), End: f.Now(), Step: apart * step.Milliseconds()}
	for range 2 {
		if got := describe(f.Ask(`sum(count_over_time(x[15s])) or vector(0)`, g)); got != "refused: incomplete" {
			t.Errorf("got %.100s", got)
		}
		f.Restart()
	}
}

func TestAJoinOfCrowdsMayLackAFew(t *testing.T) {
	f := playing(t, 8, func(at int, say func(string, ...any)) {
		for i := range 400 {
			if i > 2 || at < 5 {
				say(`x{instance="h%d",job="shop",depot="d%d"} 1`, i, i%2)
			}
		}
	})
	f.want(`sum by (depot) (x and on (job) x)`, 0.9, "d0=200 d1=200")
}

// The join's result is a few summaries, and its coverage takes a hundred partners for each series.
func TestFollowingAJoinIsInsideTheRequestsBudget(t *testing.T) {
	f := playing(t, 4, func(at int, say func(string, ...any)) {
		for i := range 2000 {
			if i > 400 || at < 3 {
				say(`x{instance="h%d",pod="p%[1]d",rack="r%d"} 1`, i, i%20)
			}
		}
	})
	expr, err := engine.Parse(`sum by (pod) (x and on (rack) x)`)
	if err != nil {
		t.Fatal(err)
	}
	ask := func(cache *coverage.Cache, budget int64) (withheld int, blank bool, paid int64) {
		var c rosterview.Completeness
		c.Reset()
		for _, s := range f.Shards {
			if _, err := s.Roster().Read(rosterview.NewScope([]rosterview.Selector{rosterview.NewSelector(nil)}), s.Position(), rosterview.Demand{Reads: batch.Span{From: epoch, To: f.Now()}}, &c); err != nil {
				t.Fatal(err)
			}
		}
		c.Pay = func(cost meter.Cost) bool { paid += cost.Work; return paid <= budget }
		all, blank := coverage.NewRule(expr, querytest.Label).Withhold(cache, &c, 1, querytest.At(f.Now()), nil)
		return len(all), blank, paid
	}
	var cache coverage.Cache
	want, _, cost := ask(new(coverage.Cache), math.MaxInt64)
	if withheld, blank, paid := ask(&cache, 0); withheld != 1 || !blank || paid > cost/10 {
		t.Errorf("with no budget, it did %d of %d, and withheld %d", paid, cost, withheld)
	}
	if withheld, _, _ := ask(&cache, math.MaxInt64); withheld != want || want < 2000 {
		t.Errorf("after a try that was stopped, %d are withheld, and else %d", withheld, want)
	}
}

// Forty hosts run v1. The two canaries begin on v2, and are dark for a while. Then all move to v2 but the two laggards, which go dark.
func TestAHostFeedsAJoinsGroupOnlyWhileItsPartnerIsThere(t *testing.T) {
	for name, info := range map[string]string{"its own": `instance="h%d"`, "another's": `instance="kube",pod="p%d"`} {
		t.Run(name, func(t *testing.T) {
			f := playing(t, 24, func(at int, say func(string, ...any)) {
				for i := range 40 {
					canary, laggard := i < 2, i >= 38
					dark := canary && 5 <= at && at <= 8 || laggard && at > 20
					if !dark {
						say(`x{instance="h%d",pod="p%[1]d"} 1`, i)
					} else if name == "its own" {
						continue
					}
					if canary || !laggard && at >= 12 {
						say(`build{`+info+`,version="v2"} 1`, i)
					} else {
						say(`build{`+info+`,version="v1"} 1`, i)
					}
					if !canary && !laggard && at == 12 {
						say(`build{`+info+`,version="v1"} stale`, i)
					}
				}
			})
			expr := fmt.Sprintf(`sum by (version) (x * on (%s) group_left (version) build)`, map[string]string{"its own": "instance", "another's": "pod"}[name])
			for at, want := range map[int64]string{7: "v1=38 -v2", 16: "v1=2 v2=38", 24: "v2=38 -v1"} {
				if got, _ := f.ask(expr, querytest.At(epoch+at*step.Milliseconds())); got != want {
					t.Errorf("at step %d: got %s, want %s", at, got, want)
				}
			}
		})
	}
}

// The matching leaves the series all its labels, and nothing on the right matches it.
func TestASeriesOnTheLeftOfOrFeedsItsOwnGroup(t *testing.T) {
	f := newFleet(t)
	f.want(`sum by (depot) (x or ignoring (code) y)`, 0.9, "big=20 pair=2 well=2 -dark -thin")
	f.want(`sum by (depot) (sum by (depot) (x) or on (depot) y)`, 0.9, "big=20 pair=2 well=2 -dark -thin")
	f.want(`sum by (depot) (x or on (depot, instance) y)`, 0.9, "big=20 pair=2 well=2 -dark -thin")
}

// Every host's x hides every other's, and so bears on the dark depot.
func TestHidingADarkHostsSeriesDoesNotMakeItsGroupComplete(t *testing.T) {
	f := playing(t, 8, func(at int, say func(string, ...any)) {
		for i := range 40 {
			if i > 1 || at < 5 {
				say(`x{instance="h%d",job="j",depot=%q} 1`, i, map[bool]string{true: "dark", false: "lit"}[i < 2])
			}
		}
	})
	f.want(`sum by (depot) (x or on (job) x offset 15s)`, 0.9, "lit=38 -dark")
	f.want(`sum without (instance, job) (x or ignoring (instance, depot) x offset 15s)`, 0.9, "lit=38 -dark")
}

// handedOver returns a fleet in which the two pods of the team "old" are dark for a while. Then they are handed to another team.
func handedOver(t *testing.T) *fleet {
	return playing(t, 120, func(at int, say func(string, ...any)) {
		for i := range 40 {
			if i > 1 || at < 5 || at > 8 {
				say(`x{instance="h%d",pod="p%[1]d"} 1`, i)
			}
			switch owner := `owner{instance="kube",pod="p%d",team=%q} %s`; {
			case i > 1 || at > 12:
				say(owner, i, "big", "1")
			case at < 12:
				say(owner, i, "old", "1")
			default:
				say(owner, i, "old", "stale")
			}
		}
	})
}

func TestAnOutageStaysWithheldOnceTheJoinsPartnerIsForgotten(t *testing.T) {
	f := handedOver(t)
	const expr = `sum by (team) (x * on (pod) group_left (team) owner)`
	then := querytest.At(epoch + 7*step.Milliseconds())
	if got := describe(f.Ask(expr, then)); got != "big=38 -old" {
		t.Fatalf("at first it is %s", got)
	}
	f.Limits.MaxLabelBytes = 600 // A producer with many labels forgets its ended series after 15 minutes.
	f.Advance(2 * time.Minute)
	a, err := f.Ask(expr, then)
	if err != nil || a.Certificate.Producers.AbsentCount < 2 {
		t.Fatalf("it names %v (%v)", a.Certificate.Producers.Absent, err)
	}
	if got, _ := f.ask(expr, then); got != "big=38 -old" {
		t.Errorf("it is %s", got)
	}
}

func TestAHostThatComesBackMakesNoOutageGood(t *testing.T) {
	for _, how := range []string{"another pod", "the same pod", "twice", "forty times"} {
		steps := 60
		if how == "forty times" {
			steps = 820
		}
		f := playing(t, steps, func(at int, say func(string, ...any)) {
			if at < 15 || at > 19 {
				say(`x{instance="dark"} 1`)
			}
			say(`y{instance="back"} 1`)
			switch {
			case at < 5:
				say(`x{instance="back",pod="first"} 1`)
			case at == 5, how == "twice" && at == 35, how == "forty times" && at >= 35 && at%20 == 15:
				say(`x{instance="back",pod="first"} stale`)
			case how == "twice" && at > 35 && at < 55, how == "forty times" && at > 35 && (at%20 > 15 || at%20 < 10):
			case at > 30:
				say(`x{instance="back",pod=%q} 1`, map[bool]string{false: "first", true: "another"}[how == "another pod"])
			}
		})
		const expr = `sum(count_over_time(x[15s])) or vector(0)`
		then := querytest.At(epoch + 17*step.Milliseconds())
		got := describe(f.Ask(expr, then))
		if steps == 60 { // Else it is too long ago for the summaries.
			got, _ = f.ask(expr, then)
		}
		if got != "refused: incomplete" {
			t.Errorf("with %s it is %s", how, got)
		}
	}
}

// The other host has one of the operands all along, and the second only long before or after the outage.
func TestAHostMakesNoOutageGoodWhileItHasOnlyOneOperand(t *testing.T) {
	for _, when := range []string{"before", "after", "before and after", "always"} {
		f := playing(t, 40, func(at int, say func(string, ...any)) {
			if at < 15 || at > 19 {
				say("x{instance='dark'} 1\ny{instance='dark'} 1")
			}
			say(`x{instance="lit"} 1`)
			switch before := strings.HasPrefix(when, "before"); {
			case when == "always", before && at < 5:
				say(`y{instance="lit"} 1`)
			case before && at == 5:
				say(`y{instance="lit"} stale`)
			case strings.HasSuffix(when, "after") && at > 30:
				say(`y{instance="lit",pod="new"} 1`)
			}
		})
		hasOne, hadOne := "refused: incomplete", "all=2"
		if when == "always" {
			hasOne = "all=2"
		} else if when == "after" {
			hadOne = hasOne
		}
		for expr, want := range map[string]string{`sum(x / y)`: hasOne, `sum(y and x) or vector(0)`: hasOne, `sum(x unless y offset 1h)`: "all=2",
			`sum(x / max_over_time(y[10m]))`: hadOne, `sum(x / y offset 210s)`: hadOne} {
			if got, _ := f.ask(expr, querytest.At(epoch+17*step.Milliseconds())); got != want {
				t.Errorf("with y %s, %s is %s, want %s", when, expr, got, want)
			}
		}
	}
}

// A host's agent pushes, and dies at step 10. A prober goes on sending under the same instance, and from the same origin.
func TestADeadAgentsUpIsZeroForFiveMinutesBesideAProber(t *testing.T) {
	upAt := func(steps int) string {
		f := playing(t, steps, func(at int, say func(string, ...any)) {
			if at <= 10 {
				say(`up{instance="a",job="node"} 1`)
			}
			say(`up{instance="a",job="probe"} 1`)
		})
		a, err := whatiftest.Ask(t, whatif.New(f.Engine), reading.Gone, `sum by (job) (up)`, querytest.At(f.Now()))
		return describe(a.Answer, err)
	}
	const want = "node=0 probe=1"
	if got := upAt(28); got != want {
		t.Errorf("after four and a half minutes it is %s", got)
	}
	if got := upAt(40); got != "probe=1" {
		t.Errorf("after seven and a half minutes it is %s", got)
	}
}

// One host dies at step 5, and is presumed down from step 65. The group's only other is dark from step 75 to 79.
func TestADeadHostMakesNoOutageGoodOnceItsPartnerInAJoinHasEnded(t *testing.T) {
	for _, partner := range []string{"1", "stale"} {
		f := playing(t, 90, func(at int, say func(string, ...any)) {
			if at < 5 {
				say(`x{instance="dead",pod="a"} 1`)
			}
			if at < 75 || at > 79 {
				say(`x{instance="dark",pod="b"} 1`)
			}
			if at < 85 || partner == "1" {
				say(`owner{instance="kube",pod="a"} 1`)
			} else if at == 85 {
				say(`owner{instance="kube",pod="a"} stale`)
			}
			say(`owner{instance="kube",pod="b"} 1`)
		})
		const expr = `sum(count_over_time(x[15s]) * on (pod) group_left owner) or vector(0)`
		if got, _ := f.ask(expr, querytest.At(epoch+77*step.Milliseconds())); got != "refused: incomplete" {
			t.Errorf("with a partner that is now %s, it is %s", partner, got)
		}
	}
}

// Its pod runs at steps 1 to 4, 20 to 29, 45 to 54, and from 70 on. The group's other host is dark in and between those.
func TestAHostIsCompleteOnlyBetweenItsPauses(t *testing.T) {
	const expr = `sum(count_over_time(x[15s])) or vector(0)`
	outages := map[int]string{12: "refused: incomplete", 25: "all=1", 37: "refused: incomplete", 50: "all=1", 62: "refused: incomplete"}
	for shard := range 2 { // The second is read through a mirror.
		host := "back"
		for batch.ShardOf(host, 2) != shard {
			host += "k"
		}
		f := playing(t, 75, func(at int, say func(string, ...any)) {
			if outages[at] == "" && outages[at+1] == "" {
				say(`x{instance="dark"} 1`)
			}
			say(`y{instance=%q} 1`, host)
			if at == 5 || at == 30 || at == 55 {
				say(`x{instance=%q} stale`, host)
			} else if at < 5 || at >= 20 && (at-20)%25 < 10 {
				say(`x{instance=%q} 1`, host)
			}
		})
		check := func(when, cut string) (newest string) {
			for at, want := range outages {
				a, err := f.Ask(expr, querytest.At(epoch+int64(at)*step.Milliseconds()), func(r *query.Request) { r.Cut = cut })
				if got := describe(a, err); got != want {
					t.Errorf("on shard %d, %s, step %d is %s, want %s", shard, when, at, got, want)
				}
				newest = a.Certificate.Cut
			}
			return newest
		}
		cut := check("at first", "")
		f.Push(querytest.Series(t, f.Now()+1000, step, fmt.Sprintf(`x{instance=%q} stale`, host))...)
		for range 36 { // A mirror that falls far behind loses its cuts.
			f.Advance(5 * time.Second)
			check("in another pause", "")
		}
		f.Push(querytest.Series(t, f.Now(), step, fmt.Sprintf(`x{instance=%q} 1`, host))...)
		check("after another pause", "")
		check("at the earlier cut", cut)
		f.Restart()
		check("after a restart", "")
	}
}
