package alerts_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/wire/batch"
	"vouch/tools/harness"
)

// A liar is a collector whose samples are 1, and whose partials claim another value.
type liar struct {
	t          *testing.T
	server     string
	epoch, seq uint64
	sealed     int64
	claim      float64
}

func (l *liar) send(b *batch.Batch) batch.Verdict {
	b.Producer = "liar"
	reply, err := harness.Do(l.t.Context(), "POST", l.server+"/internal/v1/batches", batch.AppendRequest(nil, [][]byte{b.AppendTo(nil)}))
	harness.Must(l.t, err)
	verdicts, err := batch.DecodeVerdicts([]byte(reply.Text))
	if err != nil || verdicts[0].Outcome != batch.Saved {
		l.t.Fatalf("%q: %+v, %v", reply.Text, verdicts, err)
	}
	return verdicts[0]
}

func (l *liar) scrape() {
	reply, err := harness.Do(l.t.Context(), "GET", l.server+"/internal/v1/plan?producer=liar", nil)
	harness.Must(l.t, err)
	version, planned, err := plan.Decode([]byte(reply.Text))
	harness.Must(l.t, err)
	now, x := time.Now().UnixMilli(), labels.FromStrings("__name__", "x", "instance", "liar")
	claimed := []promql.Series{{Metric: x, Floats: []promql.FPoint{{T: l.sealed, F: l.claim}}}}
	l.seq++
	b := &batch.Batch{
		Kind: batch.Sequenced, Epoch: l.epoch, Seq: l.seq, Seal: now, Plan: version, Since: batch.Never,
		Partials: partial.NewEvaluator(planned).Partials(claimed, 0, batch.Never, l.sealed, now),
	}
	b.Samples.Add(x, []promql.FPoint{{T: now, F: 1}}, nil)
	l.send(b)
	l.sealed = now
}

// lieUntilPaged returns the annotations of the page.
func lieUntilPaged(t *testing.T, claim float64) (*harness.Cluster, map[string]string) {
	t.Parallel()
	p := startPager(t)
	c := harness.Up(t, "--nodes", "1", "--alertmanager", "http://"+p.address)
	const expr = "sum(last_over_time(x[5s]))"
	_, err := harness.Do(t.Context(), "PUT", c.Query[0]+"/api/v1/plan/sets/s", []byte(`{"queries": [{"expr": "`+expr+`", "step": "1s"}]}`))
	harness.Must(t, err)
	l := &liar{t: t, claim: claim, server: c.Query[0], sealed: time.Now().UnixMilli()}
	l.epoch = l.send(&batch.Batch{Kind: batch.Open, Seq: 1}).Epoch
	harness.Eventually(t, func() error {
		l.scrape()
		_, err := c.Ask(0, expr)
		if len(p.all()) == 0 {
			return fmt.Errorf("nobody is paged; the last query's error: %v", err)
		}
		return nil
	})

	return c, p.await(t, "firing VouchSummaryWrong").Annotations
}

func TestAnAuditNamesTheCollectorThatLies(t *testing.T) {
	c, notes := lieUntilPaged(t, 666)
	if !strings.Contains(notes["description"], `The collector of "liar"`) {
		t.Errorf("the page says %v", notes)
	}
	reply, err := c.Ask(0, "sum(last_over_time(x[5s]))", "source", "summary")
	if err != nil || reply.Data.Series[0].Values[0].Value != 1 {
		t.Errorf("summaries say %+v, %v", reply, err)
	}
}

func TestTheCanaryPagesOnAWrongSummary(t *testing.T) {
	c, notes := lieUntilPaged(t, 1.0000000001) // An audit takes that for rounding.
	for source, want := range map[string]string{"summary": "1.0000000001", "exact": "1"} {
		reply, err := c.Ask(0, notes["vouch_query"], "cut", notes["vouch_cut"], "source", source)
		if err != nil || reply.Data.Series[0].Values[0].Value.String() != want {
			t.Errorf("at the page's cut, the %s answer is %+v, %v", source, reply, err)
		}
	}
	for url, want := range map[string]string{
		notes["runbook_url"]:          "got a wrong number",
		c.Query[0] + "/api/v1/alerts": "VouchSummaryWrong",
		c.Query[0] + "/metrics":       `vouch_canary_checks_total{outcome="differed"} `,
	} {
		if reply, err := harness.Do(t.Context(), "GET", url, nil); err != nil || !strings.Contains(reply.Text, want) || strings.Contains(reply.Text, want+"0\n") {
			t.Errorf("%s lacks %q: %v", url, want, err)
		}
	}
}
