package roster_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

var (
	mixedSeeds = flag.Int("mixed-seeds", 6, "play so many pairs of each kind")
	mixedFirst = flag.Int("mixed-first", 1, "begin with this seed")
)

// These pairs read a page that has busy and quiet counters, an untyped counter and a gauge, and have rules of their own.
func TestPairsThatReadAMixedPage(t *testing.T) {
	for _, kind := range []string{"rules", "failover", "untyped", "restart", "away", "skewed", "skewed-restart", "skewed-untyped"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			for seed := *mixedFirst; seed < *mixedFirst+*mixedSeeds; seed++ {
				for _, failure := range newMixedPair(kind, seed).play(t) {
					if isOutOfOrder := failure == "hidden" && strings.HasPrefix(kind, "skewed"); !isOutOfOrder {
						t.Errorf("seed %d: %s", seed, failure)
					}
				}
			}
		})
	}
}

const mixedInterval, mixedEnd, quietSeries = 15, 560, 20

type mixedPair struct {
	kind     string
	pushes   []string
	good     []int // the times of all good scrapes
	restarts []int // when the target was back, with its counters at zero
}

func newMixedPair(kind string, seed int) *mixedPair {
	rng := rand.New(rand.NewPCG(uint64(seed), 7))
	w := &mixedPair{kind: kind}
	has := func(word string) bool { return strings.Contains(kind, word) }
	stop := 200 + rng.IntN(30)
	down := [2][2]int{{stop, stop + []int{20, 50, 1000}[rng.IntN(3)]}, {}} // of each replica
	var dead [][2]int                                                      // of the target
	switch {
	case has("restart"), has("away"):
		from := stop - 50 + rng.IntN(80)
		for range 1 + rng.IntN(5)/4 {
			until := from + rng.IntN(25)
			dead, w.restarts, from = append(dead, [2]int{from, until}), append(w.restarts, until), until+10+rng.IntN(40)
		}
		if has("away") { // A rolling restart of both.
			down[1] = [2]int{stop - 20 - rng.IntN(60), stop - rng.IntN(15)}
		} else if rng.IntN(3) == 0 {
			down[0] = [2]int{}
		}
	case has("rules"):
		down[0], dead = [2]int{}, [][2]int{{stop, stop + []int{0, 100, 1000}[rng.IntN(3)]}}
	}
	isIn := func(t int) func([2]int) bool { return func(s [2]int) bool { return s[0] <= t && t < s[1] } }
	dip := stop - 15 + rng.IntN(30)
	quiet, gauge := make([][quietSeries]int, mixedEnd+200), make([]int, mixedEnd+200)
	for t := 1; t < len(quiet); t++ {
		for n := range quietSeries {
			quiet[t][n] = quiet[t-1][n]
			if rng.IntN(60<<(n/5)) == 0 {
				quiet[t][n]++
			}
			if slices.Contains(w.restarts, t) {
				quiet[t][n] = 0
			}
		}
		gauge[t] = gauge[t-1] + 10
		if rng.IntN(400) == 0 || t == dip {
			gauge[t] -= rng.IntN(400)
		}
	}
	ruleTime, rulesFrom := rng.IntN(mixedInterval), []int{0, 100}[rng.IntN(2)]
	for n, name := range []string{"a", "b"} {
		skew, failing := 0, false
		if has("skewed") && n == seed%2 {
			skew = []int{-40, -20, -9, 9, 20, 40}[rng.IntN(6)]
		}
		first := 60 + n*(16+rng.IntN(mixedInterval-1))
		var failedAt []int
		for t := first; t < mixedEnd; t += mixedInterval {
			read, born := t-skew, -10_000
			for _, r := range w.restarts {
				if r <= read {
					born = r
				}
			}
			page := []string{fmt.Sprint("forks=", 7*(read-born)+1), fmt.Sprint("cached=", 1_000_000+gauge[read])}
			if !has("untyped") {
				page = append(page, fmt.Sprint("busy_total=", 10*(read-born)+1))
				for k, v := range quiet[read] {
					page = append(page, fmt.Sprintf(`quiet_total{n="%d"}=%d`, k, v))
				}
			}
			push := fmt.Sprintf("push %d by=%s late=%d : ", t, name, -skew)
			switch fails := slices.ContainsFunc(dead, isIn(read)); {
			case isIn(read)(down[n]):
				failing = true // It has forgotten its series, and sends no markers.
			case fails:
				failedAt = append(failedAt, t)
				for k := range page {
					page[k] = page[k][:strings.LastIndex(page[k], "=")] + "=stale"
				}
				if failing {
					page = nil
				}
				w.pushes, failing = append(w.pushes, push+"up=0 "+strings.Join(page, " ")), true
			default:
				w.pushes, w.good, failing = append(w.pushes, push+"up "+strings.Join(page, " ")), append(w.good, t), false
			}
		}
		if has("rules") {
			w.addRules(name, max(first, rulesFrom)/mixedInterval*mixedInterval+mixedInterval+ruleTime, failedAt)
		}
	}
	return w
}

// addRules has a recording rule on the host's series, and an alert on its up with a for.
func (w *mixedPair) addRules(name string, first int, failedAt []int) {
	var had []string
	for t, since := first, 0; t < mixedEnd; t += mixedInterval {
		has := []string{"host:busy:rate"}
		since++
		if !slices.ContainsFunc(failedAt, func(f int) bool { return f < t && t <= f+mixedInterval }) {
			since = 0
		} else if since <= 2 {
			has = []string{"ALERTS_FOR_STATE", `ALERTS{alertstate="pending"}`}
		} else {
			has = []string{"ALERTS_FOR_STATE", `ALERTS{alertstate="firing"}`}
		}
		push := []string{fmt.Sprintf("push %d by=%s : %s=1", t, name, strings.Join(has, "=1 "))}
		for _, old := range had {
			if !slices.Contains(has, old) {
				push = append(push, old+"=stale")
			}
		}
		w.pushes, had = append(w.pushes, strings.Join(push, " ")), has
	}
}

func (w *mixedPair) play(t *testing.T) (found []string) {
	s := &story{t: t, rig: querytest.New(t, 1, querytest.Epoch), due: map[int][]*batch.Batch{}}
	defer s.rig.Close()
	for _, push := range w.pushes {
		s.do(push)
	}
	fail := func(what string, happened bool) {
		if happened && !slices.Contains(found, what) {
			found = append(found, what)
		}
	}
	ask := func(text string, at int) (points []promql.FPoint, named bool, watermark int) {
		s.text, s.options = text, map[string]string{"staleness": "600"}
		a := s.ask(at)
		if m, isRange := a.Value.(promql.Matrix); isRange && len(m) > 0 {
			points = m[0].Floats
		} else if v, _ := a.Value.(promql.Vector); len(v) > 0 {
			points = []promql.FPoint{{F: v[0].F}}
		}
		return points, states(a) != "", int(a.Certificate.Watermark - float64(querytest.Epoch/1000))
	}
	second := func(p promql.FPoint) int { return int((p.T - querytest.Epoch) / 1000) }
	clean := map[int][]promql.FPoint{}
	for now := 150; now < mixedEnd-40; now += 3 {
		s.runUntil(now)
		points, named, watermark := ask("forks", now)
		fail("held", watermark < now-60 && !strings.HasPrefix(w.kind, "skewed"))
		if !named {
			clean[watermark] = points
		}
	}
	const end = mixedEnd - 100
	for at, points := range clean {
		later, _, _ := ask("forks", at)
		fail("changed", !slices.Equal(points, later))
	}
	counters := []string{"forks", "busy_total"}
	for n := range quietSeries {
		counters = append(counters, fmt.Sprintf(`quiet_total{n="%d"}`, n))
	}
	for _, series := range counters {
		points, _, _ := ask(series+"[10m]", end)
		falls, cleanFalls := 0, 0
		for n := 1; n < len(points); n++ {
			if points[n].F < points[n-1].F {
				falls++
				if _, named, _ := ask(fmt.Sprintf("%s[%ds]", series, second(points[n])-second(points[n-1])+1), second(points[n])); !named {
					cleanFalls++
				}
			}
		}
		fail("false-reset", cleanFalls > len(w.restarts))
		fail("named-false-reset", falls > len(w.restarts))
	}
	shown, _, _ := ask("forks[10m]", end)
	for n := 1; n < len(shown); n++ {
		from, to := second(shown[n-1]), second(shown[n])
		fits := func(t int) bool { return 2*(t-from) > mixedInterval && 2*(to-t) > mixedInterval }
		fail("hidden", 2*(to-from) > 3*mixedInterval && slices.ContainsFunc(w.good, fits))
	}
	if w.kind == "failover" || w.kind == "untyped" {
		_, named, _ := ask("forks[5m]", end) // The gauge itself may be, where it dips.
		fail("named", named)
	}
	if w.kind == "rules" {
		_, named, _ := ask(`{__name__=~"ALERTS.+|ALERTS",job="node"}[5m]`, end)
		fail("alert-named", named)
	}
	return found
}
