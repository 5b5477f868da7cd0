package alert

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/ruler/rule"
)

// BlindAfter is how long a rule may be unknown, or undecided, before that is an alert in itself.
const BlindAfter = 2 * 60_000

// A Cause is why rules are blind.
type Cause string

// The causes, from the mildest.
const (
	Withheld Cause = "withheld" // producers are absent, which has pages of its own
	Refused  Cause = "refused"  // the expression fails, or the server would not answer it
	Stalled  Cause = "stalled"  // steps are not being decided
)

var gravity = map[Cause]int{Withheld: 1, Refused: 2, Stalled: 3}

// Blindness sums up the rules that have been blind for BlindAfter. It has no Cause if none has.
type Blindness struct {
	Cause Cause // the gravest
	Since int64
	Count int
	Rules []*rule.Rule // the first few with that cause
}

// Blindness takes the time from its caller, since the log may be what has stopped.
func (l *Ledger) Blindness(now int64) (b Blindness) {
	const examples = 10
	for _, r := range l.rules.Rules {
		if r.Records {
			continue
		}
		cause, since := l.States[r.ID].blind(r, now)
		if cause == "" {
			continue
		}
		if b.Count++; b.Count == 1 || since < b.Since {
			b.Since = since
		}
		if gravity[cause] > gravity[b.Cause] {
			b.Cause, b.Rules = cause, nil
		}
		if cause == b.Cause && len(b.Rules) < examples {
			b.Rules = append(b.Rules, r)
		}
	}
	return b
}

func (s *State) blind(r *rule.Rule, now int64) (_ Cause, since int64) {
	switch due := max(r.Next(s.Last)+r.Group.Offset, s.Hurried); {
	case now-due >= BlindAfter:
		return Stalled, due
	case s.BlindSince == 0 || s.Last-s.BlindSince < BlindAfter:
		return "", 0
	case s.Withheld:
		return Withheld, s.BlindSince
	}
	return Refused, s.BlindSince
}

// Unknown says why a rule's last step was not wholly decided, or is long past. It is "" if all is known.
func (s *State) Unknown(r *rule.Rule, now int64) Cause {
	switch cause, _ := s.blind(r, now); {
	case cause != "" || s.BlindSince == 0:
		return cause
	case s.Withheld:
		return Withheld
	}
	return Refused
}

var advice = map[Cause]string{
	Withheld: "Their groups lack too many producers; see /api/v1/fleet.",
	Refused:  "Their queries fail or are refused; see lastError in /api/v1/rules.",
	Stalled:  "Their steps are not being decided; see /api/v1/status/cluster.",
}

// Alert returns the one alert that stands for all the blind rules.
func (b Blindness) Alert(externalURL string) Alert {
	var names []string
	for _, r := range b.Rules {
		names = append(names, r.Name)
	}
	return Alert{ActiveAt: b.Since, FiredAt: b.Since + BlindAfter, Instance: Instance{
		Labels: labels.FromStrings(labels.AlertName, "VouchBlind", "cause", string(b.Cause), "severity", "page"),
		Annotations: labels.FromStrings(
			"summary", fmt.Sprintf("Rules that have been blind for %d minutes or more: %d.", BlindAfter/60_000, b.Count),
			"description", fmt.Sprintf("They include %s. Their alerts neither fire nor resolve. %s", strings.Join(names, ", "), advice[b.Cause]),
			"runbook_url", externalURL+"/runbook/VouchBlind",
		),
		Value: strconv.FormatFloat(float64(b.Count), 'e', -1, 64),
	}}
}
