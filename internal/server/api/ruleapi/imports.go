package ruleapi

import (
	"context"
	"encoding/json"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

func listFixedSteps(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	samples := batch.Span{From: call.Param(&p, "start", -apiv1.Farthest, apiv1.ParseTime) - 1, To: call.Param(&p, "end", apiv1.Farthest, apiv1.ParseTime)}
	if p.Err != nil {
		return p.Err
	}
	fixed, err := b.Ruler.FixedSteps(ctx, samples)
	if err != nil {
		return err
	}
	return c.SendData(map[string]any{"fixed": append([]apiv1.FixedSteps{}, fixed...)})
}

// probedSteps is how many times of each series a probe is told.
const probedSteps = 256

func probeImports(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	var probe apiv1.ImportProbe
	if err := json.Unmarshal(c.Body, &probe); err != nil {
		return call.BadRequest("cannot read the body as a probe: %v", err)
	} else if len(probe.Series) > apiv1.MostProbed || probe.From < -apiv1.Farthest || probe.From > probe.To || probe.To > apiv1.Farthest {
		return call.BadRequest("a probe has at most %d series, and a span of time in Unix milliseconds", apiv1.MostProbed)
	}
	g := engine.Grid{Start: probe.From, End: min(probe.To, b.Engine.Now()), Step: max(1000, (probe.To-probe.From)/probedSteps)}
	if len(probe.Optional) > 0 {
		lacked, err := lackedLabels(ctx, b, probe, g)
		if err != nil {
			return err
		}
		return c.SendData(map[string]any{"lacked": lacked})
	}
	times := make([][]int64, len(probe.Series))
	for i, series := range probe.Series {
		found, err := timestamps(ctx, b, append(rulebook.Exactly(series), rulebook.Equal(engine.SenderLabel, "import")), g)
		if err != nil {
			return err
		}
		for _, s := range found {
			for j := 0; j < len(s.Floats) && s.Metric.Len() == series.Len(); j++ { // It has lost its name, and gained its sender.
				times[i] = append(times[i], int64(math.Round(1000*s.Floats[j].F)))
			}
		}
		times[i] = slices.Compact(times[i])
	}
	return c.SendData(map[string]any{"times": times})
}

// timestamps returns the times of a selector's samples on a grid. Its series have lost their names.
func timestamps(ctx context.Context, b *dispatch.Backend, selector []*labels.Matcher, g engine.Grid) (promql.Matrix, error) {
	if g.Start > g.End {
		return nil, nil
	}
	req := query.Request{Expr: "timestamp(" + rulebook.Selector(selector) + ")", Grid: g, Options: query.Defaults(), Quiet: true}
	req.MinCoverage, req.MaxStaleness = 0, time.Hour
	answer, err := b.Engine.Query(ctx, req)
	if err != nil {
		return nil, err
	}
	return engine.ToMatrix(answer.Value), nil
}

// lackedLabels returns the optional labels that some series lacks, which is otherwise one of a probe's.
func lackedLabels(ctx context.Context, b *dispatch.Backend, probe apiv1.ImportProbe, g engine.Grid) ([]string, error) {
	for _, series := range probe.Series {
		found, err := timestamps(ctx, b, rulebook.Exactly(labels.NewBuilder(series).Del(probe.Optional...).Labels()), g)
		if err != nil {
			return nil, err
		}
		for _, s := range found {
			lacked := slices.DeleteFunc(slices.Clone(probe.Optional), func(name string) bool { return s.Metric.Has(name) || !series.Has(name) })
			if len(lacked) > 0 && labels.Equal(s.Metric, labels.NewBuilder(series).Del(lacked...).Del(model.MetricNameLabel).Labels()) {
				return lacked, nil
			}
		}
	}
	return []string{}, nil
}

func nameGaps(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	var gaps []apiv1.ArchivedSteps
	if err := json.Unmarshal(c.Body, &gaps); err != nil {
		return call.BadRequest("cannot read the body as a list of archived steps: %v", err)
	}
	for _, gap := range gaps {
		if gap.From <= 0 || gap.From > gap.To || gap.To > apiv1.Farthest {
			return call.BadRequest("the steps from %d to %d are no span of time in Unix milliseconds", gap.From, gap.To)
		}
	}
	if err := b.Ruler.NameGaps(ctx, gaps); err != nil {
		return err
	}
	return c.SendData(struct{}{})
}
