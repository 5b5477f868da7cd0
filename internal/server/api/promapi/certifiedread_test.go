package promapi

import (
	"fmt"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

func TestRemoteReadIsNeverPartialInSilence(t *testing.T) {
	r := querytest.New(t, 2, querytest.Epoch)
	run := func(text string) (end int64) {
		for range 20 {
			r.Advance(15 * time.Second)
			r.Push(querytest.Series(t, r.Now(), 0, text)...)
		}
		return r.Now()
	}
	f := func(params string, from, to int64, label, value string, want ...string) {
		t.Helper()
		q := &prompb.Query{StartTimestampMs: from, EndTimestampMs: to, Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "x"}, {Name: label, Value: value}}}
		c := &call.Call{W: httptest.NewRecorder(), R: httptest.NewRequest("POST", "/?"+params, nil)}
		b := &dispatch.Backend{Engine: r.Engine}
		var got string
		if selectors, err := (&handler{defaults: query.Defaults()}).certifyRead(t.Context(), c, b, []*prompb.Query{q}); err != nil {
			got = "refused: " + call.Classify(err).Message
		} else {
			var result prompb.QueryResult
			err := readSelector(t.Context(), b, selectors[0][0], q, &result)
			got = fmt.Sprint(len(result.Timeseries), " series ", c.W.Header().Get(apiv1.CertificateHeader), err)
		}
		for _, text := range want {
			if !strings.Contains(got, text) {
				t.Errorf("got %s, want %s", got, text)
			}
		}
	}
	const both = "x{instance='steady'} 1\nx{instance='flaky'} 1"
	went := run(both)
	f("", 0, apiv1.Farthest, "job", "", "2 series", `"absent_count":0`, `"watermark"`)
	back := run("x{instance='steady'} 1")
	for range 2 {
		f("", 0, back, "job", "", "refused", "flaky", "min_coverage=0")
		f("min_coverage=0", 0, back, "job", "", "2 series", `"id":"flaky"`, `"refused":"incomplete"`)
		f("", 0, back, "instance", "steady", "1 series")
		f("", 0, went, "job", "", "2 series")
		run(both)
	}
	f("", back+60_000, r.Now(), "job", "", "2 series", `"absent_count":0`)
	f("", 0, apiv1.Farthest, "job", "", "2 series", `"id":"flaky"`, `"state":"gap"`)
	for range 5 {
		run("x{instance='steady'} 1")
	}
	f("", r.Now()-60_000, r.Now(), "job", "", "1 series", `"id":"flaky"`) // It is presumed down.
}

func TestAReplicaReadsBackJustWhatItHasSent(t *testing.T) {
	r := querytest.New(t, 2, 1_800_000_000_000)
	sent := [][2]string{{"p-0", "x{instance='a'} 1"}, {"replica-us-east-1a", "x{instance='a'} 2"}, {"p-shard-1-0", "x{prometheus_shard='1'} 3"}, {"", "x{instance='b',__replica__='saved'} 4"}}
	for range 3 {
		for _, each := range sent {
			s := querytest.Series(t, r.Now(), 0, each[1])[0]
			b := &batch.Batch{Producer: s.Metric.Get("instance"), Sender: each[0], HAReplica: batch.HAReplicaOf([]byte(each[0]))}
			b.Samples.Add(s.Metric, s.Floats, nil)
			r.Send(b)
			r.Advance(2 * time.Second)
		}
	}
	for replica, want := range map[string]string{
		"p-0": `{__name__="x", instance="a"} 1 1 1`, "replica-us-east-1a": `{__name__="x", instance="a"} 2 2 2`, "p-shard-1-0": `{__name__="x"} 3 3 3`,
		"saved": `{__name__="x", __replica__="saved", instance="b"} 4 4 4`, "new": "",
	} {
		q := &prompb.Query{EndTimestampMs: r.Now(), Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "x"}, {Name: "__replica__", Value: replica}}}
		parts, err := selectionsOf(t.Context(), q, nil)
		var result prompb.QueryResult
		for i := 0; i < len(parts) && err == nil; i++ {
			err = readSelector(t.Context(), &dispatch.Backend{Engine: r.Engine}, parts[i], q, &result)
		}
		var got strings.Builder
		for _, s := range result.Timeseries {
			fmt.Fprint(&got, s.ToLabels(new(labels.ScratchBuilder), nil))
			for _, sample := range s.Samples {
				fmt.Fprint(&got, " ", sample.Value)
			}
		}
		if got.String() != want || err != nil {
			t.Errorf("%s reads %s (%v), want %s", replica, &got, err, want)
		}
	}
}

func TestACutFixesARemoteRead(t *testing.T) {
	r := querytest.New(t, 1, querytest.Epoch)
	for range 5 {
		r.Advance(15 * time.Second)
		r.Push(querytest.Series(t, r.Now(), 0, "x{instance='a'} 1")...)
	}
	answer, err := r.Ask("x", querytest.At(r.Now()))
	if err != nil {
		t.Fatal(err)
	}
	q := &prompb.Query{EndTimestampMs: r.Now(), Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "x"}}}
	seriesAtCut := func() int {
		c := &call.Call{W: httptest.NewRecorder(), R: httptest.NewRequest("POST", "/?cut="+url.QueryEscape(answer.Certificate.Cut), nil)}
		b := &dispatch.Backend{Engine: r.Engine}
		var result prompb.QueryResult
		selectors, err := (&handler{defaults: query.Defaults()}).certifyRead(t.Context(), c, b, []*prompb.Query{q})
		if err == nil {
			err = readSelector(t.Context(), b, selectors[0][0], q, &result)
		}
		if err != nil {
			t.Fatal(err)
		}
		return len(result.Timeseries)
	}
	first := seriesAtCut()
	r.Push(querytest.Series(t, r.Now(), 0, "x{instance='late'} 1")...)
	var symptom error
	if again := seriesAtCut(); again != first {
		symptom = fmt.Errorf("it had %d series, and has %d", first, again)
	}
	testkit.KnownIssue(t, "some-reads-are-outside-cuts", symptom)
}
