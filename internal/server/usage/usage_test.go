package usage

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
)

func fleet(t *testing.T) []rosterview.Member {
	rig := querytest.New(t, 1, 1_800_000_000_000)
	for range 5 {
		rig.Push(querytest.Series(t, rig.Now(), 0, `calls{instance="a",team="a",code="200"} 1
calls{instance="a",team="a",code="404"} 1
calls{instance="b",team="b",code="200"} 1
idle{instance="b"} 1`)...)
		rig.Advance(10 * time.Second)
	}
	return rig.Shards[0].Roster().Members(nil)
}

func readers() Readers {
	var all []Reader
	for _, r := range []apiv1.Reader{
		{Kind: apiv1.AlertReader, Name: "Errors", Expr: `calls{code="500"} > 0`},
		{Kind: apiv1.AlertReader, Name: "Panics", Expr: `panics > 0`},
		{Kind: apiv1.AlertReader, Name: "Quiet", Expr: `all:calls == 0`},
		{Kind: apiv1.RecordingReader, Name: "all:calls", Expr: `sum(calls) or all:calls offset 1m`},
		{Kind: apiv1.DashboardReader, Name: "b", Expr: `{__name__=~"call.",team="b"}`},
		{Kind: apiv1.DashboardReader, Name: "b", Expr: `calls{team="b",code="200"}`},
		{Kind: apiv1.QueryReader, Expr: `count({__name__=~".+"})`},
		{Kind: apiv1.QueryReader, Expr: `idle{`},
	} {
		all = append(all, Reader{Reader: r, Work: apiv1.Work{Queries: 1}})
	}
	return NewReaders(all)
}

func TestWhatADropChanges(t *testing.T) {
	producers := fleet(t)
	for selector, want := range map[string]string{
		`idle`:              "1:",
		`panics`:            "0: Panics?",
		`calls{code="404"}`: "1: Quiet<all:calls all:calls b?",
		`{team="a"}`:        "2: Quiet<all:calls all:calls Errors? Panics?",
		`{instance="b"}`:    "2: Quiet<all:calls all:calls b b Errors? Panics?",
		`calle`:             "0: b?",
		`{job="new"}`:       "0: Errors? Panics? Quiet? all:calls? b? b?",
	} {
		matchers, _ := team.ParseSelector(selector)
		effect := Effect(producers, matchers, readers())
		var got strings.Builder
		got.WriteString(fmt.Sprint(effect.Series, ":"))
		for _, c := range effect.Changed {
			got.WriteString(" " + strings.TrimSuffix(c.Name+"<"+c.Via, "<") + map[bool]string{true: "?"}[c.Later])
		}
		if got.String() != want {
			t.Errorf("%s: got %q, want %q", selector, got.String(), want)
		}
	}
}

func TestEachTeamAndMetricHasItsShare(t *testing.T) {
	a, _ := team.New(apiv1.Team{Name: "a", Selector: `{team="a"}`})
	teams, metrics := Measure(Survey{Producers: fleet(t), DiskBytes: 4002, Teams: []*team.Team{a}, Readers: readers()})
	var got strings.Builder
	for _, u := range append(teams, metrics...) {
		fmt.Fprintf(&got, "%q %d %.1f/s %dB %v; ", u.Name, u.Series, u.Samples, u.DiskBytes, u.Readers)
	}
	const want = `"" 2 0.2/s 2001B map[]; "a" 2 0.2/s 2001B map[]; "calls" 3 0.3/s 3001B map[alert:1 dashboard:1 recording:1]; "idle" 1 0.1/s 1000B map[]; `
	if got.String() != want {
		t.Errorf("got  %s\nwant %s", got.String(), want)
	}
}

func TestADropThatWouldHideFailuresSaysSo(t *testing.T) {
	rig := querytest.New(t, 1, 1_800_000_000_000)
	rig.Push(querytest.Series(t, rig.Now(), 0, `up{instance="a",job="j"} 1
calls{instance="a",job="j",code="200"} 1
up{instance="a",job="k"} 1
idle{instance="a",job="k"} 1`)...)
	producers := rig.Shards[0].Roster().Members(nil)
	for selector, hides := range map[string]bool{
		`up`: true, `up{job="later"}`: true, `{__name__=~"u.*"}`: true, `{job="j",code!="200"}`: true,
		`{job="j"}`: false, `{instance="a"}`: false, `calls`: false,
	} {
		matchers, _ := team.ParseSelector(selector)
		if effect := Effect(producers, matchers, nil); (effect.ChangedCount > 0) != hides {
			t.Errorf("%s changes %v", selector, effect.Changed)
		}
	}
	_, metrics := Measure(Survey{Producers: producers})
	for _, use := range metrics {
		if (len(use.ReadBy) > 0) != (use.Name == "up") {
			t.Errorf("%s is read by %v", use.Name, use.ReadBy)
		}
	}
}
