package oracle

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// Judged says, in place of an analysis of the query, what its coverage is judged on.
type Judged uint8

// The variants.
const (
	Groups   Judged = iota // a result is fed by the series that have its labels
	Presence               // nothing is ever withheld
	Loosely                // what is withheld need only be declared
)

// A Query is what a client asked.
type Query struct {
	Expr             string
	Judged           Judged
	Start, End, Step int64
	Now              int64
	Grain            int64 // the coarsest step that an instant may be moved back to
	MaxStaleness     int64
	MinCoverage      float64
}

// An Answer is what the client got.
type Answer struct {
	Positions []uint64 // of each shard on the server that answered
	CatchesUp bool     // its cut lets it name producers that have returned
	Values    Values
	certificate.Certificate
}

// A check is of one answer. Its Query has the times that the answer should cover.
type check struct {
	Query
	Answer
	selectors [][]*labels.Matcher
	views     []*view
	watermark int64
	reach     int64
	windows   batch.Span
	named     map[string]certificate.Absent
	returned  map[string]int64 // see findReturned
	caution   error
}

// Check holds an answer, or a refusal as stale or incomplete, to the promises. It returns apart how the answer names, withholds or
// waits more than it may. That breaks a promise too, but misleads nobody, and so must not keep the rest from being checked.
func (o *Oracle) Check(q Query, a Answer) (caution, wrong error) {
	expr, err := language.ParseExpr(q.Expr)
	if err != nil {
		return nil, err
	}
	c := &check{Query: q, Answer: a, selectors: parser.ExtractSelectors(expr), watermark: millis(a.Watermark), named: map[string]certificate.Absent{}}
	c.reach = reach(expr)
	c.windows = batch.Span{From: min(q.Start, c.watermark) - c.reach, To: q.End}
	if a.Refused == refusal.Stale || c.watermark < q.Start && q.Step != 0 { // It has no steps of its own.
		c.windows.From = batch.Never
	}
	c.views = o.views(a.Positions, c.selectors)
	for _, p := range a.Producers.Absent {
		c.named[p.ID] = p
	}
	c.findReturned()
	wrong = c.checkAll(o)
	return c.caution, wrong
}

func (c *check) tooCautious(format string, args ...any) {
	c.caution = cmp.Or(c.caution, fmt.Errorf(format, args...))
}

func (c *check) checkAll(o *Oracle) error {
	if err := errors.Join(c.checkFresh(o), c.checkProducers()); err != nil || c.Refused == refusal.Stale {
		return err
	}
	c.End = min(c.End, c.watermark)
	if c.Step == 0 {
		c.Start = c.End
	} else if c.End < c.Start {
		return nil
	}
	return errors.Join(c.checkAcknowledged(), c.checkWatermark(), c.checkValues())
}

func isAway(a certificate.Absent) bool {
	return a.State == "absent" || a.State == "down" || a.State == "catching_up"
}

func millis(seconds float64) int64 { return int64(math.Round(seconds * 1000)) }

// checkFresh bounds the watermark by the request, and by the time for which anyone may be waited for.
func (c *check) checkFresh(o *Oracle) error {
	if stale := min(c.End, c.Now)-c.watermark > c.Query.MaxStaleness; stale != (c.Refused == refusal.Stale) {
		return fmt.Errorf("the watermark is %d, and the refusal %q", c.watermark, c.Refused)
	}
	least := int64(math.MaxInt64)
	for shard, position := range c.Positions {
		now := o.logs[shard][position]
		if c.watermark > now.clock {
			return fmt.Errorf("the watermark %d is ahead of the log's time %d", c.watermark, now.clock)
		}
		least = min(least, now.clock-o.limits.Overdue-2000)
		if now.clock-now.since < o.limits.Overdue+2000 {
			least = batch.Never
		}
	}
	var delay int64
	for _, v := range c.views {
		delay = max(delay, v.delay(), v.held())
		if v.catchesUp() {
			least = min(least, v.progress())
		}
	}
	least -= delay
	if c.Step == 0 {
		least -= c.Grain
	}
	if c.watermark < least && !c.waitsForNobody() {
		c.tooCautious("the watermark %d is held back by more than anyone may be overdue", c.watermark)
	}
	return nil
}

// waitsForNobody reports whether the watermark covers all that was asked, and stops at a producer that may have gone since.
func (c *check) waitsForNobody() bool {
	return c.End <= c.watermark && slices.ContainsFunc(c.views, func(v *view) bool { return !v.punctual() || v.partly() })
}

func (c *check) checkProducers() error {
	least, most := 0, 0
	for _, v := range c.views {
		a, named := c.named[v.id]
		away := named && isAway(a)
		_, returned := c.returned[v.id]
		switch {
		case named && !away && v.mayLack(labels.EmptyLabels(), c.windows) && (len(v.matching) == 0 || v.mustBeRetired()):
			continue // What it missed before it was retired stays named, and so does a series that was never taken.
		case named && c.Refused == refusal.Stale && len(v.saved) == 0 && v.mayLack(labels.EmptyLabels(), batch.Span{From: c.End, To: batch.Forever}):
			continue // Such a refusal has no window, and names whoever is missing now.
		case len(v.matching) == 0 || v.mustBeRetired():
			if named {
				c.tooCautious("%s is named, but is retired or cannot match", v.id)
			}
			continue
		case named && millis(a.Through) != v.shownThrough:
			return fmt.Errorf("%s is said to be in up to %v, but its newest sample is at %d", v.id, a.Through, v.shownThrough)
		case a.State == "down" && v.now().clock <= v.countsUntil() && !v.partly():
			return fmt.Errorf("%s is called down, %d ms after its last sample", v.id, v.now().clock-v.through)
		case !away && v.known() && v.overdue() && (named || c.watermark < c.End): // Otherwise checkWatermark holds it to the watermark.
			return fmt.Errorf("%s has been silent for %d ms, and is not called absent", v.id, v.silence())
		case a.State == "catching_up":
			if !returned {
				c.tooCautious("%s is called catching up, but has not returned lately", v.id)
			}
		case away && v.punctual() && !v.justRestored() && v.delay() <= c.Query.MaxStaleness:
			c.tooCautious("%s is called %s, but is on time", v.id, a.State)
		case a.State == "absent" && v.now().clock > v.shownThrough+v.limits.Down && v.delay() <= v.limits.Overdue/2:
			c.tooCautious("%s is called absent, %d ms after its last sample", v.id, v.now().clock-v.through)
		case named && !away && !v.mayLack(labels.EmptyLabels(), c.windows):
			c.tooCautious("%s is said to have a gap, but lacks nothing that the query reads", v.id)
		}
		if !away {
			most++
			if v.known() {
				least++
			}
		}
	}
	if n := c.Producers.Required; n < least || n > most || c.Producers.AbsentCount != len(c.named) {
		return fmt.Errorf("%d to %d producers should be required", least, most)
	}
	return nil
}

// checkAcknowledged looks for acknowledged samples that the answering server had not yet seen.
func (c *check) checkAcknowledged() error {
	for _, v := range c.views {
		_, named := c.named[v.id]
		for _, s := range v.series {
			if named && slices.ContainsFunc(s.kept, func(x sample) bool {
				return x.acked && x.position > v.position() && x.t > v.shownThrough && s.showsAtOnce(x)
			}) {
				return fmt.Errorf("%s is named with samples up to %d, but a later one of %s was acknowledged", v.id, v.shownThrough, s.labels)
			}
			missed := func(x sample) bool { return x.acked && x.position > v.position() && x.t <= c.End && s.showsAtOnce(x) }
			if i := slices.IndexFunc(s.kept, missed); i >= 0 && selected(c.selectors, s.labels) {
				return fmt.Errorf("%s at %d was acknowledged, but is at position %d, after the cut", s.labels, s.kept[i].t, s.kept[i].position)
			}
		}
	}
	return nil
}

// checkWatermark looks for producers that pass for complete and are not.
func (c *check) checkWatermark() error {
	for _, v := range c.views {
		a, named := c.named[v.id]
		if named && isAway(a) || !v.known() {
			continue
		}
		if c.watermark > max(v.sealed, v.through+v.rhythm, v.shownThrough, v.allPushedTo(labels.EmptyLabels())) {
			return fmt.Errorf("%s is required, but has sealed only %d, with samples up to %d", v.id, v.sealed, v.through)
		}
		if named || !c.readsPresent() {
			continue
		}
		err := cmp.Or(c.checkDebts(v, v.owed, v.horizon()), c.checkShown(v))
		for _, heard := range v.heard {
			err = cmp.Or(err, c.checkDebts(v, heard.expired, v.horizon()-cutLife), c.checkDebts(v, c.unpaid(v, heard), v.horizon()))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkDebts looks for a sample, from a time on, that the query reads and the producer lacks.
func (c *check) checkDebts(v *view, debts []debt, from int64) error {
	for _, d := range debts {
		if d.t > c.lastStep() && v.wentPast(d) { // A hole is named only to queries that read it.
			continue
		}
		if d.t >= max(c.Start, from) && d.t <= c.End && selected(c.selectors, d.labels) && v.lacks(d) {
			return fmt.Errorf("%s passes for complete without its sample of %s at %d", v.id, d.labels, d.t)
		}
	}
	return nil
}

func (c *check) lastStep() int64 { return c.End - (c.End-c.Start)%max(1, c.Step) }

// readsPresent reports false for queries that may be shifted in time.
func (c *check) readsPresent() bool { return c.Judged != Loosely }

func (c *check) declaredWithheld(l labels.Labels, t int64) bool {
	return slices.ContainsFunc(c.Withheld, func(w certificate.Withheld) bool {
		for name, value := range w.Labels {
			if l.Get(name) != value {
				return false
			}
		}
		return millis(w.From) <= t && t <= millis(w.To)
	})
}

// checkCoverage applies the documented rule for withholding, wherever the record leaves no doubt.
func (c *check) checkCoverage(group labels.Labels, t int64, shown bool) error {
	if c.Judged == Presence || c.MinCoverage == 0 {
		if !shown {
			return errors.New("it must never be withheld")
		}
		return nil
	} else if c.Judged == Loosely {
		return nil
	}
	var complete, missing, down [2]int // the least and the most
	var lacking, dead []*view
	for _, v := range c.views {
		feeds, sure := v.feeds(group)
		if !feeds {
			// A producer whose samples for a group were all refused counts against it.
			step := batch.Span{From: t - 1, To: t}
			count(&missing, v.wasRefused(group, step) || len(v.matching) == 0 && v.mayLack(group, step), false)
			continue
		}
		a, named := c.named[v.id]
		isComplete, isMissing := v.standing(t, group, named && isAway(a))
		if from, returned := c.returned[v.id]; returned && t > from {
			isMissing = true
		}
		isMissing = isMissing || v.mayClash(group, batch.Span{From: t - c.reach, To: t})
		sure = sure && v.known()
		surely, perhaps := v.joined(group)
		count(&complete, isComplete && t >= perhaps, sure && t >= surely && !isMissing && (!named || t <= v.countsUntil()))
		count(&missing, isMissing, sure && !isComplete && t <= v.countsUntil())
		if isMissing && sure && !isComplete && t <= v.countsUntil() {
			lacking = append(lacking, v)
		}
		isDown := named && isAway(a) && !isComplete && t > v.countsUntil()
		count(&down, isDown, sure && !v.mayBeRetired())
		if isDown {
			dead = append(dead, v)
		}
	}
	missing[0] -= c.mostReplaced(lacking)
	down[0] -= c.mostReplaced(dead)
	covered := func(complete, missing, down int) bool {
		return missing == 0 && (complete > 0 || down <= 0) || complete > 0 && (missing == 1 && c.MinCoverage < 1 || float64(complete)/float64(complete+missing) >= c.MinCoverage)
	}
	const symptom = "shown is %t with %v complete, %v missing and %v down producers"
	if shown && !covered(complete[1], missing[0], down[0]) {
		return fmt.Errorf(symptom, shown, complete, missing, down)
	}
	if !shown && covered(complete[0], missing[1], down[1]) {
		c.tooCautious("{%s %d}: "+symptom, group, t, shown, complete, missing, down)
	}
	return nil
}

// countsUntil is up to when a silent producer is surely not down. Neither a stray nor a hidden sample need put that off.
func (v *view) countsUntil() int64 { return min(v.through, v.shownThrough) + v.limits.Down }

func count(bounds *[2]int, possible, sure bool) {
	if possible {
		bounds[1]++
		if sure {
			bounds[0]++
		}
	}
}

// feeds reports whether the producer has had series in a group, and whether it surely still has.
func (v *view) feeds(group labels.Labels) (ever, still bool) {
	for _, s := range v.within(group) {
		ever, still = true, still || !s.last().marker() && s.last().t == v.through && v.remembers(s)
	}
	return ever, still
}

// joined returns the times from which the producer surely counts as having had a sample in a group, and from which it may.
func (v *view) joined(group labels.Labels) (surely, perhaps int64) {
	const startingTogether, rounding = 30_000, 1000
	first, blurred := batch.Forever, v.born()
	for _, s := range v.within(group) {
		first = min(first, s.samples[0].t)
	}
	for _, s := range v.saved {
		if !v.remembers(s) { // It may have gone on under another name.
			blurred = max(blurred, s.last().t)
		}
	}
	if first <= blurred+startingTogether {
		return first + rounding, v.born()
	}
	return first + rounding, first
}

// within returns the matching series that have a group's labels.
func (v *view) within(group labels.Labels) []series {
	return slices.DeleteFunc(slices.Clone(v.matching), func(s series) bool { return !isIn(group, s.labels) })
}

func isIn(group, series labels.Labels) bool {
	in := true
	group.Range(func(l labels.Label) { in = in && (l.Name == model.MetricNameLabel || series.Get(l.Name) == l.Value) })
	return in
}

// standing reports whether the producer may be complete at t, and whether it may count as missing.
func (v *view) standing(t int64, group labels.Labels, away bool) (complete, missing bool) {
	missing = v.mayLack(group, batch.Span{From: t - 1, To: t})
	if !away {
		return true, missing
	}
	isUntimed := slices.ContainsFunc(v.within(group), series.untimed)
	if t > v.shownThrough+v.limits.Down { // It may be down before a first sample's successor is due.
		return isUntimed && t <= v.shownThrough+firstRhythm+v.limits.Overdue, missing
	}
	rhythm := v.rhythm
	if isUntimed {
		rhythm = max(rhythm, firstRhythm+v.limits.Overdue)
	}
	complete = t <= max(v.sealed, v.newest()+rhythm, v.allPushedTo(group)) || v.pushedTurn(group, t)
	return complete, missing || t > v.surelyComplete()
}

// surelyComplete is a time up to which the producer has sealed or pushed every series.
func (v *view) surelyComplete() int64 {
	t := v.through
	for _, s := range v.saved {
		if last := s.last(); last.pushed && !last.marker() {
			t = min(t, last.t)
		}
		if stream, ok := s.scraper(); ok {
			t = min(t, v.sealedBy(stream))
		}
	}
	return t
}
