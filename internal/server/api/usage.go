package api

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/ruler"
	"vouch/internal/sched/meter"
	"vouch/internal/server/querylog"
	"vouch/internal/server/usage"
	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
)

// A series and a query take about so much work to survey, in the exact budget's samples.
const surveyedSeries, surveyedQuery = 4, 1000

// A survey is what the cluster knows of the caller's series and their readers.
type survey struct {
	usage.Survey
	recent   querylog.Recent
	warnings []string
}

func (a *API) survey(ctx context.Context, c *call, b *Backend) (s survey, err error) {
	if err := confirmPlan(ctx, b); err != nil {
		return s, err
	}
	parts, warnings := fromEachServer[querylog.Recent](a, c, recentQueriesPath)
	s = survey{recent: querylog.Recent{Teams: map[string]apiv1.Work{}}, warnings: warnings}
	for _, part := range parts {
		s.recent.Add(part)
	}
	readers, err := c.readers(ctx, b, s.recent.Texts)
	if err != nil {
		return s, err
	}
	if s.Producers, err = b.Engine.Fleet(ctx); err != nil {
		return s, err
	}
	work := surveyedQuery * len(readers)
	for _, p := range s.Producers {
		work += surveyedSeries * p.Series
	}
	if err := meter.Of(ctx).Admit(ctx, int64(work)); err != nil {
		return s, err
	}
	s.Readers = usage.NewReaders(readers)
	s.Teams = slices.DeleteFunc(b.Control.Policy().Teams(), func(t *team.Team) bool { return !c.sees(t.Name) })
	s.Work = s.recent.Teams
	maps.DeleteFunc(s.Work, func(name string, _ apiv1.Work) bool { return !c.sees(name) })
	s.DiskBytes = b.Store.EstimateDisk() * int64(a.Node.Status().Replicas)
	return s, nil
}

func (c *call) readers(ctx context.Context, b *Backend, recent []querylog.Text) (all []usage.Reader, _ error) {
	l, err := b.Ruler.Current(ctx)
	if err != nil {
		return nil, err
	}
	for _, r := range c.rules(l) {
		reader := apiv1.Reader{Kind: apiv1.AlertReader, Name: r.Name, File: c.shownName(r.File), Expr: r.Expr}
		if r.Records {
			reader.Kind = apiv1.RecordingReader
		}
		all = append(all, usage.Reader{Reader: reader, Labels: r.Labels})
	}
	for name, queries := range c.sets(b) {
		for i := 0; i < len(queries) && name != ruler.PlanSet; i++ {
			all = append(all, usage.Reader{Reader: apiv1.Reader{Kind: apiv1.DashboardReader, Name: name, Expr: queries[i].Expr}})
		}
	}
	if c.team() == nil { // Nobody knows whose these are. Unlike the recent ones, they outlast restarts.
		for _, learned := range b.Control.Learned() {
			all = append(all, usage.Reader{Reader: apiv1.Reader{Kind: apiv1.QueryReader, Expr: learned.Query.Expr}})
		}
	}
	for _, text := range recent {
		reader := apiv1.Reader{Kind: apiv1.QueryReader, Name: text.Dashboard, Expr: text.Expr}
		if text.Dashboard != "" {
			reader.Kind = apiv1.DashboardReader
		}
		if c.sees(text.Team) {
			all = append(all, usage.Reader{Reader: reader, Work: text.Work})
		}
	}
	return all, nil
}

func (a *API) usage(ctx context.Context, c *call, b *Backend) error {
	p := c.params()
	limit, onlyUnread := pageSize(&p), choice(&p, "unread", "false", "true", "false") == "true"
	if p.err != nil {
		return p.err
	}
	matchers, err := parseMatch(ctx, cmp.Or(p.Get("match"), `{__name__!=""}`))
	if err != nil {
		return err
	}
	s, err := a.survey(ctx, c, b)
	if err != nil {
		return err
	}
	s.Matchers = matchers
	teams, metrics := usage.Measure(s.Survey)
	metrics = slices.DeleteFunc(metrics, func(u apiv1.Use) bool { return onlyUnread && len(u.ReadBy) > 0 })
	return c.sendData(apiv1.Usage{Teams: teams, Metrics: page(metrics, 0, limit), MetricCount: len(metrics), QueriesSince: s.recent.Since}, s.warnings...)
}

// dropSelector reads the parameter match.
func (c *call) dropSelector() ([]*labels.Matcher, error) {
	p := c.params()
	p.require("match")
	matchers := param(&p, "match", nil, team.ParseSelector)
	for _, m := range matchers {
		if m.Name != model.MetricNameLabel && strings.HasPrefix(m.Name, "__") {
			p.reject("match", "no series is sent with the label %s; leave it out", m.Name)
		}
	}
	return matchers, p.err
}

func (a *API) dropEffect(ctx context.Context, c *call, b *Backend) error {
	matchers, err := c.dropSelector()
	if err != nil {
		return err
	}
	s, err := a.survey(ctx, c, b)
	if err != nil {
		return err
	}
	effect := usage.Effect(s.Producers, c.team().Narrow(matchers), s.Readers)
	effect.Changed = page(effect.Changed, 0, maxPage)
	effect.QueriesSince = s.recent.Since
	return c.sendData(effect, s.warnings...)
}

func listDrops(ctx context.Context, c *call, b *Backend) error {
	if err := confirmPlan(ctx, b); err != nil {
		return err
	}
	return c.sendData(map[string]any{"drops": b.Control.Policy().Drops()})
}

func putDrop(ctx context.Context, c *call, b *Backend) error {
	matchers, err := c.dropSelector()
	if err != nil {
		return err
	}
	return changePolicy(ctx, c, b, team.Change{Drop: &apiv1.Drop{Selector: team.Selector(matchers), Since: b.Clock.Now().UTC()}})
}

func deleteDrop(ctx context.Context, c *call, b *Backend) error {
	matchers, err := c.dropSelector()
	if err != nil {
		return err
	}
	return changePolicy(ctx, c, b, team.Change{Undrop: team.Selector(matchers)})
}
