package ruletest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/ownseries"
	"vouch/internal/ruler"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/ruler/rule"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/refusal"
)

// longestWait is how long after its time and its input a case may stay undecided, in milliseconds.
const longestWait = 3 * 3600_000

// Options are the settings of the cluster that the tests stand for.
type Options struct {
	ProducerLabel string
	Limits        shard.Limits
	Defaults      query.Options
}

// An Outcome is what one test has found.
type Outcome struct {
	Cases    int      `json:"cases"`
	Failures []string `json:"failures,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
}

// A run is one test being played.
type run struct {
	Outcome
	*world
	rules   *ruler.Simulation
	options query.Options

	alerts  []*openAlertCase
	queries []*openQueryCase
}

// An openAlertCase waits for each rule of its name to reach a step.
type openAlertCase struct {
	*alertCase
	steps  map[*rule.Rule]int64
	states map[*rule.Rule]*alert.State
}

type openQueryCase struct {
	*queryCase
	expr      string // shifted
	at, askAt int64

	onlyMustWork bool
}

// Run plays the test at an index. It fails only if that cannot be done.
func (f *File) Run(ctx context.Context, i int, o Options) (_ Outcome, err error) {
	t, every := f.Tests[i], time.Duration(f.EvaluationInterval).Milliseconds()
	shift, isAligned := f.shiftFor(t)
	start := int64(t.StartTimestamp) + shift
	files, err := f.rulesFor(t, shift)
	if err != nil {
		return Outcome{}, err
	}
	r := run{Outcome: Outcome{Cases: len(t.Alerts) + len(t.Queries)}, options: o.Defaults}
	if !isAligned && len(files) > 0 {
		r.Warnings = append(r.Warnings, "its rules are evaluated at multiples of evaluation_interval, as in a cluster. For promtool's steps, make start_timestamp such a multiple")
	}
	if r.world, err = newWorld(t, start, o); err != nil {
		return Outcome{}, err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	rewrite := func(expr string) (string, error) { return shifted(expr, shift) }
	cfg := ruler.Config{Settings: ruler.Settings{ExternalURL: t.ExternalURL}, Engine: r.engine, Options: o.Defaults, Overdue: o.Limits.Overdue}
	if r.rules, err = ruler.Simulate(ctx, cfg, files, labels.FromMap(t.ExternalLabels), evaluate.Shift{By: shift, Rewrite: rewrite}); err != nil {
		return Outcome{}, err
	}
	last := max(start, r.lastInput())
	for _, c := range t.Alerts {
		last = max(last, start+millis(c.EvalTime))
		r.openAlerts(c)
	}
	for _, c := range t.Queries {
		last = max(last, start+millis(c.EvalTime))
		if err := r.openQuery(c, time.Duration(f.EvaluationInterval), shift); err != nil {
			return Outcome{}, fmt.Errorf("the expression %q: %w", c.Expr, err)
		}
	}
	r.openRecordings(files)
	for len(r.alerts)+len(r.queries) > 0 {
		if r.now.Load() > last+longestWait+every {
			return Outcome{}, errors.New("a case is still undecided hours after its time, as if a rule waited for the future")
		} else if err := errors.Join(r.advance(), r.rules.Decide(ctx, r.decided)); err != nil {
			return Outcome{}, err
		}
		r.queries = slices.DeleteFunc(r.queries, func(c *openQueryCase) bool { return r.ask(ctx, c) })
	}
	return r.Outcome, ctx.Err()
}

func millis(d model.Duration) int64 { return time.Duration(d).Milliseconds() }

// rulesFor gives every group the file's interval, as promtool does. It leaves out the alerts that nothing in a test can see.
func (f *File) rulesFor(t *Test, shift int64) (map[string]rule.File, error) {
	readsAlerts := slices.ContainsFunc(t.Queries, func(c *queryCase) bool { return strings.Contains(c.Expr, ownseries.Alerts) })
	for _, file := range f.rules {
		for _, g := range file.Groups {
			readsAlerts = readsAlerts || slices.ContainsFunc(g.Rules, func(r rule.Spec) bool { return strings.Contains(r.Expr, ownseries.Alerts) })
		}
	}
	files := map[string]rule.File{}
	for path, file := range f.rules {
		var groups []rule.Group
		for _, g := range file.Groups {
			var kept []rule.Spec
			for _, r := range g.Rules {
				isTested := slices.ContainsFunc(t.Alerts, func(c *alertCase) bool { return c.Alertname == r.Name })
				if !r.Records && !isTested && !readsAlerts {
					continue
				}
				expr, err := shifted(r.Expr, shift)
				if err != nil {
					return nil, fmt.Errorf("%s: line %d: %w", path, r.Line, err)
				}
				r.Expr, r.Retention = expr, 0 // No sample expires.
				kept = append(kept, r)
			}
			g.Rules, g.Interval = kept, millis(f.EvaluationInterval)
			groups = append(groups, g)
		}
		files[path] = rule.File{Groups: groups}
	}
	return files, nil
}

func (r *run) openAlerts(c *alertCase) {
	open := &openAlertCase{c, map[*rule.Rule]int64{}, map[*rule.Rule]*alert.State{}}
	for _, each := range r.rules.Rules() {
		if each.Name == c.Alertname {
			open.steps[each] = each.Next(r.start+millis(c.EvalTime)-each.Group.Offset) - each.Group.Interval
		}
	}
	if len(open.steps) == 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("no rule is named %s, so it never fires", c.Alertname))
	}
	r.alerts = append(r.alerts, open)
	r.decided()
}

// decided judges the cases whose rules have all reached their steps.
func (r *run) decided() {
	r.alerts = slices.DeleteFunc(r.alerts, func(c *openAlertCase) bool {
		for each, step := range c.steps {
			if state := r.rules.State(each); state.Last >= step {
				c.states[each] = state
				delete(c.steps, each)
			}
		}
		if len(c.steps) == 0 {
			r.fail(fmt.Sprintf("%s at %s", c.Alertname, c.EvalTime), c.judge(c.states))
		}
		return len(c.steps) == 0
	})
}

func (r *run) fail(which, why string) {
	if why != "" {
		r.Failures = append(r.Failures, which+": "+why)
	}
}

func (r *run) openQuery(c *queryCase, interval time.Duration, shift int64) error {
	text, err := shifted(engine.WithSubqueryStep(c.Expr, interval), shift)
	if err != nil {
		return err
	}
	expr, err := engine.Parse(text)
	if err != nil {
		return err
	}
	at := r.start + millis(c.EvalTime)
	_, readsUntil := engine.Span(expr, engine.Grid{Start: at, End: at}, 0)
	r.queries = append(r.queries, &openQueryCase{queryCase: c, expr: text, at: at, askAt: max(at, min(readsUntil, r.lastInput()))})
	return nil
}

// openRecordings has each recorded name read at the time of the last case, since nothing else would find a rule that fails.
func (r *run) openRecordings(files map[string]rule.File) {
	var last model.Duration
	for _, c := range r.alerts {
		last = max(last, c.EvalTime)
	}
	for _, c := range r.queries {
		last = max(last, c.EvalTime)
	}
	seen, at := map[string]bool{}, r.start+millis(last)
	for _, each := range rule.NewSet(files).Rules {
		if each.Records && !seen[each.Name] {
			seen[each.Name] = true
			c := &queryCase{Expr: "the recording rule " + each.Name, EvalTime: last}
			r.queries = append(r.queries, &openQueryCase{c, fmt.Sprintf("{%s=%q}", model.MetricNameLabel, each.Name), at, at, true})
		}
	}
}

// ask judges a case once its hosts are complete up to its time, or are known to be missing.
func (r *run) ask(ctx context.Context, c *openQueryCase) (isJudged bool) {
	if r.now.Load() < c.askAt {
		return false
	}
	answer, err := r.engine.Query(ctx, query.Request{Expr: c.expr, Grid: engine.Grid{Start: c.at, End: c.at}, Options: r.options, Quiet: true})
	refused, _ := errors.AsType[*refusal.Error](err)
	isEarly := err == nil && answer.Certificate.Watermark < certificate.Seconds(c.at)
	if isEarly || (refused != nil && refused.Reason == refusal.Stale) {
		return false
	} else if c.onlyMustWork && (err == nil || refused != nil) {
		return true
	}
	r.fail(fmt.Sprintf("%s at %s", strings.TrimSpace(c.Expr), c.EvalTime), c.judge(answer, err))
	return true
}
