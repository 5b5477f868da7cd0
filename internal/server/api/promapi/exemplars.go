package promapi

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/meter"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/wire/batch"
)

// exemplarsWork is about that of going through a server's exemplars for one selector, in the exact budget's samples.
const exemplarsWork = 500_000

type exemplarsOfSeries struct {
	Labels    labels.Labels  `json:"seriesLabels"`
	Exemplars []exemplarJSON `json:"exemplars"`
}

type exemplarJSON struct {
	Labels labels.Labels `json:"labels"`
	Value  string        `json:"value"`
	Time   model.Time    `json:"timestamp"`
}

// queryExemplars gives those of every series that the query selects. They have no certificate.
func queryExemplars(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	p.Require("query")
	if _, err := call.ChargeParse(ctx, "query", p.Get("query")); err != nil {
		return err
	}
	expr := call.Param(&p, "query", nil, engine.Parse)
	of := logrecord.Selection{Span: readSpan(&p)}
	if p.Err != nil {
		return p.Err
	}
	for _, matchers := range parser.ExtractSelectors(expr) {
		of.Selectors = append(of.Selectors, (&parser.VectorSelector{LabelMatchers: c.Team().Narrow(matchers)}).String())
	}
	if err := meter.Of(ctx).Admit(ctx, exemplarsWork*int64(len(of.Selectors))); err != nil {
		return err
	}
	found, truncated, err := b.Store.Exemplars(ctx, of)
	if err != nil {
		return err
	}
	order := func(a, b batch.Exemplar) int {
		return cmp.Or(labels.Compare(a.Series, b.Series), cmp.Compare(a.T, b.T), cmp.Compare(a.Value, b.Value), labels.Compare(a.Labels, b.Labels))
	}
	slices.SortFunc(found, order)
	all := []exemplarsOfSeries{}
	for _, e := range slices.CompactFunc(found, func(a, b batch.Exemplar) bool { return order(a, b) == 0 }) {
		if err := meter.Charge(ctx, meter.Cost{Bytes: int64(e.Bytes())}); err != nil {
			return err
		} else if len(all) == 0 || !labels.Equal(all[len(all)-1].Labels, e.Series) {
			all = append(all, exemplarsOfSeries{Labels: e.Series})
		}
		last := &all[len(all)-1]
		last.Exemplars = append(last.Exemplars, exemplarJSON{e.Labels, strconv.FormatFloat(e.Value, 'f', -1, 64), model.Time(e.T)})
	}
	if truncated {
		return c.SendData(all, "Vouch: only the newest exemplars are given; narrow the query or its range for the rest.")
	}
	return c.SendData(all)
}
