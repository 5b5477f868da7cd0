package ruler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

// Each reads nothing of the last OFFSET of the late hosts' samples, and becomes true once it sees their rise.
var offsetRules = []string{
	`sum(depth offset OFFSET) > 100`,
	`depth offset OFFSET > 20`,
	`max(max_over_time(depth[1m] offset OFFSET)) > 20`,
	`sum(depth offset OFFSET) > 2 * sum(depth offset 6m)`,
	`max_over_time(sum(depth)[2m:10s] offset OFFSET) > 100`,
	`max_over_time(sum(depth offset OFFSET)[2m:10s]) > 100`,
	`sum(depth @ end() offset OFFSET) > 100`,
	fmt.Sprintf(`sum(depth offset OFFSET) > 2 * sum(depth @ %d)`, epoch/1000+20),
	fmt.Sprintf(`sum(depth offset OFFSET) > 100 and on () vector(time()) >= %d`, epoch/1000+900),
	`max(predict_linear(depth[1m] offset OFFSET, 10)) > 40`,
	`sum(total offset OFFSET) > 100`,
}

// This one also reads the present. So it waits for all its hosts that are late by less than the bound on staleness.
const mixedOffsetRule = `sum(depth offset OFFSET) > 100 and on () sum(prompt) > 0`

// The hosts are steadily late, by less than the rules' offset. The oracle is a Prometheus that is pushed the same.
func FuzzARuleWithAnOffsetPagesWhenPrometheusDoes(f *testing.F) {
	for seed := range uint64(3) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		rng := rand.New(rand.NewPCG(seed, 0))
		delay := []int64{100, 40, 200}[seed%3] + 10*rng.Int64N(2)
		offset, rise := delay+20+10*rng.Int64N(4), 600+10*rng.Int64N(20)
		file := []byte("groups:\n- name: g\n  interval: 10s\n  rules:\n  - {record: total, expr: sum(depth)}\n")
		rules := offsetRules
		if delay > 60 {
			rules = append(slices.Clip(rules), mixedOffsetRule)
		}
		for i, expr := range rules {
			file = fmt.Appendf(file, "  - {alert: R%d, expr: '%s'}\n", i, strings.ReplaceAll(expr, "OFFSET", fmt.Sprint(offset, "s")))
		}
		d, p := newDesk(t, epoch), newReference(t)
		ours, theirs := map[string]int64{}, map[string]int64{}
		for second := int64(1); second < rise+offset+200; second++ {
			d.Advance(time.Second)
			if second == 560 {
				d.load("rules", string(file))
				p.load(strings.Replace(string(file), "sum(total offset", "sum(depth offset", 1)) // It would record what it has at the moment.
			}
			if second%10 == 0 {
				series := querytest.Series(t, d.Now(), 0, `prompt{instance="near"} 1`)
				for h := 0; h < 3 && second > delay; h++ {
					depth := map[bool]int{false: 10, true: 50}[second-delay > rise]
					series = append(series, querytest.Series(t, d.Now()-delay*1000, 0, fmt.Sprintf(`depth{instance="h%d"} %d`, h, depth))...)
				}
				d.Push(series...)
				p.push(series...)
			}
			if second >= 560 {
				d.catchUp()
				p.tick(d.Now())
			}
			noteFirst(ours, d.told, second)
			noteFirst(theirs, p.told, second)
		}
		for told, at := range theirs {
			if got, heard := ours[told]; !heard || got != at {
				t.Errorf("seed %d, %d s late with an offset of %d s: %q at %d, and in Prometheus at %d", seed, delay, offset, told, got, at)
			}
		}
		if len(ours) != len(theirs) || len(theirs) < len(offsetRules) {
			t.Errorf("seed %d: told %v, and Prometheus %v", seed, ours, theirs)
		}
	})
}

func noteFirst(first map[string]int64, told []string, second int64) {
	for _, each := range told {
		if first[each] == 0 {
			first[each] = second
		}
	}
}

// The group's query_offset leaves time for the samples after a step, and so the step waits for them.
func TestANegativeOffsetWaitsForWhatItReadsAsFarAsItsGroupAllows(t *testing.T) {
	t.Parallel()
	s := &story{desk: newDesk(t, epoch)}
	for s.second < 700 {
		if s.second == 400 {
			s.load("rules", `groups: [{name: g, interval: 10s, query_offset: 1m, rules: [{alert: Few, expr: 'sum(count_over_time(x[1m] offset -1m)) < 6'}]}]`)
		}
		s.second += 10
		s.Advance(10 * time.Second)
		s.Push(querytest.Series(t, s.Now()-40_000, 0, `x{instance="h"} 1`)...)
		if s.second > 400 {
			s.catchUp()
		}
	}
	wantTold(t, s.told)
	if _, state := s.named("Few"); state.Last != s.Now()-100_000 {
		t.Errorf("it has decided up to %d ms ago", s.Now()-state.Last)
	}
}

// The hosts are 40 s late, which their offset allows for. The rise is due to page at second 660.
func TestARuleThatAlsoReadsThePresentWaitsOnlyForWhatItReads(t *testing.T) {
	t.Parallel()
	d, first := newDesk(t, epoch), map[string]int64{}
	for second := int64(10); second < 800; second += 10 {
		d.Advance(10 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, `prompt{instance="near"} 1`)...)
		d.Push(querytest.Series(t, d.Now()-40_000, 0, fmt.Sprint(`depth{instance="far"} `, second-40))...)
		if second == 560 {
			d.load("rules", `groups: [{name: g, interval: 10s, rules: [{alert: Deep, expr: 'sum(depth offset 1m) >= 600 * sum(prompt)'}]}]`)
		}
		if second >= 560 {
			d.catchUp()
		}
		noteFirst(first, d.told, second)
	}
	var symptom error
	if at := first["firing Deep "]; at < 660 || at > 700 {
		t.Fatalf("it has told %v", first)
	} else if at > 660 {
		symptom = fmt.Errorf("it pages %d s late", at-660)
	}
	testkit.KnownIssue(t, "mixed-offsets-wait-twice", symptom)
}

// The samples come 100 s late, so all that the step at second 720 reads is there before it.
func TestAnOffsetCountsThoughItIsUnderAnInterval(t *testing.T) {
	t.Parallel()
	firesAt := func(offset string) int64 {
		d, first := newDesk(t, epoch), map[string]int64{}
		for second := int64(10); second < 900; second += 10 {
			d.Advance(10 * time.Second)
			d.Push(querytest.Series(t, d.Now()-100_000, 0, fmt.Sprint(`depth{instance="far"} `, second-100))...)
			if second == 560 {
				d.load("rules", `groups: [{name: g, interval: 2m, rules: [{alert: Deep, expr: 'sum(depth offset `+offset+`) >= 600'}]}]`)
			}
			if second >= 560 {
				d.catchUp()
			}
			noteFirst(first, d.told, second)
		}
		if d.exact > 1 {
			t.Errorf("with an offset of %s, %d steps took raw samples", offset, d.exact)
		}
		return first["firing Deep "]
	}
	for _, offset := range []string{"2m", "110s", "105s"} {
		if at := firesAt(offset); at != 720 {
			t.Errorf("with an offset of %s it pages at second %d", offset, at)
		}
	}
}
