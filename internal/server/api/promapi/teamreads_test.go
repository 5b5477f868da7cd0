package promapi

import (
	"context"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/server/api/call"
	"vouch/internal/team"
	"vouch/internal/wire/batch"
)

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
			t.Fatal(err)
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
	if seriesWith("env") > 0 {
		t.Error("the team reads a series that has no env")
	}
}

func TestATeamsMetadataNeedsNoBucket(t *testing.T) {
	r := querytest.New(t, 1, querytest.Epoch)
	r.Push(querytest.Series(t, r.Now()-3600_000, time.Minute, `x{instance="h",team="ours"} 1x10 stale`)...)
	r.Jump(r.Now() + 24*3600_000)
	r.Advance(time.Minute)
	if r.MoveDays(querytest.Epoch) == 0 {
		t.Fatal("no day has moved")
	}
	b, s := &batch.Batch{Producer: "h", Kind: batch.Push, Metadata: []batch.Metadata{{Metric: "y", Help: "Of today"}}}, querytest.Series(t, r.Now(), 0, `y{instance="h",team="ours"} 1`)[0]
	b.Samples.Add(s.Metric, s.Floats, nil)
	r.Send(b)
	r.BeforeRead.Store(new(func(context.Context) error { return errors.New("connection refused") }))
	if reply := ourMetadata(t, r); !strings.Contains(reply, "Of today") {
		t.Error(reply)
	}
}

func TestALookupOfARecordedNameWithoutAStartNeedsNoBucket(t *testing.T) {
	s := newSite(t, "", 0)
	s.Jump(s.Now() + 3*24*3600_000)
	s.Push(querytest.Series(t, s.Now()-60_000, 15*time.Second, `load{instance="new",depot="east"} 1x4`)...)
	s.Advance(time.Minute)
	if s.MoveDays(s.Now()-24*3600_000) == 0 {
		t.Fatal("no day has moved")
	}
	s.BeforeRead.Store(new(func(context.Context) error { return errors.New("connection refused") }))
	w := httptest.NewRecorder()
	c := call.New(w, httptest.NewRequest("GET", "/?match[]=total", nil))
	c.Metered = t.Context()
	if err := series(t.Context(), c, s.Backend()); err != nil {
		t.Fatal(err)
	} else if reply := w.Body.String(); !strings.Contains(reply, "east") || !strings.Contains(reply, "in the bucket") {
		t.Error(reply)
	}
}
