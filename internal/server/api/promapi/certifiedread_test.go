package promapi

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/certificate"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/server/api/call"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

func readFrom(t *testing.T, r *querytest.Rig, params string, queries ...*prompb.Query) (_ *prompb.ReadResponse, certificate string, _ error) {
	w, reply := httptest.NewRecorder(), new(prompb.ReadResponse)
	c := call.New(w, httptest.NewRequest("POST", "/?"+params, nil))
	if err := (&handler{defaults: query.Defaults()}).serveRead(t.Context(), c, r.Engine, prompb.ReadRequest{Queries: queries}); err != nil {
		return nil, "", err
	}
	body, err := snappy.Decode(nil, w.Body.Bytes())
	return reply, w.Header().Get(apiv1.CertificateHeader), cmp.Or(err, reply.Unmarshal(body))
}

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
		reply, header, err := readFrom(t, r, params, q)
		var got string
		if err != nil {
			got = "refused: " + call.Classify(err).Message
		} else {
			got = fmt.Sprint(len(reply.Results[0].Timeseries), " series ", header)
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
	f("", 0, apiv1.Farthest, "job", "", "refused", "flaky")
	f("min_coverage=0", 0, apiv1.Farthest, "job", "", "2 series", `"id":"flaky"`, `"state":"gap"`)
	for range 5 {
		run("x{instance='steady'} 1")
	}
	f("", r.Now()-60_000, r.Now(), "job", "", "1 series", `"id":"flaky"`)   // It is presumed down.
	f("", r.Now()-60_000, r.Now(), "instance", "flaky", "refused", "flaky") // Nobody else is left.
	f("", 0, r.Now(), "instance", "flaky", "refused", "flaky")
	f("min_coverage=0", 0, r.Now(), "instance", "flaky", "1 series", `"id":"flaky"`)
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
		reply, _, err := readFrom(t, r, "min_coverage=0", q)
		if err != nil {
			t.Fatal(err)
		}
		result := reply.Results[0]
		var got strings.Builder
		for _, s := range result.Timeseries {
			fmt.Fprint(&got, s.ToLabels(new(labels.ScratchBuilder), nil))
			for _, sample := range s.Samples {
				fmt.Fprint(&got, " ", sample.Value)
			}
		}
		if got.String() != want {
			t.Errorf("%s reads %s, want %s", replica, &got, want)
		}
	}
}

// Each round pushes new, late and early samples, and a read has just those that were saved by its cut.
func TestACutFixesARemoteRead(t *testing.T) {
	for seed := range uint64(8) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r := querytest.New(t, 1+rng.IntN(3), querytest.Epoch)
		var queries []*prompb.Query
		for _, name := range []string{"x", "y"} {
			queries = append(queries, &prompb.Query{EndTimestampMs: apiv1.Farthest, Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: name}}})
		}
		read := func(params string) (samples map[string]bool, c certificate.Certificate) {
			reply, header, err := readFrom(t, r, "min_coverage=0&"+params, queries...)
			if err = cmp.Or(err, json.Unmarshal([]byte(header), &c)); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			samples = map[string]bool{}
			for _, result := range reply.Results {
				for _, s := range result.Timeseries {
					for _, p := range s.Samples {
						samples[fmt.Sprint(s.ToLabels(new(labels.ScratchBuilder), nil), p.Timestamp)] = true
					}
				}
			}
			return samples, c
		}
		type reading struct {
			samples map[string]bool
			certificate.Certificate
		}
		var earlier []reading
		saved := map[string]bool{}
		for round := range 20 {
			r.Advance(15 * time.Second)
			for range 6 {
				at := r.Now() + []int64{0, 0, 20_000, -1000 * rng.Int64N(200)}[rng.IntN(4)]
				s := querytest.Series(t, at, 0, fmt.Sprintf("%c{instance='h%d',k='%d'} 1", "xy"[rng.IntN(2)], rng.IntN(2+round/4), rng.IntN(2)))
				r.Push(s...)
				saved[fmt.Sprint(s[0].Metric, at)] = true
			}
			now, c := read("")
			if !maps.Equal(now, saved) {
				t.Fatalf("seed %d: a read has %d of %d samples", seed, len(now), len(saved))
			}
			earlier = append(earlier, reading{now, c})
			then := earlier[rng.IntN(len(earlier))]
			if again, c := read("cut=" + then.Cut); !maps.Equal(again, then.samples) || !reflect.DeepEqual(c, then.Certificate) {
				t.Fatalf("seed %d: a cut had %d samples and %+v, and has %d and %+v", seed, len(then.samples), then.Certificate, len(again), c)
			}
		}
		r.Advance(16 * time.Minute)
		for params, want := range map[string]string{"cut=" + earlier[0].Cut: "no longer keeps that cut", "cut=nonsense": "copy it whole"} {
			if _, _, err := readFrom(t, r, "min_coverage=0&"+params, queries...); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s: %v", params, err)
			}
		}
	}
}
