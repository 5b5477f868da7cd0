package query_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// The backup is from 100 s. The exports until the restore are lost, and x had its last value in one of them.
func TestAnOTLPSeriesThatEndedInLostTimeIsNotClean(t *testing.T) {
	s := newScene(t)
	export := func(from, to int, metrics ...string) {
		for at := from; at <= to; at += 5 {
			s.until(at)
			b := &batch.Batch{Producer: "a", Stream: 1}
			for _, metric := range metrics {
				b.Samples.Add(labels.FromStrings("__name__", metric, "instance", "a"), []promql.FPoint{{T: fromStart(at), F: float64(at)}}, nil)
			}
			s.Send(b)
		}
	}
	export(5, 100, "x", "y")
	s.ShardOf("a").Restored(fromStart(200))
	s.Jump(fromStart(200))
	export(205, 320, "y")
	a, err := s.Ask(`sum(x)`, querytest.At(fromStart(300)))
	if err != nil {
		t.Fatal(err)
	}
	var symptom error
	if len(a.Warnings) == 0 {
		symptom = fmt.Errorf("the sum is a clean %v", a.Value)
	}
	testkit.KnownIssue(t, "an-otlp-series-that-ended-in-lost-time", symptom)
}
