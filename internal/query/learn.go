package query

import (
	"fmt"
	"strings"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query/forms"
	"vouch/internal/wire/refusal"
)

const (
	// recent is the age of a query's end up to which it is taken to follow the present.
	recent = 10 * time.Minute
	// finest is the finest grid that is learned from a start that is off the query's own step.
	finest = 5 * time.Second
)

// learn tells the planner what a client like this one will ask next. It returns the check that
// failed, which may be nil, without the advice to keep asking if that would not help.
func (a *attempt) learn(failure *refusal.Error) *refusal.Error {
	if a.req.Quiet || a.query.Split == nil || !a.usualLookback() || a.readsMoved {
		return failure
	}
	q, why := a.recurrence()
	if a.req.Cut != "" && !a.nested {
		why = "it names a cut"
	}
	if why == "" {
		variants := []*forms.Variant{a.variant}
		if failure != nil || a.held != nil {
			variants = a.wanted()
		}
		for _, w := range variants {
			q.Expr, q.Variant = w.Query.Expr, w.Query.Variant
			why = a.propose(keyOf(w, q), q, failure != nil)
		}
	}
	if failure != nil && why != "" {
		advice := strings.NewReplacer(certificate.KeepAsking, "; it will not be learned, because "+why)
		failure.Message = advice.Replace(failure.Message)
		for i, c := range a.answer.Certificate.Checks {
			a.answer.Certificate.Checks[i].Detail = advice.Replace(c.Detail)
		}
	}
	return failure
}

// wanted returns the variants that suit a request for which the plan has none that does.
func (a *attempt) wanted() []*forms.Variant {
	fit := forms.All
	if a.listsFallShort {
		fit = a.query.Lists.ShortFit(a.shards, a.query.Scopes(len(a.shards)))
	}
	return a.query.Wanted(a.req.accepted(), a.inaccurate, fit)
}

// keyOf names the views that a variant needs on a query's grid.
func keyOf(w *forms.Variant, q plan.Query) string { return w.Key + q.Step.String() }

func (a *question) whyDropped(key string) string {
	if a.cfg.WhyDropped == nil {
		return ""
	}
	return a.cfg.WhyDropped(key)
}

// needsPlan reports whether a query that summaries have not answered would be no better off with held views when it comes again.
func (a *attempt) needsPlan() bool {
	return !a.mayBeHeld() || a.nested || a.req.Source == certificate.Summary
}

// propose says why a query will not be learned, or is "".
func (a *attempt) propose(key string, q plan.Query, failed bool) (why string) {
	if len(q.Expr) > plan.MaxLearned {
		return fmt.Sprintf("it is longer than %d KiB", plan.MaxLearned>>10)
	}
	if failed {
		why = a.whyDropped(key)
	}
	if why != "" {
		return "it was dropped from the plan: " + why
	}
	a.cfg.Saw(key, q, failed && a.needsPlan())
	return ""
}

// recurrence returns the step and range that would serve this request again, or why none will.
func (a *attempt) recurrence() (q plan.Query, why string) {
	g := a.req.Grid
	past := a.now-g.End > max(recent.Milliseconds(), 2*g.Step)
	q.Step = plan.BaseStep
	switch {
	case g.Step != 0:
		q.Step, q.Range = millis(gcd(g.Step, g.Start)), millis(max(a.now-g.Start-g.Step, g.End-g.Start, 1))
		if millis(g.Step) < plan.MinStep {
			return q, "its step is under a second"
		} else if q.Step < finest && q.Step != millis(g.Step) { // Its next start will be just as arbitrary.
			return q, "its start is not a multiple of its step"
		}
	case past:
		q.Step, q.Range = millis(gcd(q.Step.Milliseconds(), g.End)), millis(a.now-g.End)
		if q.Step < finest {
			return q, "its time is in the past, and not a multiple of 5 s"
		}
	case a.held != nil:
		q.Step = a.held.query.Step
	case a.offGrid() && g.End%finest.Milliseconds() == 0:
		q.Step = finest
	}
	return q, ""
}
