package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
)

// These jobs give the host "evil" the hashes that Prometheus uses for {instance="victim-0", job="node"}.
const sameSeriesHash, sameGroupHash = "0000000002884O<56(F!a", "00000000008718H8$Nq6>"

func TestNoHostCanPassForAnotherByItsLabelsHash(t *testing.T) {
	victim := labels.FromStrings("instance", "victim-0", "job", "node")
	evil := func(job string) labels.Labels { return labels.FromStrings("instance", "evil", "job", job) }
	groupHash := func(l labels.Labels) uint64 { hash, _ := l.HashForLabels(nil, "instance", "job"); return hash }
	if victim.Hash() != evil(sameSeriesHash).Hash() || groupHash(victim) != groupHash(evil(sameGroupHash)) {
		t.Fatal("Prometheus hashes labels differently now; find new collisions")
	}
	f := func(job, expr string, answerable bool) {
		t.Helper()
		r := querytest.New(t, 1, epoch)
		r.Push(querytest.Series(t, epoch-minute, 15*time.Second, fmt.Sprintf(`
			x{instance="victim-0",job="node"} 500 500 1 1 1
			x{instance="evil",job=%q} 1 1 1 666 666`, job))...)
		declare(r, expr)
		for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
			a, err := r.Ask(expr, engine.Grid{Start: epoch - minute, End: epoch, Step: step}, querytest.From(source))
			if err != nil && (answerable || !strings.Contains(err.Error(), "have the same hash")) {
				t.Errorf("%s from %s: %v", expr, source, err)
			}
			got := querytest.Flatten(a.Value)
			if _, ok := got[querytest.Place{Series: victim.String(), T: epoch - minute}]; answerable && !ok {
				t.Errorf("%s from %s lacks the victim: %v", expr, source, got)
			}
			for at, v := range got {
				if strings.Contains(at.Series, "victim") && v != 500 && v != 1 {
					t.Errorf("%s from %s: the victim has %v", expr, source, v)
				}
			}
		}
	}
	f(sameSeriesHash, `sum by (instance, job) (x)`, true)
	f(sameSeriesHash, `sum by (instance, job) (x) > 100`, true)
	f(sameSeriesHash, `abs(x > 100)`, true)
	f(sameGroupHash, `count by (instance, job) (x)`, true)
	f(sameGroupHash, `quantile by (instance, job) (1, x)`, true)
	f(sameSeriesHash, `label_replace(sum by (instance, job) (x) > 100, "a", "$1", "job", "(.*)")`, false)
}
