package query_test

import (
	"strings"
	"testing"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
)

// A pod's first sample and its forerunner's stale marker travel in different queues. While the marker is late, the saved
// samples really have two pods on the host, and Prometheus fails the join too.
func TestAJoinFailsOnlyWhileANewPodHasOvertakenTheOldOnesMarker(t *testing.T) {
	const join, host = `count(g * on(instance) group_left(pod) p)`, "up{instance='a'} 1\ng{instance='a'} 1\n"
	s := newScene(t, join)
	s.senders["a"] = &sender{series: host + "p{instance='a',pod='old'} 1", every: 5}
	s.until(99)
	s.senders["a"].series = host + "p{instance='a',pod='new'} 1"
	s.until(130)
	sources := []certificate.Source{certificate.Auto, certificate.Exact}
	for _, source := range sources {
		a, err := s.Ask(join, querytest.At(fromStart(100)), querytest.From(source))
		if !engine.IsDuplicateMatch(err) || !strings.Contains(err.Error(), `pod="old"`) || !strings.Contains(err.Error(), `pod="new"`) {
			t.Errorf("without the marker, %s gives %v (%v)", source, a.Value, err)
		}
		if a.Certificate.Producers.AbsentCount != 1 {
			t.Errorf("the error from %s does not name the host", source)
		}
	}
	s.send(&sender{}, 100, "p{instance='a',pod='old'} stale")
	for _, source := range sources {
		a, err := s.Ask(join, querytest.At(fromStart(100)), querytest.From(source))
		if err != nil || !strings.Contains(a.Value.String(), "=> 1 ") {
			t.Errorf("with the marker, %s gives %v (%v)", source, a.Value, err)
		}
	}
}
