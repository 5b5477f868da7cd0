package certificate

import (
	"fmt"
	"math"
	"time"

	"vouch/internal/wire/refusal"
)

// Evidence is what a query node has found out about one answer. Its times are Unix milliseconds.
type Evidence struct {
	Unplannable error  // why no plan could hold the query
	Parts       []Part // one for each piece of the query that producers evaluate
	Unlisted    bool   // the parts are for every value of a label, and the query lists only some

	Asked        int64 // the requested time, or the cut's if that is earlier
	Watermark    int64
	MaxStaleness time.Duration
	Pinned       bool // the client chose the cut
	Blank        bool // every group is withheld at every step

	Bound    Bound  // what the answer has
	Accepted Bound  // the most that the client takes
	Inexact  string // why merged summaries cannot stand for the engine's own result
}

// Part is the evidence on one view, over all shards.
type Part struct {
	Defined    bool // the plan has its definition
	Dropped    bool // some shard does not keep it
	OverBudget string

	HasValues bool // the plan has it for these values of the definition's labels
	Unnamed   bool // a group's labels are unknown, or two series have the same

	OnGrid      bool  // the plan has it on a grid that includes the steps
	First, Last int64 // the steps that the query needs
	From        int64 // the first that every shard covers

	Failed bool  // some producer's partial could not be computed
	Stable int64 // the first step that has changed since the cut
}

// The seven checks. Each returns nil, or the refusal of a client that takes only summaries.
var checks = [...]struct {
	name string
	run  func(*Evidence) *refusal.Error
}{
	{"plan", checkPlan},
	{"labels", checkLabels},
	{"range", checkRange},
	{"complete", checkComplete},
	{"fresh", (*Evidence).Stale},
	{"sequence", checkSequence},
	{"accuracy", checkAccuracy},
}

// Verify runs every check, appends the outcomes to dst, and returns the first failure.
func (e *Evidence) Verify(dst []Check) ([]Check, *refusal.Error) {
	var first *refusal.Error
	for _, c := range checks {
		outcome := Check{Name: c.name, OK: true}
		if failure := c.run(e); failure != nil {
			outcome.OK, outcome.Detail = false, failure.Message
			if first == nil {
				first = failure
			}
		}
		dst = append(dst, outcome)
	}
	return dst, first
}

const declare = "declare it with PUT /api/v1/plan/sets/<name>, or keep asking until it is learned"

func checkPlan(e *Evidence) *refusal.Error {
	if e.Unplannable != nil {
		return refusal.New(refusal.Unplanned, "summaries cannot answer this query: %v; use source=auto", e.Unplannable).ForGood()
	}
	for _, p := range e.Parts {
		switch {
		case !p.Defined:
			return refusal.New(refusal.Unplanned, "the query is not in the plan; %s", declare)
		case p.OverBudget != "":
			return refusal.New(refusal.Unplanned, "the query is over the plan's budget: %s", p.OverBudget).ForGood()
		case p.Dropped:
			return refusal.New(refusal.Unplanned, "the plan is changing for this query; retry shortly")
		}
	}
	return nil
}

func checkLabels(e *Evidence) *refusal.Error {
	if e.Unlisted {
		return refusal.New(refusal.Unplanned, "the query's long list of label values leaves some out; refresh the list, or keep asking until it is learned")
	}
	for _, p := range e.Parts {
		switch {
		case p.Defined && !p.HasValues:
			return refusal.New(refusal.Unplanned, "the query is planned, but for other label values or thresholds; %s", declare)
		case p.Unnamed:
			return refusal.New(refusal.Unplanned, "the summaries do not give each result its own labels; use source=auto")
		}
	}
	return nil
}

func checkRange(e *Evidence) *refusal.Error {
	for _, p := range e.Parts {
		switch {
		case p.HasValues && !p.OnGrid:
			return refusal.New(refusal.Unplanned, "the query is planned, but not at these times; ask at multiples of its step, or %s", declare)
		case p.OnGrid && p.First <= p.Last && p.First < p.From:
			return refusal.New(refusal.Unplanned, "the summaries do not reach back to %s yet; wait for the backfill, or declare a longer range", clock(p.First))
		}
	}
	return nil
}

func checkComplete(e *Evidence) *refusal.Error {
	if e.Blank {
		return refusal.New(refusal.Incomplete, "every group is withheld, because too many of its producers are absent; see who in the certificate, or lower min_coverage")
	}
	for _, p := range e.Parts {
		if p.Failed {
			return refusal.New(refusal.Incomplete, "the query fails on some producer's samples; use source=auto to see how").ForGood()
		}
	}
	return nil
}

// Stale is the one check that holds exact answers back too: the raw store lacks the same samples.
func (e *Evidence) Stale() *refusal.Error {
	if lag := e.Asked - e.Watermark; lag > e.MaxStaleness.Milliseconds() {
		return refusal.New(refusal.Stale, "the data is complete only up to %s, which is %.1fs behind, and the limit is %s; retry, or raise max_staleness",
			clock(e.Watermark), float64(lag)/1000, e.MaxStaleness)
	}
	return nil
}

// checkSequence holds the summaries to exactly the batches up to the cut. A shard applies each
// producer's batches in unbroken sequence, so it remains to show that none from later got in.
func checkSequence(e *Evidence) *refusal.Error {
	for _, p := range e.Parts {
		switch {
		case !p.OnGrid || p.First > p.Last || p.Stable > p.Last:
		case e.Pinned:
			return refusal.New(refusal.CutExpired, "the summaries have been revised since this cut; use source=auto").ForGood()
		default:
			return refusal.New(refusal.Unavailable, "the summaries kept changing while they were read; retry")
		}
	}
	return nil
}

func checkAccuracy(e *Evidence) *refusal.Error {
	b, most := e.Bound, e.Accepted
	why := e.Inexact
	switch {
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
