package query_test

import (
	"fmt"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
)

func TestAJoinThatMeetsAShardsLabelOnOneSideWarns(t *testing.T) {
	s := newScene(t, `load / ignoring (instance) group_left total`)
	s.senders["all"] = &sender{every: 5, series: `
		load{instance="a",job="j"} 1
		load{instance="b",job="k"} 2
		total{job="j"} 1
		total{job="k",prometheus_shard="1"} 2
		limit{job="k",prometheus_shard="1"} 4
		plain{job="j"} 1`}
	s.until(60)
	for expr, want := range map[string]bool{
		`load / ignoring (instance) group_left total`:                                  true,
		`total / ignoring (instance) group_right rate(load[1m])`:                       true,
		`load unless ignoring (instance) total > 1`:                                    true,
		`sum by (job) (load) / total`:                                                  true,
		`sum without (instance) (load) / topk(5, total)`:                               true,
		`load / ignoring (instance) group_left total{job="j"}`:                         false,
		`load / ignoring (instance) group_left plain`:                                  false,
		`load / ignoring (instance, prometheus_shard) group_left total`:                false,
		`load / ignoring (instance) group_left sum without (prometheus_shard) (total)`: false,
		`load / on (job) group_left total`:                                             false,
		`total / limit`:                                                                false,
		`sum without (instance) (total) / limit`:                                       false,
		`total / scalar(sum(load))`:                                                    false,
		`total or vector(0)`:                                                           false,
		`sum(load) / sum(total)`:                                                       false,
	} {
		a, err := s.Ask(expr, querytest.At(fromStart(55)))
		if err != nil {
			t.Fatal(err)
		}
		if got := strings.Contains(fmt.Sprint(a.Warnings), "prometheus_shard"); got != want {
			t.Errorf("%s has the warnings %q", expr, a.Warnings)
		}
	}
}
