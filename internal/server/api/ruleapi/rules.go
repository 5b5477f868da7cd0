package ruleapi

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/ruler"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/sched/meter"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
)

// withLedger serves a read of the rules' state.
func withLedger(serve func(*call.Call, *alert.Ledger) error) func(context.Context, *call.Call, *dispatch.Backend) error {
	return func(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
		l, err := b.Ruler.Current(ctx)
		if err != nil {
			return err
		}
		return serve(c, l)
	}
}

func listRules(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	l, err := b.Ruler.Current(ctx)
	if err != nil {
		return err
	}
	p := c.Params()
	bare := call.Param(&p, "exclude_alerts", false, strconv.ParseBool)
	filter, err := readRuleFilter(ctx, &p)
	if err != nil {
		return err
	}
	shown := c.ShownName
	if p.Get(access.AsMimir) != "" {
		shown = func(file string) string { return namespaceOrName(c, file, l.Files[file]) }
	}
	page, next, err := filter.page(ctx, c.Rules(l), shown)
	if err != nil {
		return err
	}
	_, servers := l.Live()
	groups := []apiv1.RuleGroup{}
	last := (*rule.Group)(nil)
	for _, r := range page {
		var described apiv1.Rule
		if r.Records {
			described = describeRecording(r, l.Now, b.Ruler.Health(r))
		} else {
			described = describeRule(r, l, servers, bare)
		}
		if r.Group != last {
			groups = append(groups, apiv1.RuleGroup{Name: r.Group.Name, File: shown(r.File), Team: c.OtherTeam(l.Files[r.File]), Interval: certificate.Seconds(r.Group.Interval), Limit: r.Group.Limit})
			last = r.Group
		}
		g := &groups[len(groups)-1]
		if len(g.Rules) == 0 || described.Last.Before(g.Last) {
			g.Last = described.Last
		}
		g.Rules = append(g.Rules, described)
		g.Seconds += described.Seconds
	}
	data := map[string]any{"groups": groups}
	if next != "" {
		data["groupNextToken"] = next
	}
	return c.SendData(data)
}

func describeRecording(r *rule.Rule, now int64, h ruler.Health) apiv1.Rule {
	described := apiv1.Rule{Type: "recording", Name: r.Name, Query: r.Expr, Labels: r.Labels, Health: "ok", LastError: h.Error}
	described.Last = when(r.Next(now) - r.Group.Interval) // A recording is never behind.
	described.Seconds = h.Took.Seconds()
	if !h.Known {
		described.Health = "unknown"
	} else if h.Error != "" {
		described.Health = "err"
	}
	return described
}

func describeRule(r *rule.Rule, l *alert.Ledger, servers []string, bare bool) apiv1.Rule {
	s := l.States[r.ID]
	described := apiv1.Rule{Type: "alerting", Name: r.Name, Query: r.Expr, Labels: r.Labels, Health: "ok", LastError: s.Refused}
	described.Alerting = &apiv1.Alerting{
		State: "inactive", Duration: certificate.Seconds(r.For), KeepFiringFor: certificate.Seconds(r.KeepFiringFor),
		Annotations: r.Annotations, Alerts: []apiv1.Alert{}, Server: alert.Owner(r.Home, servers), UnknownSince: when(s.UnknownSince),
		LostSteps: apiv1.Steps{From: when(s.Lost.From), To: when(s.Lost.To)}, Shadow: r.Shadow,
	}
	if !s.Decided {
		described.Health = "unknown"
	} else {
		described.Evaluation = apiv1.Evaluation{Seconds: float64(s.Took) / 1e6, Last: when(s.Last)}
		if s.Refused != "" {
			described.Health = "err"
		}
	}
	for _, a := range s.Alerts {
		if described.State != "firing" {
			described.State = a.Phase()
		}
		if !bare {
			described.Alerts = append(described.Alerts, describeAlert(a))
		}
	}
	return described
}

func describeAlert(a alert.Alert) apiv1.Alert {
	return apiv1.Alert{Labels: a.Labels, Annotations: a.Annotations, State: a.Phase(), ActiveAt: when(a.ActiveAt), KeepFiringSince: when(a.FalseSince), Value: a.Value, UnknownSince: when(a.UnknownSince)}
}

// when takes 0 for never.
func when(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}

func listAlerts(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	l, err := b.Ruler.Current(ctx)
	if err != nil {
		return err
	}
	all := []apiv1.Alert{}
	for _, a := range b.BuiltinAlerts(c, l) {
		all = append(all, describeAlert(a))
	}
	for _, r := range c.Rules(l) {
		if !r.Records {
			for _, a := range l.States[r.ID].Alerts {
				all = append(all, describeAlert(a))
			}
		}
	}
	return c.SendData(map[string]any{"alerts": all})
}

func listCorrections(c *call.Call, l *alert.Ledger) error {
	all := []apiv1.Correction{}
	for _, x := range slices.Backward(l.Corrections) {
		all = append(all, apiv1.Correction{Rule: x.Name, Series: x.Series, From: when(x.From), To: when(x.To), Was: string(x.Was), Is: string(x.Is), FoundAt: when(x.FoundAt)})
	}
	return c.SendData(map[string]any{"corrections": all})
}

func listRuleFiles(c *call.Call, l *alert.Ledger) error {
	all := []apiv1.RuleFile{}
	for _, name := range slices.Sorted(maps.Keys(l.Files)) {
		if !l.Files[name].IsSeenBy(c.Team()) {
			continue
		}
		f := apiv1.RuleFile{Name: c.ShownName(name), Team: c.OtherTeam(l.Files[name]), Local: l.Files[name].Local}
		for _, g := range l.Files[name].Groups {
			f.Rules += len(g.Rules)
		}
		all = append(all, f)
	}
	return c.SendData(map[string]any{"files": all})
}

func getRuleFile(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	l, err := b.Ruler.Current(ctx)
	if err != nil {
		return err
	}
	f, found := l.Files[c.StoredName()]
	if !found || !f.IsSeenBy(c.Team()) {
		return call.NotFound("no rule file is named %.256q; `vouch rules --json` gives each group's file", c.R.PathValue("name"))
	}
	const copies = 20 // as nodes, and as text
	if err := meter.Charge(ctx, meter.Cost{Bytes: copies * int64(f.TextBytes())}); err != nil {
		return err
	}
	text, err := f.Written()
	if err == nil {
		c.Send(http.StatusOK, yamlType, text)
	}
	return err
}

func putRuleFile(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	if err := chargeYAML(ctx, map[string][]byte{c.StoredName(): c.Body}); err != nil {
		return err
	}
	return RulesChanged(c, b.Ruler.Put(ctx, c.StoredName(), c.Body))
}

func deleteRuleFile(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	return RulesChanged(c, b.Ruler.Delete(ctx, c.StoredName()))
}

// reloadRules is never forwarded: it is about this server's disk.
func (a *handler) reloadRules(c *call.Call) error {
	ctx, err := c.BeginChange()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, dispatch.ChangeTimeout)
	defer cancel()
	if b := a.Node.Backend(); b != nil {
		return dispatch.UnlessHalted(func(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
			return RulesChanged(c, b.Ruler.Reload(ctx))
		})(ctx, c, b)
	}
	return call.ErrStarting
}

func RulesChanged(c *call.Call, err error) error {
	switch {
	case call.IsA[ruler.Invalid](err):
		return call.BadRequest("%v", err)
	case err != nil:
		return call.ChangeFailed(err)
	}
	return c.SendData(struct{}{})
}

func rulesBasis(c *call.Call, l *alert.Ledger) error {
	return c.SendJSON(apiv1.Basis{Basis: l.Position})
}
