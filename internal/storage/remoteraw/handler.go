package remoteraw

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/history"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/refusal"
)

type handler struct {
	open func(ctx context.Context, shard int, position uint64) (*shard.Shard, error)
	// budget is not the one of this server's own queries. The --exact-* flags may make that
	// so small that the reads of one query would crowd each other out.
	budget  *exact.Budget
	hanging func() bool

	exprs     parses[parser.Expr]
	selectors parses[[]*labels.Matcher]
}

// NewHandler serves the paths under PathPrefix, within a budget of its own. The zero Config is
// the usual one. open returns this server's replica of a shard once that has published a position, or
// gives up after a moment, and the client then asks another owner. hanging, if not nil, reports whether reads of the disk hang.
func NewHandler(open func(ctx context.Context, shard int, position uint64) (*shard.Shard, error), limits exact.Config, hanging func() bool) http.Handler {
	if hanging == nil {
		hanging = func() bool { return false }
	}
	return &handler{open: open, budget: exact.NewBudget(limits), hanging: hanging}
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequest))
	var req request
	if err != nil || json.Unmarshal(body, &req) != nil {
		http.Error(w, errMalformed.Error(), http.StatusBadRequest)
		return
	}
	out := startReply(w, body, h.hanging)
	defer out.stop()
	if err := h.serve(r.Context(), operation(strings.TrimPrefix(r.URL.Path, PathPrefix)), &req, out); err != nil {
		_ = out.sendJSON(kindFailure, newFailure(err)) // A client that misses it misses the end too.
	} else {
		_ = out.send(kindEnd, nil)
	}
}

func (h *handler) serve(ctx context.Context, op operation, req *request, out *replyWriter) error {
	places := append([]shard.Place{{Shard: req.Shard, Position: req.Position}}, req.With...)
	shards := make([]*shard.Shard, len(places))
	for i, p := range places {
		var err error
		if shards[i], err = h.open(ctx, p.Shard, p.Position); err != nil {
			return refusal.New(refusal.Unavailable, "%v", err)
		}
	}
	slot, err := h.budget.Acquire(ctx, req.Claim.Class, req.Claim.FirstTime, req.Claim.Samples)
	if refused, ok := errors.AsType[*refusal.Error](err); ok && !refused.Final && h.hanging() { // That is no overload, so another owner may be asked.
		return refusal.New(refusal.Unavailable, "reads of its disk hang")
	} else if err != nil {
		return err
	}
	defer slot.Release()
	ctx = history.WhileWaiting(ctx, slot.Aside)
	if op == opEvaluate {
		text := string(req.Expr)
		price := func() (meter.Cost, error) { return engine.ParseCost(text) }
		parse := func() (parser.Expr, error) { return engine.Parse(text) }
		return h.exprs.use(ctx, text, price, parse, func(expr parser.Expr) error {
			ctx := h.budget.InTurns(ctx, req.Claim)
			for i, s := range shards {
				if err := evaluate(ctx, s, places[i].Position, req, expr, out); err != nil {
					return err
				}
			}
			return nil
		})
	}
	raw := shards[0].At(req.Position, req.Through)
	if req.Latest {
		raw = shards[0].Latest()
	}
	text := textOf(req.Matchers)
	price := func() (meter.Cost, error) { return engine.CompileCost(len(text)), nil }
	compile := func() ([]*labels.Matcher, error) { return decodeMatchers(req.Matchers) }
	return h.selectors.use(ctx, text, price, compile, func(matchers []*labels.Matcher) error {
		return read(ctx, raw, op, req, slices.Clone(matchers), out)
	})
}

func evaluate(ctx context.Context, s *shard.Shard, position uint64, req *request, expr parser.Expr, out *replyWriter) error {
	m, annos, err := s.Evaluate(ctx, shard.Evaluation{
		Position: position, Through: req.Through, Expr: expr, Condense: req.Condense, EverySample: req.EverySample,
		Grid: req.Grid, Lookback: req.Lookback, MaxSamples: req.MaxSamples,
	})
	for i := 0; i < len(m) && err == nil; i++ {
		err = out.sendSeries(m[i])
	}
	text := string(req.Expr)
	for _, anno := range annos {
		if err == nil {
			err = out.sendJSON(kindAnnotation, newAnnotation(anno, text))
		}
	}
	return err
}

func read(ctx context.Context, raw storage.Queryable, op operation, req *request, matchers []*labels.Matcher, out *replyWriter) error {
	q, err := raw.Querier(req.From, req.To)
	if err != nil {
		return err
	}
	defer q.Close()
	var texts []string
	hints := &storage.SelectHints{Start: req.From, End: req.To}
	switch op {
	case opSamples:
		return sendSamples(ctx, q.Select(ctx, req.Sorted, hints, matchers...), out)
	case opSeries:
		hints.Func = listingOnly
		return sendLabels(q.Select(ctx, req.Sorted, hints, matchers...), req.Limit, out)
	case opNames:
		texts, _, err = q.LabelNames(ctx, &storage.LabelHints{Limit: req.Limit}, matchers...)
	case opValues:
		texts, _, err = q.LabelValues(ctx, string(req.Name), &storage.LabelHints{Limit: req.Limit}, matchers...)
	default:
		return errMalformed
	}
	for i := 0; i < len(texts) && err == nil; i++ {
		err = out.send(kindText, []byte(texts[i]))
	}
	return err
}

// listingOnly, as a select's function, is how Prometheus says that no samples will be read.
const listingOnly = "series"

func sendLabels(set storage.SeriesSet, limit int, out *replyWriter) error {
	for sent := 0; (limit == 0 || sent < limit) && set.Next(); sent++ {
		if err := out.sendSeries(promql.Series{Metric: set.At().Labels()}); err != nil {
			return err
		}
	}
	return set.Err()
}

// sendSamples holds one series at a time.
func sendSamples(ctx context.Context, set storage.SeriesSet, out *replyWriter) error {
	var it chunkenc.Iterator
	var s promql.Series
	var peak meter.Peak
	defer peak.Release()
	for set.Next() {
		series := set.At()
		it = series.Iterator(it)
		s = engine.AppendSamples(promql.Series{Metric: series.Labels(), Floats: s.Floats[:0]}, it)
		if err := cmp.Or(it.Err(), ctx.Err(), peak.Reach(ctx, 2*histogramBytes(s))); err != nil {
			return err
		}
		if err := out.sendSeries(s); err != nil {
			return err
		}
	}
	return set.Err()
}
