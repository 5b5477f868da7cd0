package api

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/ruler"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
)

// A RuleGroup is Prometheus's.
type RuleGroup struct {
	Name     string  `json:"name"`
	File     string  `json:"file"`
	Rules    []Rule  `json:"rules"`
	Interval float64 `json:"interval"`
	Limit    int     `json:"limit"`
	Evaluation
}

// An Evaluation is a rule's last step, or the oldest of a group's.
type Evaluation struct {
	Seconds float64   `json:"evaluationTime"`
	Last    time.Time `json:"lastEvaluation"`
}

// A Rule is Prometheus's.
type Rule struct {
	Type      string        `json:"type"`
	Name      string        `json:"name"`
	Query     string        `json:"query"`
	Labels    labels.Labels `json:"labels"`
	Health    string        `json:"health"`
	LastError string        `json:"lastError,omitempty"`
	Evaluation
	*Alerting
}

// Alerting is what only an alerting rule has. Its last three fields are Vouch's own.
type Alerting struct {
	State         string        `json:"state"`
	Duration      float64       `json:"duration"`
	KeepFiringFor float64       `json:"keepFiringFor"`
	Annotations   labels.Labels `json:"annotations"`
	Alerts        []Alert       `json:"alerts"`

	Server       string    `json:"server"`
	UnknownSince time.Time `json:"unknownSince,omitzero"`
	LostSteps    Steps     `json:"lostSteps,omitzero"` // the last that were missed, and lay beyond the retention
}

// Steps are a rule's from one to another, both included.
type Steps struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// An Alert is Prometheus's, but for its last field.
type Alert struct {
	Labels          labels.Labels `json:"labels"`
	Annotations     labels.Labels `json:"annotations"`
	State           string        `json:"state"`
	ActiveAt        time.Time     `json:"activeAt"`
	KeepFiringSince time.Time     `json:"keepFiringSince,omitzero"`
	Value           string        `json:"value"`

	UnknownSince time.Time `json:"unknownSince,omitzero"`
}

// A Correction says that late samples contradict a rule's decisions on one series.
type Correction struct {
	Rule    string        `json:"rule"`
	Series  labels.Labels `json:"series"`
	From    time.Time     `json:"from"`
	To      time.Time     `json:"to"`
	Was     alert.Outcome `json:"was"`
	Is      alert.Outcome `json:"is"`
	FoundAt time.Time     `json:"foundAt"`
}

// A RuleFile is a name that rules were loaded under.
type RuleFile struct {
	Name  string `json:"name"`
	Rules int    `json:"rules"`
	Local bool   `json:"local"` // from --rules
}

// withLedger serves a read of the rules' state.
func withLedger(serve func(*call, *alert.Ledger) error) func(context.Context, *call, *Backend) error {
	return func(ctx context.Context, c *call, b *Backend) error {
		l, err := b.Ruler.Current(ctx)
		if err != nil {
			return err
		}
		return serve(c, l)
	}
}

func listRules(c *call, l *alert.Ledger) error {
	p := c.params()
	kind, bare := p.Get("type"), p.Get("exclude_alerts") == "true"
	if kind != "" && kind != "alert" && kind != "record" {
		p.reject("type", "it must be alert or record")
	}
	if p.err != nil {
		return p.err
	}
	wanted := func(param, v string) bool { return p.Values[param] == nil || slices.Contains(p.Values[param], v) }
	_, servers := l.Live()
	groups, last := []RuleGroup{}, (*rule.Group)(nil)
	for _, r := range l.Rules().Rules {
		if kind != "" && r.Records != (kind == "record") || !wanted("rule_name[]", r.Name) || !wanted("rule_group[]", r.Group.Name) || !wanted("file[]", r.File) {
			continue
		}
		described := describeRule(r, l, servers, bare)
		if r.Group != last {
			groups, last = append(groups, RuleGroup{Name: r.Group.Name, File: r.File, Interval: certificate.Seconds(r.Group.Interval), Limit: r.Group.Limit}), r.Group
		}
		g := &groups[len(groups)-1]
		if len(g.Rules) == 0 || described.Last.Before(g.Last) {
			g.Last = described.Last
		}
		g.Rules, g.Seconds = append(g.Rules, described), g.Seconds+described.Seconds
	}
	return c.sendData(map[string]any{"groups": groups})
}

func describeRule(r *rule.Rule, l *alert.Ledger, servers []string, bare bool) Rule {
	described := Rule{Type: "recording", Name: r.Name, Query: r.Expr, Labels: r.Labels, Health: "ok"}
	if r.Records {
		described.Last = when(r.Next(time.Now().UnixMilli()) - r.Group.Interval) // A view is never behind.
		return described
	}
	s := l.States[r.ID]
	described.Type, described.LastError = "alerting", s.Refused
	described.Alerting = &Alerting{
		State: "inactive", Duration: certificate.Seconds(r.For), KeepFiringFor: certificate.Seconds(r.KeepFiringFor),
		Annotations: r.Annotations, Alerts: []Alert{}, Server: alert.Owner(r.ID, servers), UnknownSince: when(s.UnknownSince),
		LostSteps: Steps{when(s.Lost.From), when(s.Lost.To)},
	}
	if !s.Decided {
		described.Health = "unknown"
	} else {
		described.Evaluation = Evaluation{float64(s.Took) / 1e6, when(s.Last)}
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

func describeAlert(a alert.Alert) Alert {
	return Alert{a.Labels, a.Annotations, a.Phase(), when(a.ActiveAt), when(a.FalseSince), a.Value, when(a.UnknownSince)}
}

// when takes 0 for never.
func when(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}

func listAlerts(ctx context.Context, c *call, b *Backend) error {
	l, err := b.Ruler.Current(ctx)
	if err != nil {
		return err
	}
	all := []Alert{}
	for _, a := range b.Ruler.BuiltinAlerts(l) {
		all = append(all, describeAlert(a))
	}
	for _, r := range l.Rules().Rules {
		if !r.Records {
			for _, a := range l.States[r.ID].Alerts {
				all = append(all, describeAlert(a))
			}
		}
	}
	return c.sendData(map[string]any{"alerts": all})
}

func listCorrections(c *call, l *alert.Ledger) error {
	all := []Correction{}
	for _, x := range slices.Backward(l.Corrections) {
		all = append(all, Correction{x.Name, x.Series, when(x.From), when(x.To), x.Was, x.Is, when(x.FoundAt)})
	}
	return c.sendData(map[string]any{"corrections": all})
}

func listRuleFiles(c *call, l *alert.Ledger) error {
	all := []RuleFile{}
	for _, name := range slices.Sorted(maps.Keys(l.Files)) {
		f := RuleFile{Name: name, Local: l.Files[name].Local}
		for _, g := range l.Files[name].Groups {
			f.Rules += len(g.Rules)
		}
		all = append(all, f)
	}
	return c.sendData(map[string]any{"files": all})
}

func putRuleFile(ctx context.Context, c *call, b *Backend) error {
	return rulesChanged(c, b.Ruler.Put(ctx, c.r.PathValue("name"), c.body))
}

func deleteRuleFile(ctx context.Context, c *call, b *Backend) error {
	return rulesChanged(c, b.Ruler.Delete(ctx, c.r.PathValue("name")))
}

// reloadRules is never forwarded: it is about this server's disk.
func (a *API) reloadRules(c *call) error {
	ctx, cancel := context.WithTimeout(c.r.Context(), changeTimeout)
	defer cancel()
	if b := a.Node.Backend(); b != nil {
		return rulesChanged(c, b.Ruler.Reload(ctx))
	}
	return errStarting
}

func rulesChanged(c *call, err error) error {
	switch {
	case isA[ruler.Invalid](err):
		return badRequest("%v", err)
	case err != nil:
		return changeFailed(err)
	}
	return c.sendData(struct{}{})
}
