package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/roster"
	"vouch/internal/roster/quota"
	"vouch/internal/wire/batch"
)

var allTime = batch.Span{From: batch.Never, To: batch.Forever}

func TestAQuotaRefusesAndNamesOnlyItsOwnNewSeries(t *testing.T) {
	r := newBoundsRig(t, 1)
	r.Send(r.one("known", "x", "job", "leaky"))
	r.Limits.Quotas = quota.Encode(quota.Basis{}, []quota.Quota{{Selector: `{job="leaky"}`, Why: "it has leaked"}})
	r.Advance(time.Second)
	for i := range 1100 { // More than a full shard keeps.
		if i == 500 {
			r.reopens()
		}
		if v := r.Send(r.one(fmt.Sprint("pod-", i), "x", "job", "leaky")); v.Refused != 1 || i < 1000 && !strings.Contains(v.Detail, "it has leaked") {
			t.Fatalf("pod %d: %+v", i, v)
		}
	}
	for _, b := range []*batch.Batch{r.one("known", "x", "job", "leaky"), r.one("new", "x", "job", "web")} {
		if v := r.Send(b); v.Refused > 0 {
			t.Errorf("%s: %+v", b.Producer, v)
		}
	}
	if n := len(r.Shards[0].WorkingRoster().Producers()); n > 1030 {
		t.Errorf("it keeps %d producers", n)
	}
	if named := r.limited(`x{instance="pod-7"}`); !slices.Contains(named, "pod-7") {
		t.Errorf("%q are named", named)
	}
	if named := r.limited(`x{job="web"}`); named != nil {
		t.Errorf("%q are named for another job", named)
	}
}

// eachKindOfSender plays a producer with the metrics x and y, beside another with x.
func eachKindOfSender(t *testing.T, play func(*scene)) {
	const metrics = "x{instance='a',job='j'} 1\ny{instance='a',job='j'} 2"
	const target = metrics + "\nup{instance='a',job='j'} 1"
	for name, senders := range map[string][]sender{
		"pusher":         {{series: metrics}},
		"exporter":       {{series: metrics, stream: 1}},
		"prometheus":     {{series: target}},
		"collector":      {{series: target, scrapes: true, stream: 1}},
		"two collectors": {{series: target, scrapes: true, stream: 1}, {series: target, scrapes: true, stream: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, `sum(x)`, `sum(y)`)
			for i, by := range senders {
				by.every = 5
				s.senders[fmt.Sprint(i)] = &by
			}
			s.senders["other"] = &sender{series: "x{instance='b'} 10", every: 5}
			s.until(92)
			play(s)
		})
	}
}

func TestADroppedSeriesEndsAndNobodyIsNamed(t *testing.T) {
	for _, selector := range []string{`x{job="j"}`, `{instance="a"}`} {
		eachKindOfSender(t, func(s *scene) {
			s.Limits.Quotas = quota.Encode(quota.Basis{}, []quota.Quota{{Kind: quota.Drop, Selector: selector}})
			s.until(120)
			s.Restart()
			s.until(500)
			s.want(`sum(x)`, 90, "11")
			for _, at := range []int{95, 120, 300, 495} {
				s.want(`sum(x)`, at, "10")
			}
			if refused := s.send(&sender{}, 500, "x{instance='a',job='j',new='1'} 5"); refused > 0 {
				s.t.Error("a dropped sample is an error to its sender")
			}
			s.Limits.Quotas = quota.Encode(quota.Basis{}, nil)
			s.until(600)
			s.want(`sum(x)`, 500, "10")
			s.want(`sum(x)`, 595, "11")
			s.want(`sum(y)`, 595, "2")
		})
	}
}

func TestAPairsDroppedSeriesNamesNobody(t *testing.T) {
	const target = "x{instance='a',job='j'} 1\nup{instance='a',job='j'} 1"
	s := newScene(t)
	for at := 5; at <= 150; at += 5 {
		for i, replica := range []string{"one", "two"} {
			s.until(at + i)
			b := &batch.Batch{Producer: "a", HAReplica: batch.HAReplica(1 + i), Sender: replica}
			for _, series := range querytest.Series(t, s.Now(), 0, target) {
				b.Samples.Add(series.Metric, series.Floats, nil)
			}
			s.Send(b)
		}
		if at == 90 {
			s.Limits.Quotas = quota.Encode(quota.Basis{}, []quota.Quota{{Kind: quota.Drop, Selector: "x"}})
		}
	}
	s.wantNamed(`sum(count_over_time(x[5m]))`, 150, false)
	s.Restart()
	s.wantNamed(`sum(count_over_time(x[5m]))`, 150, false)
	s.want(`x`, 150, "0 series")
}

func TestDeletedSeriesLeaveAShardThatIsShortOfRoom(t *testing.T) {
	eachKindOfSender(t, func(s *scene) {
		series := func() int { return s.ShardOf("a").Roster().Catalog("a").Names().Len() }
		before := series()
		s.Limits.Pressure = roster.PressureHigh
		s.until(93)
		for _, by := range s.senders {
			by.series = strings.ReplaceAll(by.series, "x{instance='a',job='j'} 1\n", "")
		}
		s.Delete(`x{job="j"}`, batch.Span{From: batch.Never, To: fromStart(50)})
		if series() != before {
			s.t.Error("a series that still has samples is forgotten")
		}
		s.Delete(`x{job="j"}`, allTime)
		if series() != before-1 {
			s.t.Errorf("of %d series, %d are left", before, series())
		}
		s.Restart()
		s.until(200)
		for _, at := range []int{60, 95, 195} {
			s.want(`sum(x)`, at, "10")
			s.want(`sum(y)`, at, "2")
		}
		s.senders["0"].series += "\nx{instance='a',job='j'} 1"
		s.until(300)
		s.want(`sum(x)`, 295, "11")
	})
}

func TestDroppingUpEndsNoOtherSeries(t *testing.T) {
	eachKindOfSender(t, func(s *scene) {
		s.Limits.Quotas = quota.Encode(quota.Basis{}, []quota.Quota{{Kind: quota.Drop, Selector: "up"}})
		s.until(500)
		for _, at := range []int{90, 95, 120, 495} {
			s.want(`sum(x)`, at, "11")
		}
	})
}
