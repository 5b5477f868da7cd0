package promapi

import (
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/ruler/rule"
	"vouch/tools/testkit"
)

// These tests show open bugs in which another way out gives what no query would.

func TestNoSelectorOfAnyNameHasACopyBesideItsRulesResult(t *testing.T) {
	s := newSite(t, `total{depot="d0",site="north"} 30`, 0)
	n := len(s.read("", "total", anyName))
	testkit.KnownIssue(t, "any-name-has-a-copy-too", testkit.SymptomIf(n > 12, "remote read has %d totals of 12 depots", n))
}

func TestAWayOutHasSentAlertsOrSaysThatItLacksThem(t *testing.T) {
	s := newSite(t, "ALERTS{alertname='Busy',instance='far',site='edge'} 1\nALERTS{alertname='Other',instance='far',site='edge'} 1", 0)
	file, err := rule.Parse([]byte(`groups: [{name: g, rules: [{alert: Busy, expr: load > 99}]}]`))
	if err == nil {
		_, err = ruler.Simulate(t.Context(), ruler.Config{Engine: s.Engine, Options: query.Defaults()}, map[string]rule.File{"f": file}, labels.EmptyLabels(), evaluate.Shift{})
	}
	if err != nil {
		t.Fatal(err)
	}
	if sent := s.read("", "ALERTS", named("ALERTS"), &prompb.LabelMatcher{Name: "__sent__"}); len(sent) != 2 {
		t.Fatalf("what was sent is %v", sent)
	}
	var silent []string
	for match, matcher := range map[string]*prompb.LabelMatcher{`ALERTS`: named("ALERTS"), `{__name__!=""}`: anyName} {
		reply, certificate, err := readFrom(t, s.Rig, "", &prompb.Query{EndTimestampMs: s.Now(), Matchers: []*prompb.LabelMatcher{matcher}})
		if err != nil || !strings.Contains(reply.String(), "Other") {
			t.Fatalf("%s lacks an alert that only the edge has: %v", match, err)
		}
		says := strings.Contains(certificate, "left out") && strings.Contains(s.gaps(match, s.Now()), "left out")
		if !says && !strings.Contains(reply.String(), "Busy") {
			silent = append(silent, match)
		}
	}
	testkit.KnownIssue(t, "sent-alerts-leave-no-trace", testkit.SymptomIf(len(silent) > 0, "the edge's alert is left out of %v in silence", silent))
}

func TestFederationTakesASelectorThatMatchesEverything(t *testing.T) {
	s := newSite(t, "", 0)
	if _, err := s.federate(`{depot=~".+"}`); err != nil {
		t.Fatal(err)
	}
	_, err := s.federate(`{depot=~".*"}`)
	testkit.KnownIssue(t, "federation-refuses-match-all", err)
}

// A Prometheus takes its external labels off a reply, and merges the rest as if it were still in order.
func TestAReadIsInOrderWithoutTheReadersExternalLabels(t *testing.T) {
	r := querytest.New(t, 1, querytest.Epoch)
	r.Push(querytest.Series(t, r.Now(), 0, "x{instance='h',site='north'} 10\nx{instance='h',path='/',site='north'} 1")...)
	reply, _, err := readFrom(t, r, "", &prompb.Query{EndTimestampMs: r.Now(), Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "x"}, {Name: "site", Value: "north"}}})
	if err != nil || len(reply.Results[0].Timeseries) != 2 {
		t.Fatal(reply, err)
	}
	var bare []labels.Labels
	for _, s := range reply.Results[0].Timeseries {
		bare = append(bare, labels.NewBuilder(s.ToLabels(new(labels.ScratchBuilder), nil)).Del("site").Labels())
	}
	testkit.KnownIssue(t, "reading-back-counts-a-series-twice", testkit.SymptomIf(!slices.IsSortedFunc(bare, labels.Compare), "the order is %v", bare))
}
