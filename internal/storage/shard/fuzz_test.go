package shard_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/roster"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

const (
	label = "instance"
	start = 20_000 * 24 * 3600_000
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func planOf(version uint64, exprs ...string) *plan.Plan {
	var queries []plan.Query
	for _, e := range exprs {
		queries = append(queries, plan.Query{Expr: e, Step: 15 * time.Second, Range: 5 * time.Minute})
	}
	return plan.Build(version, queries, label, nil)
}

// A replica is a shard on a real raw store.
type replica struct {
	*shard.Shard
	dir string
	db  *rawstore.DB
}

func openReplica(t *testing.T) *replica {
	r := &replica{dir: t.TempDir()}
	r.open(t)
	t.Cleanup(func() { r.db.Close() })
	return r
}

func (r *replica) open(t *testing.T) {
	db, state, err := rawstore.Open(rawstore.Config{Dir: r.dir, ProducerLabel: label})
	r.db, r.Shard = db, shard.New(label, db)
	if err == nil && state.Position > 0 {
		r.Shard, err = shard.Restore(label, db, state.Data)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (r *replica) restart(t *testing.T) {
	if err := must(r.db.Mark()).Save(rawstore.State{Position: r.Position(), Data: r.Checkpoint()}); err != nil {
		t.Fatal(err)
	}
	r.db.Close()
	r.open(t)
}

// apply returns the verdicts on one record as text, and notes each producer's sequence number.
func (r *replica) apply(t *testing.T, now int64, record [][]byte, seqs map[string]uint64) (verdicts string) {
	limits := roster.DefaultLimits()
	limits.MaxSeries = 8
	r.Begin(r.Position()+1, now)
	r.Tick(limits, false)
	for _, encoded := range record {
		var b batch.Batch
		if b.Decode(encoded) == nil {
			v, after, err := r.Admit(&b)
			v.PlanTag = 0
			if err != nil {
				t.Fatalf("a batch stopped the shard: %v\n%+v", err, b)
			}
			verdicts, seqs[b.Producer] = verdicts+fmt.Sprintln(v, after), v.Seq
		}
	}
	if err := r.Publish(); err != nil {
		t.Fatalf("a record stopped the shard: %v", err)
	}
	return verdicts
}

// dump lists the raw samples at a position. A stale marker is one whatever type it is stored as.
func (r *replica) dump(position uint64) string {
	q := must(r.At(position, batch.Forever).Querier(batch.Never, batch.Forever))
	defer q.Close()
	var text strings.Builder
	set := q.Select(context.Background(), true, nil, labels.MustNewMatcher(labels.MatchRegexp, label, ".*"))
	for set.Next() {
		it := set.At().Iterator(nil)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			var f float64
			var h *histogram.FloatHistogram
			if kind == chunkenc.ValFloat {
				_, f = it.At()
			} else if _, h = it.AtFloatHistogram(nil); value.IsStaleNaN(h.Sum) {
				f, h = h.Sum, nil
			}
			fmt.Fprintf(&text, "%s %d %x", set.At().Labels(), it.AtT()-start, math.Float64bits(f))
			if h != nil {
				fmt.Fprint(&text, " ", h.Compact(0))
			}
			text.WriteByte('\n')
		}
		if it.Err() != nil {
			return it.Err().Error()
		}
	}
	return fmt.Sprint(&text, set.Err())
}

// A hostile makes batches from a fuzzer's bytes. Each is near enough to a sound one to get deep.
type hostile struct {
	bytes []byte
	now   int64
	plan  *plan.Plan
	seqs  map[string]uint64
}

func (h *hostile) below(n int) int {
	if len(h.bytes) == 0 {
		return 0
	}
	b := h.bytes[0]
	h.bytes = h.bytes[1:]
	return int(b) % n
}

func oneOf[T any](h *hostile, list ...T) T { return list[h.below(len(list))] }

func (h *hostile) time() int64 {
	if h.below(8) == 7 {
		return oneOf(h, math.MinInt64, batch.Never, -1, 0, batch.Forever, math.MaxInt64, h.now-24*3600_000, h.now-3*3600_000, h.now+60_000)
	}
	return h.now - h.now%5000 + int64(2-h.below(8))*5000
}

func (h *hostile) histogram() *histogram.FloatHistogram {
	n := float64(h.below(4))
	fh := &histogram.FloatHistogram{Count: 2 * n, Sum: n, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{n, n},
		CounterResetHint: histogram.CounterResetHint(h.below(5))}
	switch h.below(12) {
	case 1:
		fh.Schema = oneOf[int32](h, -4, 8, 9, 52, -5, -9, math.MaxInt32)
	case 2:
		fh.Schema, fh.CustomValues = histogram.CustomBucketsSchema, oneOf(h, []float64{1}, []float64{1, 2}, []float64{math.NaN()}, nil)
	case 3:
		fh.PositiveSpans[0].Offset = oneOf[int32](h, 3, -3, 2000, math.MaxInt32, math.MinInt32)
	case 4:
		fh.PositiveSpans = []histogram.Span{{Length: 1}, {Offset: oneOf[int32](h, 0, 5, math.MaxInt32), Length: uint32(h.below(2))}, {Offset: 1, Length: 1}}
	case 5:
		fh.Sum = h.float()
	case 6:
		fh.ZeroThreshold, fh.ZeroCount = h.float(), h.float()
	case 7:
		fh.Count, fh.PositiveBuckets[0] = h.float(), h.float()
	case 8:
		*fh = histogram.FloatHistogram{}
	}
	return fh
}

func (h *hostile) float() float64 {
	return oneOf(h, 1, 2, 3, 0, -1, math.Float64frombits(value.StaleNaN), math.NaN(), math.Inf(1), math.MaxFloat64, 5e-324)
}

func (h *hostile) samples(producer string) (s batch.Samples) {
	for range h.below(4) {
		set := map[string]string{"__name__": oneOf(h, "x", "x", "y", ""), "le": oneOf(h, "", "", "1", "+Inf"), label: producer}
		s.SeriesList = s.SeriesList.Append(labels.NewBuilder(labels.FromMap(set)).Labels())
		for range h.below(4) {
			if h.below(3) == 2 {
				s.Append(h.time(), 0, h.histogram())
			} else {
				s.Append(h.time(), h.float(), nil)
			}
		}
		s.Ends = append(s.Ends, uint32(len(s.Times)))
	}
	s.Digest = s.SeriesList.Digest()
	if h.below(8) == 7 {
		s.SeriesList = nil
	}
	return s
}

// partial returns those of some samples that the shard has not been sent, and may damage them.
func (h *hostile) partial() batch.Partials {
	e, step := oneOf(h, h.plan.Entries...), h.now-h.now%15_000
	s := promql.Series{Metric: labels.FromStrings("__name__", engine.MetricName(e.Def.Selectors[0]), "le", oneOf(h, "", "1"))}
	if h.below(4) == 3 {
		s.Histograms = []promql.HPoint{{T: step, H: &histogram.FloatHistogram{Count: 1}}}
	} else {
		s.Floats = []promql.FPoint{{T: step - 1000, F: h.float()}, {T: step, F: h.float()}}
	}
	s.Metric = s.Metric.WithoutEmpty()
	all := partial.NewEvaluator([]*plan.View{e.View}).Partials([]promql.Series{s}, 0, batch.Never, step-1, step)
	if len(all) == 0 {
		return batch.Partials{Step: step}
	}
	if damaged := oneOf(h, nil, nil, all[0].Rows, all[0].ViewList); len(damaged) > 0 {
		damaged[h.below(len(damaged))] = byte(h.below(256))
	}
	return all[0]
}

func (h *hostile) batch() []byte {
	b := batch.Batch{Producer: oneOf(h, "a", "a", "b", ""), Epoch: oneOf[uint64](h, 1, 1, 1, 1, 1, 0, 2, math.MaxUint64),
		Kind: oneOf(h, batch.Push, batch.Push, batch.Push, batch.Sequenced, batch.Sequenced, batch.Sequenced, batch.Open, batch.Resend, batch.Retire)}
	b.Samples, b.Seal, b.Since = h.samples(b.Producer), h.time(), oneOf(h, batch.Never, h.time())
	if b.Kind == batch.Sequenced {
		b.Seq = h.seqs[b.Producer] + 1
		for range h.below(3) {
			b.Partials = append(b.Partials, h.partial())
		}
	}
	if h.below(8) == 7 {
		b.Lost, b.Metadata = []batch.Span{{From: h.time(), To: h.time()}}, []batch.Metadata{{Metric: "x", Help: oneOf(h, "", "\xff")}}
	}
	encoded := b.AppendTo(nil)
	if h.below(16) == 15 {
		encoded[h.below(len(encoded))] = byte(h.below(256))
	}
	return encoded
}

// FuzzAnyLogReplaysAlike gives one log to a replica that summarizes and to one that does not but
// restarts. Neither may stop, and they must agree on every verdict and on every position's samples.
func FuzzAnyLogReplaysAlike(f *testing.F) {
	for seed := range byte(30) {
		input := make([]byte, 1500)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(input)
		f.Add(input)
	}
	p := planOf(1, `sum(rate(x[1m]))`, `max by (le) (x)`, `x`, `quantile(0.5, y)`, `stddev(y)`, `histogram_quantile(0.9, x)`, `sum(x)`)
	f.Fuzz(func(t *testing.T, input []byte) {
		h := &hostile{bytes: input, now: start, plan: p, seqs: map[string]uint64{}}
		one, other := openReplica(t), openReplica(t)
		one.Summaries().SetPlan(p)
		var kept uint64
		var then string
		for restarts := 2; len(h.bytes) > 0; {
			h.now += oneOf[int64](h, 0, 1000, 2000, 2000, 2000, 2000, 15_000)
			record := [][]byte{h.batch(), h.batch()}
			a, b := one.apply(t, h.now, record, h.seqs), other.apply(t, h.now, record, h.seqs)
			if a != b || !bytes.Equal(one.Checkpoint(), other.Checkpoint()) {
				t.Fatalf("the replicas differ at position %d:\n%s\n%s", one.Position(), a, b)
			}
			must(0, one.Summaries().CatchUp())
			if h.below(16) == 15 && restarts > 0 {
				other.restart(t)
				restarts, kept, then = restarts-1, one.Position(), one.dump(one.Position())
			}
		}
		if a, b := one.dump(one.Position()), other.dump(other.Position()); a != b {
			t.Fatalf("the replicas hold different samples:\n%s\n%s", a, b)
		}
		if now := other.dump(kept); kept > 0 && now != then && now != rosterview.ErrExpired.Error() {
			t.Fatalf("position %d held\n%s\nand now holds\n%s", kept, then, now)
		}
	})
}
