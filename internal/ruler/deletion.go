package ruler

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/ruler/alert"
	"vouch/internal/wire/batch"
)

// NoteDeletion runs a deletion of samples, and returns once the ledger has it for each archive that it may bear on.
// The watch alone would miss one that all servers' restart follows at once, since the shards keep no record of it.
//
// A block cannot tell the effects of a deletion from those of samples that it sees in the same look. So the archives first
// follow the samples that have come, and look at the deletion before its client can send more.
func (r *Ruler) NoteDeletion(ctx context.Context, selectors [][]*labels.Matcher, span batch.Span, erase func() error) error {
	return r.noteDeletion(ctx, selectors, span, erase, r.submit)
}

func (r *Ruler) noteDeletion(ctx context.Context, selectors [][]*labels.Matcher, span batch.Span, erase func() error,
	submit func(context.Context, alert.Record) error) error {
	var all []*pinning
	for _, each := range r.KnownRecordings().Book().Terms {
		if each.Query != nil && each.IsPinned() {
			p := &pinning{Ruler: r, rule: each, submit: submit}
			watched, _ := r.watched.Load(each.Term)
			p.positions, _ = watched.([]uint64)
			all = append(all, p)
		}
	}
	if err := catchUp(ctx, all); err != nil {
		return err
	}
	markers := sync.OnceValue(func() []marker { return r.markersIn(ctx, selectors, span) })
	for _, p := range all {
		if err := p.reportMarkers(ctx, markers()); err != nil {
			return err
		}
	}
	return cmp.Or(erase(), catchUp(ctx, all)) // One that has failed may have taken effect in part.
}

// catchUp reports what has come or gone, and follows it for up to a quarter of the request's time. No archive
// may keep samples from being deleted, so what fails or is not done by then is left to the usual rounds.
func catchUp(ctx context.Context, all []*pinning) error {
	for _, p := range all {
		if err := p.reportRevisions(ctx); err != nil {
			return err
		}
	}
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/4)
		defer cancel()
	}
	all = slices.Clone(all)
	for ctx.Err() == nil {
		i := slices.IndexFunc(all, func(p *pinning) bool { return p.isBehind() && !p.rule.ReadsRevised(p.KnownRecordings().Terms) })
		if i < 0 {
			break
		}
		if all[i].follow(ctx) != nil {
			all = slices.Delete(all, i, i+1)
		}
	}
	return nil
}
