package main

import (
	"context"
	"errors"
	"math"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	partial      = "silently partial"
	missingAcked = "missing acknowledged samples"
	mismatch     = "other mismatch"
)

// everything is the cut of the final truth.
func everything(*Host) int { return math.MaxInt }

// askAgain gets data from the target after the run, past any cache.
func (r *run) askAgain(ctx context.Context, q Query) (Result, error) {
	q.Params = merged(q.Params, map[string]string{"nocache": "1"})
	a := r.target.ask(ctx, q, 4*r.w.Timeout)
	if a.Failure != "" {
		return Result{}, errors.New(a.Failure)
	}
	return decode(a.Data)
}

// checkPeer classifies an answer that came without a certificate.
func (r *run) checkPeer(ctx context.Context, a *Answer) (v Verdict, err error) {
	f := r.fleet
	got, err := decode(a.Data)
	if err != nil {
		return v, err
	}
	s, err := f.scope(a.Query)
	if err != nil {
		return v, err
	}
	// The oldest samples not acknowledged when the query was sent, and the oldest in flight during it.
	unacked, inFlight := Millis(math.MaxInt64), Millis(math.MaxInt64)
	for _, h := range s.hosts {
		if n := h.ackedBy(a.Sent); n < f.scrapedBy(h, s.to) {
			unacked = min(unacked, f.timeOf(h, n))
			if n < h.sentBy(a.Done) {
				inFlight = min(inFlight, f.timeOf(h, n))
			}
		}
	}
	differs := func(got Result, c cut) (diffs []difference) {
		if err == nil {
			diffs, err = f.compareAt(got, a.Query, s, c, leeway{})
		}
		return diffs
	}

	if r.o.Oracle == "self" {
		later, err := r.askAgain(ctx, a.Query)
		// Its sums may depend on the order of their terms, so more than rounding is allowed.
		v.diffs = differences(got, leeway{relative: 1e-9}.allow(later), 0, math.MaxInt64)
		switch {
		case len(v.diffs) == 0:
			v.Name = right
		case unacked <= v.diffs[0].t:
			v.Name = partial
		default:
			v.Name = missingAcked
		}
		return v, err
	}
	if v.diffs = differs(got, everything); len(v.diffs) == 0 {
		return Verdict{Name: right}, err
	}
	if unacked <= s.to {
		diffs := differs(got, func(h *Host) int { return h.ackedBy(a.Sent) })
		if len(diffs) == 0 || inFlight <= s.to && len(differs(got, func(h *Host) int { return h.sentBy(a.Done) })) == 0 {
			return Verdict{Name: partial, diffs: v.diffs}, err
		}
		if inFlight <= diffs[0].t {
			return Verdict{Name: "undecided (samples in flight)", diffs: v.diffs}, err
		}
	}
	v.Name = mismatch
	if later, failed := r.askAgain(ctx, a.Query); failed == nil && len(differs(later, everything)) == 0 {
		v.Name = missingAcked
	}
	return v, err
}

// checkRecorded judges the recorded point that an answer's newest point repeats, against the truth
// at the time its rule ran. An empty result does not show that time, so cannot be judged.
func (r *run) checkRecorded(ctx context.Context, a *Answer) (v Verdict, err error) {
	raw, err := r.askAgain(ctx, Query{Expr: recordedName(a.Expr) + "[15s]", End: a.End})
	if err != nil || len(raw.values) == 0 {
		return Verdict{Name: "nothing recorded"}, err
	}
	q := Query{Expr: a.Expr}
	for p := range raw.values {
		q.Start, q.End = max(q.End, p.t), max(q.End, p.t)
	}
	truth, err := evaluate(q, r.fleet.storage(everything))
	if err != nil {
		return v, err
	}
	got, name := newResult(), ""
	for _, l := range truth.labels {
		name = l.Get("__name__")
	}
	for p, value := range raw.values {
		if p.t == q.End {
			got.values[point{got.addSeries(labels.NewBuilder(raw.labels[p.series]).Set("__name__", name).Labels()), p.t}] = value
		}
	}
	if v.diffs, err = compare(got, q, r.fleet.storage(everything), leeway{}); len(v.diffs) == 0 {
		return Verdict{Name: right}, err
	}
	s, err := r.fleet.scope(q)
	v.Name = mismatch
	for _, h := range s.hosts {
		if h.ackedBy(q.End.Time()) < r.fleet.scrapedBy(h, s.to) {
			v.Name = partial
		}
	}
	return v, err
}
