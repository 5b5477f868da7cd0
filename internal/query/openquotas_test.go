package query_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"vouch/internal/storage/roster/quota"
	"vouch/tools/testkit"
)

// overLimit has the shards refuse a selector's new series, as they do for a team that is at its --max-series.
func (s *scene) overLimit(selector string) {
	s.Limits.Quotas = quota.Encode(quota.Basis{}, []quota.Quota{{Selector: selector, Why: "it has too many"}})
}

func TestOneTeamsRefusedSeriesNameNobodyInAnothersAnswer(t *testing.T) {
	s := newScene(t)
	shared := &sender{series: "pod{instance='a',namespace='b'} 1", every: 5}
	s.senders["shared"] = shared
	s.overLimit(`{namespace=~"ci-.*"}`)
	s.until(30)
	shared.series += "\npod{instance='a',namespace='ci-first'} 1"
	s.until(50)
	s.wantNamed(`count(pod{namespace=~"ci-.*"})`, 45, true)
	s.want(`count(pod{namespace="b"})`, 45, "1")
	var builds strings.Builder
	for build := range 3000 {
		fmt.Fprintf(&builds, "\npod{instance='a',namespace='ci-%d',name='%d'} 1", build/10, build)
	}
	shared.series += builds.String()
	s.until(65)
	testkit.KnownIssue(t, "teams-reach-each-other", s.namedInVain(`count(pod{namespace="b"})`, 60))
}

func TestASeriesThatHasEndedDoesNotComeBackBeyondItsTeamsLimit(t *testing.T) {
	const series = "x{instance='a',namespace='b'} "
	s, pusher := newScene(t), &sender{}
	s.until(10)
	s.send(pusher, 5, series+"1")
	s.send(pusher, 10, series+"stale")
	s.overLimit(`{namespace="b"}`)
	s.until(20)
	if s.send(pusher, 15, "y{instance='a',namespace='b'} 1") == 0 {
		t.Fatal("a new series is taken")
	}
	var symptom error
	if s.send(pusher, 20, series+"1") == 0 {
		symptom = errors.New("the series is open again")
	}
	testkit.KnownIssue(t, "teams-reach-each-other", symptom)
}
