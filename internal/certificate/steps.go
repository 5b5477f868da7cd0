package certificate

import (
	"cmp"
	"slices"

	"vouch/internal/wire/refusal"
)

// The other checks say that summaries could give the answer. This one says that they did: a point that is silently left out reads as "no data".

// A Run is the steps from one time through another. It has none if First is after Last.
type Run struct{ First, Last int64 }

// NoSteps is the run that adds nothing to another.
var NoSteps = Run{First: 1 << 62, Last: -1 << 62}

// With returns the shortest run that has both.
func (r Run) With(o Run) Run { return Run{min(r.First, o.First), max(r.Last, o.Last)} }

func (r Run) has(o Run) bool { return o.First > o.Last || (r.First <= o.First && o.Last <= r.Last) }

// Delivery is the evidence on what a summary answer has. Each part is noted by the code that does the thing.
type Delivery struct {
	Pending bool // it has not been put together, or that has failed

	Requested Run   // as the client gave it,
	Every     int64 // with 0 for an instant

	Noted    bool // the next three are set
	Valued   Run  // the steps whose values it has been given
	Unmerged int  // the steps that some part lacked when the query was evaluated
	LeftOut  Run  // has every step at which results have then been taken out

	Listed Run   // has every step at which the certificate lists something as withheld
	Wholly []Run // at which it lists all results
}

// checkSteps works out for itself which steps are due: those that were asked for, up to the watermark.
func checkSteps(e *Evidence) *refusal.Error {
	d := &e.Delivery
	if !d.Noted || d.Unmerged != 0 {
		return unproven("every step was evaluated")
	} else if !d.Listed.has(d.LeftOut) {
		return unproven("all that it has left out is listed as withheld")
	}
	last := min(d.Requested.Last, e.Watermark)
	next, every := d.Requested.First, d.Every
	if every == 0 {
		next, every = last, 1
	}
	runs := []Run{d.Valued}
	if len(d.Wholly) > 0 {
		runs = append(runs, d.Wholly...)
		slices.SortFunc(runs, func(a, b Run) int { return cmp.Compare(a.First, b.First) })
	}
	for _, run := range runs {
		if run.First <= next && next <= run.Last {
			next += ((run.Last-next)/every + 1) * every
		}
	}
	if next <= last {
		return unproven("the step at " + clock(next) + " has its values, or is listed as withheld")
	}
	return nil
}
