package query_test

import (
	"context"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/fileutil"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/prometheus/prometheus/util/teststorage"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/engine/enginetest"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/format"
)

// Each case's samples are pushed, its query is declared, and then it is asked with source=auto.
func TestPrometheusSuite(t *testing.T) {
	t.Parallel()
	s := &suiteRig{t: t}
	enginetest.RunSuite(t, s.answer)
	t.Logf("%d evaluations: %d from summaries, %d from raw samples, %d read no series, %d are errors; and %d more with @",
		s.summary+s.exact+s.constant+s.failed, s.summary, s.exact, s.constant, s.failed, s.pinned)
	if s.summary < 4*s.exact {
		t.Error("under 80% of the answers came from summaries")
	}
}

// A suiteRig copies the suite's storage into a rig whenever that has changed.
type suiteRig struct {
	t    *testing.T
	rig  *querytest.Rig
	db   *teststorage.TestStorage
	size int64

	summary, exact, constant, failed, pinned int
}

func (s *suiteRig) answer(ctx context.Context, raw storage.Queryable, expr string, g engine.Grid) (parser.Value, annotations.Annotations, error) {
	s.load(ctx, raw)
	if s.rig.Now() < g.End {
		s.rig.Jump(g.End)
	}
	step := time.Minute.Milliseconds()
	for _, t := range []int64{g.Start, g.Step} {
		for t != 0 {
			step, t = t, step%t
		}
	}
	s.rig.Declare(plan.Query{Expr: expr, Step: millis(step).Abs(), Range: millis(s.rig.Now() - g.Start + 1)})
	a, err := s.rig.Ask(expr, g, exactValues, querytest.MinCoverage(0)) // Its series have holes.
	switch {
	case strings.Contains(expr, "@"): // The suite adds ten variants with @ to each case.
		s.pinned++
	case err != nil:
		s.failed++
	case a.Certificate.Cut == "":
		s.constant++
	case a.Certificate.Source == certificate.Summary:
		s.summary++
	default:
		s.exact++
	}
	if slices.Contains(a.Infos, annotations.HistogramQuantileForcedMonotonicityInfo.Error()) {
		// Summaries give this remark without the figures that Prometheus appends to it.
		exact, _ := s.rig.Ask(expr, g, querytest.From(certificate.Exact), querytest.MinCoverage(0))
		a.Infos = exact.Infos
	}
	var annos annotations.Annotations
	for kind, texts := range map[error][]string{annotations.PromQLWarning: a.Warnings, annotations.PromQLInfo: a.Infos} {
		for _, text := range texts {
			if !strings.HasPrefix(text, "Vouch: ") {
				annos.Add(&note{kind: kind, text: text})
			}
		}
	}
	return a.Value, annos, err
}

func (s *suiteRig) load(ctx context.Context, raw storage.Queryable) {
	db := raw.(*teststorage.TestStorage)
	size, err := fileutil.DirSize(filepath.Join(db.Dir(), "wal")) // It grows with every load.
	if err != nil {
		s.t.Fatal(err)
	}
	if db == s.db && size == s.size {
		return
	}
	series, newest := readAll(ctx, s.t, raw)
	if s.rig != nil {
		s.rig.Close()
	}
	s.rig, s.db, s.size = querytest.New(s.t, 2, newest), db, size
	s.rig.Limits.Late = 100 * 365 * 24 * time.Hour
	s.rig.Jump(newest + 1)
	s.rig.Push(series...)
	sayNothingMoreComes(s.rig, series)
}

// sayNothingMoreComes leaves the last values for their lookback, and waits for no series. Format 8 retires a producer in that way.
func sayNothingMoreComes(rig *querytest.Rig, series []promql.Series) {
	for _, shard := range rig.Shards {
		shard.WorkingRoster().SetFormat(int(format.RetiringEndsSilence) - 1)
		defer shard.WorkingRoster().SetFormat(format.Current)
	}
	for _, one := range series {
		rig.Retire(one.Metric.Get(querytest.Label))
	}
}

func readAll(ctx context.Context, t *testing.T, raw storage.Queryable) (all []promql.Series, newest int64) {
	q, err := raw.Querier(math.MinInt64, math.MaxInt64)
	if err != nil {
		t.Fatal(err)
	}
	defer q.Close()
	for set := q.Select(ctx, true, nil, labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, ".*")); set.Next(); {
		s, it := promql.Series{Metric: set.At().Labels()}, set.At().Iterator(nil)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			newest = max(newest, it.AtT())
			if kind == chunkenc.ValFloat {
				at, f := it.At()
				s.Floats = append(s.Floats, promql.FPoint{T: at, F: f})
			} else {
				at, h := it.AtFloatHistogram(nil)
				s.Histograms = append(s.Histograms, promql.HPoint{T: at, H: h})
			}
		}
		all = append(all, s)
	}
	return all, newest
}

// A note turns the text of an annotation back into one.
type note struct {
	kind error
	text string
}

func (n *note) Error() string { return n.text }
func (n *note) Unwrap() error { return n.kind }
