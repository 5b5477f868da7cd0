package roster_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

var holdSeeds = flag.Int("hold-seeds", 25, "play so many senders of arbitrary series")

// The senders are punctual. Beside its scrapes each has series on timers of their own, under any name, which begin, pause and end at any time.
func TestNothingThatIsSentHoldsTheWatermarkForLong(t *testing.T) {
	const end, longestHold, oldestDate = 400, 20, 30
	for seed := range uint64(*holdSeeds) {
		rng := rand.New(rand.NewPCG(seed, 73))
		pushes, longest := arbitrarySenders(rng, end)
		s := &story{t: t, rig: querytest.New(t, 1, querytest.Epoch), due: map[int][]*batch.Batch{}}
		for _, push := range pushes {
			s.do(push)
		}
		allowed := longest + longestHold
		if all := strings.Join(pushes, " "); strings.Contains(all, "dated") || strings.Contains(all, "doubled") { // At first the two look alike.
			allowed += oldestDate
		}
		for now := 150; now < end; now += 2 {
			s.runUntil(now)
			s.text, s.options = `{instance="host"}`, map[string]string{"staleness": "600"}
			if behind := now - int(s.ask(now).Certificate.Watermark-float64(querytest.Epoch/1000)); behind > allowed {
				t.Errorf("seed %d: at %d the watermark is %d s behind, and the longest interval is %d s", seed, now, behind, longest)
				break
			}
		}
		s.rig.Close()
	}
}

// arbitrarySenders returns a script's pushes, and the longest of their intervals.
func arbitrarySenders(rng *rand.Rand, end int) (pushes []string, longest int) {
	pick := func(among ...int) int { return among[rng.IntN(len(among))] }
	names := []string{"host:x:rate", "host:x:total", `ALERTS{alertstate="pending"}`, `ALERTS{alertstate="firing"}`, "doubled", "dated"}
	rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = names[:1+rng.IntN(3)]
	scrapes, rules, rulesPhase := pick(10, 15), pick(10, 15, 20, 30), rng.IntN(30)
	for _, sender := range []string{"a", "b", "c"}[:pick(2, 2, 3)] {
		push := func(t int, samples string) {
			pushes = append(pushes, fmt.Sprintf("push %d by=%s : %s", t, sender, samples))
		}
		failsFrom, failsFor := 100+rng.IntN(100), pick(0, 0, 40, end)
		for t, page := 1+rng.IntN(scrapes), "up x"; t < end; t += scrapes {
			switch fails := failsFrom <= t && t < failsFrom+failsFor; {
			case !fails:
				page = "up x"
			case page == "up x":
				page = "up=0 x=stale"
			default:
				page = "up=0"
			}
			push(t, page)
		}
		for _, name := range names {
			t := 60 + rules*rng.IntN(4) + pick(rulesPhase, rulesPhase, rng.IntN(rules))
			for ; t < end; t += rules * pick(1, 2, end) {
				for until := min(t+rules*pick(1, 2, 3, end), end); t < until; t += rules {
					if name == "dated" {
						push(t, fmt.Sprint(name, "@", t-rng.IntN(rules/2)))
					} else {
						push(t, name)
					}
				}
				if t < end && rng.IntN(4) > 0 {
					push(t, name+"=stale")
				}
			}
		}
	}
	return pushes, max(scrapes, rules)
}

// A punctual host also sends one new series each second, all with the same time.
func TestNewSeriesWithOneOldTimeHoldNoAnswerBack(t *testing.T) {
	const interval, longestHold = 5, 20
	for _, samples := range []string{`y{k="%[1]d"}@41`, `y{k="%[1]d"}@38 y{k="%[1]d"}@39 y{k="%[1]d"}@41`} {
		s := &story{t: t, rig: querytest.New(t, 1, querytest.Epoch), due: map[int][]*batch.Batch{}}
		s.do("push 5..150/5 : up samples=1 x")
		for second := 42; second < 120; second++ {
			s.do(fmt.Sprintf("push %[1]d : "+samples, second))
		}
		for now := 42; now < 150; now++ {
			s.runUntil(now)
			s.text = "x"
			if behind := now - int(s.ask(now).Certificate.Watermark-float64(querytest.Epoch/1000)); behind > interval+longestHold {
				t.Fatalf("%s: at %d the watermark is %d s behind", samples, now, behind)
			}
		}
	}
}
