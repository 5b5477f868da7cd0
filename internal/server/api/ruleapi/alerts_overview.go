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

// ruleStates has the gravest first. A rule is unknown if some part of it could not be decided at its
// last step, and none of its alerts is known to fire.
var ruleStates = []string{"firing", "unknown", "pending", "inactive"}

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
	Cause      alert.Cause `json:"cause,omitempty"` // why some part of it is unknown
}

func alertState(a *alert.Alert) string {
	if a.UnknownSince != 0 {
		return "unknown"
	}
	return a.Phase()
}

// ruleRank is an index of ruleStates.
func ruleRank(s *alert.State, cause alert.Cause) int {
	rank := slices.Index(ruleStates, "inactive")
	if cause != "" || !s.Decided {
		rank = slices.Index(ruleStates, "unknown")
	}
	for i := 0; i < len(s.Alerts) && cause != alert.Stalled; i++ {
		rank = min(rank, slices.Index(ruleStates, alertState(&s.Alerts[i])))
	}
	return rank
}

func alertsOverview(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	search := strings.ToLower(p.Get("search"))
	state := call.Choice(&p, "state", "", ruleStates...)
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
	byRank := make([][]*rule.Rule, len(ruleStates))
	for _, r := range c.Rules(l) {
		if r.Records || !strings.Contains(strings.ToLower(r.Name), search) {
			continue
		}
		s := l.States[r.ID]
		rank := ruleRank(s, s.Unknown(r, now))
		o.States[ruleStates[rank]]++
		if now-s.Due(r) > behindAfter.Milliseconds() {
			o.Behind++
		}
		if state == "" || state == ruleStates[rank] {
			byRank[rank] = append(byRank[rank], r)
		}
	}
	listed := slices.Concat(byRank...)
	for _, r := range call.Page(listed, offset, limit) {
		o.Rules = append(o.Rules, ruleOverview(r, l, now))
	}
	o.RuleCount = len(listed)
	return c.SendData(o)
}

func ruleOverview(r *rule.Rule, l *alert.Ledger, now int64) RuleOverview {
	_, servers := l.Live()
	s := l.States[r.ID]
	o := RuleOverview{describeRule(r, l, servers, true), r.Group.Name, len(s.Alerts), s.Unknown(r, now)}
	o.State = ruleStates[ruleRank(s, o.Cause)]
	alerts := slices.Clone(s.Alerts)
	slices.SortStableFunc(alerts, func(a, b alert.Alert) int {
		return cmp.Compare(slices.Index(ruleStates, alertState(&a)), slices.Index(ruleStates, alertState(&b)))
	})
	for _, a := range call.Page(alerts, 0, shownAlerts) {
		o.Alerts = append(o.Alerts, describeAlert(a))
	}
	return o
}
