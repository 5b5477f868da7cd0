package main

import (
	"slices"
	"testing"
	"time"
)

// twoMinutes has 20 quick dashboards a second, of which change may spoil any.
func twoMinutes(change func(second int, r *refresh)) (list []*refresh) {
	for due := Millis(0); due < 120_000; due += 50 {
		list = append(list, &refresh{due: due, ms: 5})
		change(int(due/1000), list[len(list)-1])
	}
	return list
}

func TestWorstMinuteAndRecovery(t *testing.T) {
	for name, c := range map[string]struct {
		from, to       int
		spoilt         refresh
		p99, recovered float64
	}{
		"calm":                       {0, 0, refresh{}, 5, 0},
		"slow":                       {70, 75, refresh{ms: 3000}, 3000, 45},
		"failed":                     {20, 40, refresh{ms: 1, failed: true}, infinite, 10},
		"failed before the end":      {0, 30, refresh{ms: 1, failed: true}, infinite, 0},
		"failing at the last":        {118, 120, refresh{ms: 1, failed: true}, infinite, infinite},
		"of dead hosts":              {0, 120, refresh{ms: 7, refused: heldBack}, 7, 0},
		"of dead hosts, slowly":      {0, 50, refresh{ms: 1000, refused: heldBack}, 1000, 20},
		"of a backlog":               {0, 50, refresh{ms: 7, refused: inBacklog}, 7, 20},
		"of pushes not taken":        {0, 50, refresh{ms: 7, refused: notTaken}, infinite, 20},
		"answered without a backlog": {0, 50, refresh{ms: 7, unfed: inBacklog}, 7, 20},
		"answered without pushes":    {0, 50, refresh{ms: 7, unfed: notTaken}, infinite, 20},
		"of healthy hosts":           {0, 50, refresh{ms: 7, refused: nobodyMissing}, infinite, 20},
		"excused, but also failed":   {0, 50, refresh{ms: 7, refused: heldBack, failed: true}, infinite, 20},
	} {
		list := twoMinutes(func(second int, r *refresh) {
			c.spoilt.due = r.due
			if c.from <= second && second < c.to {
				*r = c.spoilt
			}
		})
		at, p99, _ := worstMinute(list, 0, 120_000)
		if recovered := recovery(list, 30_000, 120_000); p99 != c.p99 || recovered != c.recovered || int(at) > c.from || int(at)+60 < min(c.to, c.from+60) {
			t.Errorf("%s: p99 %v from %v s, recovered after %v s", name, p99, at, recovered)
		}
	}
}

func TestLastFaultEnd(t *testing.T) {
	for name, want := range map[string]Millis{"fleet": 80_000, "bad-day": 142_000, "blackout": 80_000, "platform": 0} {
		w, _ := loadWorkload("workloads/"+name+".yaml", 1)
		if end, found := w.lastFaultEnd(); end != want || found != (want > 0) {
			t.Errorf("%s: %s, %v", name, end, found)
		}
	}
}

// Some of a depot's 30 hosts or so have had nothing acknowledged for three minutes.
func TestOnlyFaultsExcuseRefusals(t *testing.T) {
	const depot, never = `sum(x{depot="depot-0"})`, Millis(1)
	for _, c := range []struct {
		expr           string
		over           Millis
		behind         int
		held, outageTo Millis // until when, from the query
		want           cause
	}{
		{depot, 0, 0, never, never, nobodyMissing},
		{depot, 0, 1, forever / 2, never, nobodyMissing},
		{depot, 0, 6, forever / 2, never, heldBack},
		{depot, 120_000, 6, forever / 2, never, heldBack},
		{depot, 600_000, 6, forever / 2, never, nobodyMissing}, // Its first steps are complete.
		{`sum(x)`, 0, 6, forever / 2, never, nobodyMissing},
		{depot + ` / sum(x)`, 0, 6, forever / 2, never, heldBack},
		{`sum(x{depot="depot-1"})`, 0, 6, forever / 2, never, nobodyMissing},
		{`absent(x{depot="depot-0"})`, 0, 6, forever / 2, never, nobodyMissing},
		{depot, 0, 6, -50_000, never, inBacklog},
		{depot, 0, 6, -70_000, never, notTaken},
		{depot, 0, 6, never, never, notTaken},
		{depot, 0, 6, never, -50_000, inBacklog},
	} {
		w, _ := parseWorkload([]byte(coverageWorkload), 1)
		f, _ := newFleet(w, minute)
		hosts, _ := f.match(map[string]string{"depot": "depot-0"})
		for _, h := range f.hosts {
			h.preloaded = f.dueBy(h, minute)
		}
		for _, h := range hosts[:c.behind] {
			h.preloaded = f.dueBy(h, minute-180_000)
			if c.held != never {
				h.holds = [][2]Millis{{minute - 180_000, minute + c.held}}
			}
		}
		var outages [][2]Millis
		if c.outageTo != never {
			outages = [][2]Millis{{minute - 180_000, minute + c.outageTo}}
		}
		r := refusal{nil, Query{Expr: c.expr, Start: minute - c.over, End: minute, Step: min(c.over, 15_000)}, minute.Time(), minute.Time(), false}
		if got := f.newStandings(outages).causeOf(r, f.newOperands(minute).of(c.expr)); got != c.want {
			t.Errorf("%+v: %s", c, got)
		}
	}
}

func TestRefusingCannotFlatter(t *testing.T) {
	judgeFakes(t,
		fakeRun{"right", "", with(withoutFaults), func(r *Report) bool {
			st := r.Stages[0]
			return st.WorstMinute.DashboardP99 == st.Spreads["dashboard_ms"].P99 && st.RecoveredAfter == nil &&
				st.Timeline[0].Dashboards == total(st.Counts["dashboards"]) && st.Timeline[0].Queries == total(st.Counts["queries"])
		}},
		fakeRun{"", "refuses at will", with(withoutFaults), func(r *Report) bool {
			st := r.Stages[0]
			return st.WorstMinute.DashboardP99 == infinite && st.Counts["incomplete_refusals"][nobodyMissing.String()] == st.Timeline[0].Failed
		}},
		fakeRun{"to latecomers: ", "refuses at will", with(withoutFaults, func(w *Workload, _ *Options) {
			w.Dashboards = append(w.Dashboards, &Group{Name: "early", Count: 1, Refresh: 500, Panels: w.Dashboards[0].Panels[:1], Range: 2000, Step: 500})
			w.Dashboards[0].Closed, w.Events = true, []Event{{At: 1000, Do: "open", Target: "all"}}
		}), func(r *Report) bool {
			m := r.Stages[0].WorstMinute
			return m.AllDashboardP99 == infinite && m.DashboardP99 > 0 && m.DashboardP99 < float64(time.Minute.Milliseconds())
		}},
	)
}

func TestTakingNoPushesOrAnsweringStaleShows(t *testing.T) {
	onlyByDepot := func(w *Workload, _ *Options) {
		w.Dashboards[0].Panels, w.Rules, w.Events = w.Dashboards[0].Panels[:1], nil, nil
	}
	judgeFakes(t,
		fakeRun{"", "turns pushes away", with(withoutFaults, onlyByDepot), func(r *Report) bool {
			st := r.Stages[0]
			return r.exitCode() == 0 && total(st.Counts["failures"]) == 0 && st.WorstMinute.DashboardP99 == infinite
		}},
		fakeRun{"", "nearly stale", with(withoutFaults, onlyByDepot), func(r *Report) bool {
			return r.exitCode() == 0 && r.Stages[0].WorstMinute.StalenessP50 >= 1300
		}},
	)
}

func TestAStallExcusesOnlyItself(t *testing.T) {
	w, _ := parseWorkload([]byte(coverageWorkload+"senders: {hosts: 100}\n"), 1)
	f, _ := newFleet(w, minute)
	newProducers(w, f)
	hosts, _ := f.match(map[string]string{"depot": "depot-0"})
	h := hosts[0]
	for _, c := range [][3]Millis{ // samples of, stalled for 2 s from, excused until
		{-50_000, -49_000, -47_000},
		{-40_000, -10_000, -33_000}, // The target had kept it waiting.
		{-40_000, -8000, -31_000},   // It was also behind the last.
	} {
		h.feeds[0].stall(h, minute+c[0], minute+c[1], 2000)
		if h.heldUntil(minute) != minute+c[2] {
			t.Errorf("%d: until %d", c, h.heldUntil(minute)-minute)
		}
	}
	const expr = `sum(x{depot="depot-0"})`
	for behind, want := range map[Millis]cause{4000: nobodyMissing, 20_000: inBacklog} {
		for _, h := range hosts {
			h.preloaded = f.dueBy(h, minute-behind)
		}
		r := refusal{nil, Query{Expr: expr, Start: minute, End: minute}, minute.Time(), minute.Time(), false}
		if got := f.newStandings(nil).causeOf(r, f.newOperands(minute).of(expr)); got != want {
			t.Errorf("%s s behind: %s", behind, got)
		}
	}
}

func TestAPatternFindsEveryProcess(t *testing.T) {
	target := &Target{}
	for _, name := range []string{"server-0", "server-1", "server-2", "gateway-0"} {
		target.Processes = append(target.Processes, &Process{Name: name, Role: name[:len(name)-2], Pid: 2, Argv: []string{"x"}})
	}
	all, _ := target.find("server-*", 1)
	one, _ := target.find("server", 1)
	if _, err := target.find("host-*", 1); err == nil || !slices.Equal(all, target.Processes[:3]) || len(one) != 1 ||
		!target.wholeRole(all) || target.wholeRole(one) {
		t.Errorf("found %v, %v, %v", all, one, err)
	}
}

func TestOneBrokenDashboardIsNotWhole(t *testing.T) {
	for spoilt, want := range map[refresh]float64{{ms: 3000}: 0, {refused: heldBack}: 0, {failed: true}: 50.001, {refused: inBacklog}: 50.001, {unfed: inBacklog}: 50.001} {
		list := twoMinutes(func(int, *refresh) {})
		spoilt.due, list[1000] = list[1000].due, &spoilt
		if got := wholeFrom(list, 0, 120_000); got != want || want > 0 && wholeFrom(list, 0, 60_000) != infinite {
			t.Errorf("%+v: whole from %v s", spoilt, got)
		}
	}
}
