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
	"vouch/internal/wire/readstream"
)

// readBack lists what Prometheus's own client makes of a selector, in its order.
func readBack(t *testing.T, r *querytest.Rig, kind prompb.ReadRequest_ResponseType, known, external labels.Labels, selector string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		request, err := remote.DecodeReadRequest(req)
		if err == nil {
			c := call.New(w, req)
			c.Metered, c.CloseMeter = r.Engine.Metered(req.Context())
			defer c.WorkDone()
			err = testHandler().serveRead(c.Metered, c, r.Engine, *request, known)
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

// A Prometheus takes its external labels off a reply, and merges the rest as if it were still in order.
func TestAReadIsInOrderWithoutTheReadersExternalLabels(t *testing.T) {
	r := querytest.New(t, 1, querytest.Epoch)
	r.Push(querytest.Series(t, r.Now(), 0, "x{instance='h',region='eu',site='north'} 10\nx{instance='h',path='/',region='eu',site='north'} 1")...)
	none, site, both := labels.EmptyLabels(), labels.FromStrings("site", "north"), labels.FromStrings("region", "eu", "site", "north")
	const bare, whole = `[{instance="h"} {instance="h", path="/"}]`, `[{instance="h", path="/", region="eu", site="north"} {instance="h", region="eu", site="north"}]`
	for _, kind := range []prompb.ReadRequest_ResponseType{prompb.ReadRequest_SAMPLES, prompb.ReadRequest_STREAMED_XOR_CHUNKS} {
		for _, c := range []struct {
			known, external labels.Labels
			selector, want  string
		}{
			{none, both, `x`, bare}, {none, both, `x{instance="h"}`, bare}, {both, both, `{instance="h"}`, bare}, {both, both, `{__name__=~"x|y",instance="h"}`, bare},
			{none, site, `x{region="eu"}`, `[{instance="h", path="/", region="eu"} {instance="h", region="eu"}]`},
			{none, none, `x{region="eu",site="north"}`, whole}, {none, none, `{__name__=~"x|y",region="eu",site="north"}`, whole},
			{both, none, `x{region="eu",site="north"}`, whole},
		} {
			if got := readBack(t, r, kind, c.known, c.external, c.selector); got != c.want {
				t.Errorf("as %s, a reader with %s has %s for %s, want %s", kind, c.external, got, c.selector, c.want)
			}
		}
	}
}

func TestAStreamBreaksIfItsPagesAreOutOfOrderForItsReader(t *testing.T) {
	frame := func(pairs ...string) [][]byte {
		return [][]byte{readstream.AppendFrame(nil, 0, &prompb.ChunkedSeries{Labels: prompb.FromLabels(labels.FromStrings(pairs...), nil)})}
	}
	external := externalLabels{"site"}
	last, err := external.reorder(frame("job", "a", "path", "/", "site", "north"), labels.EmptyLabels())
	if err != nil {
		t.Fatal(err)
	} else if _, err := external.reorder(frame("job", "a", "site", "north"), last); !errors.Is(err, errOutOfOrder) {
		t.Errorf("it goes on with %v", err)
	}
}
