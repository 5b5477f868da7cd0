package query

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/refusal"
)

// Derived is the series that nobody sends: those of recording rules, and the cluster's own.
type Derived interface {
	// Recordings returns the rules at a position of their log. At 0, those have every edit that has been acknowledged.
	Recordings(ctx context.Context, position uint64) (*recording.State, error)
	// KnownRecordings asks nobody, and so may be behind.
	KnownRecordings() *recording.State
	// Assume returns the assumption for the query of a recording rule that is read in a reading.
	// outer is that of the request which reads the rule, or nil.
	Assume(r reading.Reading, outer Assumption) Assumption
	// Position returns how far this server has applied that log. KnownRecordings is never behind it.
	Position() uint64
	// OwnAt returns the cluster's own series as of a position that Recordings has reached, or rosterview.ErrExpired.
	OwnAt(position uint64) (OwnSeries, error)
	// AlertSource has them as they are.
	ownseries.AlertSource
	// HasAlerts reports whether its ALERTS can have any series.
	HasAlerts() bool
	// List returns some recorded series, those of the cluster's own series that the selectors match from start to end, and the names and labels that rules have.
	List(ctx context.Context, selectors [][]*labels.Matcher, start, end int64, recorded []labels.Labels) (storage.Queryable, error)
}

// OwnSeries are the cluster's own at one position of the alerts' log.
type OwnSeries interface {
	ownseries.AlertSource
	// Undecided looks at the alerting rules whose ALERTS the selectors may see. It returns the first step that one has yet
	// to decide, among those that have decided all up to a time, and among the others. Either may be batch.Forever.
	Undecided(selectors [][]*labels.Matcher, since int64) (timely, behind int64)
}

// Failed reports whether an error of Query is the expression's own, so that asking again cannot help.
func Failed(err error) bool {
	_, refused := errors.AsType[*refusal.Error](err)
	return err != nil && !refused && !isInterrupted(err)
}

// isInterrupted allows for Prometheus's engine, which has errors of its own for a context that has ended.
func isInterrupted(err error) bool {
	_, canceled := errors.AsType[promql.ErrQueryCanceled](err)
	_, timedOut := errors.AsType[promql.ErrQueryTimeout](err)
	return canceled || timedOut || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}

// Derive lets queries see derived series. It must come before any other call.
func (e *Engine) Derive(d Derived) { e.derived = d }

// producersOf returns what finds a selector's producers in a roster.
func producersOf(matchers []*labels.Matcher) rosterview.Selector {
	if saved := ownseries.SavedPart(matchers); saved != nil {
		return rosterview.NewSelector(saved)
	}
	// No series has two names.
	return rosterview.NewSelector(append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, engine.MetricName(matchers))))
}

// fixRules sets the attempt's position in the alerts' log, and the recording rules there.
func (a *attempt) fixRules(ctx context.Context) (err error) {
	a.logged, a.own = a.rulesOfCut(), nil
	if a.rules, err = a.derived.Recordings(ctx, a.logged); a.rules != nil && a.logged == 0 {
		a.logged = a.derived.Position()
		a.rules = a.derived.KnownRecordings()
		a.logged = max(a.logged, a.rules.Position)
	}
	return err
}

// fixOwn has a client's query read the cluster's own series at its cut. An alerting rule reads the newest.
func (a *attempt) fixOwn() (err error) {
	if a.own == nil && a.query.builtins > 0 && a.derived != nil && !a.inReading() {
		a.own, err = a.derived.OwnAt(a.logged)
		a.lacksCut = a.lacksCut || err != nil
	}
	return a.expired(err)
}

// ownSource is for an engine that has derived series. Of all rules, only the alerting ones in the shadow see the alerts that are there.
func (a *cutState) ownSource() (source ownseries.AlertSource) {
	source = a.derived
	if a.own != nil {
		source = a.own
	}
	isRecording, isLiveAlert := a.req.lens != nil, a.req.Watch != nil && !a.req.Watch.InShadow
	if isRecording || isLiveAlert {
		return source.Live()
	}
	return source
}

// holdForRules keeps a client's watermark short of the first step that a rule has yet to decide, from which on ALERTS may change. A
// rule that is further behind than the request allows would make ALERTS useless just when it is wanted, so that is a warning.
func (a *attempt) holdForRules(asked int64) {
	if a.own == nil || a.nested {
		return
	}
	var hold int64
	hold, a.carriedFrom = a.own.Undecided(a.query.inputs, asked-a.req.MaxStaleness.Milliseconds()+1)
	a.completeness.Watermark = min(a.completeness.Watermark, hold-1)
}

// warnOfDerived says that ALERTS may change.
func (a *attempt) warnOfDerived() {
	if a.carriedFrom != 0 && a.carriedFrom <= a.reads(a.grid).To {
		a.answer.Warnings = append(a.answer.Warnings, fmt.Sprintf(
			"Vouch: a rule has yet to decide its steps from %s on. ALERTS carries its last state over those, and may change.", timeText(a.carriedFrom)))
	}
}

func (q *Prepared) onlyBuiltin() bool {
	return q.builtins > 0 && q.builtins == len(q.selectors) && !q.readsSaved
}
