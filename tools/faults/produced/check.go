package produced

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// The ways in which an answer can be wrong.
var (
	ErrUnnamed   = errors.New("something is missing and not named")
	ErrBlameless = errors.New("named or withheld without cause")
)

// A check is of one answer. Its Answer has the steps that the reply should cover.
type check struct {
	Answer
	*Ledger
	reply    reply
	got      result
	window   int64
	matching []*Series
	joined   [][]*labels.Matcher // the sides of a join that is aggregated. A producer feeds a group only if it has both

	// What has been worked out.
	holesOf map[*Series][]span
	absent  map[*producer]bool
	results map[string][2]result
}

// Check holds an answer to the ledger, which must have all that was produced before the answer returned.
func (l *Ledger) Check(a Answer) (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := &check{Answer: a, Ledger: l, holesOf: map[*Series][]span{}, absent: map[*producer]bool{}, results: map[string][2]result{}}
	if c.reply, c.got, err = decode(a.Body); err != nil {
		return fmt.Errorf("cannot read %s: %w", a.Body, err)
	}
	if err := c.selectSeries(); err != nil {
		return err
	}
	c.count()
	certificate := c.reply.Certificate
	c.End = min(c.End, millis(certificate.Watermark))
	if c.Step == 0 {
		c.Start, c.Step = c.End, 1
	}
	if c.reply.Error != "" && certificate.Refused != "incomplete" || c.End < c.Start {
		return nil
	}
	if err := cmp.Or(c.checkValues(), c.checkNamed(), c.checkWithheld()); err != nil {
		return fmt.Errorf("%w\n%s from %d to %d, min_coverage %v, asked at %d: %.3000s", err, c.Expr, c.Start, c.End, c.MinCoverage, c.Asked, fmt.Sprintf("%+v", certificate))
	}
	return nil
}

func (c *check) selectSeries() error {
	expr, err := language.ParseExpr(c.Expr)
	if err != nil {
		return err
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if m, ok := node.(*parser.MatrixSelector); ok {
			c.window = max(c.window, m.Range.Milliseconds())
		}
		return nil
	})
	c.window = cmp.Or(c.window, lookback)
	selectors := parser.ExtractSelectors(expr)
	if sum, ok := expr.(*parser.AggregateExpr); ok {
		if join, ok := sum.Expr.(*parser.BinaryExpr); ok && join.VectorMatching != nil && join.VectorMatching.Card == parser.CardManyToOne {
			c.joined = selectors
		}
	}
	for _, s := range c.all {
		if len(s.samples) > 0 && s.samples[0].t <= c.Returned && slices.ContainsFunc(selectors, func(all []*labels.Matcher) bool { return matches(s.Labels, all) }) {
			c.matching = append(c.matching, s)
		}
	}
	return nil
}

func (c *check) count() {
	if c.tally == nil {
		c.tally = Tally{}
	}
	certificate := c.reply.Certificate
	c.tally[Asked]++
	switch {
	case c.reply.Error != "":
		c.tally["refused as "+certificate.Refused]++
		return
	case len(certificate.Withheld) > 0:
		c.tally[Withheld]++
	case len(certificate.Producers.Absent) == 0:
		c.tally[Clean]++
	}
	c.tally[Answered]++
	for _, a := range certificate.Producers.Absent {
		c.tally["named as "+a.State]++
	}
}

// checkValues requires every point to be that of all owed samples, unless the certificate owns up to it.
func (c *check) checkValues() error {
	want, err := c.evaluate(false, "")
	if err != nil {
		return err
	}
	maps.Copy(want.labels, c.got.labels)
	points := slices.Concat(slices.Collect(maps.Keys(want.values)), slices.Collect(maps.Keys(c.got.values)))
	all := len(want.values)
	points = slices.DeleteFunc(points, func(p point) bool { return c.got.agrees(want, p) })
	slices.SortFunc(points, func(a, b point) int { return cmp.Or(cmp.Compare(a.t, b.t), cmp.Compare(a.series, b.series)) })
	points = slices.Compact(points)
	c.tally[Points] += max(0, all-len(points))
	for _, p := range points {
		switch group := want.labels[p.series]; {
		case c.ownsUp(group, p.t):
			c.tally[Short]++
		case c.excused(p):
			c.tally[Excused]++
		default:
			return fmt.Errorf("%w: %.120s at %d is %s, and what was produced gives %s%s",
				ErrUnnamed, p.series, p.t, c.got.text(p), want.text(p), c.describe(group, p.t))
		}
	}
	return nil
}

// excused reports whether a point is right but for series that had ended by its step, or depends on a sample
// that is not owed and may be on its way.
func (c *check) excused(p point) bool {
	ended := make([]byte, len(c.matching))
	for i, s := range c.matching {
		if c.endedBy(s, p.t) {
			ended[i] = 1
		}
	}
	bounds, ok := c.results[string(ended)]
	if !ok { // The query has run once, so it cannot fail.
		bounds[0], _ = c.evaluate(false, string(ended))
		bounds[1], _ = c.evaluate(true, string(ended))
		c.results[string(ended)] = bounds
	}
	return c.got.agrees(bounds[0], p) || !bounds[0].agrees(bounds[1], p)
}

// ownsUp reports whether a group is withheld at a step, or one of its series that lacks something there is named.
func (c *check) ownsUp(group map[string]string, t int64) bool {
	certificate, set := c.reply.Certificate, labels.FromMap(group)
	return slices.ContainsFunc(certificate.Withheld, func(w withheld) bool {
		return has(set, w.Labels) && millis(w.From) <= t && t <= millis(w.To)
	}) || slices.ContainsFunc(c.matching, func(s *Series) bool {
		return has(s.Labels, group) && slices.ContainsFunc(certificate.Producers.Absent, func(a absent) bool { return a.names(s) }) &&
			slices.ContainsFunc(c.holes(s), span{t - c.window, t + 1}.overlaps)
	})
}

// describe lists the first sample that each series of a group lacks in a step's window.
func (c *check) describe(group map[string]string, t int64) (text string) {
	for _, s := range c.matching {
		i := slices.IndexFunc(s.samples, func(x sample) bool { return x.t > t-c.window && x.t <= t && (x.acked >= c.Asked || x.refused) })
		if i >= 0 && has(s.Labels, group) && len(text) < 500 {
			text += fmt.Sprintf("\n%.120s %+v lacks sample %d: %+v", s.Labels, s.Habits, i, s.samples[i])
		}
	}
	return text
}

// checkNamed requires a cause for every entry. One that is absent is named in every answer that it could match.
// The others must lack something that the answer reads.
func (c *check) checkNamed() error {
	for _, a := range c.reply.Certificate.Producers.Absent {
		p := c.producers[a.ID]
		if p == nil {
			continue // It belongs to another part of the test.
		}
		lacks := func(s *Series) bool {
			read := span{c.Start - c.window - s.Lag, c.End + 1 + s.Lag}
			return a.names(s) && c.mayLack(s, read)
		}
		if (a.State == "absent" || a.State == "down") && (c.mayBeAbsent(p) || slices.ContainsFunc(p.series, c.untimed)) {
			continue
		}
		if _, returned := c.returnedFrom(p); a.State == "catching_up" && returned {
			continue
		}
		if !slices.ContainsFunc(c.matching, lacks) {
			return fmt.Errorf("%w: %+v%s", ErrBlameless, a, c.history(a))
		}
	}
	return nil
}

// returnedFrom returns the time of a producer's first sample that was overdue, and was acknowledged in the 30 s for which it may be catching up.
func (c *check) returnedFrom(p *producer) (from int64, returned bool) {
	const longestCatchUp = 30_000
	if !slices.ContainsFunc(c.reply.Certificate.Producers.Absent, func(a absent) bool { return a.State == "catching_up" }) {
		return 0, false
	}
	from = Never
	for _, s := range p.series {
		i := slices.IndexFunc(s.samples, func(x sample) bool {
			return x.acked > c.Asked-longestCatchUp && min(x.acked, c.Returned) > x.t+overdue && x.sent <= c.Returned
		})
		if i >= 0 {
			from = min(from, s.samples[i].t)
		}
	}
	return from, from != Never
}

// mayLack reports whether there is cause to think that a series lacks something in a span.
func (c *check) mayLack(s *Series, in span) bool {
	return s.producer.lapsing.overlaps(in) || slices.ContainsFunc(c.holes(s), in.overlaps) && c.troubled(s, in)
}

// history lists when the first series that an entry names had samples, from when the answer was asked.
func (c *check) history(a absent) (text string) {
	if i := slices.IndexFunc(c.matching, a.names); i >= 0 {
		s := c.matching[i]
		end, _ := s.search(c.Returned)
		for _, x := range s.samples[max(0, end-8):end] {
			text += fmt.Sprint(" ", x.t-c.Asked)
		}
	}
	return text
}

// checkWithheld requires that, at every step at which a group is withheld, too many of its producers may be missing.
func (c *check) checkWithheld() error {
	for _, w := range c.reply.Certificate.Withheld {
		for t := millis(w.From); t <= millis(w.To); t += c.Step {
			missing, complete, down := c.standing(w.Labels, t)
			share := float64(complete) / float64(complete+missing)
			if c.MinCoverage == 0 || missing == 0 && (complete > 0 || !down) || complete > 0 && (share >= c.MinCoverage || missing == 1 && c.MinCoverage < 1) {
				return fmt.Errorf("%w: %v is withheld at %d, with %d producers complete and %d missing", ErrBlameless, w.Labels, t, complete, missing)
			}
		}
	}
	return nil
}

// A member is a producer's series of one cluster. Coverage counts each as a producer.
type member struct {
	*producer
	cluster string
}

// standing counts the members of a group that may be held against it at a step, and those that surely count for it.
// down says that some may still lack samples, though for too long to be held against it.
func (c *check) standing(group map[string]string, t int64) (missing, complete int, down bool) {
	lacking, sure := map[member]bool{}, map[member][]*Series{}
	for _, s := range c.matching {
		if !has(s.Labels, group) {
			continue
		}
		m := member{s.producer, s.Labels.Get("cluster")}
		at := span{t - 1 - s.Lag, t + 1 + s.Lag}
		// Until a collector has caught up, it is complete only as far as it has said, though later samples may be in.
		catchingUp := slices.ContainsFunc(s.producer.silences, func(h span) bool {
			return h.from-overdue-s.producer.lag() < t && t <= h.from+downAfter && (h.to > c.Asked || t < h.to && c.mayBeAbsent(s.producer))
		})
		if from, returned := c.returnedFrom(s.producer); returned && t > from-s.Every-s.Lag {
			catchingUp = true
		}
		lacks := func(s *Series) bool {
			return len(s.samples) > 0 && c.mayLack(s, at)
		}
		down = down || lacks(s) || slices.ContainsFunc(s.producer.silences, func(h span) bool { return h.from < t && h.to > c.Asked })
		justFailed := slices.ContainsFunc(s.failures, func(from int64) bool { return from <= t && t <= from+downAfter })
		// One that is not waited for is complete only as far as its slowest series.
		if catchingUp || (lacks(s) || c.tooLate(s) && slices.ContainsFunc(s.producer.series, lacks)) && (t <= c.downSince(s, t)+s.Every+s.Lag+downAfter || justFailed) {
			lacking[m] = true
		} else if i, _ := s.search(t); i > 0 && i < len(s.samples) && c.saved(s.samples[i-1]) && !s.samples[i-1].marker() {
			sure[m] = append(sure[m], s)
		}
	}
	maps.DeleteFunc(sure, func(p member, _ []*Series) bool {
		return lacking[p] || slices.ContainsFunc(c.joined, func(side []*labels.Matcher) bool {
			return !slices.ContainsFunc(sure[p], func(s *Series) bool { return matches(s.Labels, side) })
		})
	})
	if len(sure) > 0 {
		maps.DeleteFunc(lacking, func(p member, _ bool) bool { return p.replaced })
	}
	return len(lacking), len(sure), down
}

// downSince is the time from which a series that is missing at a step counts against coverage for 15 minutes:
// its own last sample or, if its whole producer is silent by then, the producer's.
func (c *check) downSince(s *Series, t int64) int64 {
	var through int64
	for _, other := range s.producer.series {
		through = max(through, c.lastBy(other, Never).t)
	}
	if through+overdue < c.Returned && c.mayBeAbsent(s.producer) && through < t {
		return max(through, s.samples[0].t)
	}
	return max(c.lastBy(s, t).t, s.samples[0].t)
}
