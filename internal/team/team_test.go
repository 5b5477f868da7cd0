package team

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/apiv1"
)

func teamOf(t testing.TB, selector string) *Team {
	made, err := New(apiv1.Team{Name: "a", Selector: selector, MaxQueries: 2, MaxExact: 10})
	if err != nil {
		t.Fatal(err)
	}
	return made
}

func TestEverySelectorIsConfined(t *testing.T) {
	a := teamOf(t, `{team="a"}`)
	for query, want := range map[string]string{
		`sum(rate(x[5m])) / y offset 0.0015`:       `sum(rate(x{team="a"}[5m])) / y{team="a"} offset 0.0015`,
		`x{team="b"} or {"é"} or x{}`:              `x{team="a",team="b"} or {team="a","é"} or x{team="a",}`,
		"x # {\n {a='}'} + -sum @ 5":               "x # {\n {team=\"a\",a='}'} + -sum{team=\"a\"} @ 5",
		`topk(scalar(k), max_over_time(a:b[1h:]))`: `topk(scalar(k{team="a"}), max_over_time(a:b{team="a"}[1h:]))`,
		`x{team="a"} * on (i) group_left (j) y`:    `x{team="a"} * on (i) group_left (j) y{team="a"}`,
		`1 + 1`:                                    `1 + 1`,
		`info(x)`:                                  "",
		`x{`:                                       "",
	} {
		for range 2 {
			if got, err := a.ConfineFor(t.Context(), query); got != want || (err == nil) != (want != "") {
				t.Errorf("%s gives %s, %v", query, got, err)
			}
		}
	}
}

func TestARulesResultsMustBeItsTeams(t *testing.T) {
	a := teamOf(t, `{env="prod", ns=~"a.*"}`)
	f := func(taken bool, query string, given ...string) {
		t.Helper()
		stamped, err := a.Stamp(query, labels.FromStrings(given...))
		if (err == nil) != taken || taken && stamped.Get("env") != "prod" {
			t.Errorf("%s with %q gives %s, %v", query, given, stamped, err)
		}
	}
	for _, query := range []string{`x`, `1 - rate(x[5m])`, `sum by (ns) (x) / sum without (i) (y)`, `topk(3, x)`, `x * on (i) group_left sum by (i) (y)`, `x unless sum(y)`} {
		f(true, query)
	}
	for _, query := range []string{`sum(x)`, `vector(1)`, `1`, `absent(x{ns="b"})`, `x or vector(0)`, `x / on (i) y`, `label_replace(x, ("ns"), "b", "", "")`,
		`count_values by (ns) ("ns", x)`, `x * on (i) group_left (ns) label_join(y, "ns", "", "i")`, `label_join(y, "ns", "", "i") * on (i) group_right (ns) x`} {
		f(false, query)
		f(true, query, "ns", "a1")
	}
	f(false, `x`, "ns", "b")
	f(false, `x`, "ns", "a{{ .Value }}")
	f(false, `x`, "env", "dev")
	f(true, `x`, "env", "{{ $labels.other }}")
}

func TestNoSeriesCanBelongToTwoTeams(t *testing.T) {
	policy := new(Policy)
	for i, c := range []struct {
		selector string
		taken    bool
	}{
		{`{ns=~"pay-.*"}`, true}, {`{ns=~"search-.+"}`, true}, {`{ns=~"a|b"}`, true}, {`{ns="c",env="dev"}`, true}, {`{ns="c",env="prod"}`, true},
		{`{ns="pay-eu"}`, false}, {`{ns=~"pa.+"}`, false}, {`{ns=~"b|d"}`, false}, {`{team="x"}`, false}, {`{ns=~"(?i)PAY-.*"}`, false},
		{`{ns="e",env!="dev"}`, false}, {`up{ns="f"}`, false}, {``, false},
	} {
		next, err := policy.With(Change{Put: &apiv1.Team{Name: fmt.Sprint(i), Selector: c.selector}})
		if (err == nil) != c.taken {
			t.Fatalf("%s: %v", c.selector, err)
		}
		if c.taken {
			saved, _ := json.Marshal(next)
			if err := json.Unmarshal(saved, policy); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestARateLetsOneLargeUseThroughAndThenWaitsForIt(t *testing.T) {
	var r Rate
	start := time.Unix(1e9, 0)
	if r.Overdrawn(10, start) {
		t.Fatal("it begins overdrawn")
	}
	r.Use(600 + 50)
	if !r.Overdrawn(10, start.Add(4*time.Second)) || r.Overdrawn(10, start.Add(6*time.Second)) {
		t.Error("50 beyond the burst do not take 5 s")
	}
}

func TestATeamsQueriesWaitInItsOwnLines(t *testing.T) {
	var l Limiter
	a := teamOf(t, `{team="a"}`)
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	want := func(err error, text string) {
		t.Helper()
		if !strings.Contains(fmt.Sprint(err), text) {
			t.Fatalf("got %v, want %s", err, text)
		}
	}
	first, _ := l.Enter(impatient, a)
	second, _ := l.Enter(impatient, a)
	_, err := l.Enter(impatient, a)
	want(err, "--max-queries")
	_, err = l.Enter(impatient, &Team{Team: apiv1.Team{Name: "b"}})
	want(err, "<nil>")

	settle, _ := first.Pay(impatient, 1e9)
	third, err := l.Enter(impatient, a)
	want(err, "<nil>")
	_, err = second.Pay(impatient, 1)
	want(err, "queries of raw samples")
	settle(true)
	_, err = third.Pay(impatient, 1)
	want(err, "--max-exact-samples")
}

func TestALastingBacklogIsAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Limiter
		var floods atomic.Int64
		a := teamOf(t, `{team="a"}`)
		ask := func(queries int) int64 {
			floods.Store(0)
			var asking sync.WaitGroup
			for range queries {
				asking.Go(func() {
					visit, _ := l.Enter(t.Context(), a)
					settle, _ := visit.Pay(t.Context(), 0)
					if visit.IsFlooding() {
						floods.Add(1)
					}
					time.Sleep(time.Second)
					settle(true)
				})
			}
			asking.Wait()
			return floods.Load()
		}
		if many, few := ask(8), ask(3); many != 4 || few != 0 {
			t.Errorf("%d of 8 are in a flood, and then %d of 3", many, few)
		}
	})
}

// BenchmarkAPanel is what a team adds to a query that has been asked before.
func BenchmarkAPanel(b *testing.B) {
	var l Limiter
	a := teamOf(b, `{team="a"}`)
	for b.Loop() {
		visit, _ := l.Enter(With(b.Context(), a), a)
		a.ConfineFor(b.Context(), `sum by (code) (rate(http_requests_total{job="api"}[5m]))`)
		visit.Leave()
	}
}
