package main

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// Certificate is the part of a certificate that can be checked from outside.
type Certificate struct {
	Source, Refused string
	Watermark       float64
	MaxStaleness    float64 `json:"max_staleness"`
	Error           struct {
		Kind              string
		Bound, Confidence float64
	}
	Producers struct {
		AbsentCount int `json:"absent_count"`
		Absent      []Absent
	}
	WithheldCount int `json:"withheld_count"`
	Withheld      []Withheld
	Checks        []struct {
		Name string
		OK   bool
	}
}

type Absent struct {
	ID      string
	State   string
	Through float64
}

type Withheld struct {
	Labels   map[string]string
	From, To float64
}

// A Verdict is what the checker makes of one answer.
type Verdict struct {
	Name, Detail string
	diffs        []difference // from the final truth, for an answer without a certificate
}

const right = "right"

func wrong(why, format string, args ...any) Verdict {
	return Verdict{Name: "WRONG: " + why, Detail: fmt.Sprintf(format, args...)}
}

func (v Verdict) isWrong() bool { return strings.HasPrefix(v.Name, "WRONG") }

func unchecked(err error) Verdict { return Verdict{Name: "unchecked", Detail: err.Error()} }

// param is a numeric or duration parameter of the query, or its documented default.
func (q *Query) param(name string, otherwise float64) float64 {
	if v, err := strconv.ParseFloat(q.Params[name], 64); err == nil {
		return v
	}
	if d, err := model.ParseDuration(q.Params[name]); err == nil {
		return float64(d) / 1e9
	}
	return otherwise
}

// listed is how many of n absent producers or withheld groups the certificate must list.
func (q Query) listed(n int) int {
	if q.Brief {
		return min(n, 20)
	}
	return n
}

// checkForm holds a reply to the promises that need no oracle. It is cheap enough for every reply.
func checkForm(a *Answer) Verdict {
	c := a.Certificate
	switch {
	case a.Status == "":
		return Verdict{Name: right} // No reply is no claim.
	case c == nil:
		return wrong("no certificate", "status %s %s", a.Status, a.Error)
	case c.Refused != "" && (a.Status != "error" || len(a.Data) > 0 && string(a.Data) != "null" ||
		!oneOf(c.Refused, "stale incomplete accuracy unplanned cut_expired unavailable overloaded")):
		return wrong("malformed", "refused %q with status %s and %d bytes of data", c.Refused, a.Status, len(a.Data))
	case a.Failure != "":
		return Verdict{Name: right}
	}
	absent, warnings := c.Producers.Absent, strings.ToLower(strings.Join(a.Warnings, " "))
	behind := min(a.End, Millis(a.Sent.UnixMilli())) - fromSeconds(c.Watermark)
	switch e := c.Error; {
	case !oneOf(c.Source, "summary exact mixed") || oneOf(a.Params["source"], "summary exact") && c.Source != a.Params["source"]:
		return wrong("malformed", "source %q", c.Source)
	case len(absent) != a.listed(c.Producers.AbsentCount) || len(c.Withheld) != a.listed(c.WithheldCount):
		return wrong("malformed", "the certificate's lists and counts disagree")
	case len(a.Infos) == 0:
		return wrong("malformed", "no infos")
	case c.MaxStaleness > a.param("max_staleness", 60) || behind > fromSeconds(c.MaxStaleness):
		return wrong("stale", "the watermark is %s s behind, with a declared bound of %v", behind, c.MaxStaleness)
	case e.Kind != "none" && (!oneOf(e.Kind, "relative rank") || e.Kind == "rank" && a.Params["error_kind"] != "rank" ||
		c.Source == "exact" || e.Bound > a.param("max_error", 0.01) || e.Confidence < a.param("min_confidence", 1)):
		return wrong("accuracy", "error %+v from source %s is not what was asked for", e, c.Source)
	case len(c.Withheld) > 0 && warnings == "",
		len(absent) > 0 && !strings.Contains(warnings, "absent") && !strings.Contains(warnings, "host-"):
		return wrong("no warning", "%d absent, %d withheld, warnings %q", len(absent), len(c.Withheld), a.Warnings)
	}
	for _, check := range c.Checks {
		if !check.OK && c.Source == "summary" {
			return wrong("malformed", "a summary answer that failed its %s check", check.Name)
		}
	}
	return Verdict{Name: right}
}

// checkCertified holds an answer's certificate against the ledgers, and its data against the oracle.
func (f *Fleet) checkCertified(a *Answer) Verdict {
	c, q := a.Certificate, a.Query
	watermark := fromSeconds(c.Watermark)
	got, err := decode(a.Data)
	if err != nil {
		return wrong("malformed", "%v", err)
	}
	if watermark > Millis(a.Done.UnixMilli())+f.interval {
		return wrong("malformed", "the watermark %s is in the future", watermark)
	}
	for p := range got.values {
		if p.t > watermark {
			return wrong("past the watermark", "%s has a point at %s, watermark %s", p.series, p.t, watermark)
		}
		if p.t > q.End || q.Step > 0 && (p.t < q.Start || (p.t-q.Start)%q.Step != 0) {
			return wrong("values", "%s has a point at %s, which was not asked for", p.series, p.t)
		}
	}
	q.End = min(q.End, watermark)
	if q.Step == 0 {
		q.Start = q.End
	} else if q.End < q.Start {
		return Verdict{Name: right}
	} else {
		q.End -= (q.End - q.Start) % q.Step
	}
	s, err := f.scope(q)
	if err != nil {
		return unchecked(err)
	}

	through := map[*Host]Millis{}
	for _, absent := range c.Producers.Absent {
		if h := f.byName[absent.ID]; h != nil {
			through[h] = fromSeconds(absent.Through)
			if _, may := f.catchesUpFrom(h, a.Sent, a.Done); absent.State == catchingUp && !may {
				return wrong("named without cause", "%s is catching up, but has had no backlog acknowledged for %s", h.name(), longestCatchUp)
			}
		}
	}
	end := min(s.to, watermark)
	claimed := func(h *Host) int {
		if t, absent := through[h]; absent {
			return f.scrapedBy(h, min(t, end))
		}
		return f.scrapedBy(h, end)
	}
	b := bounds{f: f, a: a, end: end, claimed: claimed, through: through, unsettled: map[*Host]bool{}}
	for _, h := range s.hosts {
		_, absent := through[h]
		n, unheard := claimed(h), !absent && !h.heardBy(a.Sent)
		if unheard || h.feeds != nil && h.ackedBy(a.Sent) < f.scrapedBy(h, end) {
			b.unsettled[h] = true
		}
		if unheard {
			continue // Nobody can miss a new producer.
		}
		if sent := h.sentBy(a.Done); n > sent {
			return wrong("undeclared absence", "%s counts as complete up to %s, but had not sent its scrape of %s",
				h.name(), f.timeOf(h, n-1), f.timeOf(h, sent))
		}
		if n < min(h.ackedBy(a.Sent), f.scrapedBy(h, end)) {
			return wrong("acknowledged samples left out", "%s is cut at %s, but its scrape of %s was acknowledged",
				h.name(), through[h], f.timeOf(h, n))
		}
		if !absent && n < f.dueBy(h, end) && f.timeOf(h, n-1) >= s.from {
			return wrong("undeclared absence", "%s died after %s and counts as complete", h.name(), f.timeOf(h, n-1))
		}
	}
	doubt, v := b.check(q, s)
	if v.isWrong() {
		return v
	}
	if v := f.checkCoverage(a, q, got, s, through); v.isWrong() {
		return v
	}

	// A bound that holds only with some probability may be missed, but not by three times.
	verdict, widths := Verdict{Name: right}, []float64{1}
	if c.Error.Kind != "none" && c.Error.Confidence < 1 {
		widths = []float64{1, 3}
	}
	var diffs []difference
	for _, width := range widths {
		l := leeway{withheld: c.withholds}
		switch c.Error.Kind {
		case "relative":
			l.relative = width * c.Error.Bound
		case "rank":
			l.rank = width * c.Error.Bound
		}
		if diffs, err = f.compareAt(got, q, s, b.most, l); len(diffs) > 0 && diffs[0].t >= doubt {
			diffs, err = f.compareAt(got, q, s, b.least, l)
		}
		if err != nil {
			return unchecked(err)
		} else if len(diffs) == 0 {
			return verdict
		}
		verdict = Verdict{Name: "outside its probabilistic bound", Detail: diffs[0].String()}
	}
	if diffs[0].t >= doubt {
		return Verdict{Name: undecided, Detail: fmt.Sprintf("right before %s, then: %s", doubt, diffs[0])}
	}
	return wrong("values", "%d points differ, first: %s", len(diffs), diffs[0])
}

// bounds says how many scrapes of each series an answer must have, and how many it may have. Both are what
// the certificate claims for the host, with two exceptions: a new series, which nobody can miss, and the series
// of an absent host behind a sender, since `through` tells only of its foremost queue. Those must have
// what was acknowledged before the query was sent, and may have what was sent before the answer came.
type bounds struct {
	f         *Fleet
	a         *Answer
	end       Millis
	claimed   func(*Host) int
	through   map[*Host]Millis
	unsettled map[*Host]bool // those that can have such series
}

func (b bounds) least(t track) int { return b.upTo(t, track.ackedBy, b.a.Sent) }
func (b bounds) most(t track) int  { return b.upTo(t, track.sentBy, b.a.Done) }

func (b bounds) upTo(t track, count func(track, time.Time) int, by time.Time) int {
	if b.unsettled[t.Host] {
		if _, absent := b.through[t.Host]; absent || t.ackedBy(b.a.Sent) <= max(0, t.born) {
			return min(b.claimed(t.Host), count(t, by))
		}
	}
	return b.claimed(t.Host)
}

// check holds the certificate against the ledger of each series that the query reads from an unsettled host.
// It returns the time from which points depend on samples that were in flight.
func (b bounds) check(q Query, s scope) (doubt Millis, v Verdict) {
	f, doubt := b.f, forever
	root, err := promParser.ParseExpr(q.Expr)
	if err != nil || len(b.unsettled) == 0 {
		return doubt, v
	}
	for _, matchers := range parser.ExtractSelectors(root) {
		f.selected(matchers, func(fam *family, st *stream, part int, hosts []*Host) {
			for _, h := range hosts {
				if !b.unsettled[h] {
					continue
				}
				for _, sp := range f.spans(h, fam, f.dueBy(h, s.from-1), f.scrapedBy(h, b.end)) {
					t := newTrack(h, fam, st, part, &sp)
					within := func(n int) int { return min(max(sp.from, n), sp.to) }
					least, most := within(b.least(t)), within(b.most(t))
					switch acked, sent := within(t.ackedBy(b.a.Sent)), within(t.sentBy(b.a.Done)); {
					case !spanMatches(&sp, st.series[part], matchers):
					case least > sent:
						v = wrong("undeclared absence", "%s counts as complete up to %s, but had not sent all its %s of %s",
							h.name(), f.timeOf(h, least-1), fam.Name, f.timeOf(h, sent))
					case most < acked:
						v = wrong("acknowledged samples left out", "%s is cut at %s, but some of its %s of %s was acknowledged",
							h.name(), b.through[h], fam.Name, f.timeOf(h, most))
					case least < most:
						doubt = min(doubt, f.timeOf(h, least))
					}
				}
			}
		})
	}
	if doubt < forever && (s.to > q.End || strings.Contains(q.Expr, "@")) {
		doubt = 0 // Any point may read them.
	}
	return doubt, v
}

func (c *Certificate) withholds(l labels.Labels, t Millis) bool {
	return slices.ContainsFunc(c.Withheld, func(w Withheld) bool {
		return hasAll(l, w.Labels) && fromSeconds(w.From) <= t && t <= fromSeconds(w.To)
	})
}

func hasAll(l labels.Labels, group map[string]string) bool {
	for name, v := range group {
		if l.Get(name) != v {
			return false
		}
	}
	return true
}

// checkCoverage checks that groups are withheld when they are under min_coverage, and only then.
// Where the documents leave open who a group's producers are, it takes the target's side.
func (f *Fleet) checkCoverage(a *Answer, q Query, got Result, s scope, through map[*Host]Millis) Verdict {
	c, least := a.Certificate, q.param("min_coverage", 0.9)
	if least == 0 || aboutPresence(q.Expr) {
		if len(c.Withheld) > 0 {
			return wrong("withheld without cause", "%v, of a query that is never withheld", c.Withheld[0].Labels)
		}
		return Verdict{Name: right}
	}
	root, err := promParser.ParseExpr(q.Expr)
	if err != nil {
		return unchecked(err)
	}
	feeders := f.feeders(root, s)
	sides := f.sides(root, q)
	// members gives a group's hosts. They are `known` unless a label other than the hosts' own could narrow them down.
	members := func(group map[string]string) (hosts []*Host, known bool) {
		var matchers []*labels.Matcher
		known = true
		for name, v := range group {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, name, v))
			known = known && !slices.ContainsFunc(f.families, func(fam *family) bool {
				_, varies := fam.Labels[name]
				return varies || fam.Churn.Label == name
			})
		}
		hosts = f.filter(s.hosts, matchers)
		if fed := feeders(group); fed != nil {
			hosts = fed
		}
		return hosts, known
	}
	stopsOf := func(hosts []*Host) (stops []Millis) {
		for _, h := range hosts {
			if t, absent := through[h]; absent {
				stops = append(stops, t)
			}
		}
		return stops
	}
	away := map[string]bool{}
	for _, p := range c.Producers.Absent {
		away[p.ID] = oneOf(p.State, "absent down "+catchingUp)
	}
	checkCause := func(w Withheld, hosts []*Host, known bool) Verdict {
		stops := stopsOf(hosts)
		// Of the sound hosts, those count as complete that are there at the last withheld step.
		sound, complete, whole, to := 0, 0, forever, min(s.to, fromSeconds(w.To))
		for _, h := range hosts {
			if stop, absent := through[h]; absent {
				whole = min(whole, stop)
				if h.feeds != nil {
					whole = min(whole, f.timeOf(h, h.ackedBy(a.Sent)-1))
				}
				if from, may := f.catchesUpFrom(h, a.Sent, a.Done); may && away[h.name()] {
					whole = min(whole, f.timeOf(h, from-1))
				}
			} else if f.scrapedBy(h, s.to) == f.dueBy(h, s.to) {
				sound++
				if (h.first == 0 || h.heardBy(a.Sent) && f.timeOf(h, h.first) <= to-max(0, q.Start-s.from)) && to < f.timeOf(h, h.last) {
					complete++
				}
			}
		}
		if len(through) == 0 || known && len(stops) > 0 && complete > 0 && covered(complete, len(stops), least) ||
			len(stops) == 0 && len(hosts) > 0 && sound == len(hosts) {
			return wrong("withheld without cause", "%v has %d complete producers and %d absent", w.Labels, complete, len(stops))
		}
		from := max(q.Start, fromSeconds(w.From))
		if len(stops) > 0 && from+q.Step+60_000 < whole {
			return wrong("withheld without cause", "%v from %s, but it is complete up to %s", w.Labels, from, whole)
		}
		return Verdict{Name: right}
	}
	blank := map[*Host]bool{} // the hosts of groups that are withheld from start to end
	for _, w := range c.Withheld {
		hosts, known := members(w.Labels)
		if v := checkCause(w, hosts, known); v.isWrong() && !slices.ContainsFunc(sides(w.Labels, hosts), func(side []*Host) bool {
			return len(stopsOf(side)) > 0 && !checkCause(w, side, known).isWrong()
		}) {
			return v
		}
		from := max(q.Start, fromSeconds(w.From))
		for _, h := range hosts {
			if known && from == q.Start && fromSeconds(w.To) >= q.End {
				blank[h] = true
			}
		}
	}
	if len(got.values) == 0 && len(blank) > 0 && len(blank) == len(s.hosts) {
		return wrong("empty, not refused", "every group is withheld")
	}
	if len(through) == 0 {
		return Verdict{Name: right}
	}
	if len(got.values) == 0 && len(c.Withheld) > 0 && len(parser.ExtractSelectors(root)) == 1 && !strings.Contains(q.Expr, "@") {
		isHeard := func(stop Millis) bool {
			return stop+f.interval > newestRead(root, q.Start) || (q.End-stop).Duration() >= lookback
		}
		if missing := len(slices.DeleteFunc(f.heldAgainst(s.hosts, through, a.Done), isHeard)); missing > 0 && !covered(len(s.hosts)-missing, missing, least) {
			return wrong("empty, not refused", "it lacks %d of %d producers", missing, len(s.hosts))
		}
	}
	times := map[string][]Millis{}
	for p := range got.values {
		times[p.series] = append(times[p.series], p.t)
	}
	for series, l := range got.labels {
		if top := picksOne(root); top != nil {
			l = l.MatchLabels(!top.Without, top.Grouping...)
		}
		if l.Has("instance") || l.IsEmpty() && f.addsAConstant(root) {
			continue
		}
		hosts, known := members(l.Map())
		stops := f.heldAgainst(hosts, through, a.Done)
		for _, t := range times[series] {
			read := t - (q.End - s.to) // less any offset
			if !strings.Contains(q.Expr, "@") {
				read = min(read, newestRead(root, t))
			}
			lacks := func(stops []Millis) (missing int) {
				for _, stop := range stops {
					if stop+f.interval <= read && (read-stop).Duration() < lookback {
						missing++
					}
				}
				return missing
			}
			if missing := lacks(stops); known && missing > 0 && !mentionsPresence(q.Expr) && !covered(len(hosts)-missing, missing, least) &&
				slices.ContainsFunc(sides(l.Map(), hosts), func(side []*Host) bool {
					n := lacks(f.heldAgainst(side, through, a.Done))
					return n > 0 && !covered(len(side)-n, n, least)
				}) {
				return wrong("under coverage", "%s at %s lacks %d of %d producers", series, t, missing, len(hosts))
			}
		}
	}
	return Verdict{Name: right}
}

// picksOne returns an expression's first aggregation if that is topk(1, ...) or bottomk(1, ...), which are judged as max is.
func picksOne(node parser.Node) *parser.AggregateExpr {
	if a, ok := node.(*parser.AggregateExpr); ok {
		if k, ok := unwrap(a.Param).(*parser.NumberLiteral); ok && k.Val == 1 && (a.Op == parser.TOPK || a.Op == parser.BOTTOMK) {
			return a
		}
	} else if children := parser.Children(node); len(children) > 0 {
		return picksOne(children[0])
	}
	return nil
}

// sides returns a function that divides a group's hosts by operand, since each is judged on its own. A host
// label of the group that an operand neither gives to the result nor is matched on does not narrow that operand.
func (f *Fleet) sides(root parser.Expr, q Query) func(group map[string]string, pooled []*Host) [][]*Host {
	var paths [][]parser.Node
	var hosts []func() []*Host
	parser.Inspect(root, func(node parser.Node, path []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok {
			path := append(slices.Clone(path), node)
			paths = append(paths, path)
			hosts = append(hosts, sync.OnceValue(func() []*Host {
				if asksPresence(selector, path) {
					return nil
				}
				whole, _ := f.scope(q)
				s, _ := f.scope(Query{Start: min(whole.from+Millis(lookback.Milliseconds()), whole.to), End: whole.to, Step: 1}.
					with(&parser.VectorSelector{LabelMatchers: selector.LabelMatchers}))
				return s.hosts
			}))
		}
		return nil
	})
	return func(group map[string]string, pooled []*Host) (all [][]*Host) {
		if len(paths) < 2 {
			return [][]*Host{pooled}
		}
		member := map[*Host]bool{}
		for _, h := range pooled {
			member[h] = true
		}
		for i, path := range paths {
			var matchers []*labels.Matcher
			wider := false
			for _, name := range f.labelNames {
				if v, has := group[name]; has && f.narrows(name, path) {
					matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, name, v))
				} else if has {
					wider = true
				}
			}
			if wider {
				all = append(all, f.filter(hosts[i](), matchers))
			} else {
				all = append(all, slices.DeleteFunc(slices.Clone(hosts[i]()), func(h *Host) bool { return !member[h] }))
			}
		}
		return all
	}
}

// narrows is false if the selector at the end of the path feeds results whatever their value of a host label:
// through scalar(), or as the side of a join that gives no labels and is matched on others.
func (f *Fleet) narrows(name string, path []parser.Node) bool {
	for i, node := range path {
		switch n := node.(type) {
		case *parser.Call:
			if n.Func.Name == "scalar" {
				return false
			}
		case *parser.BinaryExpr:
			m := n.VectorMatching
			if m == nil || n.Op == parser.LOR || (path[i+1] == n.RHS) == (m.Card == parser.CardOneToMany) || slices.Contains(m.Include, name) {
				continue
			}
			if m.On && !slices.ContainsFunc(m.MatchingLabels, func(l string) bool {
				return l == name || slices.Contains(f.within[l], name) ||
					slices.ContainsFunc(f.families, func(fam *family) bool { return fam.Churn.Label == l }) // Its values are one host's.
			}) || !m.On && slices.Contains(m.MatchingLabels, name) {
				return false
			}
		}
	}
	return true
}

// addsAConstant says whether an expression is like `sum by (l) (x) or vector(0)`, where every x has an l.
// No group can then match the series {}, which is there whatever is withheld.
func (f *Fleet) addsAConstant(root parser.Expr) (found bool) {
	or, ok := unwrap(root).(*parser.BinaryExpr)
	if !ok || or.Op != parser.LOR || or.VectorMatching.On || len(or.VectorMatching.MatchingLabels)+len(parser.ExtractSelectors(or.RHS)) > 0 {
		return false
	}
	parser.Inspect(or.LHS, func(node parser.Node, _ []parser.Node) error {
		if agg, ok := node.(*parser.AggregateExpr); ok {
			found = found || slices.ContainsFunc(agg.Grouping, func(name string) bool { return f.alwaysHas(or.LHS, name) })
		}
		return nil
	})
	return found
}

// alwaysHas is true if every series that an expression selects has a label, and nothing in it can take that away.
func (f *Fleet) alwaysHas(e parser.Expr, name string) bool {
	has := !oneOf(name, "__name__ le")
	parser.Inspect(e, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.AggregateExpr:
			has = has && (n.Op == parser.TOPK || n.Op == parser.BOTTOMK || slices.Contains(n.Grouping, name) != n.Without)
		case *parser.BinaryExpr:
			has = has && (n.VectorMatching == nil || slices.Contains(n.VectorMatching.MatchingLabels, name) == n.VectorMatching.On)
		case *parser.Call:
			has = has && !oneOf(n.Func.Name, "vector absent absent_over_time label_replace label_join")
		case *parser.VectorSelector:
			f.selected(n.LabelMatchers, func(_ *family, st *stream, part int, _ []*Host) {
				has = has && slices.ContainsFunc(st.series[part], func(s slot) bool { return s.name == name && (s.from >= 0 || s.fixed != "") })
			})
		}
		return nil
	})
	return has
}

// heldAgainst gives the stops of a group's absent hosts, less those that a target may excuse: one that had
// nothing left to send but its stale markers, one too new to have shown its interval, and one for each new host
// with the same labels that began at most 2 minutes before it stopped, and outlived it, and so may have replaced it.
func (f *Fleet) heldAgainst(hosts []*Host, through map[*Host]Millis, done time.Time) (stops []Millis) {
	newcomers, byKind := map[string]int{}, map[string][]Millis{}
	for _, h := range hosts {
		stop, absent := through[h]
		if !absent || stop >= f.timeOf(h, h.last-1) || h.first > 0 && stop < f.timeOf(h, h.first+2) {
			continue
		}
		if len(f.alike) == 0 {
			stops = append(stops, stop)
		} else {
			byKind[h.kind()] = append(byKind[h.kind()], stop)
		}
	}
	for kind, list := range byKind {
		slices.Sort(list)
		for _, h := range f.alike[kind] {
			if f.timeOf(h, h.first) >= list[0]-120_000 && h.sentBy(done) > f.dueBy(h, list[0]) {
				newcomers[kind]++
			}
		}
		stops = append(stops, list[min(len(list), newcomers[kind]):]...)
	}
	return stops
}

// newestRead is the newest time whose samples an expression reads at step t. A subquery stops at a
// multiple of its own step, and a producer that is complete up to there is complete for t.
func newestRead(node parser.Node, t Millis) Millis {
	switch n := node.(type) {
	case *parser.VectorSelector:
		return t - Millis(n.OriginalOffset.Milliseconds())
	case *parser.SubqueryExpr:
		t -= Millis(n.OriginalOffset.Milliseconds())
		if n.Step > 0 {
			t = t.floor(Millis(n.Step.Milliseconds()))
		}
	}
	newest := Millis(math.MinInt64)
	for _, child := range parser.Children(node) {
		newest = max(newest, newestRead(child, t))
	}
	return newest
}

// feeders returns a function that finds the hosts of a group with a label written by label_replace or
// label_join, by following each selected series to its labels in the result. The function gives nil for
// any other group, and unless every selector leads to the group: one that does not may feed them all.
func (f *Fleet) feeders(root parser.Expr, s scope) func(group map[string]string) []*Host {
	type feed struct {
		labels labels.Labels
		hosts  map[*Host]bool
	}
	var written []string
	var selectors []func() map[string]feed
	parser.Inspect(root, func(node parser.Node, path []parser.Node) error {
		if call, ok := node.(*parser.Call); ok && oneOf(call.Func.Name, "label_replace label_join") {
			written = append(written, stringArgs(call)[0])
		}
		if selector, ok := node.(*parser.VectorSelector); ok {
			path := slices.Clone(path)
			selectors = append(selectors, sync.OnceValue(func() map[string]feed {
				feeds, relabel := map[string]feed{}, relabeling(path)
				f.selected(selector.LabelMatchers, func(fam *family, st *stream, part int, hosts []*Host) {
					for _, h := range hosts {
						for _, sp := range f.spans(h, fam, f.dueBy(h, s.from-1), f.dueBy(h, s.to)) {
							if h.stillborn() || !spanMatches(&sp, st.series[part], selector.LabelMatchers) {
								continue
							}
							b := labels.NewBuilder(labels.EmptyLabels())
							for _, slot := range st.series[part] {
								b.Set(slot.name, slot.value(&sp))
							}
							l := relabel(b.Labels())
							key := l.String()
							if feeds[key].hosts == nil {
								feeds[key] = feed{l, map[*Host]bool{}}
							}
							feeds[key].hosts[h] = true
						}
					}
				})
				return feeds
			}))
		}
		return nil
	})
	return func(group map[string]string) []*Host {
		if !slices.ContainsFunc(written, func(name string) bool { return group[name] != "" }) {
			return nil
		}
		hosts := map[*Host]bool{}
		for _, feeds := range selectors {
			leads := false
			for _, feed := range feeds() {
				if hasAll(feed.labels, group) {
					maps.Copy(hosts, feed.hosts)
					leads = true
				}
			}
			if !leads {
				return nil
			}
		}
		return slices.Collect(maps.Keys(hosts))
	}
}

// relabeling is what the aggregations and label functions above a selector make of a series' labels.
func relabeling(path []parser.Node) func(labels.Labels) labels.Labels {
	if len(path) == 0 {
		return func(l labels.Labels) labels.Labels { return l }
	}
	outer := relabeling(path[:len(path)-1])
	switch n := path[len(path)-1].(type) {
	case *parser.AggregateExpr:
		if n.Op != parser.TOPK && n.Op != parser.BOTTOMK {
			return func(l labels.Labels) labels.Labels { return outer(l.MatchLabels(!n.Without, n.Grouping...)) }
		}
	case *parser.Call:
		switch args := stringArgs(n); n.Func.Name {
		case "label_join":
			return func(l labels.Labels) labels.Labels {
				var parts []string
				for _, name := range args[2:] {
					parts = append(parts, l.Get(name))
				}
				return outer(labels.NewBuilder(l).Set(args[0], strings.Join(parts, args[1])).Labels())
			}
		case "label_replace":
			if pattern, err := regexp.Compile("^(?s:" + args[3] + ")$"); err == nil {
				return func(l labels.Labels) labels.Labels {
					from := l.Get(args[2])
					if match := pattern.FindStringSubmatchIndex(from); match != nil {
						l = labels.NewBuilder(l).Set(args[0], string(pattern.ExpandString(nil, args[1], from, match))).Labels()
					}
					return outer(l)
				}
			}
		}
	}
	return outer
}

func stringArgs(call *parser.Call) (args []string) {
	for _, arg := range call.Args {
		if s, ok := unwrap(arg).(*parser.StringLiteral); ok {
			args = append(args, s.Val)
		}
	}
	return args
}

// covered says whether a group with so many complete and missing producers may be shown.
func covered(complete, missing int, least float64) bool {
	if complete > 0 && missing == 1 && least < 1 {
		return true
	}
	return complete > 0 && float64(complete)/float64(complete+missing) >= least
}

// presenceSelectors counts an expression's selectors, and those of them that only ask who is there.
func presenceSelectors(expr string) (presence, all int) {
	root, err := promParser.ParseExpr(expr)
	if err != nil {
		return 0, 0
	}
	parser.Inspect(root, func(node parser.Node, path []parser.Node) error {
		selector, ok := node.(*parser.VectorSelector)
		if !ok {
			return nil
		}
		all++
		if asksPresence(selector, path) {
			presence++
		}
		return nil
	})
	return presence, all
}

func asksPresence(selector *parser.VectorSelector, path []parser.Node) bool {
	return selector.Name == "up" || slices.ContainsFunc(path, func(n parser.Node) bool {
		call, ok := n.(*parser.Call)
		return ok && oneOf(call.Func.Name, "absent absent_over_time present_over_time")
	})
}

func aboutPresence(expr string) bool {
	presence, all := presenceSelectors(expr)
	return presence > 0 && presence == all
}

func mentionsPresence(expr string) bool {
	presence, _ := presenceSelectors(expr)
	return presence > 0
}
