package ruler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/archive"
	"vouch/internal/query/coverage"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/format"
)

const (
	archiveEvery = time.Second
	formatWait   = 10 * time.Second
	// takeOverAfter is how long a block that is due is left to the server whose turn it is.
	takeOverAfter = 5 * time.Second
	// retryBlockAfter keeps a rule that fails from taking the exact path all the time.
	retryBlockAfter = 10 * time.Second
	// inFlight is how long a sample that was only just accepted may take to be applied.
	inFlight = 2000

	blockSteps    = 240
	maxBlockBytes = 4 << 20
	// listWithin is the time that a file has to get into the ledger, in milliseconds.
	listWithin = 5 * 60_000
)

// archived is what a query needs to know of the archives.
type archived struct {
	archives archive.Set
	rules    *rule.Set
	others   *rule.Remainder
}

// publishArchives is called with the lock held.
func (r *Ruler) publishArchives() {
	old, now := r.archived.Load(), r.ledger.Archives
	sameRules := old != nil && old.rules == r.ledger.Rules()
	switch {
	case len(now) == 0:
		r.archived.Store(nil)
	case !sameRules || !maps.EqualFunc(old.archives, now, func(_, _ *archive.Archive) bool { return true }):
		r.archived.Store(&archived{now, r.ledger.Rules(), r.ledger.Rules().Except(slices.Collect(maps.Keys(now)))})
	case !maps.Equal(old.archives, now):
		r.archived.Store(&archived{now, old.rules, old.others})
	}
}

// Archived implements query.Derived.
func (r *Ruler) Archived(expr string, sent query.Sent) (string, archive.Set, error) {
	if a := r.archived.Load(); a != nil {
		if expanded, mentions, err := a.others.With(sent).Expand(expr); mentions || err != nil {
			return expanded, a.archives, err
		}
	}
	return "", nil, nil
}

func (r *Ruler) archives() archive.Set {
	if a := r.archived.Load(); a != nil {
		return a.archives
	}
	return nil
}

// awaitArchiveFormat reports whether every server knows of archives. One that does not would leave them out
// of its snapshots. A new cluster takes a moment to find that out.
func (r *Ruler) awaitArchiveFormat(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, formatWait)
	defer cancel()
	for r.cfg.Format() < format.Archives {
		if !pause.For(ctx, pollEvery) {
			return false
		}
	}
	return true
}

// An archiving is this server's work on one name's archive.
type archiving struct {
	*Ruler
	name      string
	steps     int64     // the most in a block; fewer after a failure, which may be for its size
	through   int64     // as the archive was last seen
	notBefore time.Time // zero while no block is due

	positions []uint64 // by shard: revisions up to here have been noted
	revised   int64    // samples have come for the archived steps from this one on; 0 if none have
	revisedAt int64    // when the last did
	unsaid    int64    // like revised, of those that this server has found and the ledger may lack
	adopted   uint64   // the archive's RevisedAt that revised takes in
}

// archive adds the steps that are too old for late samples to the archives, on whichever server comes first.
func (r *Ruler) archive(ctx context.Context) {
	all := map[string]*archiving{}
	defer func() { // A server that starts knows little of the revisions before its checkpoints.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
		defer cancel()
		for _, a := range all {
			a.noteRevisions(ctx, r.rules.Load().Recordings)
			_ = a.reportRevisions(ctx) // Another server may have.
		}
	}()
	wanted := func(l *alert.Ledger) bool { return len(l.Rules().Recordings.Retained())+len(all) > 0 }
	for busy := false; r.await(ctx, wanted) == nil && (busy || pause.For(ctx, archiveEvery)); {
		previous := all
		all, busy = map[string]*archiving{}, false
		for _, name := range r.rules.Load().Recordings.Retained() {
			all[name] = cmp.Or(previous[name], &archiving{Ruler: r, name: name, steps: blockSteps})
			busy = all[name].advance(ctx) || busy
		}
		for name := range previous {
			if all[name] == nil {
				r.unarchived.Delete(name)
			}
		}
	}
}

// advance reports whether it has added a block.
func (a *archiving) advance(ctx context.Context) bool {
	a.mu.RLock()
	l := new(*a.ledger) // It has no need of the maps that a clone would copy.
	a.mu.RUnlock()
	rules := l.Rules().Recordings
	if through := l.Archives[a.name].Through(); through != a.through {
		a.through, a.notBefore = through, time.Time{}
		a.unarchived.Delete(a.name)
	}
	if rules.Retention(a.name) == 0 || a.cfg.Clock.Doubt() != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, evalTimeout)
	defer cancel()
	a.noteRevisions(ctx, rules)
	if a.reportRevisions(ctx) != nil || time.Now().Before(a.notBefore) {
		return false
	}
	due, err := a.due(rules, a.through)
	if err == nil && due.Len() == 0 && a.revised != 0 && a.cfg.Engine.Now()-a.revisedAt > settleFor && a.cfg.Format() >= format.Mended {
		err := a.redo(ctx, l, func(add *alert.Addition) error {
			_, err := a.write(ctx, alert.Record{Addition: add})
			return err
		})
		if err == nil && a.revised == 0 {
			_, err = a.write(ctx, alert.Record{Revision: &alert.Revision{Name: a.name, Done: a.adopted}})
		}
		a.note(err)
		return false
	}
	if err == nil && (due.Len() == 0 || a.yields()) {
		return false
	}
	var add alert.Addition
	if err == nil {
		add, err = a.save(ctx, l, due)
	}
	if err == nil {
		_, err = a.write(ctx, alert.Record{Addition: &add})
	}
	a.note(err)
	return err == nil
}

// save evaluates some steps and writes them to a file, which the addition lists.
func (a *archiving) save(ctx context.Context, l *alert.Ledger, g engine.Grid) (add alert.Addition, err error) {
	old := l.Archives[a.name]
	b, err := a.nextBlock(ctx, l.Rules().Recordings, g, old.Through())
	if err != nil {
		return add, err
	}
	whole, file := old.Pack(ctx, b, a.ArchiveFile)
	if whole.From != b.From {
		return a.list(ctx, l, whole, file, old.Blocks[len(old.Blocks)-1].File)
	}
	return a.list(ctx, l, whole, file, "")
}

// list saves a file, and returns what puts it in the archive, perhaps in the place of another.
func (a *archiving) list(ctx context.Context, l *alert.Ledger, whole archive.Block, file []byte, replaces string) (add alert.Addition, err error) {
	add = alert.Addition{Name: a.name, After: l.Archives[a.name].Through(), Basis: l.Edited(), Deadline: max(l.Now, a.now()) + listWithin, Block: whole, Replaces: replaces, Watched: a.positions}
	add.Block.File, err = a.cfg.ArchiveFiles.Put(ctx, add.Deadline, file)
	return add, err
}

// note takes the outcome of an attempt at a block.
func (a *archiving) note(err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		if _, known := a.unarchived.Swap(a.name, "its steps are not being archived: "+err.Error()); !known {
			a.cfg.Logger.Warn("cannot archive a recording rule's steps; retrying; see VouchArchiveFailing in the runbook", "rule", a.name, "err", err)
		}
		a.steps, a.notBefore = max(1, a.steps/2), time.Now().Add(retryBlockAfter)
	} else if err == nil {
		a.steps = min(2*a.steps, blockSteps)
	}
}

// yields gives a name's own server a head start on each block.
func (a *archiving) yields() bool {
	if !a.notBefore.IsZero() || alert.Owner(rule.ID(xxhash.Sum64String(a.name)), a.cfg.Members()) == a.cfg.Name {
		return false
	}
	a.notBefore = time.Now().Add(takeOverAfter)
	return true
}

// listed returns the archive as the ledger has it. If the rule has just gone, that is a stand-in to which nothing can be added.
func (a *archiving) listed() *archive.Archive {
	return cmp.Or(a.archives()[a.name], &archive.Archive{Interval: time.Minute.Milliseconds()})
}

func (a *archiving) selector() string { return fmt.Sprintf("{%q}", a.name) }

// final returns the steps that no late sample can change, and of which the samples and absences are all still there.
func (a *archiving) final(rules *rule.Recordings) (first, last int64, _ error) {
	retention, raw, now := rules.Retention(a.name), a.cfg.Retention().Milliseconds(), a.cfg.Engine.Now()
	if retention <= raw {
		return 0, 0, fmt.Errorf("%s is no longer than the cluster's --retention of %s", rule.RetentionOption, model.Duration(millis(raw)))
	}
	text, err := rules.Expand(a.selector())
	if err != nil {
		return 0, 0, err
	}
	back, ahead, err := reachOf(text, now)
	first, last = max(now-cmp.Or(raw, retention), a.cfg.Horizon())+back, now-a.cfg.Late.Milliseconds()-inFlight-ahead
	if err == nil && last-first < 2*a.listed().Interval {
		err = errors.New("the raw samples do not last for its window, two of its steps and --max-late; archive a rule with a shorter window, and make this one a view of it")
	}
	return first, last, err
}

// reachOf returns how far before and after a step an expression reads.
func reachOf(text string, now int64) (back, ahead int64, _ error) {
	expr, err := engine.Parse(text)
	if err != nil {
		return 0, 0, err
	}
	pinned, builtin := engine.DependsOnGrid(expr), false
	var slack int64 // A subquery's steps fall differently at each of the rule's.
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			pinned, builtin = pinned || n.Timestamp != nil, builtin || query.IsBuiltin(engine.MetricName(n.LabelMatchers))
		case *parser.SubqueryExpr:
			pinned, slack = pinned || n.Timestamp != nil, max(slack, cmp.Or(n.Step, engine.SubqueryStep).Milliseconds())
		}
		return nil
	})
	if pinned || builtin {
		return 0, 0, errors.New("it uses @, the query's own times or one of Vouch's own metrics, so an old step cannot be evaluated as it was")
	}
	if from, to := engine.Span(expr, engine.Grid{Start: now, End: now}, 0); from <= to {
		back, ahead = max(0, now-from)+slack, max(0, to-now+slack)
	}
	return back, ahead, nil
}

// due returns the steps of the next block, or none until they are all final. A block takes at most a
// quarter of the time for which steps are final, which leaves the rest for outages.
func (a *archiving) due(rules *rule.Recordings, after int64) (engine.Grid, error) {
	first, last, err := a.final(rules)
	if err != nil {
		return engine.Grid{}, err
	}
	step := a.listed().Interval
	start := after - after%step + step
	if start < first { // The margin keeps it from growing too old while it is evaluated.
		start = first + min((last-first)/8, time.Hour.Milliseconds())
		start += step - start%step
	}
	g := engine.Grid{Start: start, End: start + (max(1, min(a.steps, (last-first)/4/step))-1)*step, Step: step}
	if g.End > last {
		g.End = g.Start - step
	}
	return g, nil
}

// nextBlock takes g's steps up to the first at which a rule fails. That one is left for half the time that its samples
// last, in which the rule may be mended. Then it is archived as withheld, or it would take the sound steps after it along.
func (a *archiving) nextBlock(ctx context.Context, rules *rule.Recordings, g engine.Grid, after int64) (archive.Block, error) {
	c, err := a.record(ctx, rules, a.selector(), g)
	for errors.As(err, new(ruleFailure)) && g.Len() > 1 {
		g.End = g.At(g.Len()/2 - 1)
		c, err = a.record(ctx, rules, a.selector(), g)
	}
	if first, last, _ := a.final(rules); errors.As(err, new(ruleFailure)) && g.Start < first+(last-first)/2 {
		c, err = a.recordSound(ctx, rules, a.selector(), g)
	}
	if err != nil {
		return archive.Block{}, err
	}
	// A block without an origin is never replaced. That is better than losing it, so it waits for one only while there is time.
	origin, err := a.originOf(ctx, rules, g)
	if first, last, _ := a.final(rules); err != nil && !errors.As(err, new(ruleFailure)) && g.Start >= first+(last-first)/2 {
		return archive.Block{}, err
	}
	return a.blockOf(ctx, rules, c, archive.Block{From: g.Start, To: g.End, Step: g.Step, Follows: g.Start-after <= g.Step, Origin: origin})
}

// A ruleFailure is an error of the expression itself.
type ruleFailure struct{ error }

// recordAnyway is record, or recordSound if a rule fails.
func (a *archiving) recordAnyway(ctx context.Context, rules *rule.Recordings, text string, g engine.Grid) (*archive.Contents, error) {
	c, err := a.record(ctx, rules, text, g)
	if errors.As(err, new(ruleFailure)) {
		return a.recordSound(ctx, rules, text, g)
	}
	return c, err
}

// recordSound withholds the series of those of the name's rules that fail on g.
func (a *archiving) recordSound(ctx context.Context, rules *rule.Recordings, text string, g engine.Grid) (*archive.Contents, error) {
	var withheld []coverage.Withheld
	expr, _ := rules.ExpandSound(text, func(r *rule.Rule, alone string) bool {
		_, err := a.record(ctx, rules, alone, g)
		if !errors.As(err, new(ruleFailure)) {
			return true
		}
		w := coverage.Withheld{From: g.Start, To: g.End}
		if r.Name == a.name { // Else it is one that they use, and any of their series may lack its part.
			r.Labels.Range(func(l labels.Label) { w.Pattern = append(w.Pattern, l) })
		}
		withheld = append(withheld, w)
		return false
	})
	c, err := a.record(ctx, rules, expr, g)
	if errors.As(err, new(ruleFailure)) {
		c, withheld = &archive.Contents{Least: a.cfg.Options.MinCoverage}, []coverage.Withheld{{From: g.Start, To: g.End}}
	} else if err != nil {
		return nil, err
	}
	c.Usual, c.Strict = slices.Concat(c.Usual, withheld), slices.Concat(c.Strict, withheld)
	return c, nil
}

func (a *archiving) record(ctx context.Context, rules *rule.Recordings, expr string, g engine.Grid) (*archive.Contents, error) {
	c, answer, err := a.cfg.Engine.Record(ctx, query.Request{Expr: expr, Grid: g, Options: a.cfg.Options, Quiet: true})
	if query.Failed(err) {
		return nil, ruleFailure{err}
	} else if err != nil {
		return nil, err
	}
	if first, _, _ := a.final(rules); g.Start < first || answer.BeyondRetention {
		return nil, errors.New("the retention has overtaken the steps")
	} else if answer.Certificate.Watermark < certificate.Seconds(g.End) {
		return nil, fmt.Errorf("the step at %s is not complete yet", timeText(g.End))
	}
	c.Absent = slices.DeleteFunc(c.Absent, func(p archive.Absence) bool { return p.From > g.End })
	for i := range c.Absent {
		if p := &c.Absent[i]; p.State == "absent" || p.State == "down" {
			p.State = "gap" // Those samples will never come now, and later ones may.
		}
	}
	return c, nil
}

func (a *archiving) blockOf(ctx context.Context, rules *rule.Recordings, c *archive.Contents, b archive.Block) (archive.Block, error) {
	if a.listed().Mixed {
		g := engine.Grid{Start: b.From, End: b.To, Step: b.Step}
		own, err := a.recordAnyway(ctx, rules, archive.OwnSteps(a.selector(), g.Step), g)
		if err != nil {
			return b, err
		}
		c.NoteBetween(own.Series, g)
	}
	if a.cfg.Format() < format.Mended {
		c.Back, c.Ahead = 0, 0
	}
	b.Data = c.Encode()
	if len(b.Data) > maxBlockBytes {
		return b, errors.New("it has too many series; aggregate further")
	}
	return b, nil
}
