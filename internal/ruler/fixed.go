package ruler

import (
	"context"
	"maps"
	"slices"

	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/ruler/alert"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

// Some archived steps are fixed: they cannot be evaluated again. An importer asks for those first, and sends nothing
// if it has samples for them, or else has them named as a gap. Only it knows its own series and times.

// FixedSteps returns those that samples in a span of time could bear on.
func (r *Ruler) FixedSteps(ctx context.Context, samples batch.Span) (all []apiv1.FixedSteps, _ error) {
	if _, err := r.Current(ctx); err != nil {
		return nil, err
	}
	return r.fixedSteps(ctx, samples)
}

func (r *Ruler) fixedSteps(ctx context.Context, samples batch.Span) (all []apiv1.FixedSteps, _ error) {
	book := r.KnownRecordings().Book()
	for _, serial := range slices.Sorted(maps.Keys(book.Terms)) {
		p := &pinning{Ruler: r, rule: book.Terms[serial]}
		if p.rule.Query == nil {
			continue
		}
		inputs, hash, err := p.inputs(ctx)
		if err != nil {
			return nil, err
		}
		back, ahead := p.reach()
		common := apiv1.FixedSteps{Rule: p.rule.Name, Back: max(back, p.rule.Query.Reach.Back), Ahead: ahead}
		for _, matchers := range inputs {
			common.Selectors = append(common.Selectors, rulebook.Selector(matchers))
		}
		readers := pinned.Steps{From: samples.From + 1 - common.Ahead, To: min(samples.To, tile.Forever) + common.Back}
		fixed, err := p.fixed(ctx, readers, hash)
		if err != nil {
			return nil, err
		}
		for _, f := range fixed {
			one := common
			one.ArchivedSteps = apiv1.ArchivedSteps{Archive: uint64(serial), From: f.From, To: f.To}
			one.Why, one.By = f.why, f.by
			for _, g := range f.groups {
				one.Groups = append(one.Groups, uint64(g))
			}
			all = append(all, one)
		}
	}
	return all, nil
}

// fixedPart is some steps of a term that are fixed, for some groups or else for all.
type fixedPart struct {
	pinned.Steps
	why    string
	by     []string
	groups []pinned.Group
}

// fixed returns the fixed ones among some of the term's steps. inputs is the hash of its selectors.
func (p *pinning) fixed(ctx context.Context, among pinned.Steps, inputs uint64) (all []fixedPart, _ error) {
	add := func(f fixedPart) {
		f.Steps = f.Within(among)
		if f.Empty() {
			return
		}
		for i, earlier := range slices.Backward(all) {
			isAlike := earlier.why == f.why && slices.Equal(earlier.by, f.by) && slices.Equal(earlier.groups, f.groups)
			if isAlike && earlier.To+p.rule.Interval == f.From {
				all[i].To = f.To
				return
			}
		}
		all = append(all, f)
	}
	const tooOld, deleted = "an older version has archived them", "some of their samples have been deleted"
	term := p.term()
	if through := p.KnownRecordings().Terms.Archived()[p.rule.Name]; through != 0 && !p.rule.Sent { // Its text is gone, and was most likely this.
		add(fixedPart{Steps: pinned.Steps{From: 1, To: through}, why: tooOld})
	}
	if len(term.Blocks) == 0 {
		return all, nil
	}
	archived := pinned.Steps{From: term.Blocks[0].From, To: term.Through()}
	first, _, err := p.final()
	switch {
	case p.rule.ReadsItself():
		add(fixedPart{Steps: archived, why: "the rule reads itself"})
		return all, nil
	case err != nil || !p.rule.IsPinned():
		add(fixedPart{Steps: archived, why: "the rule is no longer being archived"})
		return all, nil
	}
	expired := pinned.Steps{From: archived.From, To: first - 1}.Within(archived)
	add(fixedPart{Steps: expired, why: "some of their samples are beyond the retention"})
	if p.rule.Sent {
		return all, nil
	}
	add(fixedPart{Steps: term.Erased.Within(archived), why: "a deletion of samples has yet to be checked against them"})
	for _, file := range term.Blocks {
		if file.To < first || !among.Touch(file) {
			continue
		}
		blocks, err := pinned.Loader(p.ArchiveFile).Blocks(ctx, file.File)
		if err != nil {
			return nil, err
		}
		for _, b := range blocks {
			if b.Origin.Rule != inputs {
				add(fixedPart{Steps: b.Steps(), why: tooOld})
			}
			for _, loss := range b.Origin.Losses {
				add(fixedPart{loss.Steps, deleted, b.Origin.By, slices.Sorted(maps.Keys(loss.Left))})
			}
		}
	}
	return all, nil
}

// NameGaps has some archived steps named for good, as lacking samples that are about to be imported.
func (r *Ruler) NameGaps(ctx context.Context, gaps []apiv1.ArchivedSteps) error {
	if _, err := r.Current(ctx); err != nil {
		return err
	}
	return r.nameGaps(ctx, gaps, r.submit)
}

func (r *Ruler) nameGaps(ctx context.Context, gaps []apiv1.ArchivedSteps, submit func(context.Context, alert.Record) error) error {
	byTerm := map[pinned.Serial][]pinned.Steps{}
	for _, gap := range gaps {
		byTerm[pinned.Serial(gap.Archive)] = append(byTerm[pinned.Serial(gap.Archive)], pinned.Steps{From: gap.From, To: gap.To})
	}
	for serial, steps := range byTerm {
		if each := r.KnownRecordings().Book().Terms[serial]; each != nil { // Or else it has just expired.
			if err := (&pinning{Ruler: r, rule: each, submit: submit}).nameMissed(ctx, steps); err != nil {
				return err
			}
		}
	}
	return nil
}

// nameMissed puts into the ledger that some of the term's steps lack samples, and so do the archived steps that have read them.
func (p *pinning) nameMissed(ctx context.Context, steps []pinned.Steps) error {
	state := p.KnownRecordings()
	for serial, reader := range state.Book().Terms {
		isOwn, term := serial == p.rule.Term, state.Terms[serial]
		if len(steps) == 0 || term == nil || !isOwn && !reader.Reads(p.rule) {
			continue
		}
		var missed []pinned.Steps
		for _, s := range steps {
			if p.rule.ReadsItself() || reader.ReadsItself() { // All later steps rest on them.
				s.To = tile.Forever
			}
			if !isOwn {
				reach := reader.Query.Reach
				s = pinned.Steps{From: s.From - reach.Ahead, To: min(s.To+reach.Back, tile.Forever)}
			}
			if !term.HasMissed(s) {
				missed = append(missed, s)
			}
		}
		if missed != nil {
			if err := p.submit(ctx, alert.Record{Repin: &pinned.Revision{Term: serial, Missed: missed}}); err != nil {
				return err
			}
		}
	}
	return nil
}
