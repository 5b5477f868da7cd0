package ruler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/coverage"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif/whatiftest"
	"vouch/internal/wire/batch"
)

func TestTimeThatAnotherShardHasLostHoldsBackNoAlert(t *testing.T) {
	t.Parallel()
	watch := func(expr string, lost ...int) []string {
		s := &story{desk: newDesk(t, epoch)}
		s.load("f", `groups: [{name: g, interval: 5s, rules: [{alert: A, expr: '`+expr+`'}]}]`)
		s.until(30, 5, `x{instance="h"} 1`)
		for _, i := range lost {
			s.Shards[i].Lose(batch.Span{From: epoch + 30_000, To: epoch + 90_000})
		}
		s.until(450, 5, `x{instance="h"} 0`)
		return s.heard
	}
	own := batch.ShardOf("h", 2)
	for expr, isOwn := range map[string]bool{
		`x > 0`: true, `avg_over_time(x[5m]) < 0.5`: true, `max by (instance) (max_over_time(x[20s:5s])) > 0`: true,
		`sum(x{instance="h"}) > 0`: true, `absent(x{instance="h"} == 1)`: true, `label_replace(x, "host", "$1", "instance", "(.*)") > 0`: true,
		`sum(x) > 0`: false, `x + on () group_left avg(x) > 0`: false, `label_replace(x, "instance", "h", "instance", "other") > 0`: false,
	} {
		whole := watch(expr)
		if got := watch(expr, 1-own); slices.Equal(got, whole) != isOwn || len(got) != len(whole) {
			t.Errorf("%s told %q, and without the other shard's loss %q", expr, got, whole)
		}
		if got := watch(expr, own); slices.Equal(got, whole) {
			t.Errorf("%s told %q, as if its own shard had lost nothing", expr, got)
		}
	}
}

// One cluster has everything. The other has lost all word of one shard's hosts. A result that is not withheld there is the same in both.
func TestLostTimeHoldsBackWhateverItCouldChange(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 0))
	whole, damaged := newDesk(t, epoch), newDesk(t, epoch)
	damaged.Shards[0].Lose(batch.Span{From: 0, To: epoch + 120_000})
	for step := range 8 {
		for _, d := range []*desk{whole, damaged} {
			d.Advance(15 * time.Second)
			for i := range 8 {
				if id := fmt.Sprint("h", i); d == whole || batch.ShardOf(id, 2) != 0 {
					d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf("x{instance=%q,depot='d%d',peer='h%d'} %d", id, i%2, (i+3)%8, (i*5%8+1)*step))...)
				}
			}
		}
	}
	forms := []string{
		`sum by (instance) (%s)`, `sum without (depot) (%s)`, `max by (depot) (%s)`, `sum without (instance) (%s)`, `topk(1, %s)`, `bottomk by (instance) (1, %s)`,
		`count_values("instance", %s)`, `(%s > 20)`, `abs(%s)`, `max_over_time((%s)[30s:15s])`, `(%s + scalar(sum(x)))`, `(%s or on () vector(0))`,
		`label_replace(%s, "instance", "$1", "peer", "(.+)")`, `label_replace(%s, "instance", "h$1", "instance", "h.(.*)")`, `label_join(%s, "peer", "", "instance")`,
		`label_replace(label_replace(%s, "instance", "g$1", "instance", "h(.*)"), "a", "b", "", "")`, `label_join(%s, "instance", "", "instance", "depot")`,
		`(%s + %s)`, `(%s or %s)`, `(%s unless on (depot) %s)`, `(%s and on (instance) %s)`, `(%s or on (depot) %s)`, `(%s unless ignoring (instance, peer) %s)`,
		`(%s * on (depot) group_left max by (depot) (%s))`, `(%s * on (peer) group_left (instance) %s)`, `(%s * on (instance) group_right (depot) %s)`,
	}
	var random func(depth int) string
	random = func(depth int) string {
		if depth == 0 {
			return []string{`x`, `rate(x[1m])`}[rng.IntN(2)]
		}
		form := forms[rng.IntN(len(forms))]
		if strings.Count(form, "%s") == 2 {
			return fmt.Sprintf(form, random(depth-1), random(rng.IntN(depth)))
		}
		return fmt.Sprintf(form, random(depth-1))
	}
	shown := 0
	for range 600 {
		expr, g := random(1+rng.IntN(3)), querytest.At(whole.Now())
		want, err := whole.Ask(expr, g)
		got, damagedErr := whatiftest.Ask(t, damaged.whatIf, reading.Gone, expr, g)
		if err != nil || damagedErr != nil { // Series have met.
			continue
		}
		open := func(a *query.Answer) (all []string) {
			for _, s := range engine.ToMatrix(a.Value) {
				if !slices.ContainsFunc(got.Unknown, func(w coverage.Withheld) bool { return w.Covers(s.Metric) }) {
					all = append(all, s.String())
				}
			}
			return slices.Sorted(slices.Values(all))
		}
		shown += len(open(got.Answer))
		if !slices.Equal(open(got.Answer), open(want)) {
			t.Errorf("%s leaves %q to be decided, and the truth is %q", expr, open(got.Answer), open(want))
		}
	}
	if shown < 200 {
		t.Errorf("only %d results were not withheld", shown)
	}
}

// The host goes on as ever, but 90 s of its samples are lost. Or it stops serving then, which a long window cannot tell for a while.
func TestLostTimePagesOnlyIfItHoldsAnAlertBackForLong(t *testing.T) {
	t.Parallel()
	for window, want := range map[string]int64{"1m": 0, "10m": 825} {
		d, first := newDesk(t, epoch), int64(0)
		for second := int64(15); second <= 900 && first == 0; second += 15 {
			d.Advance(15 * time.Second)
			if second == 585 {
				d.load("f", `groups: [{name: g, rules: [{alert: Drop, expr: 'sum(rate(x[`+window+`])) < 0.9'}]}]`)
			} else if second == 690 {
				d.ShardOf("h").Lose(batch.Span{From: epoch + 600_000, To: d.Now()})
			} else if 600 < second && second < 690 {
				continue
			}
			served := second
			if want != 0 {
				served = min(second, 600)
			}
			d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprint(`x{instance="h"} `, served))...)
			if second < 585 {
				continue
			}
			d.catchUp()
			if unknown := d.ledger.UnknownRules(d.Now()); unknown.Cause != "" && unknown.Alert("").Labels.Get("severity") == "page" {
				first = second
			}
		}
		wantTold(t, d.told)
		if first != want {
			t.Errorf("with a window of %s, it paged at %d, and not at %d", window, first, want)
		}
	}
}

// The host counts 1 a second throughout, and 90 s of its samples are lost. From then on it counts 5.
func TestAWindowWithLostTimePagesOnlyForWhatIsTooHighAlready(t *testing.T) {
	s := newStory(t, `alert: High, expr: 'sum(increase(x[5m])) > 400'`, `alert: Flipped, expr: '400 - sum(increase(x[5m])) < 0'`,
		`alert: Few, expr: 'count_over_time(x[5m]) < 50 and on () vector(time()) > `+fmt.Sprint(epoch/1000+600)+`'`,
		`alert: Fewer, expr: 'count_over_time(x[5m] offset 5m) - count_over_time(x[5m]) > 10'`)
	for s.second < 780 {
		if s.second == 600 {
			s.second += 90
			s.Jump(s.Now() + 90_000)
			s.ShardOf("h").Lose(batch.Span{From: epoch + 600_000, To: s.Now()})
		}
		next := s.second + 5
		s.until(next, 5, fmt.Sprint(`x{instance="h"} `, next+4*max(0, next-690)))
	}
	wantTold(t, s.heard, "firing High at 715", "firing Flipped at 715")
}

// Both hosts are hot when the lost time begins. Only one's samples for that time are there.
func TestAStepInLostTimeIsDecidedIfItsSamplesAreThere(t *testing.T) {
	s := newStory(t, `alert: Hot, expr: x > 5, for: 20s`, `alert: Hottest, expr: 'max by (instance) (x) > 5', for: 20s`,
		`alert: Windowed, expr: 'min_over_time(x[20s]) > 5'`, `alert: Total, expr: 'max(x) > 5', for: 20s`)
	s.until(30, 5, "x{instance='h'} 1\nx{instance='lost'} 1")
	s.until(35, 5, "x{instance='h'} 9\nx{instance='lost'} 9")
	for _, shard := range s.Shards {
		shard.Lose(batch.Span{From: s.Now(), To: s.Now() + 60_000})
	}
	s.until(70, 5, `x{instance="h"} 9`)
	s.until(95, 5, `x{instance="h"} 1`)
	s.until(200, 5, "x{instance='h'} 1\nx{instance='lost'} 1")
	// Total reads both hosts, and Windowed the start of the lost time, so those two stay unknown.
	wantTold(t, s.told, "firing Hot h", "firing Hottest h", "resolved Hot h", "resolved Hottest h")
}

func TestAWindowLaterInLostTimeIsDecidedIfItsSamplesAreThere(t *testing.T) {
	s := newStory(t, `alert: Windowed, expr: 'min_over_time(x[20s]) > 5'`)
	s.until(100, 5, `x{instance="h"} 1`)
	for _, shard := range s.Shards {
		shard.Lose(batch.Span{From: s.Now(), To: s.Now() + 300_000})
	}
	s.until(260, 5, `x{instance="h"} 1`)
	s.until(310, 5, `x{instance="h"} 9`)
	s.until(500, 5, `x{instance="h"} 1`)
	wantTold(t, s.told, "firing Windowed h", "resolved Windowed h")
}

// All three hosts count 1 a second. One began in the lost time, and only one's samples of that time are there.
func TestAWindowThatLostTimeMayHaveCutShortPagesNobody(t *testing.T) {
	s := newStory(t, `alert: Few, expr: 'sum_over_time(x[2m]) < 100 and on (instance) late'`)
	s.until(150, 5, "x{instance='whole',job='a'} 5\nx{instance='lost',job='b'} 5")
	for _, shard := range s.Shards {
		shard.Lose(batch.Span{From: s.Now(), To: s.Now() + 150_000})
	}
	s.until(300, 5, "x{instance='whole',job='a'} 5")
	const all = "x{instance='whole',job='a'} 5\nx{instance='lost',job='b'} 5\nx{instance='new',job='c'} 5\n"
	s.until(390, 5, all+strings.ReplaceAll(all, "x{", "late{"))
	wantTold(t, s.told)
}

func TestASeriesThatBeganOrCameBackInLostTimePagesNobody(t *testing.T) {
	const old = "y{instance='grown',job='a'} 1\n"
	for name, lost := range map[string]int64{"a short loss": 60, "a long one": 300} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, `alert: Few, expr: 'sum_over_time(x[1m]) < 50 and last_over_time(x[1m]) == 5'`)
			s.until(130, 5, old+"x{instance='back',job='b'} 6")
			s.until(135, 5, old+"x{instance='back',job='b'} stale")
			s.until(150, 5, old)
			for _, shard := range s.Shards {
				shard.Lose(batch.Span{From: s.Now(), To: s.Now() + 1000*lost})
			}
			s.until(150+lost, 5, old)
			s.until(240+lost, 5, old+"x{instance='back',job='b'} 5\nx{instance='grown',job='c'} 5\nx{instance='new',job='d'} 5")
			wantTold(t, s.told)
		})
	}
}
