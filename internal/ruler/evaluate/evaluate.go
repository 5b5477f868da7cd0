package evaluate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/decide"
	"vouch/internal/ruler/rule"
	"vouch/internal/ruler/whatif"
	"vouch/internal/sched/exact"
	"vouch/internal/team"
	"vouch/internal/wire/refusal"
)

const (
	// MaxRecord bounds the decisions and instances of a record, but for its last rule's.
	MaxRecord = 10_000
	// MaxRecordBytes bounds their bytes likewise.
	MaxRecordBytes = 2 << 20
	// MaxInstances is the limit of a group that sets none.
	MaxInstances = 50_000
	// maxDecisionBytes bounds the memory that a rule's alerts take. maxCompressedDecision keeps a decision
	// within one record, beside its rule's earlier steps and other rules' decisions.
	maxDecisionBytes      = 64 << 20
	maxCompressedDecision = shardlog.MaxEntry - 3*MaxRecordBytes
)

// The reasons for which a step has no decision, or one that all is unknown.
var (
	ErrNotYet     = errors.New("the step cannot be decided yet")
	ErrNeedsExact = errors.New("summaries cannot decide the step")
	ErrTooLarge   = errors.New("the labels and annotations of the rule's alerts are too large; aggregate further, or leave out the series with long labels")
)

// An Evaluator turns certified answers into decisions.
type Evaluator struct {
	// TeamOf returns the team whose alerts a rule may raise, or nil. It must be set before any step.
	TeamOf func(*rule.Rule) *team.Team
	// Shift is for rules that are played at another time than their own. It must be set before any step.
	Shift Shift

	engine         *query.Engine
	whatIf         *whatif.Engine
	options        query.Options
	externalLabels *atomic.Pointer[map[string]string] // a reload changes them
	externalURL    *url.URL
}

// A Shift hides from templates by how much their steps are later than they should seem.
type Shift struct {
	By      int64                             // in milliseconds
	Rewrite func(expr string) (string, error) // a query, so that it gives then what it would have; nil if there is no shift
}

// New takes the cluster's default options, and a URL that has been checked.
func New(whatIf *whatif.Engine, options query.Options, externalURL string) *Evaluator {
	options.Class = exact.Alert
	parsed, _ := url.Parse(externalURL)
	e := &Evaluator{engine: whatIf.Queries(), whatIf: whatIf, options: options, externalLabels: new(atomic.Pointer[map[string]string]), externalURL: parsed}
	e.SetExternalLabels(labels.EmptyLabels())
	e.TeamOf = func(r *rule.Rule) *team.Team { return team.Within(r.Within) }
	return e
}

// SetExternalLabels changes what templates see as $externalLabels.
func (e *Evaluator) SetExternalLabels(external labels.Labels) {
	e.externalLabels.Store(new(external.Map()))
}

// A Task is a rule, with what is kept from one of its steps to the next. It is for one goroutine at a time.
type Task struct {
	Rule  *rule.Rule
	Watch *whatif.Watch

	stride      int64                   // while it catches up
	needsGroups func(parser.Value) bool // see [whatif.Request.NeedsGroups]
}

func (t *Task) shift() int64 {
	if t.Watch == nil {
		return 0
	}
	return t.Watch.Shift
}

// FirstReading returns the one whose values a rule's alerts have.
func (e *Evaluator) FirstReading(r *rule.Rule) reading.Kind {
	if e.takesOneReading(r) {
		return reading.Saved
	}
	return reading.Gone
}

// ask takes the first reading of a rule.
func (e *Evaluator) ask(ctx context.Context, task *Task, g engine.Grid, source certificate.Source, maxStaleness time.Duration) (*whatif.Answer, error) {
	req := whatif.Request{Expr: task.Rule.Expr, Watch: task.Watch, Grid: g, Options: e.options, Quiet: true, Reading: reading.Reading{Kind: e.FirstReading(task.Rule)}}
	req.Source = source
	req.NeedsGroups = task.needsGroups
	req.MaxStaleness = maxStaleness
	return e.whatIf.Query(ctx, req)
}

// stalenessBound returns an answer's bound on staleness if that is beyond the cluster's, and else 0.
func (e *Evaluator) stalenessBound(answer *whatif.Answer) int64 {
	if bound := int64(answer.Certificate.MaxStaleness * 1000); bound > e.options.MaxStaleness.Milliseconds() {
		return bound
	}
	return 0
}

// Decide evaluates the step that follows a rule's state. Its only errors are ErrNotYet and, if the
// source is Summary, ErrNeedsExact: whatever else goes wrong is a decision that all is unknown.
func (e *Evaluator) Decide(ctx context.Context, task *Task, s *alert.State, source certificate.Source) (alert.Decision, error) {
	r, began := task.Rule, time.Now()
	d := alert.Decision{Rule: r.ID, After: s.Last, Step: r.Next(s.Last)}
	answer, seen, err := e.see(ctx, task, s, engine.Grid{Start: d.Step, End: d.Step}, source)
	// An instant query that is too early is answered for an earlier time.
	early := err == nil && answer.Certificate.Watermark < certificate.Seconds(d.Step)
	var at Observation
	if err == nil && !early {
		at, err = seen.observation(ctx, 0, s)
	}
	refused, isRefusal := errors.AsType[*refusal.Error](err)
	early = early || (isRefusal && refused.Reason == refusal.Stale)
	d.StalenessBound = e.stalenessBound(answer)
	switch {
	case early && d.StalenessBound != s.StalenessBound: // Every server must know that the wait is no stall.
		d.Step = d.After
		return d, nil
	case early, errors.Is(err, context.Canceled):
		return d, ErrNotYet
	case err == nil:
		err = e.Observe(ctx, r, s, at, &d)
	case !isRefusal:
	case source == certificate.Summary && refused.Reason != refusal.Overloaded: // Summaries that are late are waited for.
		return d, ErrNeedsExact
	case !refused.Final: // The step can wait, and is caught up.
		return d, ErrNotYet
	}
	if err != nil {
		d.Refuse(err)
	}
	d.Took = time.Since(began).Microseconds()
	return d, nil
}

// observeAll fills in a decision from all the results, or fails.
func (e *Evaluator) observeAll(ctx context.Context, r *rule.Rule, s *alert.State, at Observation, d *alert.Decision) error {
	if limit := min(cmp.Or(max(r.Group.Limit, 0), MaxInstances), MaxInstances); len(at.True) > limit {
		return fmt.Errorf("the rule has %d results, and its limit is %d; aggregate further", len(at.True), limit)
	}
	if len(r.Name) > maxTemplateText { // An earlier release has saved it.
		return ErrTooLarge
	}
	seen := make(map[string]bool, len(at.True))
	bytes := 0
	known := map[string]bool{}
	for i := 0; at.full && i < len(s.Alerts); i++ {
		known[s.Alerts[i].Key()] = true
	}
	d.HeldBack = holdsBackAPage(at.HeldBack, s) && (s.HeldBack || !at.recovering)
	owner := e.TeamOf(r)
	for _, result := range at.True {
		instance := e.instance(ctx, r, s, result.Sample, d.Step, maxDecisionBytes/4/len(at.True))
		instance.Partial = result.Partial
		if !owner.OwnsAlert(instance.Labels) {
			continue
		}
		if at.full && !known[instance.Key()] {
			d.HeldBack = true
			continue
		}
		bytes += instance.Size()
		if bytes > maxDecisionBytes {
			return ErrTooLarge
		}
		if seen[instance.Key()] {
			return fmt.Errorf("two results become the same alert, %s; keep a label that tells them apart", instance.Labels)
		}
		d.True, seen[instance.Key()] = append(d.True, instance), true
	}
	d.Withheld = at.short || len(at.Unknown) > 0 || d.HeldBack
	if d.Withheld {
		for i := range s.Alerts {
			if a := &s.Alerts[i]; !seen[a.Key()] && at.Unknown.Has(a.Series) {
				d.Unknown = append(d.Unknown, a.Key())
			}
		}
		slices.Sort(d.Unknown)
		if at.missing != s.Missing {
			d.Missing = at.missing
		}
	}
	if d.Size() > maxCompressedDecision && len(statelog.EncodeQuickly(alert.Decisions{*d})) > maxCompressedDecision {
		return ErrTooLarge
	}
	c := at.Certificate
	if len(d.True)+len(s.Alerts) > 0 {
		d.Evidence = &alert.Evidence{
			Step: d.Step, Shift: at.shift, Source: c.Source, Watermark: c.Watermark - certificate.Seconds(at.shift),
			Cut: c.Cut, AbsentCount: c.Producers.AbsentCount, StalenessBound: d.StalenessBound,
		}
		for _, p := range c.Producers.Absent {
			d.Evidence.Absent = append(d.Evidence.Absent, p.ID)
		}
	}
	return nil
}

// holdsBackAPage reports whether any of some series has no alert that is firing already.
func holdsBackAPage(held []labels.Labels, s *alert.State) bool {
	var firing decide.Set
	for i := 0; len(held) > 0 && i < len(s.Alerts); i++ {
		if s.Alerts[i].FiredAt != 0 {
			firing.Add(s.Alerts[i].Series)
		}
	}
	return slices.ContainsFunc(held, func(series labels.Labels) bool { return !firing.Has(series) })
}

func vectorOf(answer *query.Answer) promql.Vector {
	if s, ok := answer.Value.(promql.Scalar); ok {
		return promql.Vector{{T: s.T, F: s.V}}
	}
	v, _ := answer.Value.(promql.Vector)
	return v
}
