// Package alert is the state of a cluster's alerts, as a pure function of one stream of the log.
// It has no clock, disk or network.
//
// A server evaluates a rule at a step, and appends what it saw as a Decision. Every server applies
// the stream to its Ledger, where the first decision on a step counts and any other is void. So it
// does no harm if two servers believe that they own a rule, and one that dies takes nothing with it.
//
// At each step an alert's condition is true, false or unknown. True and false are Prometheus's.
// Unknown changes nothing, and stops the clocks of `for` and `keep_firing_for`.
//
// All times are Unix milliseconds.
package alert

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/ruler/rule"
)

const (
	// RecheckFor is how long a decision is checked against late samples.
	RecheckFor = 15 * 60_000
	// pagesWithin is how far a rule may be behind, and still page.
	pagesWithin = 15 * 60_000
)

// A Decision is what a server saw when it evaluated a rule. It holds for all the steps after After
// up to Step, which are several only if they cannot be known any more, or nothing happened at them.
// One whose Step is its After says only that the rule is waiting, and with what StalenessBound.
type Decision struct {
	Rule rule.ID `json:"r"`
	// After is the step that it follows. It is void unless that is the rule's last.
	After int64 `json:"a"`
	Step  int64 `json:"s"`
	Took  int64 `json:"t"` // microseconds

	// Refused says why there was no answer, which leaves every alert unknown.
	Refused string `json:",omitempty"`
	// Withheld is set if some groups lack too many producers, and HeldBack if a result in one was not trusted.
	Withheld bool `json:",omitempty"`
	HeldBack bool `json:",omitempty"`
	// Missing names some of those producers, unless they are the same as at the last step.
	Missing string `json:",omitempty"`
	// StalenessBound is the bound on staleness, if the rule's producers need more than the cluster's.
	StalenessBound int64 `json:"Patience,omitempty"`
	// Lost is set if it was refused because the samples are no longer retained.
	Lost bool `json:",omitempty"`

	True     []Instance `json:",omitempty"`
	Unknown  []string   `json:",omitempty"` // sorted keys of the rule's alerts that are in withheld groups
	Evidence *Evidence  `json:",omitempty"` // nil if no alert is concerned
}

// Calm reports whether the step was seen in full, and no alert was concerned.
func (d *Decision) Calm() bool { return d.Refused == "" && !d.Withheld && d.Evidence == nil }

// Refuse makes it a decision that all is unknown.
func (d *Decision) Refuse(why error) {
	const most = 4096 // bytes; the reason may quote a producer's labels
	d.Refused = why.Error()
	d.True = nil
	d.Unknown = nil
	d.Evidence = nil
	d.Refused = strings.ToValidUTF8(d.Refused[:min(len(d.Refused), most)], "")
}

// An Instance is one result of a rule's expression, with the rule's templates expanded.
type Instance struct {
	Series      labels.Labels // as the expression gave it
	Labels      labels.Labels
	Annotations labels.Labels `json:",omitzero"`
	Value       string
	Partial     *Partial `json:",omitempty"` // nil unless its group lacks too many producers
}

// Partial says how an instance is true without some of its producers.
type Partial struct {
	Coverage float64
	// Estimate is set if they could make it false. It then holds for the producers that are there.
	Estimate bool `json:",omitempty"`
}

func (p *Partial) String() string {
	if p.Coverage == 0 {
		return "This is a partial result: none of its producers has all the samples that it needs."
	} else if p.Estimate {
		return fmt.Sprintf("This is a partial result: it is true of the %.0f%% of its producers that are there.", 100*p.Coverage)
	}
	return fmt.Sprintf("This is a partial result, from %.0f%% of its producers.", 100*p.Coverage)
}

// Key tells a rule's alerts apart.
func (i *Instance) Key() string { return i.Labels.String() }

// Evidence is the part of an answer's certificate that goes out with a notification.
type Evidence struct {
	Step           int64
	Shift          int64 `json:",omitempty"` // see [rule.Rule.Shifted]
	Source         certificate.Source
	Watermark      float64
	Cut            string
	StalenessBound int64    `json:"Patience,omitempty"`
	AbsentCount    int      `json:",omitempty"`
	Absent         []string `json:",omitempty"` // the first few
}

// An Alert is an instance from the step at which it became true until it ends.
type Alert struct {
	Instance
	Evidence *Evidence // of its last step that was not unknown

	ActiveAt int64
	FiredAt  int64 `json:",omitempty"` // 0 while it is pending
	// Held is set if it fired at a step that was long past, until its rule has caught up. Nobody is paged for history.
	Held bool `json:",omitempty"`
	// Shadow is set if it fired in the shadow, until its rule's first step outside. If it ends before, nobody ever hears of it.
	Shadow bool `json:",omitempty"`
	// Raised is the position at which the episode entered the Outbox, or 0 if it has not.
	Raised uint64 `json:",omitempty"`

	Paused       int64 `json:",omitempty"` // the time since ActiveAt that does not count towards `for`
	TrueSince    int64 `json:",omitempty"` // 0 unless its last step was true,
	FalseSince   int64 `json:",omitempty"` // or false; this one is moved on by pauses
	UnknownSince int64 `json:",omitempty"`
}

// Pages reports whether Alertmanager is told of the alert.
func (a *Alert) Pages() bool { return a.FiredAt != 0 && !a.Held && !a.Shadow }

// IsRipe reports whether the alert is pending, and has waited for as long as its rule's `for` by a step.
func (a *Alert) IsRipe(step, wait int64) bool {
	return a.FiredAt == 0 && step-a.ActiveAt-a.Paused >= wait
}

// Phase is "pending" or "firing".
func (a *Alert) Phase() string {
	if a.FiredAt == 0 {
		return "pending"
	}
	return "firing"
}

// A Span is the steps from From to To, both included.
type Span struct{ From, To int64 }

func (s Span) has(t int64) bool { return s.From <= t && t <= s.To }

// A TrueSpan is steps at which a series was decided to be true.
type TrueSpan struct {
	Series labels.Labels
	Span
}

// A State is a rule after its last decision. It is replaced, never changed.
type State struct {
	Last  int64 // until Decided, the step before its first
	Since int64 // its expression is the same for all steps after this
	Took  int64 `json:",omitempty"`
	// Hurried is when an edit last shortened its interval or offset, or its StalenessBound fell. No step is overdue from before then.
	Hurried int64 `json:",omitempty"`

	Decided        bool    `json:",omitempty"`
	Refused        string  `json:",omitempty"`
	Withheld       bool    `json:",omitempty"`
	UnknownSince   int64   `json:",omitempty"` // the first of the unbroken steps at which something was unknown
	HeldBackSince  int64   `json:",omitempty"` // likewise, of those at which a result was held back
	HeldBack       bool    `json:",omitempty"` // that has lasted for long enough to page, since UnknownSince
	LastHeldBack   int64   `json:",omitempty"` // the last step at which a result was held back
	Missing        string  `json:",omitempty"`
	StalenessBound int64   `json:"Patience,omitempty"`
	Alerts         []Alert `json:",omitempty"`
	Lost           Span    `json:",omitzero"` // the last steps that were never decided, for lack of their samples

	// What was decided in the last RecheckFor, beyond what the alerts say.
	Runs   []TrueSpan `json:",omitempty"`
	Unsure []Span     `json:",omitempty"`
}

// After returns the state that a decision would lead to, from which to decide the following step.
func (s *State) After(r *rule.Rule, d *Decision) *State {
	n, _, _ := s.next(r, d, d.Step, 0)
	return n
}

// next returns the state after a decision that is committed now, and the alerts that it made page and end.
// position is noted on those that come to page.
func (s *State) next(r *rule.Rule, d *Decision, now int64, position uint64) (_ *State, fired, ended []Alert) {
	n := &State{Last: d.Step, Since: s.Since, Hurried: s.Hurried, Took: d.Took, Decided: true, Refused: d.Refused, Withheld: d.Withheld, Lost: s.Lost, StalenessBound: d.StalenessBound}
	if d.Withheld {
		n.HeldBack, n.Missing = s.HeldBack, cmp.Or(d.Missing, s.Missing)
	}
	n.LastHeldBack = s.LastHeldBack
	if d.HeldBack {
		n.LastHeldBack = d.Step
		n.HeldBackSince = cmp.Or(s.HeldBackSince, d.Step)
		n.HeldBack = n.HeldBack || d.Step-n.HeldBackSince >= r.For
	}
	if d.Lost {
		n.Lost = Span{r.Next(s.Last), d.Step}
	}
	recent := now-r.Group.Offset-r.Next(d.Step) < pagesWithin
	n.remember(s, d)
	runs := len(n.Runs)
	holds := make(map[string]*Instance, len(d.True))
	for i := range d.True {
		holds[d.True[i].Key()] = &d.True[i]
	}
	keep := func(a Alert) {
		if a.TrueSince != 0 && a.IsRipe(d.Step, r.For) {
			a.FiredAt = d.Step
			a.Held, a.Shadow = !r.Shadow, r.Shadow
		}
		if a.Shadow && !r.Shadow {
			a.Held, a.Shadow = true, false
		}
		if a.Held && recent {
			a.Held = false
			a.Raised = position
			fired = append(fired, a)
		}
		n.Alerts = append(n.Alerts, a)
	}
	for _, a := range s.Alerts {
		key := a.Key()
		instance := holds[key]
		delete(holds, key)
		if a.TrueSince != 0 && (instance == nil || !labels.Equal(instance.Series, a.Series)) {
			n.Runs = append(n.Runs, TrueSpan{a.Series, Span{a.TrueSince, s.Last}})
			a.TrueSince = 0
		}
		_, unknown := slices.BinarySearch(d.Unknown, key)
		switch {
		case instance != nil:
			a.hold(instance, d)
		case unknown || d.Refused != "":
			a.pause(d)
		case !a.linger(r, d):
			ended = append(ended, a)
			continue
		}
		keep(a)
	}
	for i := range d.True {
		if instance := &d.True[i]; holds[instance.Key()] == instance {
			a := Alert{ActiveAt: d.Step}
			a.hold(instance, d)
			keep(a)
		}
	}
	if len(n.Runs) > runs {
		n.trimRuns()
	}
	return n, fired, ended
}

func (a *Alert) hold(instance *Instance, d *Decision) {
	a.Instance, a.Evidence, a.FalseSince, a.UnknownSince = *instance, d.Evidence, 0, 0
	if a.TrueSince == 0 {
		a.TrueSince = d.Step
	}
}

func (a *Alert) pause(d *Decision) {
	a.Paused += d.Step - d.After
	if a.FalseSince != 0 {
		a.FalseSince += d.Step - d.After
	}
	if a.UnknownSince == 0 {
		a.UnknownSince = d.Step
	}
}

// linger takes a false step, and reports whether the alert keeps firing all the same.
func (a *Alert) linger(r *rule.Rule, d *Decision) bool {
	// A step that was decided ahead, on a state in which the alert had ended, has no evidence.
	a.Evidence = cmp.Or(d.Evidence, a.Evidence)
	a.UnknownSince = 0
	if a.FalseSince == 0 {
		a.FalseSince = d.Step
	}
	return a.FiredAt != 0 && d.Step-a.FalseSince < r.KeepFiringFor
}

// remember takes over what is still recent from the previous state.
func (s *State) remember(previous *State, d *Decision) {
	horizon := d.Step - RecheckFor
	s.Runs = slices.Clip(previous.Runs)
	s.Unsure = previous.Unsure
	for len(s.Runs) > 0 && s.Runs[0].To < horizon {
		s.Runs = s.Runs[1:]
	}
	for len(s.Unsure) > 0 && s.Unsure[0].To < horizon {
		s.Unsure = s.Unsure[1:]
	}
	switch {
	case d.Refused == "" && !d.Withheld:
	case previous.UnknownSince == 0:
		s.UnknownSince, s.Unsure = d.Step, append(slices.Clip(s.Unsure), Span{d.After + 1, d.Step})
	default:
		s.UnknownSince, s.Unsure = previous.UnknownSince, slices.Clone(previous.Unsure)
		s.Unsure[len(s.Unsure)-1].To = d.Step
	}
}
