package certificate

import (
	"fmt"
	"math"
	"slices"
	"time"

	"vouch/internal/wire/refusal"
)

// The eight checks. Each returns nil, or the refusal of a client that takes only summaries. One
// that does not apply is left out of the certificate: either the answer uses no summaries, or an
// earlier check has failed, so that there was nothing to look at.
var checks = [Checks]struct {
	name    string
	applies func(*Evidence) bool
	run     func(*Evidence) *refusal.Error
}{
	{"plan", (*Evidence).usesSummaries, checkPlan},
	{"labels", func(e *Evidence) bool { return e.everyPart(func(p Part) bool { return p.Defined }) }, checkLabels},
	{"range", func(e *Evidence) bool { return e.everyPart(func(p Part) bool { return p.HasValues }) }, checkRange},
	{"complete", (*Evidence).readsSeries, checkComplete},
	{"fresh", (*Evidence).readsSeries, (*Evidence).Stale},
	{"sequence", func(e *Evidence) bool { return e.everyPart(func(p Part) bool { return p.OnGrid }) }, checkSequence},
	{"accuracy", func(*Evidence) bool { return true }, checkAccuracy},
	{lastCheck, func(e *Evidence) bool { return e.usesSummaries() && !e.Delivery.Pending }, checkSteps},
}

// Checks is the most that a certificate has.
const Checks = 8

// lastCheck looks at the answer itself, of which there is none if another has failed.
const lastCheck = "steps"

func (e *Evidence) readsSeries() bool   { return !e.Constant }
func (e *Evidence) usesSummaries() bool { return e.readsSeries() && e.Source != Exact }

func (e *Evidence) everyPart(holds func(Part) bool) bool {
	return e.usesSummaries() && len(e.Parts) > 0 && !slices.ContainsFunc(e.Parts, func(p Part) bool { return !holds(p) })
}

// Verify runs the checks, appends their outcomes to dst, and returns the first failure.
func (e *Evidence) Verify(dst []Check) ([]Check, *refusal.Error) {
	var first *refusal.Error
	for _, c := range checks {
		if !c.applies(e) || (c.name == lastCheck && first != nil) {
			continue
		}
		outcome, failure := Check{Name: c.name, OK: true}, c.run(e)
		if failure != nil {
			outcome.OK = false
			outcome.Detail = failure.Message
		} else if c.name == "complete" && e.Missing > 0 {
			outcome.Detail = "but for the producers that are named"
		}
		if first == nil {
			first = failure
		}
		dst = append(dst, outcome)
	}
	return dst, first
}

// unproven is the failure of a check whose evidence was never gathered, which is a bug in the caller.
func unproven(what string) *refusal.Error {
	return refusal.New(refusal.Unavailable, "this server has no evidence that %s; ask another, and report this as a bug", what)
}

// KeepAsking ends the advice for a query that is not planned. Who knows that it will not be learned replaces it.
const KeepAsking = ", or keep asking until it is learned"

const declare = "declare it with PUT /api/v1/plan/sets/<name>" + KeepAsking

func checkPlan(e *Evidence) *refusal.Error {
	if e.Unplannable != nil {
		return refusal.New(refusal.Unplanned, "summaries cannot answer this query: %v; use source=auto", e.Unplannable).ForGood()
	}
	if len(e.Parts) == 0 {
		return unproven("the query is in the plan")
	}
	for _, p := range e.Parts {
		switch {
		case !p.Defined:
			return refusal.New(refusal.Unplanned, "the query is not in the plan; %s", declare)
		case p.OverBudget != "":
			return refusal.New(refusal.Unplanned, "the query is over the plan's budget: %s; aggregate further, or use source=auto", p.OverBudget).ForGood()
		case p.Dropped:
			return refusal.New(refusal.Unplanned, "the plan is changing for this query; retry shortly").ForLag()
		}
	}
	return nil
}

func checkLabels(e *Evidence) *refusal.Error {
	if e.Unlisted {
		return refusal.New(refusal.Unplanned, "the query's long list of label values leaves some out; refresh the list"+KeepAsking)
	}
	for _, p := range e.Parts {
		switch {
		case !p.HasValues:
			return refusal.New(refusal.Unplanned, "the query is planned, but for other label values or thresholds; %s", declare)
		case p.Unnamed:
			return refusal.New(refusal.Unplanned, "the summaries do not give each result its own labels; use source=auto")
		}
	}
	return nil
}

// checkRange accounts for every step: it is in the results cache, or every shard has it for every part, or it is hidden.
func checkRange(e *Evidence) *refusal.Error {
	if slices.ContainsFunc(e.Parts, func(p Part) bool { return !p.OnGrid }) {
		return refusal.New(refusal.Unplanned, "the query is planned, but not at these times; ask at multiples of its step, or %s", declare)
	}
	if e.Cached.Steps+e.ReadSteps+e.HiddenSteps != e.Steps {
		return unproven("its summaries have every step")
	}
	for _, p := range e.Parts {
		switch {
		case e.ReadSteps == 0:
		case !p.Read || !p.Shards.all():
			return unproven("every shard has these steps")
		case p.First > p.Last || p.Lacking > p.Last:
		case p.Shed:
			return refusal.New(refusal.Unplanned, "the servers have no time to keep this query's summaries up to date, as others are worth more; use source=auto, or add servers")
		default:
			return refusal.New(refusal.Unplanned, "the summaries lack the step at %s; wait for the backfill, or declare a longer range", clock(p.Lacking)).ForLag()
		}
	}
	return nil
}

func checkComplete(e *Evidence) *refusal.Error {
	switch {
	case !e.Rosters.some():
		return unproven("it knows every producer")
	case e.Blank:
		return refusal.New(refusal.Incomplete, "%s; see who in the certificate, or lower min_coverage", e.WhyBlank())
	case slices.ContainsFunc(e.Parts, func(p Part) bool { return p.Failed }):
		return refusal.New(refusal.Incomplete, "the query fails on some producer's samples; use source=auto to see how").ForGood()
	}
	return nil
}

// WhyBlank begins the refusal of an answer of which nothing is left.
func (e *Evidence) WhyBlank() string {
	if e.Emptied {
		return "the answer would be empty, but too many of its producers are absent to be sure of that"
	}
	return "every group is withheld, because too many of its producers are absent"
}

// Stale is the check that is made before any sample is read: the raw store lacks what summaries lack.
func (e *Evidence) Stale() *refusal.Error {
	if !e.Rosters.some() {
		return unproven("the data is fresh")
	}
	if lag := e.Asked - e.Watermark; lag > e.MaxStaleness.Milliseconds() {
		return refusal.New(refusal.Stale, "the data is complete only up to %s, which is %.1fs behind, and the limit is %s; retry, or raise max_staleness",
			clock(e.Watermark), float64(lag)/1000, e.MaxStaleness)
	}
	return nil
}

// checkSequence holds the summaries to exactly the batches up to the cut. A shard applies each
// producer's batches in unbroken sequence, so it remains to show that no step was computed before
// one that changes it, or after one that came later than the cut.
func checkSequence(e *Evidence) *refusal.Error {
	if c := e.Cached; c.Steps > 0 && (!c.Revisions.some() || c.FirstRevised <= c.Last) {
		return unproven("its cached points are unrevised")
	}
	for _, p := range e.Parts {
		switch {
		case e.ReadSteps == 0:
		case !p.Read || !p.Shards.all():
			return unproven("its summaries are those of the cut")
		case p.First > p.Last || p.Stale > p.Last:
		case e.Pinned:
			return refusal.New(refusal.CutExpired, "the summaries have been revised since this cut; use source=auto").ForGood()
		default:
			return refusal.New(refusal.Unavailable, "the summaries are being repaired after late samples; retry, or use source=auto")
		}
	}
	return nil
}

func checkAccuracy(e *Evidence) *refusal.Error {
	b := e.Bound
	most := e.Accepted
	why := e.Inexact
	switch {
	case b.Kind == "":
		return unproven("the answer is accurate")
	case why != "" || b.Kind == None:
	case math.IsInf(b.Bound, 0) || math.IsNaN(b.Bound):
		why = "a sketch's interval includes zero or a threshold"
	case b.Kind != most.Kind:
		why = fmt.Sprintf("the sketch bounds the %s error, not the %s error", b.Kind, most.Kind)
	case b.Bound > most.Bound:
		why = fmt.Sprintf("the sketch's error may be %.3g, and max_error is %g", b.Bound, most.Bound)
	case b.Confidence < most.Confidence:
		why = fmt.Sprintf("the sketch's bound holds with confidence %g, and min_confidence is %g", b.Confidence, most.Confidence)
	}
	if why == "" {
		return nil
	}
	return refusal.New(refusal.Accuracy, "%s; use source=auto for the exact answer", why).ForGood()
}

func clock(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }

// Seconds converts a time for a certificate.
func Seconds(ms int64) float64 { return float64(ms) / 1000 }
