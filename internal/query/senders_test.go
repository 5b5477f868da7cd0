package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

var pairedHosts = []string{"a", "b", "c", "d"} // Some are in a shard that is read over HTTP.

func (r *spreadRig) pushAs(replica string, at int) {
	for _, host := range pairedHosts {
		b := &batch.Batch{Producer: host, HAReplica: batch.HAReplicaOf([]byte(replica)), Sender: replica}
		b.Samples.Add(labels.FromStrings("__name__", "x", "instance", host), []promql.FPoint{{T: fromStart(at), F: 1}}, nil)
		r.Send(b)
	}
}

// failedOver has one replica's 10 scrapes up to 100, and 17 of the other's, from 23 to 193 but for 53.
func failedOver(t *testing.T) *spreadRig {
	t.Parallel()
	r := newSpreadRig(t, 2, epoch)
	for at := 1; at <= 200; at++ {
		r.Advance(time.Second)
		if at%10 == 0 && at <= 100 {
			r.pushAs("prom-0", at)
		} else if at%10 == 3 && at > 20 && at != 53 {
			r.pushAs("prom-1", at)
		}
	}
	return r
}

// wantCounts checks how many samples each host has under a selector, by sender.
func (r *spreadRig) wantCounts(t *testing.T, selector, cut, want string) *query.Answer {
	t.Helper()
	req := query.Request{Expr: fmt.Sprintf(`sum by (__sender__) (count_over_time(%s[1h])) / 4`, selector), Grid: querytest.At(fromStart(195)), Options: query.Defaults()}
	req.Cut = cut
	req.Source = certificate.Exact
	a, err := r.spread.Query(t.Context(), req)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, s := range a.Value.(promql.Vector) {
		got = append(got, fmt.Sprint(s.Metric.Get(engine.SenderLabel), "=", s.F))
	}
	slices.Sort(got)
	if strings.Join(got, " ") != want {
		t.Errorf("%s has %v, want %s", selector, got, want)
	}
	return a
}

func TestEverySampleIsReadUnderItsSender(t *testing.T) {
	r := failedOver(t)
	for _, selector := range []string{`x`, `{instance!=""}`, `x{__sender__=""}`} {
		if a := r.wantCounts(t, selector, "", "=19"); len(a.Warnings) > 0 {
			t.Error(a.Warnings)
		}
	}
	r.wantCounts(t, `x{__sender__="prom-0"}`, "", "prom-0=10")
	r.wantCounts(t, `{__sender__=~".*-1"}`, "", "prom-1=17")
	before := r.wantCounts(t, `x{__sender__!=""}`, "", "prom-0=10 prom-1=17")
	if len(before.Warnings) == 0 {
		t.Error("the answer passes for clean, though a sender has died")
	}

	r.pushAs("prom-1", 53)
	r.pushAs("prom-0", 110)
	r.pushAs("prom-0", 194) // It is newer than all that is published.
	r.wantCounts(t, `x{__sender__!=""}`, before.Certificate.Cut, "prom-0=10 prom-1=17")
	r.wantCounts(t, `x{__sender__!=""}`, "", "prom-0=12 prom-1=18")
	r.Restart()
	r.wantCounts(t, `x{__sender__!=""}`, "", "prom-0=12 prom-1=18")
	r.wantCounts(t, `x`, "", "=19")

	r.Delete(`x`, batch.Span{From: batch.Never, To: fromStart(150)})
	r.wantCounts(t, `x{__sender__!=""}`, "", "prom-0=1 prom-1=5")
}

func TestOnlyALookUpBySenderSeesTheLabel(t *testing.T) {
	r := failedOver(t)
	for selector, want := range map[string]string{
		`x`:                 "[__name__ instance] []",
		`x{__sender__!=""}`: "[__name__ __sender__ instance] [prom-0 prom-1]",
	} {
		matchers, _ := engine.ParseSelector(selector)
		ctx, done := r.spread.Metered(t.Context())
		stored, err := r.spread.Lookup(ctx, [][]*labels.Matcher{matchers}, epoch, r.Now())
		if err != nil {
			t.Fatal(err)
		}
		q, _ := stored.Querier(epoch, r.Now())
		names, _, _ := q.LabelNames(ctx, nil, matchers...)
		values, _, _ := q.LabelValues(ctx, engine.SenderLabel, nil, matchers...)
		if got := fmt.Sprint(names, values); got != want {
			t.Errorf("%s lists %s", selector, got)
		}
		q.Close()
		done()
	}
}

func TestASelectorOnSendersIsNeverPlanned(t *testing.T) {
	r := failedOver(t)
	const expr = `count(x{__sender__!=""})`
	r.Declare(plan.Query{Expr: `count(x)`, Step: 5 * time.Second, Range: time.Hour})
	a, err := r.Ask(expr, querytest.At(fromStart(90)))
	if err != nil || a.Certificate.Source != certificate.Exact || a.Value.(promql.Vector)[0].F != 8 || len(r.Seen()) > 0 {
		t.Errorf("%v from %s, and %v may be learned (%v)", a.Value, a.Certificate.Source, r.Seen(), err)
	}
}

func TestNoSenderCanPassForAnother(t *testing.T) {
	r := failedOver(t)
	b := &batch.Batch{Producer: "a"}
	b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a", engine.SenderLabel, "prom-0"), []promql.FPoint{{T: fromStart(150)}}, nil)
	if v := r.Send(b); v.Refused != 1 || !strings.Contains(v.Detail, "reserved") {
		t.Errorf("%+v", v)
	}
	r.pushAs("import", 151)
	r.wantCounts(t, `x{__sender__=~"import|prom-0"}`, "", "prom-0=10")
}

// Each region has a pair with the replicas 0 and 1, and each loses another of them.
func TestTwoPairsWithTheSameNamesAreNotWithheld(t *testing.T) {
	for _, scraped := range []bool{false, true} {
		t.Run(fmt.Sprint("with an up and a new series: ", scraped), func(t *testing.T) {
			s := newScene(t)
			for at := 10; at <= 900; at++ {
				s.until(at)
				for n, region := range []string{"eu", "us"} {
					for replica := range 2 {
						b := &batch.Batch{Producer: "a", HAReplica: batch.HAReplica(replica + 1)}
						add := func(v float64, own ...string) {
							b.Samples.Add(labels.FromStrings(append(own, "instance", "a", "region", region)...), []promql.FPoint{{T: fromStart(at), F: v}}, nil)
						}
						add(1, "__name__", "x")
						turn := 0
						if scraped {
							turn = 3*replica + n
							add(1, "__name__", "up")
						}
						if scraped && at > 600 {
							add(0, "__name__", "x", "pod", "new")
						}
						if at%10 == turn && (at <= 100 || replica != n) {
							s.Send(b)
						}
					}
				}
			}
			for at := 30; at <= 880; at += 7 {
				if !scraped && 110 <= at && at < 120 { // Without an up, only this turn shows that the regions are two targets, and it has gone to one replica.
					s.want(`sum(x)`, at, `incomplete; a gap {region="eu"}`)
				} else {
					s.want(`sum(x)`, at, "2")
				}
			}
		})
	}
}

// A busy Prometheus scrapes unevenly, begins to push at some scrape, and then has its snapshot imported.
func TestAnImportAndAPushOfTheSameScrapesShowEachOnce(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, rng := newScene(t), rand.New(rand.NewPCG(seed, 0))
			var points []promql.FPoint
			for at := 5; at < 100; at += 5 {
				points = append(points, promql.FPoint{T: fromStart(at) + rng.Int64N(2)*rng.Int64N(4000), F: 1})
			}
			send := func(imported bool, points []promql.FPoint) {
				b := &batch.Batch{Producer: "a", Imported: imported}
				for _, name := range []string{"up", "x"} {
					b.Samples.Add(labels.FromStrings("__name__", name, "instance", "a"), points, nil)
				}
				s.Send(b)
			}
			for n := 10; n < len(points); n++ {
				s.until(5*n + 9)
				send(false, points[n:n+1])
			}
			send(true, points[:15])
			s.until(130)
			if n, _ := s.valueAt(`count_over_time(x[10m])`, 100); int(n) != len(points) {
				t.Errorf("%v of %d samples are shown", n, len(points))
			}
		})
	}
}
