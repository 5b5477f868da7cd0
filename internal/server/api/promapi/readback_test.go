package promapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/prometheus/common/config"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/storage/remote"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/server/api/call"
	"vouch/tools/testkit"
)

// readBack lists what Prometheus's own client makes of a selector, in its order.
func readBack(t *testing.T, r *querytest.Rig, kind prompb.ReadRequest_ResponseType, external labels.Labels, selector string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		request, err := remote.DecodeReadRequest(req)
		if err == nil {
			c := call.New(w, req)
			c.Metered, c.CloseMeter = r.Engine.Metered(req.Context())
			defer c.WorkDone()
			err = testHandler().serveRead(c.Metered, c, r.Engine, *request)
		}
		if err != nil {
			t.Error(err)
		}
	}))
	defer server.Close()
	address, _ := url.Parse(server.URL)
	client, err := remote.NewReadClient("vouch", &remote.ClientConfig{
		URL: &config.URL{URL: address}, Timeout: model.Duration(time.Minute), ChunkedReadLimit: 1 << 20, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{kind},
	})
	matchers, unparsed := engine.ParseSelector(selector)
	if err := errors.Join(err, unparsed); err != nil {
		t.Fatal(err)
	}
	q, _ := remote.NewSampleAndChunkQueryableClient(client, external, nil, true, nil).Querier(0, r.Now()) // It cannot fail.
	var all []string
	set := q.Select(context.Background(), true, &storage.SelectHints{End: r.Now()}, matchers...)
	for set.Next() {
		all = append(all, set.At().Labels().DropReserved(func(name string) bool { return name == "__name__" }).String())
	}
	if set.Err() != nil {
		t.Fatal(set.Err())
	}
	return fmt.Sprint(all)
}

var replyKinds = []prompb.ReadRequest_ResponseType{prompb.ReadRequest_SAMPLES, prompb.ReadRequest_STREAMED_XOR_CHUNKS}

// withNestedLabels has a series with all of another's labels, and one more.
func withNestedLabels(t *testing.T) *querytest.Rig {
	r := querytest.New(t, 1, querytest.Epoch)
	r.Push(querytest.Series(t, r.Now(), 0, "x{instance='h',site='north'} 10\nx{instance='h',path='/',site='north'} 1")...)
	return r
}

// The first two are the same request as x from a reader with that external label.
func TestAReadKeepsTheLabelsThatItSelectsBy(t *testing.T) {
	const want = `[{instance="h", path="/", site="north"} {instance="h", site="north"}]`
	r := withNestedLabels(t)
	for _, kind := range replyKinds {
		for _, selector := range []string{`{"x",site="north"}`, `{__name__="x",site="north"}`, `x{site="north"}`, `{site="north"}`, `{__name__=~"x|y",site="north"}`} {
			if got := readBack(t, r, kind, labels.EmptyLabels(), selector); got != want {
				t.Errorf("as %s, %s has %s", kind, selector, got)
			}
		}
	}
}

// A Prometheus takes its external labels off a reply, and merges the rest as if it were still in order.
func TestAReadIsInOrderWithoutTheReadersExternalLabels(t *testing.T) {
	r := withNestedLabels(t)
	var wrong []string
	for _, kind := range replyKinds {
		if got := readBack(t, r, kind, labels.FromStrings("site", "north"), `x`); got != `[{instance="h"} {instance="h", path="/"}]` {
			wrong = append(wrong, got)
		}
	}
	testkit.KnownIssue(t, "reading-back-counts-a-series-twice", testkit.SymptomIf(len(wrong) > 0, "the order is %v", wrong))
}
