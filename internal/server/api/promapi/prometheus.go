package promapi

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"vouch/internal/promql/engine"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
)

// These are the routes from which tools such as pint learn how a Prometheus is set up.

// statusConfig gives only the global section, which has no secrets.
func statusConfig(_ context.Context, c *call.Call, b *dispatch.Backend) error {
	text, err := yaml.Marshal(map[string]any{"global": b.Ruler.Global()})
	if err != nil {
		return err
	}
	return c.SendData(map[string]string{"yaml": string(text)})
}

// statusFlags gives those of Prometheus's flags that mean something here.
func (a *handler) statusFlags(_ context.Context, c *call.Call, b *dispatch.Backend) error {
	const forever = 100 * 365 * 24 * time.Hour // To Prometheus, 0 is 15 days.
	return c.SendData(map[string]model.Duration{
		"storage.tsdb.retention.time": model.Duration(cmp.Or(b.Store.Retention(), forever)),
		"query.lookback-delta":        model.Duration(engine.Lookback),
		"query.timeout":               model.Duration(a.Timeout),
	})
}

type statistic struct {
	Name  string `json:"name"`
	Value int    `json:"value"`
}

// statusTSDB takes the active series for Prometheus's head.
func (a *handler) statusTSDB(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	limit := min(call.Param(&p, "limit", 10, call.ParseLimit), call.MaxPage)
	matchers, err := call.ParseMatch(ctx, `{__name__!=""}`)
	if err = cmp.Or(p.Err, err); err != nil {
		return err
	}
	now := a.Clock.Now()
	counts, err := countLabels(ctx, b, matchers, now)
	if err != nil {
		return err
	}
	var metrics, values, bytes, pairs []statistic
	for name, byValue := range counts.values {
		size := 0
		for value, series := range byValue {
			size += *series * (len(name) + len(value))
			pairs = append(pairs, statistic{name + "=" + value, *series})
			if name == model.MetricNameLabel {
				metrics = append(metrics, statistic{value, *series})
			}
		}
		values = append(values, statistic{name, len(byValue)})
		bytes = append(bytes, statistic{name, size})
	}
	top := func(all []statistic) []statistic {
		slices.SortFunc(all, func(a, b statistic) int { return cmp.Or(b.Value-a.Value, strings.Compare(a.Name, b.Name)) })
		return call.Page(all, 0, limit)
	}
	return c.SendData(map[string]any{
		"headStats":                   map[string]any{"numSeries": counts.series, "numLabelPairs": len(pairs), "minTime": now.Add(-activeFor).UnixMilli(), "maxTime": now.UnixMilli()},
		"seriesCountByMetricName":     top(metrics),
		"labelValueCountByLabelName":  top(values),
		"memoryInBytesByLabelName":    top(bytes),
		"seriesCountByLabelValuePair": top(pairs),
	})
}
