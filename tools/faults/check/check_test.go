package check

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
	"vouch/tools/oracle"
)

// These are the corners of the checks that no scenario or seeded bug reaches.

func second(n float64) time.Time { return time.UnixMilli(int64(n * 1000)) }

func checkerOf(r record.Record) *checker {
	return &checker{Record: &r, Report: Report{Broken: map[Check][]string{}}, begin: second(0), end: second(100)}
}

func TestAWithheldStretchRunsFromOneStepToAnother(t *testing.T) {
	f := func(from, to int, wantBroken bool) {
		t.Helper()
		c, certificate := checkerOf(record.Record{}), new(record.Certificate)
		if err := json.Unmarshal(fmt.Appendf(nil, `{"withheld": [{"from": %d, "to": %d}]}`, from, to), certificate); err != nil {
			t.Fatal(err)
		}
		dead := &history{Producer: workload.Producer{ID: "dead", Pushes: true}}
		c.withheld(&answer{
			Query: record.Query{Exchange: record.Exchange{URL: "http://a"}}, Certificate: certificate, expr: &parser.NumberLiteral{},
			grid: grid{10_000, 50_000, 5000}, through: map[string]int64{"dead": 0}, feeders: []*history{dead},
		})
		if broken := len(c.Broken) > 0; broken != wantBroken {
			t.Errorf("from %d to %d: %v", from, to, c.Broken)
		}
	}
	f(20, 50, false)
	f(20, 20, false)
	f(30, 20, true)
	f(20, 32, true)
	f(22, 30, true)
	f(20, 55, true)
}

func TestATwinExcusesOnlyTheScrapesThatItFenced(t *testing.T) {
	c := checkerOf(record.Record{
		Events: []record.Event{{At: second(5), Kind: record.AtRisk, Subject: "h"}, {At: second(20), Kind: record.Contested, Subject: "h"}},
		Queries: []record.Query{{
			Exchange: record.Exchange{Status: 200, Done: second(30), Body: `{"certificate": {"watermark": 25}}`},
			Params:   url.Values{"query": {workload.ReadBack.Expr}},
		}},
	})
	for at, want := range map[float64]bool{10: false, 18: true} {
		if got := c.neverPromised(record.Scrape{At: second(at), Producer: "h", Collector: "h"}, nil); got != want {
			t.Errorf("the scrape at %v may be lost: %t", at, got)
		}
	}
}

func TestOnlyAScrapeThatSharesItsStampAfterAThawMayBeMissing(t *testing.T) {
	c := checkerOf(record.Record{Events: []record.Event{{At: second(10), Kind: record.Resumed, Subject: "h"}}})
	f := func(n int, servedAt int64, want bool) {
		t.Helper()
		s := record.Scrape{At: time.UnixMilli(servedAt), Collector: "h", N: n}
		if got := c.sharesStamp(s, map[int]int64{1: 10_000, 5: 20_000}); got != want {
			t.Errorf("scrape %d at %d: %t", n, servedAt, got)
		}
	}
	f(2, 10_001, true)
	f(2, 10_002, false)
	f(3, 10_001, false)
	f(6, 20_001, false)
}

func TestATwinExcusesOnlyAGapThatItHasOvertaken(t *testing.T) {
	c := checkerOf(record.Record{Events: []record.Event{{At: second(20), Kind: record.Contested, Subject: "h"}}})
	f := func(later string, asked, from, to float64, want bool) {
		t.Helper()
		p := &history{Producer: workload.Producer{ID: "h"}, writes: []*write{
			{t: 19_000, sent: second(19), collector: "h"}, {t: 22_000, sent: second(22), collector: later},
		}}
		if got := c.twinHolds(p, &answer{asked: second(asked), returned: second(asked)}, int64(from*1000), int64(to*1000)); got != want {
			t.Errorf("asked at %v about %v to %v, with a later scrape by %s: %t", asked, from, to, later, got)
		}
	}
	f("twin", 23, 0, 22, true)
	f("twin", 21, 0, 21, false)
	f("twin", 30, 0, 30, false)
	f("twin", 23, 0, 10, false)
	f("h", 23, 0, 22, false)
}

func TestOnlyAnotherShardsLateSampleMayOvertakeOneInFlight(t *testing.T) {
	c := checkerOf(record.Record{Header: record.Header{Shards: 8}})
	if c.shardOf("a") == c.shardOf("c") {
		t.Fatal("the producers share a shard")
	}
	for i, id := range []string{"a", "a", "c", "a"} {
		w := &write{producer: &history{Producer: workload.Producer{ID: id}}}
		w.note(record.Exchange{Status: 204, Sent: second(float64(i + 1)), Done: second(float64(i) + 1.1)})
		c.late = append(c.late, w)
	}
	var cuts []string
	for hidden := range c.possibleCuts(&answer{asked: second(1.5), returned: second(5)}) {
		var seen []int
		for i, w := range c.late {
			if !hidden[w] {
				seen = append(seen, i)
			}
		}
		cuts = append(cuts, fmt.Sprint(seen))
	}
	slices.Sort(cuts)
	if want := []string{"[0 1 2 3]", "[0 1 2]", "[0 1 3]", "[0 1]", "[0 2]", "[0]"}; !slices.Equal(cuts, want) {
		t.Errorf("an answer may have the samples %v, want %v", cuts, want)
	}
}

func TestABulkAnswerMayCutItsShardsFarApartButSkipsNoSampleOfOne(t *testing.T) {
	const shards, seconds = 6, 10
	var inFlight []*bulkWrite
	for i := range 8 * seconds {
		w := newBulkWrite(workload.BulkProducer(i*7%workload.BulkProducers), int64(i*37%100), float64(1000+i*i))
		w.shard = uint64(i % shards)
		inFlight = append(inFlight, w)
	}
	none := &totals{grid{start: 0, end: 100, step: 10}, "sum_over_time", 20, oracle.Result{}}
	fits := func(has func(i int) bool) bool {
		got := none
		for i, w := range inFlight {
			if has(i) {
				got = got.with(w)
			}
		}
		return none.fitsWithSomeOf(&answer{Certificate: new(record.Certificate), got: got.Result}, inFlight)
	}
	if !fits(func(i int) bool { return i < 3 || i%shards == 1 || i%shards == 2 && i < 40 }) {
		t.Error("an answer that waited for two shards is taken for wrong")
	}
	if fits(func(i int) bool { return i != 40 }) {
		t.Error("an answer may skip a sample")
	}
}
