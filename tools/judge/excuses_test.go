package main

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"
)

// Each of the judge's excuses lets a right answer pass, and not the nearest wrong one. These tests keep no real time.

// replacedFleet has had all its scrapes acknowledged. Each host lives for 5 minutes, and h has replaced a founder.
func replacedFleet(t *testing.T) (f *Fleet, h *Host) {
	w, err := parseWorkload([]byte(coverageWorkload), 1)
	if err != nil {
		t.Fatal(err)
	}
	w.Fleet.Turnover = []Turnover{{Every: 300_000}}
	if f, err = newFleet(w, minute); err != nil {
		t.Fatal(err)
	}
	for _, h := range f.hosts {
		h.preloaded = h.last + 1
	}
	return f, f.founders[0].successor
}

func TestTheExcusesForANewHostHideNoWrongValue(t *testing.T) {
	for name, c := range map[string]struct {
		sent, acked, shown int // of the new host's first scrapes
		wrongAt            int // the step, from 1, that has a false value
		want               string
	}{
		"it has sent nothing":               {0, 0, 0, 0, right},
		"what it has not sent is shown":     {0, 0, 1, 0, "WRONG: values"},
		"a scrape in flight is left out":    {1, 0, 0, 0, right},
		"a scrape in flight is shown":       {1, 0, 1, 0, right},
		"an acknowledged one is left out":   {1, 1, 0, 0, "WRONG: values"},
		"a step before that one is false":   {1, 0, 1, 1, "WRONG: values"},
		"the step that it decides is false": {1, 0, 1, 2, undecided},
	} {
		f, h := replacedFleet(t)
		first := f.timeOf(h, h.first)
		asked := time.UnixMilli(int64(first) + 1000)
		h.preloaded = h.first
		earlier := []time.Time{asked.Add(-time.Millisecond)}
		h.sent, h.acked = earlier[:c.sent], earlier[:c.acked]

		q := Query{Expr: "count(x)", Start: first - f.interval, End: first, Step: f.interval}
		got, err := evaluate(q, f.storage(func(t track) int {
			if t.Host == h {
				return h.first + c.shown
			}
			return everything(t)
		}))
		if err != nil {
			t.Fatal(err)
		}
		var values [][2]any
		for i, step := range []Millis{q.Start, q.End} {
			v := got.values[point{"{}", step}]
			if i+1 == c.wrongAt {
				v += 100
			}
			values = append(values, [2]any{step.Seconds(), fmt.Sprint(v)})
		}
		data, _ := json.Marshal(object{"resultType": "matrix", "result": []object{{"values": values}}})
		a := &Answer{Query: q, Sent: asked, Done: asked, Reply: Reply{Data: data, Certificate: &Certificate{Watermark: first.Seconds()}}}
		a.Certificate.Error.Kind = "none"
		if v := f.checkCertified(a); v.Name != c.want {
			t.Errorf("%s: %s %s, want %s", name, v.Name, v.Detail, c.want)
		}
	}
}

func TestTheExcusesForCoverageHideNoShortGroup(t *testing.T) {
	const short = "WRONG: under coverage"
	for name, c := range map[string]struct {
		scrapes   int // that the absent host has sent, of 60
		newcomers bool
		want      string
	}{
		"it has shown no interval":         {2, false, right},
		"it has just shown its interval":   {3, false, short},
		"only its markers are missing":     {60, false, right},
		"its last values are missing too":  {59, false, short},
		"a newcomer may have replaced it":  {59, true, right},
		"the newcomers have not been sent": {30, false, short},
	} {
		f, h := replacedFleet(t)
		for _, other := range f.alike[h.kind()] {
			if !c.newcomers || other == h {
				other.preloaded = other.first
			}
		}
		stop := f.timeOf(h, h.first+c.scrapes-1)
		q := Query{Expr: "count(x)", Start: stop + 30_000, End: stop + 30_000, Params: map[string]string{"min_coverage": "1"}}
		s, err := f.scope(q)
		if err != nil {
			t.Fatal(err)
		}
		got, _ := evaluate(q, f.storage(everything))
		if v := f.checkCoverage(&Answer{Reply: Reply{Certificate: &Certificate{}}}, q, got, s, map[*Host]Millis{h: stop}); v.Name != c.want {
			t.Errorf("%s: %s %s, want %s", name, v.Name, v.Detail, c.want)
		}
	}
}

func TestAHostMayCatchUpForThirtySecondsAndOnlyIfItWasAbsent(t *testing.T) {
	const ackedAt = minute + 2_000
	for name, c := range map[string]struct {
		late, since     Millis // its backlog was acknowledged so late, and the query is sent so long after that
		named, withheld string
		refused         cause
	}{
		"its backlog has just come": {100_000, 29_000, right, right, inBacklog},
		"that is too long ago":      {100_000, 31_000, "WRONG: named without cause", "WRONG: withheld without cause", nobodyMissing},
		"it has only straggled":     {9_000, 1_000, "WRONG: named without cause", "WRONG: withheld without cause", nobodyMissing},
	} {
		w, err := parseWorkload([]byte(coverageWorkload), 1)
		if err != nil {
			t.Fatal(err)
		}
		f, _ := newFleet(w, minute)
		h, sent := f.hosts[0], ackedAt+c.since
		h.preloaded, h.feeds = f.dueBy(h, ackedAt-c.late), nil
		h.holds = [][2]Millis{{ackedAt - c.late, ackedAt}}
		for n := h.preloaded; n < f.dueBy(h, sent); n++ {
			h.acked = append(h.acked, max(ackedAt, f.timeOf(h, n)).Time())
		}
		h.sent = h.acked
		through, step := f.timeOf(h, f.dueBy(h, sent)-1), minute-90_000
		q := Query{Expr: fmt.Sprintf("sum(x{instance=%q})", h.name()), Start: step - 15_000, End: step, Step: 15_000}
		a := &Answer{Query: q, Sent: sent.Time(), Done: sent.Time(), Reply: Reply{Data: []byte(`{"resultType":"matrix","result":[]}`), Certificate: &Certificate{Watermark: through.Seconds()}}}
		a.Certificate.Error.Kind = "none"
		a.Certificate.Producers.Absent = []Absent{{h.name(), catchingUp, through.Seconds()}}
		if v := f.checkCertified(a); (v.Name == "WRONG: named without cause") != (c.named != right) {
			t.Errorf("%s: %s %s, want %s", name, v.Name, v.Detail, c.named)
		}
		s, _ := f.scope(q)
		a.Certificate.Withheld = []Withheld{{nil, step.Seconds(), step.Seconds()}}
		if v := f.checkCoverage(a, q, newResult(), s, map[*Host]Millis{h: through}); v.Name != c.withheld {
			t.Errorf("%s: %s %s, want %s", name, v.Name, v.Detail, c.withheld)
		}
		if why := f.causeAmong(refusal{nil, q, a.Sent, a.Done, true}, []*Host{h}, nil); why != c.refused {
			t.Errorf("%s: a refusal is %s, want %s", name, why, c.refused)
		}
	}
}
