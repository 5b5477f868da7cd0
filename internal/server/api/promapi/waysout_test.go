package promapi

import (
	"fmt"
	"log/slog"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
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
)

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
	s.load(`{record: total, expr: 'sum by (depot) (last_over_time(load[20s]))'}`)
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

// load replaces its rules.
func (s site) load(rules string) {
	file, err := rule.Parse([]byte(`groups: [{name: g, rules: [` + rules + `]}]`))
	if err == nil {
		_, err = ruler.Simulate(s.t.Context(), ruler.Config{Engine: s.Engine, Options: query.Defaults()}, map[string]rule.File{"f": file}, labels.EmptyLabels(), evaluate.Shift{})
	}
	if err != nil {
		s.t.Fatal(err)
	}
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

// read returns the values that a remote read has of a metric at the last push, by their series.
func (s site) read(params, metric string, matchers ...*prompb.LabelMatcher) map[string]float64 {
	reply, _, err := readFrom(s.t, s.Rig, params, &prompb.Query{EndTimestampMs: s.Now(), Matchers: matchers})
	if err != nil {
		s.t.Fatal(err)
	}
	found := map[string]float64{}
	for _, series := range reply.Results[0].Timeseries {
		l, last := series.ToLabels(new(labels.ScratchBuilder), nil), series.Samples[len(series.Samples)-1]
		if l.Get("__name__") == metric && !value.IsStaleNaN(last.Value) {
			found[l.String()] = last.Value
		}
	}
	return found
}

func named(metric string) *prompb.LabelMatcher {
	return &prompb.LabelMatcher{Name: "__name__", Value: metric}
}

var anyName = &prompb.LabelMatcher{Type: prompb.LabelMatcher_NEQ, Name: "__name__"}

// The second series that is sent is of a depot which the rule lacks, and so is no copy.
func TestNoWayOutHasACopyBesideItsRulesResult(t *testing.T) {
	s := newSite(t, "total{depot='d0',site='north'} 30\ntotal{depot='far',site='south'} 7", 0)
	for way, n := range map[string]int{"a query": s.results(`total`), "/federate": s.federated("total"), "remote read": len(s.read("", "total", named("total")))} {
		if n != 13 {
			t.Errorf("%s has %d totals of 13 depots", way, n)
		}
	}
	if sent := s.read("", "total", named("total"), &prompb.LabelMatcher{Name: "__sent__"}); len(sent) != 2 {
		t.Errorf("what was sent is %v", sent)
	}
}

// gaps returns the reply that an export goes by, up to a time.
func (s site) gaps(match string, end int64) string {
	w := httptest.NewRecorder()
	target := fmt.Sprintf("/?match=%s&start=0&end=%de-3", url.QueryEscape(match), end)
	if err := testHandler().serveGaps(s.t.Context(), call.New(w, httptest.NewRequest("GET", target, nil)), s.Engine); err != nil {
		s.t.Fatal(err)
	}
	return w.Body.String()
}

// An edge sends only its own result, which may pass for a copy.
func TestAWayOutHasWhatWasSentOrSaysThatItLacksIt(t *testing.T) {
	s := newSite(t, "total{depot='d0',site='edge'} 777\nvouch_producer_up{instance='h0',depot='d0',site='north',by='edge'} 777", 0)
	equal := func(name, value string) *prompb.LabelMatcher { return &prompb.LabelMatcher{Name: name, Value: value} }
	for _, c := range []struct {
		match   string
		matcher *prompb.LabelMatcher
		lacks   bool
	}{
		{`total`, named("total"), true},
		{`{__name__=~"total|load"}`, &prompb.LabelMatcher{Type: prompb.LabelMatcher_RE, Name: "__name__", Value: "total|load"}, true},
		{`vouch_producer_up`, named("vouch_producer_up"), true},
		{`{__name__!=""}`, anyName, false}, {`{depot="d0"}`, equal("depot", "d0"), false}, {`{site="edge"}`, equal("site", "edge"), false},
	} {
		check := func(way string, has, says bool) {
			if has == c.lacks || says != c.lacks {
				t.Errorf("%s of %s: it has the edge's series: %t; it says that it lacks some: %t", way, c.match, has, says)
			}
		}
		page, err := s.federate(c.match)
		if err != nil {
			t.Fatal(err)
		}
		check("/federate", strings.Contains(page, "} 777 "), strings.Contains(page, "vouch_federate_clean 0"))
		other := &prompb.Query{EndTimestampMs: s.Now(), Matchers: []*prompb.LabelMatcher{named("load")}}
		reply, certificate, err := readFrom(t, s.Rig, "", other, &prompb.Query{EndTimestampMs: s.Now(), Matchers: []*prompb.LabelMatcher{c.matcher}})
		if err != nil {
			t.Fatal(err)
		}
		has := strings.Contains(reply.Results[1].String(), "value:777 ")
		check("remote read", has, strings.Contains(certificate, "are left out"))
		check("an export", has, strings.Contains(s.gaps(c.match, s.Now()), "are left out"))
	}
	if gaps := s.gaps(`total`, s.Now()); !strings.Contains(gaps, `site=\"edge\"`) {
		t.Errorf("the series is not named in %s", gaps)
	}
	if gaps := s.gaps(`total`, querytest.Epoch); !strings.Contains(gaps, `"gaps":[]`) {
		t.Errorf("before anything was sent, it says %s", gaps)
	}
}

func TestARemoteReadHasNoOwnSeriesAfterItsCut(t *testing.T) {
	s := newSite(t, "", 0)
	q := &prompb.Query{EndTimestampMs: s.Now() + 3600_000, Matchers: []*prompb.LabelMatcher{named("vouch_producer_up")}}
	reply, _, err := readFrom(t, s.Rig, "", q)
	if err != nil || len(reply.Results[0].Timeseries) != 36 {
		t.Fatal(reply, err)
	}
	for _, series := range reply.Results[0].Timeseries {
		if last := series.Samples[len(series.Samples)-1].Timestamp; last > s.Now() {
			t.Fatalf("%v has a sample %d ms ahead", series.Labels, last-s.Now())
		}
	}
}

func TestNoWayOutHasATotalThatAQueryWithholds(t *testing.T) {
	s := newSite(t, "", 2)
	const ofExport = "min_coverage=0&withheld=omit"
	for way, n := range map[string]int{
		"a query": s.results(`total`), "/federate": s.federated("total"),
		"an export": len(s.read(ofExport, "total", named("total"))), "an export of all": len(s.read(ofExport, "total", anyName)),
	} {
		if n != 11 {
			t.Errorf("%s has %d totals, though one of 12 depots is dark", way, n)
		}
	}
	if all := s.read("min_coverage=0", "total", named("total")); len(all) != 12 {
		t.Errorf("with nothing withheld, a read has %v", all)
	}
}

func TestTheWaysOutHaveTheClustersOwnSeries(t *testing.T) {
	s := newSite(t, `vouch_producer_absent{instance="forger"} 1`, 1)
	for _, metric := range []string{"vouch_producer_absent", "vouch_producer_up"} {
		asked, scraped, read := s.results(metric), s.federated(metric), len(s.read("min_coverage=0", metric, named(metric)))
		if asked == 0 || scraped != asked || read != asked {
			t.Errorf("%s has %d series in a query, %d in a scrape and %d in a read", metric, asked, scraped, read)
		}
	}
}

// North sends the rule's inputs too, so its result surely is a copy. The edge's only may be one.
func TestNoSelectorOfAnyNameHasACopyBesideItsRulesResult(t *testing.T) {
	s := newSite(t, "total{depot='d0',site='north'} 30\ntotal{depot='d0',site='edge'} 777", 0)
	page, err := s.federate(`{depot=~".+"}`)
	if err != nil {
		t.Fatal(err)
	}
	for way, n := range map[string]int{
		"a query": s.results(`{depot=~".+"}`) - 36, "/federate": strings.Count(page, "\ntotal{"), "remote read": len(s.read("", "total", anyName)),
	} {
		if n != 13 {
			t.Errorf("%s has %d totals of 12 depots and an edge", way, n)
		}
	}
	if gaps := s.gaps(`{__name__!=""}`, s.Now()); !strings.Contains(gaps, `"gaps":[],"copies":1`) {
		t.Errorf("an export of everything is told %s", gaps)
	}
}

func TestAWayOutHasSentAlertsOrSaysThatItLacksThem(t *testing.T) {
	s := newSite(t, "ALERTS{alertname='Busy',instance='far',site='edge'} 1\nALERTS{alertname='Other',instance='far',site='edge'} 1", 0)
	s.load(`{alert: Busy, expr: load > 99}`)
	for match, matcher := range map[string]*prompb.LabelMatcher{`ALERTS`: named("ALERTS"), `{__name__!=""}`: anyName, `{site="edge"}`: {Name: "site", Value: "edge"}} {
		reply, certificate, err := readFrom(t, s.Rig, "", &prompb.Query{EndTimestampMs: s.Now(), Matchers: []*prompb.LabelMatcher{matcher}})
		if err != nil || !strings.Contains(reply.String(), "Other") {
			t.Fatalf("%s lacks an alert that only the edge has: %v", match, err)
		}
		page, err := s.federate(match)
		if err != nil {
			t.Fatal(err)
		}
		gaps := s.gaps(match, s.Now())
		for way, says := range map[string]bool{
			"remote read": strings.Contains(certificate, "left out"), "/federate": strings.Contains(page, "vouch_federate_clean 0"),
			"an export": strings.Contains(gaps, `"gaps":[],"copies":1`),
		} {
			if !says {
				t.Errorf("%s of %s leaves out the edge's alert in silence", way, match)
			}
		}
		if gaps := s.gaps(match, querytest.Epoch); !strings.Contains(gaps, `"gaps":[]`) || strings.Contains(gaps, "copies") {
			t.Errorf("before anything was sent, %s has %s", match, gaps)
		}
	}
	if page, err := s.federate(`{site="north"}`); err != nil || !strings.Contains(page, "vouch_federate_clean 1") {
		t.Errorf("a site that has sent no alert is not clean: %v", err)
	}
}

func TestFederationTakesASelectorThatMatchesEverything(t *testing.T) {
	s := newSite(t, "bare{instance='h0'} 1", 0)
	for _, match := range []string{`{depot=~".*"}`, `{depot!="none"}`, `{}`} {
		page, err := s.federate(match)
		if err != nil || strings.Count(page, "\nload{") != 36 || strings.Count(page, "\ntotal{") != 12 || !strings.Contains(page, "\nbare{") {
			t.Errorf("%s: %v\n%s", match, err, page)
		}
	}
}
