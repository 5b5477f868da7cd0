package teamapi

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/ruler"
	"vouch/internal/sched/meter"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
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

func (a *handler) survey(ctx context.Context, c *call.Call, b *dispatch.Backend) (s survey, err error) {
	if err := b.ConfirmPlan(ctx); err != nil {
		return s, err
	}
	parts, warnings := dispatch.FromEachServer[querylog.Recent](a.Dispatcher, c, recentQueriesPath)
	s = survey{recent: querylog.Recent{Teams: map[string]apiv1.Work{}}, warnings: warnings}
	for _, part := range parts {
		s.recent.Add(part)
	}
	readers, err := readersOf(ctx, c, b, s.recent.Texts)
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
	s.Teams = slices.DeleteFunc(b.Control.Policy().Teams(), func(t *team.Team) bool { return !c.Sees(t.Name) })
	s.Work = s.recent.Teams
	maps.DeleteFunc(s.Work, func(name string, _ apiv1.Work) bool { return !c.Sees(name) })
	s.DiskBytes = b.Store.EstimateDisk() * int64(a.Node.Status().Replicas)
	return s, nil
}

func readersOf(ctx context.Context, c *call.Call, b *dispatch.Backend, recent []querylog.Text) (all []usage.Reader, _ error) {
	l, err := b.Ruler.Current(ctx)
	if err != nil {
		return nil, err
	}
	for _, r := range c.Rules(l) {
		reader := apiv1.Reader{Kind: apiv1.AlertReader, Name: r.Name, File: c.ShownName(r.File), Expr: r.Expr}
		if r.Records {
			reader.Kind = apiv1.RecordingReader
		}
		all = append(all, usage.Reader{Reader: reader, Labels: r.Labels})
	}
	for name, queries := range b.Sets(c) {
		for i := 0; i < len(queries) && name != ruler.PlanSet; i++ {
			all = append(all, usage.Reader{Reader: apiv1.Reader{Kind: apiv1.DashboardReader, Name: name, Expr: queries[i].Expr}})
		}
	}
	if c.Team() == nil { // Nobody knows whose these are. Unlike the recent ones, they outlast restarts.
		for _, learned := range b.Control.Learned() {
			all = append(all, usage.Reader{Reader: apiv1.Reader{Kind: apiv1.QueryReader, Expr: learned.Query.Expr}})
		}
	}
	for _, text := range recent {
		reader := apiv1.Reader{Kind: apiv1.QueryReader, Name: text.Dashboard, Expr: text.Expr}
		if text.Dashboard != "" {
			reader.Kind = apiv1.DashboardReader
		}
		if c.Sees(text.Team) {
			all = append(all, usage.Reader{Reader: reader, Work: text.Work})
		}
	}
	return all, nil
}

func (a *handler) usage(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	limit := call.PageSize(&p)
	onlyUnread := call.Choice(&p, "unread", "false", "true", "false") == "true"
	if p.Err != nil {
		return p.Err
	}
	matchers, err := call.ParseMatch(ctx, cmp.Or(p.Get("match"), `{__name__!=""}`))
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
	return c.SendData(apiv1.Usage{Teams: teams, Metrics: call.Page(metrics, 0, limit), MetricCount: len(metrics), QueriesSince: s.recent.Since}, s.warnings...)
}

// dropSelector reads the parameter match.
func dropSelector(c *call.Call) ([]*labels.Matcher, error) {
	p := c.Params()
	p.Require("match")
	matchers := call.Param(&p, "match", nil, team.ParseSelector)
	for _, m := range matchers {
		if m.Name != model.MetricNameLabel && strings.HasPrefix(m.Name, "__") {
			p.Reject("match", "no series is sent with the label %s; leave it out", m.Name)
		}
	}
	return matchers, p.Err
}

func (a *handler) dropEffect(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	matchers, err := dropSelector(c)
	if err != nil {
		return err
	}
	s, err := a.survey(ctx, c, b)
	if err != nil {
		return err
	}
	effect := usage.Effect(s.Producers, c.Team().Narrow(matchers), s.Readers)
	effect.Changed = call.Page(effect.Changed, 0, call.MaxPage)
	effect.QueriesSince = s.recent.Since
	return c.SendData(effect, s.warnings...)
}

func listDrops(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	if err := b.ConfirmPlan(ctx); err != nil {
		return err
	}
	return c.SendData(map[string]any{"drops": b.Control.Policy().Drops()})
}

func putDrop(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	matchers, err := dropSelector(c)
	if err != nil {
		return err
	}
	return changeDrops(ctx, c, b, team.Change{Drop: &apiv1.Drop{Selector: team.Selector(matchers), Since: b.Clock.Now().UTC()}})
}

func deleteDrop(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	matchers, err := dropSelector(c)
	if err != nil {
		return err
	}
	return changeDrops(ctx, c, b, team.Change{Undrop: team.Selector(matchers)})
}

// changeDrops replies once the change holds for every sample that is sent after that.
func changeDrops(ctx context.Context, c *call.Call, b *dispatch.Backend, change team.Change) error {
	if err := b.Control.ChangePolicy(ctx, change); err != nil {
		return call.ChangeFailed(err)
	}
	if err := b.Store.PutQuotas(ctx, b.Capacity.ListOf(b.Control.DatedPolicy())); err != nil {
		return call.ChangeFailed(fmt.Errorf("the change is saved, but some shard has yet to confirm it, and may go by it only later: %w", err))
	}
	return c.SendData(struct{}{})
}
