package query_test

import (
	"fmt"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func TestRefusedSuccessorsCountAgainstTheGroupsOfTheSeriesThatEnded(t *testing.T) {
	pod := func(name, value string) string {
		return fmt.Sprintf("x{instance='a',container='c',pod='%s'} %s\nx{instance='a',container='d',pod='%[1]s'} %[2]s\n", name, value)
	}
	for name, rest := range map[string]string{"with others": "up{instance='a'} 1\n", "alone": ""} {
		t.Run(name, func(t *testing.T) {
			only := map[string]string{"with others": `{__name__="x", pod="new"}`, "alone": `{pod="new"}`}[name]
			s, a := newScene(t, `sum by (container) (x)`), &sender{series: rest + pod("old", "1"), every: 5}
			s.senders["a"], s.senders["b"] = a, &sender{series: "x{instance='b',container='c'} 1\nx{instance='b',container='e'} 7", every: 5}
			s.until(60)
			s.Limits.MaxLabelBytes = 1
			a.series = rest + pod("old", "stale") + pod("new", "1")
			s.until(65)
			a.series = rest + pod("new", "1")
			s.until(120)
			for _, at := range []int{65, 90, 120} {
				s.want(`sum by (container) (x)`, at, "7; a limited "+only)
				s.want(`sum without (instance, pod) (x)`, at, "7; a limited "+only)
			}
			s.want(`sum by (container) (x)`, 60, "3 series")
			if rest != "" {
				delete(s.senders, "a")
				s.until(300)
				s.want(`sum by (container) (x)`, 300, "7; a absent")
			}
		})
	}
}

func TestASlowRefusedSeriesIsNamedBetweenItsSamples(t *testing.T) {
	s := newScene(t)
	s.Limits.MaxSeries = 1
	s.senders["a"] = &sender{series: "up{instance='a'} 1\nfast{instance='a'} 1", every: 5}
	s.senders["slow"] = &sender{series: "slow{instance='a'} 1", every: 180}
	s.until(200)
	s.senders["a"].series = "up{instance='a'} 1"
	s.until(530)
	for _, at := range []int{300, 355, 480, 530} {
		s.want(`sum(slow) or vector(0)`, at, "incomplete; a limited")
	}
	delete(s.senders, "slow")
	s.until(700)
	s.want(`sum(slow) or vector(0)`, 700, "0")
}

func TestHistoryBeneathALiveSeriesHasItsHolesNamed(t *testing.T) {
	s := newScene(t, `sum(x)`)
	s.senders["a"] = &sender{series: "x{instance='a'} 1\ny{instance='a'} 1", every: 5}
	s.until(60)
	history := func(name string, from, to int) { // It was scraped less often.
		b := &batch.Batch{Producer: "a", Imported: true}
		series := querytest.Series(t, 0, 0, name+"{instance='a'} 1")[0]
		for at := from; at <= to; at += 30 {
			b.Samples.Append(fromStart(at), 1, nil)
		}
		b.Samples.Add(series.Metric, nil, nil)
		if v := s.Send(b); v.Outcome != batch.Saved || v.Refused > 0 {
			t.Fatalf("%+v", v)
		}
	}
	history("x", -1800, -1200)
	s.want(`sum(x)`, -1205, "1")
	s.want(`sum(x)`, -1100, `incomplete; a gap {__name__="x"}`)
	s.want(`sum(y)`, -1100, "0 series")
	s.Restart()
	history("y", -1500, -1200)
	s.want(`sum(y)`, -1100, "incomplete; a gap")
	history("x", -1170, -900)
	history("x", -600, 0)
	s.want(`sum(x)`, -1100, "1")
	s.want(`sum(x)`, -700, `incomplete; a gap {__name__="x"}`)
	s.want(`sum(count_over_time(x[10m]))`, 60, "30")
}
