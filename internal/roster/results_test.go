package roster_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

var resultSeeds = flag.Int("result-seeds", 12, "play so many pairs for each name of a rule's result")

// A rule's result has its target's job and instance, and the times of each replica's own timer. One replica may stop for good, or for a while.
func TestAPairsResultsAreShownOnce(t *testing.T) {
	for _, result := range []string{"host:requests:total", `host:requests:total{depot="d"}`, "requests_total", `requests_total{depot="d"}`, `ALERTS{alertname="Hot",alertstate="firing",job="node"}`} {
		for seed := range uint64(*resultSeeds) {
			if err := playResults(t, result, rand.New(rand.NewPCG(seed, 2))); err != nil {
				t.Errorf("%s, seed %d: %v", result, seed, err)
			}
		}
	}
}

func playResults(t *testing.T, result string, rng *rand.Rand) error {
	const end = 600
	pick := func(among ...int) int { return among[rng.IntN(len(among))] }
	s := &story{t: t, rig: querytest.New(t, 1, querytest.Epoch), due: map[int][]*batch.Batch{}}
	defer s.rig.Close()
	scrapes, rules, rulesFrom := pick(10, 15, 30), pick(15, 20, 30), pick(0, 120)
	phase, stops, stopped := rng.IntN(rules), 300+rng.IntN(30), pick(0, 1)
	var told []string
	for n, sender := range []string{"a", "b"} {
		begins := 1 + rng.IntN(scrapes) + n*pick(0, 0, 60, 150)
		runs := func(from, step int) string { return fmt.Sprintf("%d..%d/%d", from, end, step) }
		away := pick(1, 3, 100)
		if n == stopped {
			runs = func(from, step int) string {
				last := stops - (stops-from)%step
				return fmt.Sprintf("%d..%d/%d,%d..%d/%d", from, last, step, last+(away+1)*step, end, step)
			}
		}
		own, first := pick(phase, rng.IntN(rules)), (max(begins, rulesFrom)/rules+1)*rules
		for (first+own-begins)%5 == 0 { // Real timers do not meet in one millisecond.
			own++
		}
		for _, push := range []string{
			fmt.Sprintf(`push %s by=%s : up{depot="d"} x{depot="d"} samples{depot="d"}=1`, runs(begins, scrapes), sender),
			fmt.Sprintf("push %s by=%s : %s", runs(first+own, rules), sender, result),
		} {
			s.do(push)
			told = append(told, push)
		}
	}
	s.runUntil(end)
	s.text, s.options = fmt.Sprintf("%s[%ds]", result, end), nil
	var times []int
	for _, point := range s.ask(end - 60).Value.(promql.Matrix)[0].Floats {
		times = append(times, int(point.F))
	}
	var err error
	for n, at := range append(times[1:], end-60) {
		if step := at - times[n]; 2*step > 3*rules || (2*step < rules-1 && n < len(times)-1) {
			err = fmt.Errorf("%d follows %d", at, times[n])
		}
	}
	s.text = result
	if s.named(times[0], end-60) != "never" {
		err = cmp.Or(err, fmt.Errorf("it is named: %s", s.named(times[0], end-60)))
	}
	if err != nil {
		return fmt.Errorf("%w, after %q", err, told)
	}
	return nil
}

// No replica fails, and a result gains one series after another. Its name does not show that it is one, and its rule may be slower or quicker than the scrapes.
func TestAPairsResultThatGrowsIsShownOnce(t *testing.T) {
	for seed := range uint64(*resultSeeds) {
		rng := rand.New(rand.NewPCG(seed, 3))
		const end = 600
		s := &story{t: t, rig: querytest.New(t, 1, querytest.Epoch), due: map[int][]*batch.Batch{}}
		scrapes, rules := []int{10, 15, 30}[rng.IntN(3)], []int{15, 30, 60}[rng.IntN(3)]
		births := []int{0, 300 + rng.IntN(60), 400 + rng.IntN(60)}
		var told []string
		for _, sender := range []string{"a", "b"} {
			begins, first := 1+rng.IntN(scrapes), 31+rng.IntN(rules)
			for (first-begins)%5 == 0 { // Real timers do not meet in one millisecond.
				first++
			}
			told = append(told, fmt.Sprintf("push %d..%d/%d by=%s : up x samples=1", begins, end, scrapes, sender))
			for code, birth := range births {
				for first < birth {
					first += rules
				}
				told = append(told, fmt.Sprintf(`push %d..%d/%d by=%s : requests_total{code="%d"}`, first, end, rules, sender, code))
			}
		}
		for _, push := range told {
			s.do(push)
		}
		s.runUntil(end)
		s.text, s.options = "requests_total[5m]", nil
		for _, series := range s.ask(end - 60).Value.(promql.Matrix) {
			for n := 1; n < len(series.Floats); n++ { // A change of hands may be half a step, but no replica's turn lies between two of the other's.
				at, step := series.Floats[n].F, int(series.Floats[n].F-series.Floats[n-1].F)
				isDoubled := n > 1 && int(at-series.Floats[n-2].F) <= rules
				if 2*step < rules-1 || 2*step > 3*rules || isDoubled {
					t.Errorf("seed %d: %s has %v, after %q", seed, series.Metric, series.Floats[max(n-2, 0):n+1], told)
				}
			}
		}
		s.text = "requests_total"
		if named := s.named(240, end-60); named != "never" {
			t.Errorf("seed %d: it is named %s, after %q", seed, named, told)
		}
		s.rig.Close()
	}
}
