package query_test

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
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
	export(205, 620, "y")
	for _, c := range []struct {
		expr          string
		at            int
		warned, named bool
	}{
		{`sum(x)`, 300, true, true}, {`sum(x)`, 490, true, true}, {`sum(x)`, 600, false, false},
		{`sum(y)`, 300, true, false}, {`sum(y)`, 510, false, false}, {`sum(only_in_lost_exports)`, 490, true, false},
	} {
		a, err := s.Ask(c.expr, querytest.At(fromStart(c.at)))
		if err != nil || len(a.Warnings) > 0 != c.warned || a.Certificate.Producers.AbsentCount > 0 != c.named || len(a.Withheld) > 0 {
			t.Errorf("%s at %d s withholds %v, and has the warnings %q (%v)", c.expr, c.at, a.Withheld, a.Warnings, err)
		}
	}
}
