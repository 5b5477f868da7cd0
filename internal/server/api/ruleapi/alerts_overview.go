package ruleapi

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
)

// shownAlerts is how many of one rule's alerts an overview has.
const shownAlerts = 20

// behindAfter is how long a step may take to be decided: a collector's two batches, and the evaluation.
const behindAfter = 15 * time.Second

// AlertsOverview is the data of /api/v1/alerts/overview. Its size does not grow with the rules'.
type AlertsOverview struct {
	Builtin   []apiv1.Alert  `json:"builtin"` // Vouch's own, which come from no rule
	States    map[string]int `json:"states"`  // rules that pass `search`
	Rules     []RuleOverview `json:"rules"`   // those that are in the `state` too, the gravest first
	RuleCount int            `json:"rule_count"`
	Behind    int            `json:"behind"` // rules that pass `search`, and whose next step is overdue
}

// A RuleOverview is an alerting rule in which unknown is a state, with only its gravest alerts.
type RuleOverview struct {
	apiv1.Rule
	Group      string      `json:"group"`
	AlertCount int         `json:"alert_count"`
	Cause      alert.Cause `json:"cause,omitempty"`   // why some part of it is unknown
	Missing    string      `json:"missing,omitempty"` // some of the producers for lack of which it is. A team is not told, since they may be another's
}

func alertsOverview(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	search := strings.ToLower(p.Get("search"))
	state := call.Choice(&p, "state", "", alert.RuleStates...)
	offset := call.Param(&p, "offset", 0, call.ParseLimit)
	limit := call.PageSize(&p)
	if p.Err != nil {
		return p.Err
	}
	l, err := b.Ruler.Current(ctx)
	if err != nil {
		return err
	}
	now := b.Clock.Now().UnixMilli()
	o := AlertsOverview{Builtin: []apiv1.Alert{}, States: map[string]int{}, Rules: []RuleOverview{}}
	for _, a := range b.BuiltinAlerts(c, l) {
		o.Builtin = append(o.Builtin, describeAlert(a))
	}
	byRank := make([][]*rule.Rule, len(alert.RuleStates))
	for _, r := range c.Rules(l) {
		if r.Records || !strings.Contains(strings.ToLower(r.Name), search) {
			continue
		}
		s := l.States[r.ID]
		rank := s.Rank(s.Unknown(r, now))
		o.States[alert.RuleStates[rank]]++
		if now-s.Due(r) > behindAfter.Milliseconds() {
			o.Behind++
		}
		if state == "" || state == alert.RuleStates[rank] {
			byRank[rank] = append(byRank[rank], r)
		}
	}
	listed := slices.Concat(byRank...)
	for _, r := range call.Page(listed, offset, limit) {
		one := ruleOverview(r, l, now)
		if c.Team() == nil {
			one.Missing = l.States[r.ID].Missing
		}
		o.Rules = append(o.Rules, one)
	}
	o.RuleCount = len(listed)
	return c.SendData(o)
}

func ruleOverview(r *rule.Rule, l *alert.Ledger, now int64) RuleOverview {
	_, servers := l.Live()
	s := l.States[r.ID]
	o := RuleOverview{Rule: describeRule(r, l, servers, true), Group: r.Group.Name, AlertCount: len(s.Alerts), Cause: s.Unknown(r, now)}
	o.State = alert.RuleStates[s.Rank(o.Cause)]
	alerts := slices.Clone(s.Alerts)
	slices.SortStableFunc(alerts, func(a, b alert.Alert) int {
		return cmp.Compare(slices.Index(alert.RuleStates, a.Standing()), slices.Index(alert.RuleStates, b.Standing()))
	})
	for _, a := range call.Page(alerts, 0, shownAlerts) {
		o.Alerts = append(o.Alerts, describeAlert(a))
	}
	return o
}
