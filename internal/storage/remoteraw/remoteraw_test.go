package remoteraw_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/remoteraw"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/refusal"
)

const start, end = querytest.Epoch, querytest.Epoch + 6*60_000

// newShard returns a rig of one shard, and a position before some of its samples came late.
func newShard(t testing.TB) (rig *querytest.Rig, earlier uint64) {
	rig, rng := querytest.New(t, 1, end), rand.New(rand.NewPCG(5, 0))
	var late []promql.Series
	for i := range 5 {
		host := querytest.RandomHost(rng, fmt.Sprint("h", i), start, end)
		rig.Push(querytest.Between(host, start+60_000, end)...)
		late = append(late, querytest.Between(host, start, start+60_000)...)
	}
	earlier = rig.Shards[0].Position()
	rig.Push(late...)
	return rig, earlier
}

func holding(s *shard.Shard) func(context.Context, int, uint64) (*shard.Shard, error) {
	return func(context.Context, int, uint64) (*shard.Shard, error) { return s, nil }
}

// clientOf returns a client of owners that each listen on a port.
func clientOf(t *testing.T, owners ...http.Handler) *remoteraw.Client {
	var urls []string
	for _, h := range owners {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return &remoteraw.Client{HTTP: http.DefaultClient, Owners: func(int) []string { return urls }}
}

var everything = labels.MustNewMatcher(labels.MatchRegexp, "instance", "h.*")

// dump reads the series that match, with all their samples.
func dump(ctx context.Context, from storage.Queryable, hints *storage.SelectHints, matchers ...*labels.Matcher) (all []string, err error) {
	q, err := from.Querier(start, end)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	var it chunkenc.Iterator
	set := q.Select(ctx, true, hints, matchers...)
	for set.Next() {
		s := promql.Series{Metric: set.At().Labels()}
		it = set.At().Iterator(it)
		for kind := it.Next(); kind != chunkenc.ValNone && (hints == nil || hints.Func != "series"); kind = it.Next() {
			if kind == chunkenc.ValFloat {
				t, f := it.At()
				s.Floats = append(s.Floats, promql.FPoint{T: t, F: f})
			} else {
				t, h := it.AtFloatHistogram(nil)
				s.Histograms = append(s.Histograms, promql.HPoint{T: t, H: h})
			}
		}
		all, err = append(all, remoteraw.Bits(s)), errors.Join(err, it.Err())
	}
	return all, errors.Join(err, set.Err())
}

func TestRemoteSamplesAreTheLocalOnes(t *testing.T) {
	t.Parallel()
	rig, earlier := newShard(t)
	s := rig.Shards[0]
	c, distinct := clientOf(t, remoteraw.NewHandler(holding(s), exact.Config{}, nil)), map[string]bool{}
	for _, tc := range []struct {
		position uint64
		through  int64
		hints    *storage.SelectHints
		matcher  *labels.Matcher
	}{
		{s.Position(), end, nil, everything},
		{earlier, end, nil, everything},
		{s.Position(), end - 100_000, nil, everything},
		{s.Position(), end, &storage.SelectHints{Start: start + 90_000, End: end - 90_000}, everything},
		{s.Position(), end, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "latency")},
		{s.Position(), end, nil, labels.MustNewMatcher(labels.MatchEqual, "job", "\xff")},
	} {
		want, wantErr := dump(t.Context(), s.At(tc.position, tc.through), tc.hints, tc.matcher)
		got, err := dump(t.Context(), c.At(0, tc.position, tc.through), tc.hints, tc.matcher)
		if err != nil || wantErr != nil || !slices.Equal(got, want) || distinct[fmt.Sprint(want)] {
			t.Errorf("%+v: %d series (%v), want %d (%v), and other samples than in any case before", tc, len(got), err, len(want), wantErr)
		}
		distinct[fmt.Sprint(want)] = true
	}
	if held := c.Held(); held != 0 {
		t.Errorf("%d bytes are still accounted for", held)
	}
}

func TestRemoteListingsAreTheLocalOnes(t *testing.T) {
	t.Parallel()
	rig, _ := newShard(t)
	s := rig.Shards[0]
	c := clientOf(t, remoteraw.NewHandler(holding(s), exact.Config{}, nil))
	list := func(from storage.Queryable, limit int) [][]string {
		q, _ := from.Querier(start, end)
		defer q.Close()
		series, err1 := dump(t.Context(), from, &storage.SelectHints{Start: start, End: end, Func: "series", Limit: limit}, everything)
		names, _, err2 := q.LabelNames(t.Context(), nil)
		values, _, err3 := q.LabelValues(t.Context(), "__name__", nil, labels.MustNewMatcher(labels.MatchEqual, "code", "500"))
		if err := errors.Join(err1, err2, err3); err != nil || len(series) < 7 || len(names) == 0 || len(values) == 0 {
			t.Fatal(series, names, values, err)
		}
		return [][]string{series, names, values}
	}
	want := list(s.Latest(), 0)
	if got := list(c.Latest(0, s.Position()), 0); !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := list(c.Latest(0, s.Position()), 7)[0]; !slices.Equal(got, want[0][:7]) {
		t.Errorf("the first seven series are %v", got)
	}
}

func evaluation(t testing.TB, s *shard.Shard, text string) shard.Evaluation {
	e := shard.Evaluation{Position: s.Position(), Through: end, Grid: engine.Grid{Start: start + 30_000, End: end, Step: 45_000}}
	expr, err := engine.Parse(text)
	if err == nil {
		e.Expr, err = engine.Resolve(expr, e.Grid)
	}
	if err != nil {
		t.Fatal(text, err)
	}
	return e
}

func TestARemoteEvaluationIsTheLocalOne(t *testing.T) {
	t.Parallel()
	rig, earlier := newShard(t)
	s, rng := rig.Shards[0], rand.New(rand.NewPCG(6, 0))
	c, answered, remarked := clientOf(t, remoteraw.NewHandler(holding(s), exact.Config{}, nil)), 0, 0
	for i := range 500 {
		text := " \n  " + querytest.RandomExpr(rng, rng.IntN(3)) // so that places in it differ from those in what is sent
		if _, err := engine.Parse(text); err != nil {
			continue
		}
		e := evaluation(t, s, text)
		if i%2 == 0 {
			e.Position, e.Lookback, e.Grid = earlier, time.Minute, querytest.At(start+100_000)
		}
		want, wantAnnotations, wantErr := s.Evaluate(t.Context(), e)
		got, annos, err := c.Evaluate(t.Context(), 0, e)
		if (err == nil) != (wantErr == nil) {
			t.Fatalf("%s: %v, want %v", text, err, wantErr)
		}
		n, wanted := querytest.Flatten(got), querytest.Flatten(want)
		if wrong := n.Differences(wanted, 0); len(wrong) > 0 {
			t.Fatalf("%s: %s", text, n.Describe(wanted, wrong[0]))
		}
		warnings, infos := annos.AsStrings(text, 0, 0)
		wantWarnings, wantInfos := wantAnnotations.AsStrings(text, 0, 0)
		if !sameSet(warnings, wantWarnings) || !sameSet(infos, wantInfos) {
			t.Fatalf("%s: annotations %q %q, want %q %q", text, warnings, infos, wantWarnings, wantInfos)
		}
		answered, remarked = answered+min(1, len(want)), remarked+min(1, len(wantAnnotations))
	}
	if answered < 200 || remarked < 20 {
		t.Errorf("only %d had a result, and %d an annotation", answered, remarked)
	}
}

func TestTheReplacementCharacterReachesAnOwner(t *testing.T) {
	rig, _ := newShard(t)
	c := clientOf(t, remoteraw.NewHandler(holding(rig.Shards[0]), exact.Config{}, nil))
	if _, _, err := c.Evaluate(t.Context(), 0, evaluation(t, rig.Shards[0], `x{a="\ufffd"}`)); err != nil {
		t.Error(err)
	}
}

func sameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

func refusedAs(err error, reason refusal.Reason) bool {
	refused, ok := errors.AsType[*refusal.Error](err)
	return ok && refused.Reason == reason
}

func TestErrorsKeepTheirMeaning(t *testing.T) {
	t.Parallel()
	rig, _ := newShard(t)
	s := rig.Shards[0]
	good := remoteraw.NewHandler(holding(s), exact.Config{}, nil)
	behind := remoteraw.NewHandler(func(context.Context, int, uint64) (*shard.Shard, error) { return nil, errors.New("behind") }, exact.Config{}, nil)
	ask := func(e shard.Evaluation, owners ...http.Handler) error {
		_, _, err := clientOf(t, owners...).Evaluate(t.Context(), 0, e)
		return err
	}

	e := evaluation(t, s, "queue")
	if err := ask(e, behind, http.NotFoundHandler(), good); err != nil {
		t.Errorf("with one good owner: %v", err)
	}
	if err := ask(e, behind, http.NotFoundHandler()); !refusedAs(err, refusal.Unavailable) {
		t.Errorf("with no good owner: %v", err)
	}
	if err := ask(e); !refusedAs(err, refusal.Unavailable) {
		t.Errorf("with no owner: %v", err)
	}
	small := e
	small.MaxSamples = 3
	if _, ok := errors.AsType[promql.ErrTooManySamples](ask(small, good, good)); !ok {
		t.Errorf("with too many samples: %v", ask(small, good, good))
	}
	bad := evaluation(t, s, `label_replace(queue, "code", "x", "", "")`)
	if _, _, want := s.Evaluate(t.Context(), bad); want == nil || fmt.Sprint(ask(bad, behind, good)) != want.Error() {
		t.Errorf("the engine's error is %v, want %v", ask(bad, behind, good), want)
	}

	rig.Advance(2 * rosterview.CutLife)
	if err := ask(e, good, good); !errors.Is(err, rosterview.ErrExpired) {
		t.Errorf("at an old position: %v", err)
	}
	if _, err := dump(t.Context(), clientOf(t, good).At(0, e.Position, end), nil, everything); !errors.Is(err, rosterview.ErrExpired) {
		t.Errorf("a select at an old position: %v", err)
	}
	if err := ask(e, good, behind); !refusedAs(err, refusal.Unavailable) {
		t.Errorf("at an old position that another owner may still have: %v", err)
	}
}

func TestAnOwnerWhoseStoreFailsIsPassedOver(t *testing.T) {
	t.Parallel()
	closed, _ := newShard(t)
	closed.Close()
	rig, _ := newShard(t)
	c := clientOf(t, remoteraw.NewHandler(holding(closed.Shards[0]), exact.Config{}, nil), remoteraw.NewHandler(holding(rig.Shards[0]), exact.Config{}, nil))
	if m, _, err := c.Evaluate(t.Context(), 0, evaluation(t, rig.Shards[0], "queue")); err != nil || len(m) == 0 {
		t.Errorf("%d series, %v", len(m), err)
	}
}

func FuzzRequest(f *testing.F) {
	rig, earlier := newShard(f)
	h := remoteraw.NewHandler(holding(rig.Shards[0]), exact.Config{}, nil)
	for op, body := range remoteraw.Requests(earlier, engine.Grid{Start: start, End: end, Step: 60_000}, everything, "avg(rate(queue[1m]))") {
		f.Add(op, body)
	}
	f.Fuzz(func(t *testing.T, op string, body []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(body))
		r.URL.Path = remoteraw.PathPrefix + op
		h.ServeHTTP(w, r)
		if w.Code == http.StatusOK && remoteraw.Damaged(w.Body.Bytes(), body) {
			t.Errorf("the reply is %q", w.Body)
		}
	})
}
