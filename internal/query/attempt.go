package query

import (
	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/forms"
	"vouch/internal/query/results"
	"vouch/internal/query/unconfirmed"
	"vouch/internal/sched/turns"
)

// A question is a request as the engine has understood it. Its methods look at no shard.
type question struct {
	*Engine
	req   Request
	now   int64
	query *Prepared
	plan  *plan.Plan

	lacksCut bool // this server does not keep the request's, though it is young enough
}

// An attempt is one request on its way to an answer. It chooses the path, and fills in the answer.
type attempt struct {
	question
	account
	cutState

	answer    *Answer
	doubt     *unconfirmed.Doubt // nil unless the answer may be unconfirmed
	unseenOwn []string           // the selectors on the cluster's own names that leave out what was sent
	// shortBelow is the MinCoverage of a request with an assumption. Its req is then that of a client that wants nothing withheld.
	shortBelow float64

	variant        *forms.Variant   // the one being tried; nil if the query has none
	inaccurate     []*forms.Variant // those that failed the accuracy check
	listsFallShort bool

	missingGroup *certificate.Group // or nil
	quoted       string             // the values that are all withheld

	ruleState
	wait       waitState
	held       *heldPlan     // nil unless its views are those of no plan
	locked     *resultsCache // whose lock it has for the variant, or nil
	turn       *turns.Task   // nil until it finishes a held graph
	fresh      engine.Grid   // the end of it that no results cache has
	every      int64         // between the steps that it can have
	withheld   results.Withholding
	unrecalled bool                // coverage asked for more forgotten series than are looked up
	byValue    results.Withholding // the part that judgeValues has found
	picks      picks
	overlay    Overlay // nil unless the request's assumption changes some raw sample
	exchanged  bool    // the assumption has changed what summaries gave
}

func (e *Engine) newAttempt(req Request) *attempt {
	a := &attempt{question: question{Engine: e, req: req, now: e.cfg.Now().UnixMilli(), plan: e.cfg.Plan()}, answer: new(Answer)}
	a.account.question = &a.question
	a.cutState.question = &a.question
	if req.Assumption != nil {
		a.shortBelow = req.MinCoverage
		a.req.MinCoverage = 0
		req.Assumption.Begin(Snapshot{a})
	}
	a.answer.Certificate = certificate.Certificate{Plan: a.plan.Version, MaxStaleness: req.MaxStaleness.Seconds(), Error: certificate.NoError}
	return a
}
