package promapi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/clock"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/ruler/rule"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/server/querylog"
	"vouch/internal/team"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// These tests show open bugs in which another way out gives what no query would.

// A site is a server with one recording rule, total, of twelve depots that have three hosts each.
type site struct {
	*querytest.Rig
	dispatch.Node // has only Backend
	t             *testing.T
}

func (s site) Backend() *dispatch.Backend {
	return &dispatch.Backend{Engine: s.Engine, Ruler: new(ruler.Ruler)}
}

// newSite also gets some more series throughout, and has lacked so many hosts for 90 s.
func newSite(t *testing.T, more string, dark int) site {
	s := site{Rig: querytest.New(t, 1, querytest.Epoch), t: t}
	file, err := rule.Parse([]byte(`groups: [{name: g, rules: [{record: total, expr: 'sum by (depot) (last_over_time(load[20s]))'}]}]`))
	if err == nil {
		_, err = ruler.Simulate(t.Context(), ruler.Config{Engine: s.Engine, Options: query.Defaults()}, map[string]rule.File{"f": file}, labels.EmptyLabels(), evaluate.Shift{})
	}
	if err != nil {
		t.Fatal(err)
	}
	for round := range 12 {
		var text strings.Builder
		for h := dark * (round / 6); h < 36; h++ {
			fmt.Fprintf(&text, "load{instance='h%d',depot='d%d',site='north'} 10\n", h, h/3)
		}
		s.Advance(15 * time.Second)
		s.Push(querytest.Series(t, s.Now(), 0, text.String()+more)...)
	}
	return s
}

// results is how many a query has.
func (s site) results(expr string) int {
	a, err := s.Ask(expr, querytest.At(s.Now()))
	if err != nil {
		s.t.Fatal(err)
	}
	return len(querytest.Flatten(a.Value))
}

func (s site) federate(match string) (page string, _ error) {
	stopped := clock.NewServer("a", func() (wall, monotonic time.Duration) { return time.Duration(s.Now()) * time.Millisecond, 0 })
	stopped.Steer(1)
	a := &handler{defaults: query.Defaults(), Dispatcher: &dispatch.Dispatcher{Config: dispatch.Config{Node: s, Clock: stopped, QueryLog: querylog.New(slog.New(slog.DiscardHandler), time.Hour)}}}
	w := httptest.NewRecorder()
	err := a.federate(s.t.Context(), call.New(w, httptest.NewRequest("GET", "/?match[]="+url.QueryEscape(match), nil)), s.Backend())
	return w.Body.String(), err
}

// federated is how many series of a metric a scrape gets.
func (s site) federated(metric string) int {
	page, err := s.federate(metric)
	if err != nil {
		s.t.Fatal(err)
	}
	return strings.Count(page, "\n"+metric+"{")
}

func TestNoWayOutHasACopyBesideItsRulesResult(t *testing.T) {
	s := newSite(t, `total{depot="d0",site="north"} 30`, 0)
	if n := s.results(`total`); n != 12 {
		t.Fatalf("a query has %d totals", n)
	}
	reply, _, err := readFrom(t, s.Rig, "", &prompb.Query{EndTimestampMs: s.Now(), Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "total"}}})
	if err != nil {
		t.Fatal(err)
	}
	for way, n := range map[string]int{"/federate": s.federated("total"), "remote read": len(reply.Results[0].Timeseries)} {
		testkit.KnownIssue(t, "the-ways-out-count-a-recorded-name-twice", testkit.SymptomIf(n > 12, "%s has %d totals of 12 depots", way, n))
	}
}

func TestFederationHasNoTotalThatAQueryWithholds(t *testing.T) {
	s := newSite(t, "", 2)
	if n := s.results(`total`); n != 11 {
		t.Fatalf("a query has %d totals", n)
	}
	page, _ := s.federate("total") // A refusal would do.
	testkit.KnownIssue(t, "federation-gives-a-withheld-total", testkit.SymptomIf(strings.Contains(page, `depot="d0"`), "it has the dark depot's"))
}

func TestFederationHasTheClustersOwnSeries(t *testing.T) {
	s := newSite(t, "", 1)
	if s.results(`vouch_producer_absent`) == 0 {
		t.Fatal("a query has no absent host")
	}
	testkit.KnownIssue(t, "federation-lacks-own-series", testkit.SymptomIf(s.federated("vouch_producer_absent") == 0, "it has no absent host"))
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

// The team's matcher is given as a replica label, and the sender's name has the team's value.
func TestNoHeaderLetsATeamReadBeyondItsSelector(t *testing.T) {
	r := querytest.New(t, 1, querytest.Epoch)
	b, s := &batch.Batch{Producer: "h", Sender: "prod", HAReplica: batch.HAReplicaOf([]byte("prod"))}, querytest.Series(t, r.Now(), 0, `revenue{instance="h"} 7`)[0]
	b.Samples.Add(s.Metric, s.Floats, nil)
	r.Send(b)
	ctx := team.With(t.Context(), team.Within(`{env="prod"}`))
	seriesWith := func(replicaLabels ...string) int {
		w, reply := httptest.NewRecorder(), new(prompb.ReadResponse)
		c := call.New(w, httptest.NewRequestWithContext(ctx, "POST", "/?min_coverage=0", nil))
		c.R.Header[batch.ReplicaLabelHeader] = replicaLabels
		q := &prompb.Query{EndTimestampMs: r.Now(), Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "revenue"}}}
		if err := (&handler{defaults: query.Defaults()}).serveRead(ctx, c, r.Engine, prompb.ReadRequest{Queries: []*prompb.Query{q}}); err != nil {
			return 0
		}
		body, err := snappy.Decode(nil, w.Body.Bytes())
		if err := errors.Join(err, reply.Unmarshal(body)); err != nil {
			t.Fatal(err)
		}
		return len(reply.Results[0].Timeseries)
	}
	if seriesWith() > 0 {
		t.Fatal("the team reads it without the header")
	}
	testkit.KnownIssue(t, "a-header-reads-beyond-a-team", testkit.SymptomIf(seriesWith("env") > 0, "the team reads a series that has no env"))
}

func TestATeamsMetadataNeedsNoBucket(t *testing.T) {
	r := querytest.New(t, 1, querytest.Epoch)
	r.Push(querytest.Series(t, r.Now()-3600_000, time.Minute, `x{instance="h",team="ours"} 1x10 stale`)...)
	r.Jump(r.Now() + 24*3600_000)
	r.Advance(time.Minute)
	if r.MoveDays(querytest.Epoch) == 0 {
		t.Fatal("no day has moved")
	}
	ourMetadata(t, r)
	r.BeforeRead.Store(new(func(context.Context) error { return errors.New("connection refused") }))
	ctx := team.With(t.Context(), team.Within(`{team="ours"}`))
	err := metadata(ctx, call.New(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", "/", nil)), &dispatch.Backend{Engine: r.Engine})
	testkit.KnownIssue(t, "lookups-without-a-start-need-the-bucket", err)
}

func TestBuildInfoTellsGrafanaOfTheRulersAPI(t *testing.T) {
	w := httptest.NewRecorder()
	if err := buildInfo(call.New(w, httptest.NewRequest("GET", "/", nil))); err != nil {
		t.Fatal(err)
	}
	testkit.KnownIssue(t, "grafana-cannot-edit-rules", testkit.SymptomIf(!strings.Contains(w.Body.String(), "ruler_config_api"), "it has no such feature: %s", w.Body))
}
