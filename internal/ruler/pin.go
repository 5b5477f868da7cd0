package ruler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/recorder"
	"vouch/internal/ruler/rule"
	"vouch/internal/sched/pause"
)

const (
	pinEvery = time.Second
	// takeOverAfter is how long a block that is due is left to the server whose turn it is.
	takeOverAfter = 5 * time.Second
	// retryBlockAfter keeps a block that cannot be pinned from taking the exact path all the time.
	retryBlockAfter = 10 * time.Second
	// inFlight is how long a sample that was only just accepted may take to be applied.
	inFlight = 2000

	maxBlockBytes = 4 << 20
	// listWithin is the time that a file has to get into the ledger, in milliseconds.
	listWithin = 5 * 60_000
)

// A pinning is this server's work on one term.
type pinning struct {
	*Ruler
	rule   *rulebook.Rule
	submit func(context.Context, alert.Record) error // returns once the ledger has it

	steps     int64     // the most in a block; fewer after a failure, which may be for its size
	through   int64     // as the term was last seen
	notBefore time.Time // zero while no block is due

	revisions
	putBacks putBacks
}

// pin saves the steps that are too old for late samples, on whichever server comes first.
func (r *Ruler) pin(ctx context.Context) {
	all := map[pinned.Serial]*pinning{}
	wanted := func(l *alert.Ledger) bool { return len(l.Rules().Recording)+len(l.Terms)+len(all) > 0 }
	for busy := false; r.await(ctx, wanted) == nil && (busy || pause.For(ctx, pinEvery)); {
		book := r.KnownRecordings().Book()
		r.beginTerms(ctx, book)
		maps.DeleteFunc(all, func(serial pinned.Serial, _ *pinning) bool {
			gone := book.Terms[serial] == nil || book.Terms[serial].Query == nil
			if gone {
				r.unarchived.Delete(serial)
				r.watched.Delete(serial)
			}
			return gone
		})
		busy = false
		for serial, each := range book.Terms {
			if each.Query == nil {
				_ = (&pinning{Ruler: r, rule: each, submit: r.submit}).watchClosed(ctx) // The next round tries again.
			} else if r.cfg.Clock.Doubt() == nil {
				all[serial] = cmp.Or(all[serial], &pinning{Ruler: r, submit: r.submit, steps: tile.Steps})
				all[serial].rule = each
				busy = all[serial].advance(ctx) || busy
			}
		}
	}
}

func (r *Ruler) submit(ctx context.Context, record alert.Record) error {
	_, err := r.write(ctx, record)
	return err
}

// beginTerms is for the rules that need a term and were loaded in an earlier format.
func (r *Ruler) beginTerms(ctx context.Context, book *rulebook.Book) {
	if slices.ContainsFunc(book.Rules, func(each *rulebook.Rule) bool { return each.Term == 0 && each.IsPinned() }) {
		ctx, cancel := context.WithTimeout(ctx, editTimeout)
		defer cancel()
		_ = r.edit(ctx, func(*rule.Set) alert.Edit { return alert.Edit{} }) // The next round tries again.
	}
}

// term returns it as the ledger has it now. If it has just expired, that is one to which nothing can be added.
func (p *pinning) term() *pinned.Term {
	return cmp.Or(p.KnownRecordings().Terms[p.rule.Term], new(pinned.Term))
}

// advance reports whether it has added a block.
func (p *pinning) advance(ctx context.Context) bool {
	if through := p.term().Through(); through != p.through || !p.rule.IsPinned() {
		p.through = through
		p.notBefore = time.Time{}
		p.unarchived.Delete(p.rule.Term)
	}
	if !p.rule.IsPinned() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, evalTimeout)
	defer cancel()
	if p.reportRevisions(ctx) != nil || time.Now().Before(p.notBefore) {
		return false
	}
	_ = p.findPutBack(ctx) // A later round tries again, and new steps must not wait for that.
	due, err := p.due()
	switch {
	case err != nil:
	case due.Len() == 0:
		err = cmp.Or(p.redo(ctx), p.close(ctx))
	case p.yields():
		return false
	default:
		err = p.add(ctx, due)
	}
	p.note(err)
	return err == nil && due.Len() > 0
}

// yields gives a term's own server a head start on each block.
func (p *pinning) yields() bool {
	if !p.notBefore.IsZero() || alert.Owner(rule.ID(p.rule.ID()), p.cfg.Members()) == p.cfg.Name {
		return false
	}
	p.notBefore = time.Now().Add(takeOverAfter)
	return true
}

// note takes the outcome of an attempt at a block.
func (p *pinning) note(err error) {
	if err == nil {
		p.steps = min(2*p.steps, tile.Steps)
		p.unarchived.Delete(p.rule.Term)
		return
	}
	p.steps, p.notBefore = max(1, p.steps/2), time.Now().Add(retryBlockAfter)
	if p.rule.Sent || errors.Is(err, context.Canceled) {
		return
	}
	if _, known := p.unarchived.Swap(p.rule.Term, "its steps are not being archived: "+err.Error()); !known {
		p.cfg.Logger.Warn("cannot archive a recording rule's steps; retrying; see VouchArchiveFailing in the runbook", "rule", p.rule.Name, "err", err)
	}
}

// final returns the steps that no late sample can change, and of which the samples and absences are all still there.
func (p *pinning) final() (first, last int64, _ error) {
	retention, raw, now := p.term().Retention, p.cfg.Retention().Milliseconds(), p.cfg.Engine.Now()
	back, ahead, repeats := p.rule.Raw()
	kept := cmp.Or(raw, retention)
	first = max(now-kept-p.cfg.Clock.Leapt(millis(kept)).Milliseconds(), p.cfg.Horizon()) + back
	last = now - p.cfg.Late.Milliseconds() - inFlight - ahead
	if p.rule.ReadsItself() { // All its later steps rest on one, so that is saved before its samples go, though late ones might yet come.
		last = max(last, first+(now-inFlight-ahead-first)/4)
	}
	switch {
	case retention <= raw && !p.rule.ReadsItself():
		return 0, 0, fmt.Errorf("%s is no longer than the cluster's --retention of %s", rule.RetentionOption, model.Duration(millis(raw)))
	case !repeats:
		return 0, 0, errors.New("it uses @ with a fixed time, or one of Vouch's own metrics, so an old step cannot be evaluated as it was")
	case last-first < 2*p.rule.Interval:
		return 0, 0, errors.New("the raw samples do not last for its window, two of its steps and --max-late; archive a rule with a shorter window, and have this one read that")
	}
	return first, last, nil
}

// due returns the steps of the next block, or none until they are all final. A block takes at most a
// quarter of the time for which steps are final, which leaves the rest for outages.
func (p *pinning) due() (engine.Grid, error) { return p.dueAfter(p.term().Through()) }

func (p *pinning) dueAfter(through int64) (engine.Grid, error) {
	step := p.rule.Interval
	none := engine.Grid{End: -1, Step: step}
	first, last, err := p.final()
	if err != nil && p.term().Until != 0 { // Nobody can mend a rule that is gone.
		return none, nil
	} else if err != nil {
		return none, err
	}
	from := p.rule.Steps.From
	until := p.rule.Steps.To
	start := max(from, through+1)
	if start+step <= first { // The margin keeps it from growing too old while it is evaluated.
		start = first + min((last-first)/8, time.Hour.Milliseconds())
	}
	start = partial.Floor(max(start, first)+step-1, step)
	steps := max(1, min(p.steps, (last-first)/4/step))
	g := engine.Grid{Start: start, End: min(start+(steps-1)*step, partial.Floor(until, step)), Step: step}
	if g.End > last {
		return none, nil
	}
	return g, nil
}

// add evaluates some steps, and lists them in the term's last file or in a new one.
func (p *pinning) add(ctx context.Context, g engine.Grid) error {
	soon, cancel := context.WithTimeout(ctx, takeOverAfter/2)
	defer cancel()
	b, err := p.newBlock(ctx, g)
	if err != nil {
		return err
	}
	if open, ok := p.term().OpenFile(b); ok {
		if earlier, _ := pinned.Loader(p.ArchiveFile).Blocks(ctx, open.File); earlier != nil { // Or else a new file does as well.
			return p.list(ctx, append(earlier, p.backlogFrom(soon, b, len(earlier))...), open)
		}
	}
	return p.list(ctx, []pinned.Block{b}, pinned.Block{})
}

// backlogFrom returns a block, and those after it that are due and fit the open file, up to so many in all. A replaced file
// stays on disk for minutes, so one rewrite for each block of a backlog would take room by the square of their number.
func (p *pinning) backlogFrom(ctx context.Context, first pinned.Block, most int) []pinned.Block {
	blocks := []pinned.Block{first}
	whole, _ := pinned.Pack(blocks)
	for len(blocks) < most {
		g, err := p.dueAfter(whole.To)
		if err != nil || g.Len() == 0 || g.Start != whole.To+whole.Step {
			break
		}
		whole.To = g.End
		if _, fits := p.term().OpenFile(whole); !fits {
			break
		}
		b, err := p.newBlock(ctx, g)
		if err != nil || ctx.Err() != nil { // The next attempt begins with this block, and has all the time for it.
			break
		}
		packed, _ := pinned.Pack([]pinned.Block{b})
		whole.Size += packed.Size
		blocks = append(blocks, b)
	}
	return blocks
}

// fewGroups are counted apart however few series a rule has.
const fewGroups = 256

func (p *pinning) newBlock(ctx context.Context, g engine.Grid) (_ pinned.Block, err error) {
	var origin pinned.Origin
	if !p.rule.Sent {
		// A block without an origin is never replaced. That is better than losing it, so it waits for one only while there is time.
		origin, err = p.originOf(ctx, pinned.Steps{From: g.Start, To: g.End}, p.rule.GroupedBy(p.cfg.Engine.ProducerLabel()))
		if first, last, _ := p.final(); err != nil && g.Start >= first+(last-first)/2 {
			return pinned.Block{}, err
		}
	}
	c, err := p.evaluate(ctx, g)
	if err != nil {
		return pinned.Block{}, err
	}
	if len(origin.Samples) > max(fewGroups, 2*len(c.Series)) { // The counts of `x > 100` would be larger than its points.
		origin = origin.AsOneGroup()
	}
	return blockOf(c, g, origin)
}

func (p *pinning) evaluate(ctx context.Context, g engine.Grid) (*pinned.Contents, error) {
	givenUp, err := p.readersOfGivenUp(ctx)
	if err != nil {
		return nil, err
	}
	source := certificate.Auto
	if !givenUp.Within(pinned.Steps{From: g.Start, To: g.End}).Empty() { // The cached steps may be from while its object was away.
		source = certificate.Exact
	}
	c, err := recorder.Record(ctx, p.whatIf, p.rule, g, source, p.cfg.Options)
	if first, _, _ := p.final(); err == nil && g.Start < first {
		err = errors.New("the retention has overtaken the steps")
	}
	return c, err
}

func blockOf(c *pinned.Contents, g engine.Grid, origin pinned.Origin) (pinned.Block, error) {
	b := pinned.Block{From: g.Start, To: g.End, Step: g.Step, Origin: origin, Data: c.Encode()}
	if len(b.Data) > maxBlockBytes {
		return b, errors.New("it has too many series; aggregate further")
	}
	return b, nil
}

// list saves blocks in a file, and puts that in the term, in the place of another unless that is zero.
func (p *pinning) list(ctx context.Context, blocks []pinned.Block, replaced pinned.Block) (err error) {
	whole, file := pinned.Pack(blocks)
	whole.Redone = replaced.Redone
	p.mu.RLock()
	deadline := max(p.ledger.Now, p.now()) + listWithin
	p.mu.RUnlock()
	if whole.File, err = p.cfg.ArchiveFiles.Put(ctx, deadline, file); err != nil {
		return err
	}
	return p.submit(ctx, alert.Record{Pin: &pinned.Addition{Term: p.rule.Term, Deadline: deadline, Block: whole, Replaces: replaced.File, Watched: p.positions}})
}
