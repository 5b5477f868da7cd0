package roster_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

var youngSeeds = flag.Int("young-seeds", 60, "play so many pairs that fail over while a rule's result is new")

// One replica dies after its first result, whose name has no colon.
func TestAYoungResultIsShownOnce(t *testing.T) {
	got := tell(t, "push 2..55/10 by=a : up samples=1 x", "push 9..130/10 by=b : up samples=1 x",
		"push 55 by=a : total", "push 53..130/5 by=b : total", "ask 130 at=69 : total[20s]")
	if want := "130: total=[55 58 63 68], clean"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// A target dates a counter, and resets it just as one sender hands over to the next.
func TestADatedResetAtAHandOverIsShown(t *testing.T) {
	for _, begins := range []int{108, 109, 112, 113} {
		var commands []string
		for at := 10; at <= 100; at += 10 {
			commands = append(commands, fmt.Sprintf("push %d by=a : up samples=1 x_total@%d=t1000", at, at-3))
		}
		for n := range 8 {
			commands = append(commands, fmt.Sprintf("push %d by=b : up samples=1 x_total@%d", begins+10*n, 107+10*n))
		}
		if got := tell(t, append(commands, "ask 180 at=130 : x_total[40s]")...); !strings.Contains(got, "[1097 107 117 127]") {
			t.Errorf("if it begins at %d: %s", begins, got)
		}
	}
}

func TestAYoungResultFakesNoResetAtAFailover(t *testing.T) {
	for seed := range uint64(*youngSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if err := playYoungResult(t, rand.New(rand.NewPCG(seed, 4))); err != nil {
				t.Error(err)
			}
		})
	}
}

// Each result has the time of its replica's last scrape for its value, as a sum of counters would.
func playYoungResult(t *testing.T, rng *rand.Rand) error {
	const born, end = 200, 420
	pick := func(among ...int) int { return among[rng.IntN(len(among))] }
	s := &story{t: t, rig: querytest.New(t, 1, querytest.Epoch), due: map[int][]*batch.Batch{}}
	defer s.rig.Close()
	scrapes, rules := pick(10, 15, 30), pick(5, 15, 30)
	stops, stopped := born+rng.IntN(3*rules), pick(0, 1)
	var told []string
	for n, sender := range []string{"a", "b"} {
		begins, first, last := 1+rng.IntN(scrapes), born+rng.IntN(rules), end
		for (first-begins)%5 == 0 { // Real timers do not meet in one millisecond.
			first++
		}
		if n == stopped {
			last = max(stops, first)
		}
		told = append(told, fmt.Sprintf("push %d..%d/%d by=%s : up x samples=1", begins, last, scrapes, sender))
		s.do(told[len(told)-1])
		told = append(told, fmt.Sprintf("results %d..%d/%d", first, last, rules))
		for at := first; at <= last; at += rules {
			s.do(fmt.Sprintf("push %d by=%s : requests_total=%d", at, sender, at-(at-begins)%scrapes))
		}
	}
	s.runUntil(end)
	s.text, s.options = fmt.Sprintf("requests_total[%ds]", end), nil
	points := s.ask(end - 60).Value.(promql.Matrix)[0].Floats
	timeOf := func(n int) int { return int(points[n].T-querytest.Epoch) / 1000 }
	s.text = "requests_total"
	for n := 1; n < len(points); n++ {
		var symptom string
		switch {
		case points[n].F < points[n-1].F:
			symptom = "falls"
		case n > 2 && timeOf(n)-timeOf(n-3) < 2*rules:
			symptom = "counts twice"
		case 2*(timeOf(n)-timeOf(n-1)) > 5*rules:
			symptom = "has a hole"
		}
		if symptom != "" && s.named(timeOf(n-1), timeOf(n)) == "never" {
			return fmt.Errorf("it %s at %d, after %q", symptom, timeOf(n), told)
		}
	}
	return nil
}
