package promapi

import (
	"bytes"
	"context"
	"net/http"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/moved"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/promjson"
	"vouch/internal/wire/refusal"
)

// A lookup is a question about which series there are.
type lookup struct {
	storage.Querier
	selectors  [][]*labels.Matcher
	start, end int64
	limit      int
	warnings   []string
}

// bySender makes selectors see each sender's series, so that the senders can be listed.
func bySender(selectors [][]*labels.Matcher) [][]*labels.Matcher {
	if len(selectors) == 0 {
		selectors = append(selectors, nil)
	}
	for i, matchers := range selectors {
		selectors[i] = append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchNotEqual, engine.SenderLabel, ""))
	}
	return selectors
}

// openLookup returns a lookup for the caller to close.
func openLookup(ctx context.Context, c *call.Call, b *dispatch.Backend) (*lookup, error) {
	p := c.Params()
	l := &lookup{
		start: call.Param(&p, "start", -apiv1.Farthest, apiv1.ParseTime),
		end:   call.Param(&p, "end", apiv1.Farthest, apiv1.ParseTime),
		limit: call.Param(&p, "limit", 0, call.ParseLimit),
	}
	if l.limit == 0 || l.limit > call.MaxListed {
		l.limit = call.MaxListed
	}
	var err error
	if l.selectors, err = p.Selectors(ctx); err != nil {
		return nil, err
	}
	if t := c.Team(); t != nil {
		if len(l.selectors) == 0 {
			l.selectors = append(l.selectors, nil)
		}
		for i := range l.selectors {
			l.selectors[i] = t.Narrow(l.selectors[i])
		}
	}
	look, label := b.Engine.Lookup, labelName(c)
	if label == model.MetricNameLabel {
		look = b.Engine.LookupNames
	} else if label == engine.SenderLabel {
		l.selectors = bySender(l.selectors)
	}
	onDisks, err := b.Engine.OnDisksFrom(ctx, l.selectors)
	if err != nil {
		return nil, err
	} else if p.Get("start") == "" {
		l.keepToDisks(onDisks)
	}
	if l.start < onDisks {
		exact.NoteMoved(ctx)
	}
	raw, err := look(ctx, l.selectors, l.start, l.end)
	if err == nil {
		l.warnings = append(l.warnings, b.Engine.LookupWarnings(l.selectors, label, l.start, l.end)...)
		l.Querier, err = raw.Querier(l.start, l.end)
	}
	return l, err
}

// keepToDisks is for a lookup without a start, as completion sends. It would otherwise read every index in the bucket, and fail while that is down.
func (l *lookup) keepToDisks(from int64) {
	if l.start < from && from <= l.end {
		l.start = from
		l.warnings = append(l.warnings, "Vouch: the days before "+moved.DateOf(from).String()+" are in the bucket, and are left out since no start is given. So are the steps of rules that read them.")
	}
}

// span reads start and end, which are all time if they are left out.
func readSpan(p *call.Params) batch.Span {
	span := batch.Span{From: call.Param(p, "start", -apiv1.Farthest, apiv1.ParseTime) - 1, To: call.Param(p, "end", apiv1.Farthest, apiv1.ParseTime)}
	if span.From >= span.To {
		p.Reject("end", "it must not be before start")
	}
	return span
}

// deleteSeries is that of Prometheus's admin API.
func (a *handler) deleteSeries(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	p.Require("match[]")
	span := readSpan(&p)
	selectors, err := p.Selectors(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(slices.Concat(selectors...), func(m *labels.Matcher) bool { return m.Name == engine.SenderLabel }) {
		p.Reject("match[]", "a series is deleted for all of its senders, so leave out %s", engine.SenderLabel)
		return p.Err
	}
	erase := func() error {
		return b.Store.Delete(ctx, logrecord.Selection{Selectors: p.Values["match[]"], Span: span})
	}
	if err := b.Ruler.NoteDeletion(ctx, selectors, span, erase); err != nil {
		return refusal.New(refusal.Unavailable, "the series may be deleted in part: %v; send the request again", err)
	}
	c.Send(http.StatusNoContent, nil, nil)
	return nil
}

func series(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	l, err := openLookup(ctx, c, b)
	if err != nil {
		return err
	}
	defer l.Close()
	if len(l.selectors) == 0 {
		return call.BadRequest("give at least one match[] parameter")
	}
	var sets []storage.SeriesSet
	for _, matchers := range l.selectors {
		sets = append(sets, l.Select(ctx, true, &storage.SelectHints{Start: l.start, End: l.end, Func: "series", Limit: l.limit + 1}, matchers...))
	}
	var found []labels.Labels
	all := storage.NewMergeSeriesSet(sets, 0, storage.ChainedSeriesMerge)
	for len(found) <= l.limit && all.Next() {
		found = append(found, all.At().Labels())
	}
	if err := all.Err(); err != nil {
		return err
	}
	return sendListed(c, l, found, promjson.AppendLabels)
}

func labelNames(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	return sendUnion(ctx, c, b, func(q storage.Querier, matchers []*labels.Matcher) ([]string, annotations.Annotations, error) {
		return q.LabelNames(ctx, &storage.LabelHints{Limit: call.MaxListed + 1}, matchers...)
	})
}

// labelName returns the one in the path, if there is one.
func labelName(c *call.Call) string {
	name := c.R.PathValue("name")
	if strings.HasPrefix(name, "U__") {
		return model.UnescapeName(name, model.ValueEncodingEscaping)
	}
	return name
}

func labelValues(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	name := labelName(c)
	if !model.UTF8Validation.IsValidLabelName(name) {
		return call.BadRequest("%q is not a label name", name)
	}
	return sendUnion(ctx, c, b, func(q storage.Querier, matchers []*labels.Matcher) ([]string, annotations.Annotations, error) {
		return q.LabelValues(ctx, name, &storage.LabelHints{Limit: call.MaxListed + 1}, matchers...)
	})
}

// sendUnion replies with all that list finds for any of the request's selectors, in order.
func sendUnion(ctx context.Context, c *call.Call, b *dispatch.Backend, list func(storage.Querier, []*labels.Matcher) ([]string, annotations.Annotations, error)) error {
	l, err := openLookup(ctx, c, b)
	if err != nil {
		return err
	}
	defer l.Close() // The strings live in the querier's memory.
	if len(l.selectors) == 0 {
		l.selectors = append(l.selectors, nil)
	}
	all := []string{}
	for _, matchers := range l.selectors {
		some, _, err := list(l.Querier, matchers)
		if err != nil {
			return err
		}
		all = append(all, some...)
		slices.Sort(all)
		all = slices.Compact(all)
		all = all[:min(len(all), l.limit+1)]
	}
	return sendListed(c, l, all, promjson.AppendString)
}

// sendListed is sendData without reflection, which would take longer than the lookup.
func sendListed[T any](c *call.Call, l *lookup, items []T, appendItem func([]byte, T) []byte) error {
	warnings := l.warnings
	if len(items) > l.limit {
		items = items[:l.limit]
		warnings = append(warnings, "results truncated due to limit")
	}
	body := []byte(`{"status":"success","data":[`)
	for _, item := range items {
		before := len(body)
		body = append(appendItem(body, item), ',')
		if err := meter.Charge(c.Metered, meter.Cost{Bytes: call.ListedBytes * int64(len(body)-before)}); err != nil {
			return err
		}
	}
	body = append(bytes.TrimSuffix(body, []byte{','}), ']')
	if c.Warning != nil && c.Warning() != "" {
		body = append(call.Key(body, "certified"), "false"...)
		warnings = append([]string{c.Warning()}, warnings...)
	}
	c.Send(http.StatusOK, call.JsonType, append(call.OptionalTexts(body, "warnings", warnings), '}'))
	return nil
}

func metadata(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	only, limit, perMetric := p.Get("metric"), call.Param(&p, "limit", 0, strconv.Atoi), call.Param(&p, "limit_per_metric", 0, strconv.Atoi) // In Prometheus, -1 is no limit for either.
	if p.Err != nil {
		return p.Err
	}
	all, err := b.Metadata(ctx, c)
	if err != nil {
		return err
	}
	type entry struct {
		Type string `json:"type"`
		Help string `json:"help"`
		Unit string `json:"unit"`
	}
	const entryBytes = 128
	found := map[string][]entry{}
	for _, m := range all { // They are in order, and distinct.
		listed := len(found[m.Metric])
		if only != "" && only != m.Metric || perMetric > 0 && listed >= perMetric {
			continue
		} else if limit > 0 && listed == 0 && len(found) == limit {
			break
		} else if err := meter.Charge(ctx, meter.Cost{Bytes: entryBytes}); err != nil {
			return err
		}
		found[m.Metric] = append(found[m.Metric], entry{m.Type, m.Help, m.Unit})
	}
	return c.SendData(found)
}

// maxIndenting is the work, a few milliseconds, from which a query is printed on one line.
const maxIndenting = 500_000

func formatQuery(ctx context.Context, c *call.Call, _ *dispatch.Backend) error {
	p := c.Params()
	p.Require("query")
	cost, err := call.ChargeParse(ctx, "query", p.Get("query"))
	if err != nil {
		return err
	}
	expr := call.Param(&p, "query", nil, engine.Parse)
	if p.Err != nil {
		return p.Err
	}
	// Indenting prints each part once for each level above it, and cannot be interrupted.
	if cost.Work > maxIndenting {
		return c.SendData(expr.String())
	}
	return c.SendData(expr.Pretty(0))
}

// buildInfo gives the linked Prometheus's version, from which clients infer what the API can do.
func buildInfo(c *call.Call) error {
	info := map[string]any{"application": "Vouch", "version": engine.Version(), "revision": "", "goVersion": runtime.Version()}
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, s := range build.Settings {
			if s.Key == "vcs.revision" {
				info["revision"] = s.Value
			}
		}
	}
	if c.R.URL.Query().Has(access.AsMimir) {
		info["features"] = map[string]string{"ruler_config_api": "true"}
	}
	return c.SendData(info)
}
