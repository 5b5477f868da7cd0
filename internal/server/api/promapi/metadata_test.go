package promapi

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/team"
	"vouch/internal/wire/batch"
)

func TestMetadataTakesMinusOneForNoLimit(t *testing.T) {
	r := querytest.New(t, 1, querytest.Epoch)
	for _, host := range []string{"a", "b"} {
		b := &batch.Batch{Producer: host, Kind: batch.Push, Metadata: []batch.Metadata{{Metric: "x", Type: "gauge", Help: host}, {Metric: "y", Type: "gauge"}}}
		for _, s := range querytest.Series(t, r.Now(), 0, `x{instance="`+host+`"} 1`) {
			b.Samples.Add(s.Metric, s.Floats, nil)
		}
		r.Send(b)
	}
	for form, want := range map[string]int{"": 3, "limit=-1": 3, "limit_per_metric=-1": 3, "limit=1": 2, "limit_per_metric=1": 2} {
		w := httptest.NewRecorder()
		if err := metadata(t.Context(), &call.Call{W: w, R: httptest.NewRequest("GET", "/?"+form, nil)}, &dispatch.Backend{Engine: r.Engine}); err != nil {
			t.Fatalf("%s: %v", form, err)
		}
		var reply struct{ Data map[string][]any }
		if err := json.Unmarshal(w.Body.Bytes(), &reply); err != nil || len(reply.Data["x"])+len(reply.Data["y"]) != want {
			t.Errorf("%s: got %s, want %d entries", form, w.Body, want)
		}
	}
}

func TestATeamGetsNoHelpThatMayBeAnothers(t *testing.T) {
	r := querytest.New(t, 1, querytest.Epoch)
	for _, name := range []string{"ours", "zebra"} {
		b := &batch.Batch{Producer: name, Kind: batch.Push}
		for _, metric := range []string{"common", name} {
			b.Metadata = append(b.Metadata, batch.Metadata{Metric: metric, Type: "gauge", Help: "Of " + name, Unit: name})
			s := querytest.Series(t, r.Now(), 0, metric+`{instance="`+name+`",team="`+name+`"} 1`)[0]
			b.Samples.Add(s.Metric, s.Floats, nil)
		}
		r.Send(b)
	}
	if reply := ourMetadata(t, r); strings.Contains(reply, "zebra") || !strings.Contains(reply, "Of ours") || !strings.Contains(reply, "common") {
		t.Error(reply)
	}
}

// ourMetadata returns the reply that the team "ours" gets.
func ourMetadata(t *testing.T, r *querytest.Rig) string {
	t.Helper()
	ctx := team.With(t.Context(), team.Within(`{team="ours"}`))
	w := httptest.NewRecorder()
	if err := metadata(ctx, &call.Call{W: w, R: httptest.NewRequestWithContext(ctx, "GET", "/", nil)}, &dispatch.Backend{Engine: r.Engine}); err != nil {
		t.Fatal(err)
	}
	return w.Body.String()
}

func TestAnotherTeamCannotDescribeATeamsMetricOrPushItsHelpOut(t *testing.T) {
	r := querytest.New(t, 1, querytest.Epoch)
	r.Push(querytest.Series(t, r.Now(), 0, `x{instance="ours",team="ours"} 1`)...)
	describe := func(team, metric, help string) {
		var sent batch.Batch
		b := batch.Batch{Kind: batch.Push, Team: `{team="` + team + `"}`, Metadata: []batch.Metadata{{Metric: metric, Help: "Of " + team + help}}}
		if err := sent.Decode(b.AppendTo(nil)); err != nil {
			t.Fatal(err)
		}
		r.Send(&sent)
	}
	describe("ours", "x", "")
	r.AdvanceWithoutTick()
	for i := range 15_000 {
		describe("zebra", fmt.Sprint("y", i), strings.Repeat(".", 1000))
	}
	for i := range 100 {
		describe("zebra", "x", fmt.Sprint(i))
	}
	if reply := ourMetadata(t, r); strings.Contains(reply, "zebra") || !strings.Contains(reply, "Of ours") {
		t.Errorf("the team gets %.200s", reply)
	}
}
