package alert

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/ruler/rule"
)

// UnknownAfter is how long a rule may be unknown, or undecided, before that is an alert in itself.
const UnknownAfter = 2 * 60_000

// heldBackAfter takes its place for a rule that would have had an alert but for its missing producers.
// Somebody then hears of them within 2 minutes of their last sample.
const heldBackAfter = 60_000

// Some lists the first few names.
func Some(names []string) string { return SomeOf(names[:min(len(names), 5)], len(names)) }

// SomeOf lists the first few of so many names.
func SomeOf(names []string, total int) string {
	if total > len(names) {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), total-len(names))
	}
	return strings.Join(names, ", ")
}

// A Cause is why rules are unknown.
type Cause string

// The causes, from the mildest.
const (
	Withheld Cause = "withheld" // producers are absent, which has pages of its own
	Refused  Cause = "refused"  // the expression fails, or the server would not answer it
	Stalled  Cause = "stalled"  // steps are not being decided
)

var gravity = map[Cause]int{Withheld: 1, Refused: 2, Stalled: 3}

// UnknownRules sums up the rules that have been unknown for UnknownAfter. It has no Cause if none has.
type UnknownRules struct {
	Cause Cause // the gravest
	Since int64
	Count int
	Rules []*rule.Rule // the first few with that cause
	// Missing names producers that the first of them lacks, or the first that is holding an alert back.
	Missing  string
	HeldBack bool
}

// UnknownRules takes the time from its caller, since the log may be what has stopped.
func (l *Ledger) UnknownRules(now int64) (b UnknownRules) {
	const examples = 10
	for _, r := range l.rules.Rules {
		if r.Records || r.Shadow { // A rule in the shadow keeps no page from anybody.
			continue
		}
		cause, since := l.States[r.ID].longUnknown(r, now)
		if cause == "" {
			continue
		}
		b.Count++
		if b.Count == 1 || since < b.Since {
			b.Since = since
		}
		if s := l.States[r.ID]; !b.HeldBack && (s.holdsBackADuePage(r) || b.Missing == "") {
			b.Missing = s.Missing
			b.HeldBack = s.holdsBackADuePage(r)
		}
		if gravity[cause] > gravity[b.Cause] {
			b.Cause = cause
			b.Rules = nil
		}
		if cause == b.Cause && len(b.Rules) < examples {
			b.Rules = append(b.Rules, r)
		}
	}
	return b
}

// Due is the time from which a rule's next step counts as waiting to be decided.
func (s *State) Due(r *rule.Rule) int64 {
	return max(r.Next(s.Last)+r.Group.Offset+s.StalenessBound, s.Hurried)
}

func (s *State) longUnknown(r *rule.Rule, now int64) (_ Cause, since int64) {
	switch due := s.Due(r); {
	case now-due >= UnknownAfter:
		return Stalled, due
	case s.holdsBackADuePage(r) && s.Last-s.UnknownSince >= heldBackAfter:
		return Withheld, s.UnknownSince
	case s.UnknownSince == 0 || s.Last-s.UnknownSince < UnknownAfter:
		return "", 0
	case s.Withheld:
		return Withheld, s.UnknownSince
	}
	return Refused, s.UnknownSince
}

// Unknown says why a rule's last step was not wholly decided, or is long past. It is "" if all is known.
func (s *State) Unknown(r *rule.Rule, now int64) Cause {
	switch cause, _ := s.longUnknown(r, now); {
	case cause != "" || s.UnknownSince == 0:
		return cause
	case s.Withheld:
		return Withheld
	}
	return Refused
}

// RuleStates has the gravest first. A rule is unknown if some part of it could not be decided at its
// last step, and none of its alerts is known to fire.
var RuleStates = []string{"firing", "unknown", "pending", "inactive"}

// Standing is one of RuleStates.
func (a *Alert) Standing() string {
	if a.UnknownSince != 0 {
		return "unknown"
	}
	return a.Phase()
}

// Rank is the rule's index in RuleStates. It takes what Unknown has returned.
func (s *State) Rank(cause Cause) int {
	rank := slices.Index(RuleStates, "inactive")
	if cause != "" || !s.Decided {
		rank = slices.Index(RuleStates, "unknown")
	}
	for i := 0; i < len(s.Alerts) && cause != Stalled; i++ {
		rank = min(rank, slices.Index(RuleStates, s.Alerts[i].Standing()))
	}
	return rank
}

var advice = map[Cause]string{
	Withheld: "Their groups lack too many producers; see /api/v1/fleet.",
	Refused:  "Their queries fail or are refused; see lastError in /api/v1/rules.",
	Stalled:  "Their steps are not being decided; see /api/v1/status/cluster.",
}

// Unready is the alert of a server that has long been unable to learn the rules since it started, and so cannot name them.
func Unready(server, externalURL string) Alert {
	a := UnknownRules{Cause: Stalled}.Alert(externalURL)
	a.Annotations = labels.NewBuilder(a.Annotations).Set("vouch_reported_by", server).
		Set("summary", server+" has not reached most servers since it started, and no rule seems to be decided.").
		Set("description", "Alerts may neither fire nor resolve. "+advice[Stalled]).Labels()
	return a
}

// Alert returns the one alert that stands for all the unknown rules.
func (b UnknownRules) Alert(externalURL string) Alert {
	const longestName = 500
	var names []string
	for _, r := range b.Rules {
		names = append(names, fmt.Sprintf("%.*s", longestName, r.Name))
	}
	after := int64(UnknownAfter)
	summary := fmt.Sprintf("Rules that cannot be decided: %d.", b.Count)
	if b.HeldBack {
		after = heldBackAfter
		summary += " Some are holding an alert back."
	}
	// After a scale-down, rules lack producers too. That wakes nobody unless it keeps a page from somebody.
	severity := "page"
	if b.Cause == Withheld && !b.HeldBack {
		severity = "ticket"
	}
	if b.Missing != "" {
		summary += " Missing: " + b.Missing + "."
	}
	return Alert{ActiveAt: b.Since, FiredAt: b.Since + after, Instance: Instance{
		Labels: labels.FromStrings(labels.AlertName, "VouchRulesUnknown", "cause", string(b.Cause), "severity", severity),
		Annotations: labels.FromStrings(
			"summary", summary,
			"description", fmt.Sprintf("They include %s. Their alerts may neither fire nor resolve. %s", strings.Join(names, ", "), advice[b.Cause]),
			"runbook_url", externalURL+"/runbook/VouchRulesUnknown",
		),
		Value: strconv.FormatFloat(float64(b.Count), 'e', -1, 64),
	}}
}

// holdsBackADuePage reports whether a result that is held back would have paged by now. The time for which its alert was pending counts.
func (s *State) holdsBackADuePage(r *rule.Rule) bool {
	isDue := func(a Alert) bool {
		pending, held := s.Last-a.ActiveAt-a.Paused, s.Last-max(s.HeldBackSince, a.UnknownSince)
		return a.FiredAt == 0 && a.UnknownSince != 0 && pending+held >= r.For
	}
	return s.HeldBack || (s.HeldBackSince != 0 && slices.ContainsFunc(s.Alerts, isDue))
}
