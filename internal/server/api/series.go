package api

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
	"vouch/internal/sched/meter"
	"vouch/internal/storage/store"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/promjson"
	"vouch/internal/wire/refusal"
)

// Limits on one lookup.
const (
	maxListed    = 500_000 // series, names or values
	maxSelectors = 100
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
func openLookup(ctx context.Context, c *call, b *Backend) (*lookup, error) {
	p := c.params()
	l := &lookup{
		start: param(&p, "start", -apiv1.Farthest, apiv1.ParseTime),
		end:   param(&p, "end", apiv1.Farthest, apiv1.ParseTime),
		limit: param(&p, "limit", 0, parseLimit),
	}
	if l.limit == 0 || l.limit > maxListed {
		l.limit = maxListed
	}
	var err error
	if l.selectors, err = p.selectors(ctx); err != nil {
		return nil, err
	}
	if t := c.team(); t != nil {
		if len(l.selectors) == 0 {
			l.selectors = append(l.selectors, nil)
		}
		for i := range l.selectors {
			l.selectors[i] = t.Narrow(l.selectors[i])
		}
	}
	look, label := b.Engine.Lookup, c.labelName()
	if label == model.MetricNameLabel {
		look = b.Engine.LookupNames
	} else if label == engine.SenderLabel {
		l.selectors = bySender(l.selectors)
	}
	raw, err := look(ctx, l.selectors, l.start, l.end)
	if err == nil {
		l.warnings = b.Engine.LookupWarnings(l.selectors, label, l.start, l.end)
		l.Querier, err = raw.Querier(l.start, l.end)
	}
	return l, err
}

// selectors reads match[]. It also returns the error of any parameter that has been read before.
func (p *params) selectors(ctx context.Context) (all [][]*labels.Matcher, _ error) {
	if len(p.Values["match[]"]) > maxSelectors {
		return nil, badRequest("give at most %d match[] parameters; join them with a regular expression", maxSelectors)
	}
	for _, text := range p.Values["match[]"] {
		if _, err := chargeParse(ctx, "match[]", text); err != nil {
			return nil, err
		}
		matchers, err := engine.ParseSelector(text)
		if err != nil {
			p.reject("match[]", "%v", err)
		} else if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches("") }) {
			p.reject("match[]", "%s matches every series; add a matcher that needs a value", text)
		}
		all = append(all, matchers)
	}
	return all, p.err
}

// span reads start and end, which are all time if they are left out.
func (p *params) span() batch.Span {
	span := batch.Span{From: param(p, "start", -apiv1.Farthest, apiv1.ParseTime) - 1, To: param(p, "end", apiv1.Farthest, apiv1.ParseTime)}
	if span.From >= span.To {
		p.reject("end", "it must not be before start")
	}
	return span
}

// deleteSeries is that of Prometheus's admin API.
func (a *API) deleteSeries(ctx context.Context, c *call, b *Backend) error {
	p := c.params()
	p.require("match[]")
	span := p.span()
	selectors, err := p.selectors(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(slices.Concat(selectors...), func(m *labels.Matcher) bool { return m.Name == engine.SenderLabel }) {
		p.reject("match[]", "a series is deleted for all of its senders, so leave out %s", engine.SenderLabel)
		return p.err
	}
	if err := b.Store.Delete(ctx, store.Selection{Selectors: p.Values["match[]"], Span: span}); err != nil {
		return refusal.New(refusal.Unavailable, "the series may be deleted in part: %v; send the request again", err)
	}
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

// chargeParse comes before the parsing of a parameter.
func chargeParse(ctx context.Context, name, text string) (meter.Cost, error) {
	cost, err := engine.ChargeParse(ctx, text)
	if err != nil && !isA[*refusal.Error](err) {
		err = badRequest("invalid parameter %q: %v", name, err)
	}
	return cost, err
}

func series(ctx context.Context, c *call, b *Backend) error {
	l, err := openLookup(ctx, c, b)
	if err != nil {
		return err
	}
	defer l.Close()
	if len(l.selectors) == 0 {
		return badRequest("give at least one match[] parameter")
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

func labelNames(ctx context.Context, c *call, b *Backend) error {
	return sendUnion(ctx, c, b, func(q storage.Querier, matchers []*labels.Matcher) ([]string, annotations.Annotations, error) {
		return q.LabelNames(ctx, &storage.LabelHints{Limit: maxListed + 1}, matchers...)
	})
}

// labelName returns the one in the path, if there is one.
func (c *call) labelName() string {
	name := c.r.PathValue("name")
	if strings.HasPrefix(name, "U__") {
		return model.UnescapeName(name, model.ValueEncodingEscaping)
	}
	return name
}

func labelValues(ctx context.Context, c *call, b *Backend) error {
	name := c.labelName()
	if !model.UTF8Validation.IsValidLabelName(name) {
		return badRequest("%q is not a label name", name)
	}
	return sendUnion(ctx, c, b, func(q storage.Querier, matchers []*labels.Matcher) ([]string, annotations.Annotations, error) {
		return q.LabelValues(ctx, name, &storage.LabelHints{Limit: maxListed + 1}, matchers...)
	})
}

// sendUnion replies with all that list finds for any of the request's selectors, in order.
func sendUnion(ctx context.Context, c *call, b *Backend, list func(storage.Querier, []*labels.Matcher) ([]string, annotations.Annotations, error)) error {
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
func sendListed[T any](c *call, l *lookup, items []T, appendItem func([]byte, T) []byte) error {
	warnings := l.warnings
	if len(items) > l.limit {
		items = items[:l.limit]
		warnings = append(warnings, "results truncated due to limit")
	}
	body := []byte(`{"status":"success","data":[`)
	for _, item := range items {
		before := len(body)
		body = append(appendItem(body, item), ',')
		if err := meter.Charge(c.metered, meter.Cost{Bytes: listedBytes * int64(len(body)-before)}); err != nil {
			return err
		}
	}
	body = append(bytes.TrimSuffix(body, []byte{','}), ']')
	if c.warning != nil && c.warning() != "" {
		body = append(key(body, "certified"), "false"...)
		warnings = append([]string{c.warning()}, warnings...)
	}
	c.send(http.StatusOK, jsonType, append(optionalTexts(body, "warnings", warnings), '}'))
	return nil
}

func metadata(ctx context.Context, c *call, b *Backend) error {
	p := c.params()
	only, limit, perMetric := p.Get("metric"), param(&p, "limit", 0, strconv.Atoi), param(&p, "limit_per_metric", 0, strconv.Atoi) // In Prometheus, -1 is no limit for either.
	if p.err != nil {
		return p.err
	}
	all, err := c.metadata(ctx, b)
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
	return c.sendData(found)
}

// maxIndenting is the work, a few milliseconds, from which a query is printed on one line.
const maxIndenting = 500_000

func formatQuery(ctx context.Context, c *call, _ *Backend) error {
	p := c.params()
	p.require("query")
	cost, err := chargeParse(ctx, "query", p.Get("query"))
	if err != nil {
		return err
	}
	expr := param(&p, "query", nil, engine.Parse)
	if p.err != nil {
		return p.err
	}
	// Indenting prints each part once for each level above it, and cannot be interrupted.
	if cost.Work > maxIndenting {
		return c.sendData(expr.String())
	}
	return c.sendData(expr.Pretty(0))
}

// buildInfo gives the linked Prometheus's version, from which clients infer what the API can do.
func buildInfo(c *call) error {
	info := map[string]string{"application": "Vouch", "version": engine.Version(), "revision": "", "goVersion": runtime.Version()}
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, s := range build.Settings {
			if s.Key == "vcs.revision" {
				info["revision"] = s.Value
			}
		}
	}
	return c.sendData(info)
}
