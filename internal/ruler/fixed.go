package ruler

import (
	"context"
	"maps"
	"slices"

	"vouch/internal/query/recording/pinned"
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
			all = append(all, p.fixedOnceClosed(samples)...)
			continue
		}
		read, hash, err := p.read(ctx)
		if err != nil {
			return nil, err
		}
		fixed, err := p.fixed(ctx, readersOf(samples, read), hash)
		if err != nil {
			return nil, err
		}
		for _, f := range fixed {
			all = append(all, p.describe(read, f))
		}
	}
	return all, nil
}

// readersOf returns the steps that read the samples of a span.
func readersOf(samples batch.Span, read *pinned.Read) pinned.Steps {
	return pinned.Steps{From: samples.From + 1 - read.Ahead, To: min(samples.To, tile.Forever) + read.Back}
}

func (p *pinning) describe(read *pinned.Read, f fixedPart) apiv1.FixedSteps {
	steps := apiv1.FixedSteps{Rule: p.rule.Name, Selectors: read.Selectors, Back: read.Back, Ahead: read.Ahead, Why: f.why, By: f.by}
	steps.ArchivedSteps = apiv1.ArchivedSteps{Archive: uint64(p.rule.Term), From: f.From, To: f.To}
	for _, g := range f.groups {
		steps.Groups = append(steps.Groups, uint64(g))
	}
	return steps
}

// fixedPart is some steps of a term that are fixed, for some groups or else for all.
type fixedPart struct {
	pinned.Steps
	why     string
	by      []string
	groups  []pinned.Group
	counted bool // until their window begins to expire, counts show whether samples have come for them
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
		add(fixedPart{Steps: archived, why: "the rule reads itself", counted: true})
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
	add(fixedPart{Steps: term.Erased.Within(archived), why: "a deletion of samples has yet to be checked against them", counted: true})
	read := map[fileRead][]fixedPart{}
	for _, file := range term.Blocks {
		if file.To < first || !among.Touch(file) {
			continue
		}
		key := fileRead{file.File, inputs}
		parts, known := p.fixedIn[key]
		if !known {
			if parts, err = p.fixedOf(ctx, key); err != nil {
				return nil, err
			}
		}
		read[key] = parts
		for _, part := range parts {
			add(part)
		}
	}
	p.fixedIn = read
	return all, nil
}

const tooOld = "an older version has archived them"

// A fileRead is a file of the archive, as a rule with some inputs reads it.
type fileRead struct {
	name   string
	inputs uint64
}

// fixedOf returns the steps that a file itself says are fixed.
func (p *pinning) fixedOf(ctx context.Context, file fileRead) (all []fixedPart, _ error) {
	blocks, err := pinned.Loader(p.ArchiveFile).Blocks(ctx, file.name)
	for _, b := range blocks {
		if b.Origin.Rule != file.inputs {
			all = append(all, fixedPart{Steps: b.Steps(), why: tooOld})
		}
		for _, loss := range b.Origin.Losses {
			all = append(all, fixedPart{loss.Steps, "some of their samples have been deleted", b.Origin.By, slices.Sorted(maps.Keys(loss.Left)), true})
		}
	}
	return all, err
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
