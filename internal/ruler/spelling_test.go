package ruler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// A term is one quantity of a fleet, in several spellings.
type term struct {
	spellings []string // each has a place for a grouping
	usual     float64  // of one host
}

var (
	totals = []term{
		{[]string{`sum %s (open)`, `sum %s (sum by (instance, depot) (open))`, `(sum %s (2 * open) / 2)`, `(-sum %s (-open))`, `sum %s (abs(open))`}, 10},
		{[]string{`sum %s (rate(served[1m]))`, `(sum %s (increase(served[1m])) / 60)`, `sum %s (sum without (code) (rate(served[1m])))`,
			`(sum %[1]s (rate(served{code="200"}[1m])) + sum %[1]s (rate(served{code="500"}[1m])))`}, 11},
		{[]string{`sum %s (rate(served{code="500"}[1m]))`, `sum %s (rate(served{code!="200"}[1m]))`,
			`(sum %[1]s (rate(served[1m])) - sum %[1]s (rate(served{code="200"}[1m])))`}, 1},
		{[]string{`sum %s (max_over_time(open[1m]))`, `sum %s (max_over_time({__name__="open"}[60s]) * 1)`}, 10},
		{[]string{`sum %s (up)`, `(sum %s (4 * up) / 4)`, `sum %s (up == bool 1)`}, 1},
	}
	levels = []term{
		{[]string{`avg %s (open)`, `(sum %[1]s (open) / count %[1]s (open))`, `(-avg %s (-open))`}, 10},
		{[]string{`max %s (open)`, `(-min %s (-open))`, `max %s (max by (instance, depot) (open))`}, 12},
		{[]string{`min %s (rate(served{code="200"}[1m]))`, `(-max %s (-rate(served{code="200"}[1m])))`}, 8},
	}
)

// randomSpellings returns expressions that are true at the same times, if nobody is missing. The last reads recording rules, which it also returns.
func randomSpellings(rng *rand.Rand, hosts int, name string) (all, records []string) {
	grouping, size := "", float64(hosts)
	if rng.IntN(2) == 0 {
		grouping, size = "by (depot)", size/2
	}
	spell := func(t term) string { return fmt.Sprintf(t.spellings[rng.IntN(len(t.spellings))], grouping) }
	order := rng.Perm(len(totals))
	a, b := totals[order[0]], totals[order[1]]
	usual := a.usual / b.usual
	forms := []string{`A / B > K`, `A > K * B`, `A / K > B`, `A - K * B > 0`, `K * B < A`, `B / A < 1 / K`, `(A > bool K * B) == 1`}
	if kind := rng.IntN(4); kind < 2 {
		usual = a.usual * size
		forms = []string{`A > K`, `K < A`, `A - K > 0`, `-A < -K`, `A / K > 1`, `(A > bool K) == 1`, `A unless A <= K`}
		if kind == 0 {
			a = levels[rng.IntN(len(levels))]
			usual = a.usual
		}
	}
	limit, tooLow := usual*(0.95+0.4*rng.Float64()), rng.IntN(2) == 0
	if tooLow {
		limit = usual * (1.05 - 0.4*rng.Float64())
	}
	for i, form := range append(forms, forms[0]) {
		if tooLow {
			form = strings.NewReplacer("<", ">", ">", "<").Replace(form)
		}
		left, right := spell(a), spell(b)
		if i == len(forms) {
			records = []string{fmt.Sprintf("record: %sa, expr: '%s'", name, left), fmt.Sprintf("record: %sb, expr: '%s'", name, right)}
			left, right = name+"a", name+"b"
		}
		all = append(all, strings.NewReplacer("A", left, "B", right, "K", fmt.Sprint(limit)).Replace(form))
	}
	return all, records
}

// randomFleet has hosts whose loads change for a while, unless it is steady. About half of them are silent, or fail their scrapes, for another.
// One in each depot stays, so that no divisor is zero.
func randomFleet(rng *rand.Rand, hosts int, steady bool) func(int64, func(string, ...any)) {
	randomSpan := func() span {
		from := 5 * rng.Int64N(30)
		return span{from, from + 20 + 5*rng.Int64N(50)}
	}
	var scripts []func(int64, func(string, ...any))
	for i := range hosts {
		who := fmt.Sprintf("instance='h%d',depot='d%d'", i, i%2)
		usual, changed, changes := 7+rng.IntN(7), 2+rng.IntN(24), randomSpan()
		goes, fails, away := i >= 2 && rng.IntN(2) == 0, rng.IntN(2) == 0, randomSpan()
		good, bad, wasAway := 10_000, 1000, false
		scripts = append(scripts, func(second int64, say func(string, ...any)) {
			const text = "up{%s} %d\nopen{%[1]s} %[3]v\nserved{%[1]s,code='200'} %[4]v\nserved{%[1]s,code='500'} %[5]v"
			load, failing := usual, 5
			if !steady && changes.has(second) {
				load, failing = changed, 1+changed%11
			}
			good += 5 * load
			bad += failing
			isAway := goes && away.has(second)
			switch {
			case !isAway:
				say(text, who, 1, load, good, bad)
			case fails && !wasAway:
				say(text, who, 0, "stale", "stale", "stale")
			case fails:
				say("up{%s} 0", who)
			}
			wasAway = isAway
		})
	}
	return func(second int64, say func(string, ...any)) {
		for _, script := range scripts {
			script(second, say)
		}
	}
}

func FuzzEquivalentSpellingsPageAlike(f *testing.F) {
	for seed := range uint64(3) {
		f.Add(seed)
	}
	f.Add(uint64(38)) // One recording rule is refused, which cancels the evaluation of another.
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		rng := rand.New(rand.NewPCG(seed, 0))
		hosts := 6 + 2*rng.IntN(5)
		var families [][]string
		var rules []string
		for i := range 10 {
			family, records := randomSpellings(rng, hosts, fmt.Sprint("r", i))
			families = append(families, family)
			rules = append(rules, records...)
			for j, expr := range families[i] {
				rules = append(rules, fmt.Sprintf("alert: R%d_%d_, expr: '%s'", i, j, expr))
			}
		}
		_, told := watchScript(t, 360, randomFleet(rng, hosts, false), rules...)
		pagesOf := func(i, j int) (pages []string) {
			for _, page := range told {
				if before, after, found := strings.Cut(page, fmt.Sprintf(" R%d_%d_", i, j)); found {
					pages = append(pages, before+after)
				}
			}
			slices.Sort(pages)
			return pages
		}
		for i, family := range families {
			for j, expr := range family {
				if !slices.Equal(pagesOf(i, 0), pagesOf(i, j)) {
					t.Errorf("seed %d:\n%s told %q\n%s told %q", seed, family[0], pagesOf(i, 0), expr, pagesOf(i, j))
				}
			}
		}
		if len(told) == 0 && seed < 3 {
			t.Errorf("seed %d: nothing paged", seed)
		}
	})
}

// The hosts are unlike one another, and each goes on as ever, seen or not. So whatever a rule says at first stays true.
func FuzzAbsencesAloneChangeNoAlert(f *testing.F) {
	for seed := range uint64(3) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		rng := rand.New(rand.NewPCG(seed, 1))
		hosts := 6 + 2*rng.IntN(5)
		var rules []string
		for len(rules) < 60 {
			family, records := randomSpellings(rng, hosts, fmt.Sprint("r", len(rules)))
			expr := family[rng.IntN(len(family))]
			if !strings.Contains(family[0], "up") {
				rules = append(rules, records...)
				rules = append(rules, fmt.Sprintf("alert: R%d_, expr: '%s'", len(rules), expr))
			}
		}
		_, told := watchScript(t, 480, randomFleet(rng, hosts, true), rules...)
		for i, rule := range rules {
			for _, page := range told {
				if strings.Contains(page, fmt.Sprintf(" R%d_", i)) && !strings.HasSuffix(page, " at -105") {
					t.Errorf("seed %d: %s: %s", seed, rule, page)
				}
			}
		}
	})
}

// Each family's rules are true at the same times.
func TestSpellingsAboutADeadHostPageAlike(t *testing.T) {
	t.Parallel()
	records := []string{
		`record: down_steps, expr: '((down_steps + 1) and up == 0) or 1 - up'`,
		`record: bad_steps, expr: '((bad_before + 1) and (open > 50 or up == 0)) or (open > 50 or up == 0) * 0 + 1'`,
		`record: bad_before, expr: bad_steps`,
		`record: traffic, expr: 'sum(rate(served[20s])) and sum(served offset 1m)'`,
		`record: lowest, expr: 'traffic < lowest or lowest or traffic'`,
	}
	families := [][]string{
		{`up == 0`, `{__name__=~"up|probe_success"} == 0`, `{__name__=~"up|open"} == 0`, `{__name__=~"u.*"} == 0`, `{depot="d",__name__!~".*_.*"} == 0`, `down_steps > 0`},
		{`count(up == 0) > 1`, `count({__name__=~"up|open"} == 0) > 1`},
		{`up == 0 or open > 50`, `open > 50 or up == 0`, `open - 50 > 0 or up == 0`, `max_over_time(open[1m]) > 50 or up == 0`, `bad_steps > 0`},
		{`min_over_time(traffic[30m]) < 50`, `lowest < 50`},
	}
	for _, fails := range []bool{false, true} {
		rules := slices.Clone(records)
		for i, family := range families {
			for j, expr := range family {
				rules = append(rules, fmt.Sprintf("alert: R%d_%d_, for: 30s, expr: '%s'", i, j, expr))
			}
		}
		const back, drops = 120, 240
		_, told := watchScript(t, 330, func(second int64, say func(string, ...any)) {
			for h := range 6 {
				const text = "up{instance='h%d',depot='d'} %d\nopen{instance='h%[1]d',depot='d'} %[3]v\nserved{instance='h%[1]d'} %[4]v"
				open := 10
				if h < 2 && (span{-15, 0}).has(second) {
					open = 90
				}
				switch {
				case h >= 2 || second < 0 || second >= back:
					say(text, h, 1, open, 10_000+10*min(second, drops))
				case fails && second == 0:
					say(text, h, 0, "stale", "stale")
				case fails:
					say("up{instance='h%d',depot='d'} 0", h)
				}
			}
		}, rules...)
		for i, family := range families {
			for j, expr := range family {
				var fired []int
				for _, page := range told {
					if strings.HasPrefix(page, fmt.Sprintf("firing R%d_%d_", i, j)) {
						at, _ := strconv.Atoi(page[strings.LastIndex(page, " ")+1:])
						fired = append(fired, at)
					}
				}
				if len(fired) != 2-i%2 || i < 3 && slices.Max(fired) >= back || i == 3 && fired[0] < drops {
					t.Errorf("failing %v: %s fired at %v", fails, expr, fired)
				}
			}
		}
		if t.Failed() {
			t.Log(told)
		}
	}
}
