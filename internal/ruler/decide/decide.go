package decide

import (
	"cmp"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/reading"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/batch"
)

// A Question is one step of one rule.
type Question struct {
	Step, Interval int64
	For            int64
	Alerts         []alert.Alert // that the rule has
	Policy         rule.Policy
	ProducerLabel  string
	// Read evaluates the rule at a time. Every call is for the same cut. The At of a reading Gone says up to when further calls will follow.
	Read func(r reading.Reading, at int64) (*View, error)
	// AwaitDown takes the first reading again, but with the hosts that have fallen silent since a time still in their groups.
	AwaitDown func(since int64) (*View, error)
}

// An Outcome is the answer to a question. An alert that it does not list is false.
type Outcome struct {
	True    []Result
	Unknown Set
	// HeldBack has those of the unknown that may be pages.
	HeldBack []labels.Labels
}

// A Result is a series for which the rule is true.
type Result struct {
	promql.Sample
	Partial *alert.Partial // nil unless its group lacks too many producers, or it is true only of the survivors
}

type verdict uint8

const (
	isFalse verdict = iota
	isTrue
	trueOfSurvivors
	unknown
)

func verdictOf(holds bool) verdict {
	if holds {
		return isTrue
	}
	return isFalse
}

// Step decides a step, given the rule's results with the missing hosts gone. Its errors are those of Read.
//
// A series that is no result there, and has no alert, stays false whatever the other readings say. So it needs none,
// unless its hosts are late.
func Step(q Question, gone *View) (o Outcome, _ error) {
	s := step{Question: q, gone: gone}
	for i := 0; (gone.Short.Len() > 0 || gone.Unheard) && i < len(q.Alerts); i++ {
		a := &q.Alerts[i]
		if a.FiredAt != 0 {
			s.firing.Add(gone.alertOf(a.Series))
		}
		if a.FiredAt != 0 && a.TrueSince != 0 {
			s.confirmed.Add(gone.alertOf(a.Series))
		}
	}
	var trueLate Set
	for _, result := range s.lateResults() {
		trueLate.Add(gone.alertOf(result.Metric))
		if s.outrunsItsSamples(result.Metric) {
			o.Unknown.Add(result.Metric)
		} else {
			o.True = append(o.True, Result{result, gone.partial(result.Metric)})
		}
	}
	for _, result := range gone.Results {
		if len(trueLate) > 0 && trueLate.Has(gone.alertOf(result.Metric)) {
			continue
		}
		v := s.verdict(result.Metric, true)
		if v == isTrue && s.raisedByOwnTrouble(result.Metric) {
			v = unknown
		}
		switch v {
		case isTrue:
			o.True = append(o.True, Result{result, gone.partial(result.Metric)})
		case trueOfSurvivors:
			share, _ := s.now(reading.Survivors).share(result.Metric)
			o.True = append(o.True, Result{result, &alert.Partial{Coverage: share, Estimate: true}})
		case unknown:
			o.Unknown.Add(result.Metric)
			o.HeldBack = append(o.HeldBack, result.Metric)
		}
	}
	for i := range q.Alerts {
		a := &q.Alerts[i]
		if gone.has(a.Series) || trueLate.Has(gone.alertOf(a.Series)) {
			continue
		}
		isKept := s.verdict(a.Series, false) == unknown || s.endedByOwnTrouble(a.Series) || a.FiredAt != 0 && s.isStillDark(a)
		if !isKept {
			continue
		}
		o.Unknown.Add(a.Series)
		if a.FiredAt == 0 && !gone.Settled && s.carriedOn().has(a.Series) {
			o.HeldBack = append(o.HeldBack, a.Series)
		}
	}
	return o, s.err
}

// A step is a question on its way to an outcome.
type step struct {
	Question
	gone         *View
	firing       Set   // empty unless some group falls short, or some sender is unheard
	confirmed    Set   // those of them that were true at the last step
	known, ripe  Set   // all its alerts, and those that fire if they are true; nil until asked for
	awaited      *View // nil until asked for
	awaitedSince int64
	views        map[viewKey]*View
	err          error // the first of Read. The verdicts are then of no use
}

type viewKey struct {
	reading.Reading
	time int64
}

func (s *step) view(r reading.Reading, at int64) *View {
	key := viewKey{r, at}
	if s.views == nil {
		s.views = map[viewKey]*View{}
	}
	if s.views[key] == nil && s.err == nil {
		s.views[key], s.err = s.Read(r, at)
	}
	if s.err != nil {
		return s.gone
	}
	return s.views[key]
}

func (s *step) carriedOn() *View { return s.view(reading.Reading{Kind: reading.CarriedOn}, s.Step) }

func (s *step) now(kind reading.Kind) *View {
	return s.view(reading.Reading{Kind: kind, At: s.Step}, s.Step)
}

// verdict is the policy. ifGone says whether the series is a result with the missing hosts gone.
func (s *step) verdict(series labels.Labels, ifGone bool) verdict {
	share, short := s.gone.share(series)
	nobodyLeft := share == 0
	holed := s.gone.doubts(series)
	switch {
	case s.Policy == rule.Fire:
		return verdictOf(ifGone)
	case s.lateSamplesRefute(series, ifGone):
		return isFalse
	case s.Policy == rule.Hold && (short || holed), nobodyLeft && !ifGone, s.gone.Undecided.Has(series):
		return unknown
	case holed && ifGone && s.trueWhateverIsLost(series):
		return isTrue
	case holed:
		return unknown
	case s.gone.Settled:
		return verdictOf(ifGone)
	case short && ifGone && s.confirmed.Has(s.gone.alertOf(series)):
		return isTrue // No reading below could end it, and they cost most just when many hosts are missing.
	case short && ifGone && s.carriedOn().has(series) && s.raisedByStillness(series):
		return unknown
	case ifGone && s.carriedOn().has(series) && s.raisedByRareEvents(series):
		return unknown
	case s.carriedOn().says(series, ifGone), !s.gone.ReadsNoUp && s.presenceDecides(series, ifGone):
		return verdictOf(ifGone)
	case !ifGone:
		return unknown
	case !short && len(s.now(reading.Unreachable).Away) == 0 && s.carriedOn().says(series, false):
		return isFalse // All are back, and it was only their gap that made it true.
	case s.Policy != rule.Hold && !nobodyLeft && s.survivorsDecide(series):
		return trueOfSurvivors
	}
	return unknown
}

// isStillDark reports whether an alert's group has nobody left, and the hosts on which it rested are presumed down.
// That is no sign that its trouble is over, unless the rule is now false of them as they were, as after an edit.
func (s *step) isStillDark(a *alert.Alert) bool {
	if !s.gone.Down || s.gone.Settled || s.lateSamplesRefute(a.Series, false) {
		return false
	}
	// Those are the hosts that were there when it was last true. If none was, they are those that it has had since it began.
	lastTrue := max(a.ActiveAt, cmp.Or(a.UnknownSince, s.Step)-s.Interval)
	since := lastTrue
	if a.Partial != nil && a.Partial.Coverage == 0 {
		since = a.ActiveAt - s.Interval
	}
	read := max(1, min(since, lastTrue-s.gone.Reach)) // A window may have kept it true for long after they went.
	if !s.isDark(a.Series, read) {
		return false
	}
	holds := func(since, asAt int64) bool {
		return !s.view(reading.Reading{Kind: reading.Resumed, At: s.Step, Then: batch.Span{From: since, To: asAt}}, s.Step).says(a.Series, false)
	}
	return s.gone.Immovable || holds(0, s.Step) || holds(since, lastTrue) || holds(read, lastTrue) // The first reading is one query for all alerts.
}

// isDark reports whether a series' group has nobody but hosts that have fallen silent since a time.
func (s *step) isDark(series labels.Labels, since int64) bool {
	isDark := func(v *View) bool {
		share, _ := v.share(series)
		return share == 0
	}
	if s.awaited != nil && s.awaitedSince >= since && isDark(s.awaited) { // So the alerts of a whole depot take few queries.
		return true
	}
	if s.err == nil {
		s.awaitedSince = since
		s.awaited, s.err = s.AwaitDown(since)
	}
	return s.err == nil && isDark(s.awaited)
}

// raisedByStillness reports whether an alert would fire for what the missing series do not do, as in changes(x[5m]) == 0.
// Both readings have that, since nothing new happens to a series that is carried on.
func (s *step) raisedByStillness(series labels.Labels) bool {
	return !s.firing.Has(s.gone.alertOf(series)) && !s.now(reading.LeftOut).has(series) && !s.tooHighAlready(series)
}

// raisedByRareEvents reports whether an alert would fire only because a silent host's last event has left its window, as in increase(backups[25h]) == 0.
// Both readings have that, since there is no pace at which to carry it on.
func (s *step) raisedByRareEvents(series labels.Labels) bool {
	return s.gone.CountsRareEvents && s.wouldFire(series) && s.now(reading.Paceless).says(series, false)
}

// wouldFire reports whether an alert begins to fire if it is true at this step.
func (s *step) wouldFire(series labels.Labels) bool {
	return s.isRipe(series) || (s.For == 0 && !s.known.Has(s.gone.alertOf(series)))
}

// isRipe reports whether a series' alert is pending, and has passed its `for`.
func (s *step) isRipe(series labels.Labels) bool {
	if s.known == nil {
		s.known, s.ripe = Set{}, Set{}
		for i := range s.Alerts {
			a := &s.Alerts[i]
			s.known.Add(s.gone.alertOf(a.Series))
			if a.IsRipe(s.Step, s.For) {
				s.ripe.Add(s.gone.alertOf(a.Series))
			}
		}
	}
	return s.ripe.Has(s.gone.alertOf(series))
}

// raisedByOwnTrouble reports whether an alert would fire only for lack of samples that the cluster could not have heard.
func (s *step) raisedByOwnTrouble(series labels.Labels) bool {
	return s.gone.Unheard && s.Policy != rule.Fire && !s.firing.Has(s.gone.alertOf(series)) && !s.now(reading.Heard).surelyHas(series)
}

// endedByOwnTrouble reports whether an alert would end only for lack of those.
func (s *step) endedByOwnTrouble(series labels.Labels) bool {
	return s.gone.Unheard && s.Policy != rule.Fire && !s.now(reading.Heard).says(series, false)
}

// stepUpTo returns the rule's last step that is not after a time.
func (s *step) stepUpTo(t int64) int64 { return s.Step - (s.Step-t+s.Interval-1)/s.Interval*s.Interval }

// presenceDecides reports whether the missing hosts' being down gives an outcome, whatever is assumed of their other series.
func (s *step) presenceDecides(series labels.Labels, outcome bool) bool {
	unreachable := s.now(reading.Unreachable)
	if !unreachable.says(series, outcome) {
		return false
	}
	// An alert about a missing host itself, such as up == 0 and max_over_time(load[1h]) > 5, needs that host's past.
	return unreachable.isAway(s.ProducerLabel, series.Get(s.ProducerLabel)) || s.now(reading.LeftOut).says(series, outcome)
}

// survivorsDecide reports whether the hosts that are left in a series' group have made it true since the others went.
func (s *step) survivorsDecide(series labels.Labels) bool {
	if !s.now(reading.Survivors).says(series, true) { // It is seldom so, and that is cheaper to find than each series that is away.
		return false
	}
	went, any := s.now(reading.Unreachable).firstAwayFrom(series)
	if !any || s.Step-went < reading.SurvivorsAfter {
		return false
	}
	return s.view(reading.Reading{Kind: reading.Survivors, At: s.Step}, s.stepUpTo(went)).says(series, false)
}

func (s *step) trueWhateverIsLost(series labels.Labels) bool {
	if _, short := s.gone.share(series); s.gone.OneScrape && !short || s.gone.Unscathed != nil && s.gone.Unscathed(series, s.Step) {
		return s.gone.Settled || s.carriedOn().has(series)
	}
	return s.gone.OneWindow && s.carriedOn().has(series) && s.tooHighAlready(series)
}

// tooHighAlready reports whether a series is a result because of what its windows have, and would be with more.
func (s *step) tooHighAlready(series labels.Labels) bool {
	return !s.now(reading.Emptied).has(series) && s.now(reading.Fuller).has(series)
}
