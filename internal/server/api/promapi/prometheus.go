package promapi

import (
	"cmp"
	"context"
	"runtime"
	"runtime/debug"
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
	return c.SendData(map[string]model.Duration{
		"storage.tsdb.retention.time": retentionOf(b),
		"query.lookback-delta":        model.Duration(engine.Lookback),
		"query.timeout":               model.Duration(a.Timeout),
	})
}

func retentionOf(b *dispatch.Backend) model.Duration {
	const forever = 100 * 365 * 24 * time.Hour // To Prometheus, 0 is 15 days.
	return model.Duration(cmp.Or(b.Store.Retention(), forever))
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

// alertmanagers lists those that this server notifies. It keeps none that relabelling has dropped.
func alertmanagers(_ context.Context, c *call.Call, b *dispatch.Backend) error {
	active := []map[string]string{}
	for _, url := range b.Ruler.Alertmanagers() {
		active = append(active, map[string]string{"url": url})
	}
	return c.SendData(map[string]any{"activeAlertmanagers": active, "droppedAlertmanagers": []struct{}{}})
}

// runtimeInfo is that of the server which answers, with those of Prometheus's fields that mean something here.
func (a *handler) runtimeInfo(_ context.Context, c *call.Call, b *dispatch.Backend) error {
	now := a.Clock.Now().UTC()
	damaged := 0
	for _, shard := range b.Store.Status().Shards {
		damaged += shard.Damaged + int(shard.Repaired)
	}
	return c.SendData(map[string]any{
		"startTime": now.Add(-time.Since(a.started)), "serverTime": now, "hostname": a.Node.Status().Self,
		"reloadConfigSuccess": !b.Ruler.RefusesFiles(), "corruptionCount": damaged, "storageRetention": retentionOf(b),
		"goroutineCount": runtime.NumGoroutine(), "GOMAXPROCS": runtime.GOMAXPROCS(0), "GOMEMLIMIT": debug.SetMemoryLimit(-1),
	})
}

// lacking has the routes of Prometheus that Vouch does not serve, and what to use in their place.
var lacking = map[string]string{
	"GET parse_query":           "format_query checks a query's syntax",
	"POST parse_query":          "format_query checks a query's syntax",
	"GET targets/metadata":      "descriptions are kept by metric and not by target, in /api/v1/metadata",
	"GET targets/relabel_steps": "only a target's collector relabels it; see that one's /api/v1/targets",
	"GET scrape_pools":          "/api/v1/label/job/values lists the jobs",
	"GET scrape_pools/config":   "only collectors have the configuration of scrapes",
	"GET status/tsdb/blocks":    "there are no blocks; `vouch usage` shows what takes the disk",
	"GET status/walreplay":      "/-/ready and `vouch status` say how far a start has come",
	"GET status/self_metrics":   "a server's own metrics are at /metrics",
	"GET features":              "docs/differences.md says what differs",
	"GET notifications":         "`vouch status` has the warnings",
	"GET notifications/live":    "`vouch status` has the warnings",
	"GET search/metric_names":   "use /api/v1/label/__name__/values, with match[]",
	"GET search/label_names":    "use /api/v1/labels, with match[]",
	"GET search/label_values":   "use /api/v1/label/NAME/values, with match[]",
	"POST admin/tsdb/snapshot":  "use `vouch backup`, or `vouch export` for Prometheus's blocks",
	"PUT admin/tsdb/snapshot":   "use `vouch backup`, or `vouch export` for Prometheus's blocks",
}

func registerLacking(mux dispatch.Routes) {
	for route, instead := range lacking {
		method, path, _ := strings.Cut(route, " ")
		mux.Handle(method+" /api/v1/"+path, call.Handle(func(*call.Call) error {
			return call.NotFound("Vouch does not serve Prometheus's %s: %s", path, instead)
		}))
	}
}
