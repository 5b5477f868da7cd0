package promapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage/remote"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/exact"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/server/querylog"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

// tinyMemory makes pages of 64 KiB.
const tinyMemory = 101 << 20

// A flushWatcher is a reply that tells of each page.
type flushWatcher struct {
	*httptest.ResponseRecorder
	onPage func()
}

func (w flushWatcher) Flush() { w.onPage() }

var errBroken = errors.New("the connection was broken")

func testHandler() *handler {
	cfg := dispatch.Config{Timeout: time.Minute, QueryLog: querylog.New(slog.New(slog.DiscardHandler), time.Hour)}
	return &handler{Dispatcher: &dispatch.Dispatcher{Config: cfg}, defaults: query.Defaults()}
}

// streamFrom reads every series of a time, as Prometheus does.
func streamFrom(ctx context.Context, r *querytest.Rig, params string, span batch.Span, onPage func()) (all []promql.Series, err error) {
	w := flushWatcher{httptest.NewRecorder(), onPage}
	c := call.New(w, httptest.NewRequest("POST", "/?min_coverage=0&"+params, nil))
	c.Metered, c.CloseMeter = r.Engine.Metered(ctx)
	defer c.WorkDone()
	func() {
		defer func() {
			if cause := recover(); cause == http.ErrAbortHandler {
				err = errBroken
			} else if cause != nil {
				panic(cause)
			}
		}()
		err = testHandler().serveRead(c.Metered, c, r.Engine, prompb.ReadRequest{
			AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS, prompb.ReadRequest_SAMPLES},
			Queries:               []*prompb.Query{{StartTimestampMs: span.From + 1, EndTimestampMs: span.To, Matchers: []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_NEQ, Name: "__name__"}}}},
		})
	}()
	if err != nil {
		return nil, err
	}
	set := remote.NewChunkedSeriesSet(remote.NewChunkedReader(w.Body, 1<<20, nil), io.NopCloser(w.Body), math.MinInt64, math.MaxInt64, func(error) {})
	for set.Next() {
		all = append(all, engine.AppendSamples(promql.Series{Metric: set.At().Labels()}, set.At().Iterator(nil)))
	}
	return all, set.Err()
}

// bitsOf leaves out the hints at resets and the empty buckets, which are the chunks' own.
func bitsOf(all []promql.Series) string {
	var text bytes.Buffer
	for _, s := range all {
		fmt.Fprint(&text, "\n", s.Metric)
		for _, p := range s.Floats {
			fmt.Fprintf(&text, " %d:%x", p.T, math.Float64bits(p.F))
		}
		for _, p := range querytest.AsKept(s.Histograms) {
			fmt.Fprintf(&text, " %d:%s:%t", p.T, p.H, p.H.CounterResetHint == histogram.GaugeType)
		}
	}
	return text.String()
}

// randomFleet has pushed an hour, and returns that in order.
func randomFleet(t *testing.T, rng *rand.Rand) (*querytest.Rig, []promql.Series) {
	r := querytest.NewWithMemory(t, 1+rng.IntN(3), querytest.Epoch, tinyMemory)
	var all []promql.Series
	for host := range 16 {
		all = append(all, querytest.RandomHost(rng, fmt.Sprint("h", host), r.Now(), r.Now()+3600_000)...)
	}
	for i := range all {
		if rng.IntN(5) == 0 { // It then comes before all that begin with their name.
			all[i].Metric = labels.NewBuilder(all[i].Metric).Set("Zone", fmt.Sprint(rng.IntN(3))).Labels()
		}
	}
	for range 6 {
		r.Advance(10 * time.Minute)
		r.Push(querytest.Between(all, r.Now()-600_000, r.Now())...)
	}
	slices.SortFunc(all, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	return r, all
}

// A countingPayer notes the samples that it is charged for, and the slots that it holds.
type countingPayer struct{ samples, open int64 }

func (p *countingPayer) IsFlooding() bool { return false }
func (p *countingPayer) NoteMoved() bool  { return false }

func (p *countingPayer) Pay(_ context.Context, samples int64) (func(bool), error) {
	p.open++
	return func(bool) { p.open, p.samples = p.open-1, p.samples+samples }, nil
}

func TestAStreamHasTheSamplesOfItsCutInOrder(t *testing.T) {
	for seed := range uint64(4) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r, sent := randomFleet(t, rng)
		span := batch.Span{From: querytest.Epoch + rng.Int64N(600_000), To: r.Now() - rng.Int64N(600_000)}
		want, params := querytest.Between(sent, span.From, span.To), ""
		if seed%2 == 1 {
			i := rng.IntN(len(want) / 3)
			after, _ := want[i].Metric.MarshalJSON()
			want, params = want[i+1:], "after="+url.QueryEscape(string(after))
		}
		pages, payer := 0, new(countingPayer)
		got, err := streamFrom(&exact.PayerContext{Context: t.Context(), Payer: payer}, r, params, span, func() {
			pages++
			if payer.open != 0 {
				t.Errorf("seed %d: a slot is held while the client reads", seed)
			}
			late := sent[rng.IntN(len(sent))].Metric
			for _, name := range []labels.Labels{late, labels.NewBuilder(late).Set("Also", "new").Labels(), labels.NewBuilder(late).Set("z", "new").Labels()} {
				r.Push(promql.Series{Metric: name, Floats: []promql.FPoint{{T: span.To - int64(pages), F: 1}}})
			}
		})
		if err != nil || bitsOf(got) != bitsOf(want) || pages < 3 {
			t.Fatalf("seed %d: %d pages have %d series, want %d: %v", seed, pages, len(got), len(want), err)
		}
		var samples int64
		for _, s := range got {
			samples += int64(len(s.Floats) + len(s.Histograms))
		}
		if payer.samples < samples {
			t.Errorf("seed %d: %d samples are read, and %d paid for", seed, samples, payer.samples)
		}
	}
}

func TestADeletionBreaksAStream(t *testing.T) {
	for seed := range uint64(4) {
		r, sent := randomFleet(t, rand.New(rand.NewPCG(seed, 0)))
		last := sent[len(sent)-1].Metric
		selector := cmp.Or(map[uint64]string{0: last.String(), 1: `{instance="h3"}`, 2: `{Zone="2"}`}[seed], last.Get("__name__"))
		got, err := streamFrom(t.Context(), r, "", batch.Span{To: r.Now()}, sync.OnceFunc(func() { r.Delete(selector, batch.Span{From: batch.Never, To: batch.Forever}) }))
		if err != errBroken {
			t.Errorf("after %s was deleted, a stream ended with %d series of %d: %v", selector, len(got), len(sent), err)
		}
	}
}

// The deletion comes before the values of B are listed, so no page asks for the one that has gone.
func TestADeletionBreaksAStreamThatNeverMeetsIt(t *testing.T) {
	r := querytest.NewWithMemory(t, 1, querytest.Epoch, tinyMemory)
	all := querytest.Series(t, r.Now(), 0, "x{A='first',instance='h'} 1")
	for i := range 500 {
		all = append(all, querytest.Series(t, r.Now(), 0, fmt.Sprintf("x{B='%d',instance='h'} 1", i))...)
	}
	r.Push(all...)
	got, err := streamFrom(t.Context(), r, "", batch.Span{To: r.Now()}, sync.OnceFunc(func() { r.Delete(`{B="7"}`, batch.Span{From: batch.Never, To: batch.Forever}) }))
	if err != errBroken {
		t.Errorf("a stream ended with %d series: %v", len(got), err)
	}
}

func TestAReadIsStreamedOnlyIfItsEndCanBeTrusted(t *testing.T) {
	const stream, whole = prompb.ReadRequest_STREAMED_XOR_CHUNKS, prompb.ReadRequest_SAMPLES
	f := func(minor int, bySender bool, want string, accepted ...prompb.ReadRequest_ResponseType) {
		t.Helper()
		isStreamed, err := choosesStream(&http.Request{ProtoMajor: 1, ProtoMinor: minor}, accepted, []readSelection{{bySender: bySender}})
		if got := fmt.Sprint(isStreamed, err); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	f(1, false, "false <nil>")
	f(1, false, "false <nil>", whole, stream)
	f(1, false, "true <nil>", 7, stream, whole)
	f(0, false, "false <nil>", stream, whole)
	f(0, false, "HTTP/1.1", stream)
	f(1, true, "false <nil>", stream, whole)
	f(1, true, "__sender__", stream)
}

// Each host misses a few turns, or none, and then carries on, ends, retires or falls silent.
func TestGapsHaveJustTheTimesThatLackSamples(t *testing.T) {
	const every, turns = 15_000, 120
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r := querytest.New(t, 2, querytest.Epoch)
		missed := map[string][]int64{}
		var holes, lengths [8]int
		for host := range holes {
			holes[host], lengths[host] = 20+rng.IntN(50), rng.IntN(3)*3
		}
		for turn := range turns {
			r.Advance(every * time.Millisecond)
			for host, hole := range holes {
				id, value := fmt.Sprint("h", host), "1"
				isInHole, hasLeft := hole <= turn && turn < hole+lengths[host], turn >= 90 && host%4 > 0
				switch {
				case isInHole || (hasLeft && host%4 == 1):
					missed[id] = append(missed[id], r.Now())
					continue
				case turn == 90 && host%4 == 2:
					value = "stale"
				case turn == 90 && host%4 == 3:
					r.Retire(id)
					continue
				case hasLeft:
					continue
				}
				r.Push(querytest.Series(t, r.Now(), 0, fmt.Sprintf("x{instance=%q} %s", id, value))...)
			}
		}
		for range 10 {
			from := querytest.Epoch + rng.Int64N(turns*every/2)
			to := from + rng.Int64N(turns*every/2-2*every)
			w := httptest.NewRecorder()
			err := testHandler().serveGaps(t.Context(), call.New(w, httptest.NewRequest("GET", fmt.Sprintf("/?match=x&start=%de-3&end=%de-3", from, to), nil)), r.Engine)
			var reply struct{ Data apiv1.Gaps }
			if err = cmp.Or(err, json.Unmarshal(w.Body.Bytes(), &reply)); err != nil {
				t.Fatal(err)
			}
			// A gap's ends are known to within a turn.
			near := func(g apiv1.Gap, at int64) bool { return g.From-every <= at && at <= g.To+every }
			for id, times := range missed {
				for _, at := range times {
					isListed := slices.ContainsFunc(reply.Data.Gaps, func(g apiv1.Gap) bool { return g.Producer == id && near(g, at) })
					if from <= at && at <= to && !isListed {
						t.Fatalf("seed %d: from %d to %d, %s lacks %d, and the gaps are %+v", seed, from, to, id, at, reply.Data.Gaps)
					}
				}
			}
			for _, g := range reply.Data.Gaps {
				if !slices.ContainsFunc(missed[g.Producer], func(at int64) bool { return near(g, at) }) {
					t.Fatalf("seed %d: from %d to %d, nothing is missing in %+v", seed, from, to, g)
				}
			}
		}
	}
}

func TestGapsSayFromWhenTheRetentionHasLeftEverySample(t *testing.T) {
	r := querytest.New(t, 2, querytest.Epoch)
	sent := querytest.Series(t, r.Now()+60_000, time.Minute, "x{instance='a'} 0+1x599\nx{instance='b'} 0+2x599")
	for range 10 {
		r.Advance(time.Hour)
		r.Push(querytest.Between(sent, r.Now()-3600_000, r.Now())...)
		r.Checkpoint()
	}
	r.Retain(3 * time.Hour)
	w := httptest.NewRecorder()
	err := testHandler().serveGaps(t.Context(), call.New(w, httptest.NewRequest("GET", "/?match=x&start=0&end=0", nil)), r.Engine)
	var reply struct{ Data apiv1.Gaps }
	if err = cmp.Or(err, json.Unmarshal(w.Body.Bytes(), &reply)); err != nil {
		t.Fatal(err)
	}
	kept := reply.Data.KeptFrom
	got, err := streamFrom(t.Context(), r, "", batch.Span{From: kept - 1, To: r.Now()}, func() {})
	if err != nil || kept <= querytest.Epoch || len(got) != 2 || bitsOf(got) != bitsOf(querytest.Between(sent, kept-1, r.Now())) {
		t.Errorf("from %d on, there are %s: %v", kept, bitsOf(got), err)
	}
}
