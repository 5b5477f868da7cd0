package fleetapi

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
)

// maxKeys is how many targets' errors a peer is asked for by name. Beyond, it sends all that it has.
const maxKeys = 200

// targets lists the fleet's targets. Which there are, and their health, is `up` as an alerting rule sees
// it: so those of a Prometheus that pushes are among them, and one that died with its collector is down.
func (a *handler) targets(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	health := call.Choice(&p, "health", "", "up", "down")
	state := call.Choice(&p, "state", "any", "any", "active", "dropped")
	offset := call.Param(&p, "offset", 0, call.ParseLimit)
	limit := call.Param(&p, "limit", 0, call.ParseLimit)
	if p.Err != nil {
		return p.Err
	}
	matchers, err := call.ParseMatch(ctx, cmp.Or(p.Get("match"), "up"))
	if err != nil {
		return err
	}
	all := apiv1.Targets{Active: []apiv1.Target{}, Dropped: []apiv1.DroppedTarget{}}
	if state == "dropped" { // Only their collectors know of them.
		return c.SendData(all)
	}
	if pool := p.Get("scrapePool"); pool != "" {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, model.JobLabel, pool))
	}
	up := parser.VectorSelector{LabelMatchers: append(matchers, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "up"))}
	now := a.Clock.Now().UnixMilli()
	answer, err := b.Ruler.WhatIf().Query(ctx, whatif.Request{
		Expr: up.String() + map[string]string{"up": " != 0", "down": " == 0"}[health],
		Grid: engine.Grid{Start: now, End: now}, Options: a.defaults, Quiet: true, Own: true, Reading: reading.Reading{Kind: reading.Saved},
	})
	if err != nil {
		return err
	}
	found, _ := answer.Value.(promql.Vector)
	if search := p.Get("search"); search != "" {
		producer := a.Node.Status().ProducerLabel
		found = slices.DeleteFunc(found, func(s promql.Sample) bool { return !strings.Contains(s.Metric.Get(producer), search) })
	}
	slices.SortFunc(found, func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) })
	if limit == 0 {
		limit = call.MaxListed
	}
	for _, s := range call.Page(found, offset, limit) {
		t := apiv1.Target{Labels: s.Metric.DropReserved(func(name string) bool { return name == model.MetricNameLabel }), Pool: s.Metric.Get(model.JobLabel), Health: "up"}
		if s.F == 0 {
			t.Health = "down"
		}
		all.Active = append(all.Active, t)
	}
	all.Count = len(found)
	return c.SendData(all, a.explainDown(ctx, all.Active)...)
}

// explainDown fills in the newest error that any server has been told of, and warns of each server that it lacks.
func (a *handler) explainDown(ctx context.Context, targets []apiv1.Target) (warnings []string) {
	down := map[string]*apiv1.Target{}
	asked := url.Values{}
	for i := range targets {
		if t := &targets[i]; t.Health == "down" {
			t.LastError = "no collector has said why: it has stopped or is cut off, or the target is a Prometheus's, which has the error"
			down[targetKey(t.Labels)] = t
			asked.Add("key", targetKey(t.Labels))
		}
	}
	if len(down) == 0 {
		return nil
	} else if len(down) > maxKeys {
		clear(asked)
	}
	for _, r := range dispatch.AskAll[map[string]scrapeError](ctx, a.Dispatcher, ownScrapeErrorsPath+"?"+asked.Encode()) {
		if r.Error != "" {
			warnings = append(warnings, fmt.Sprintf("The errors that %s was told of are missing: %s", r.Server, r.Error))
		}
		for key, e := range r.Data {
			if t := down[key]; t != nil && e.At.After(t.LastScrape) {
				t.Pool, t.URL, t.LastError, t.LastScrape, t.Seconds = e.Pool, e.URL, e.Error, e.At, e.Seconds
			}
		}
	}
	return warnings
}
