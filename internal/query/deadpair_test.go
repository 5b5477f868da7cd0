package query_test

import (
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func TestAPairThatDiesBesideAThirdSenderHoldsNoAnswerBack(t *testing.T) {
	const end = 110_000
	job := func(name string, replica batch.HAReplica, from, to, every int64) stint {
		return stint{series: "up{instance='a',job='" + name + "'} 1", from: from, to: to, every: every, as: batch.Batch{HAReplica: replica}}
	}
	for name, more := range map[string][]stint{
		"one job":                    nil,
		"the standby has a slow job": {job("slow", 2, 3000, 603_000, 120_000)},
	} {
		t.Run(name, func(t *testing.T) {
			s := sendAll(t, arrivals(t, append(more, job("node", 1, 10_000, 600_000, 10_000), job("node", 2, 13_000, 603_000, 10_000),
				job("probe", 3, 7000, 600_000+end, 10_000))))
			a, err := s.Ask(`up{job="probe"}`, querytest.At(s.Now()))
			if err != nil || a.Certificate.Watermark*1000 < float64(s.Now()-10_000) {
				t.Errorf("at %d the watermark is %f, and the error %v", s.Now(), a.Certificate.Watermark, err)
			}
			s.wantNamed(`sum(up)`, 700, true)
		})
	}
}
