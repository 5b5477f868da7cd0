package promapi

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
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
			result, err := readSelector(t.Context(), b, selectors[0], q)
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
	f("", 0, went, "__replica__", "a", "2 series")
	back := run("x{instance='steady'} 1")
	for range 2 {
		f("", 0, back, "job", "", "refused", "flaky", "min_coverage=0")
		f("min_coverage=0", 0, back, "job", "", "2 series", `"id":"flaky"`, `"refused":"incomplete"`)
		f("", 0, back, "instance", "steady", "1 series")
		f("", 0, went, "job", "", "2 series")
		run(both)
	}
	f("", back+60_000, r.Now(), "job", "", "2 series")
	for range 5 {
		run("x{instance='steady'} 1")
	}
	f("", r.Now()-60_000, r.Now(), "job", "", "refused", "flaky") // It is presumed down.
}
