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
		}
	}
	end := min(s.to, watermark)
	claimed := func(h *Host) int {
		if t, absent := through[h]; absent {
			return f.scrapedBy(h, min(t, end))
		}
		return f.scrapedBy(h, end)
	}
	for _, h := range s.hosts {
		_, absent := through[h]
		n := claimed(h)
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
	if v := f.checkCoverage(a.Certificate, q, got, s, through); v.isWrong() {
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
		if diffs, err = f.compareAt(got, q, s, claimed, l); err != nil {
			return unchecked(err)
		} else if len(diffs) == 0 {
			return verdict
		}
		verdict = Verdict{Name: "outside its probabilistic bound", Detail: diffs[0].String()}
	}
	return wrong("values", "%d points differ, first: %s", len(diffs), diffs[0])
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
func (f *Fleet) checkCoverage(c *Certificate, q Query, got Result, s scope, through map[*Host]Millis) Verdict {
	least := q.param("min_coverage", 0.9)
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
	// members gives a group's hosts and when its absent ones stop. They are `known` unless a label
	// other than the hosts' own could narrow them down.
	members := func(group map[string]string) (hosts []*Host, stops []Millis, known bool) {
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
		for _, h := range hosts {
			if t, absent := through[h]; absent {
				stops = append(stops, t)
			}
		}
		return hosts, stops, known
	}
	blank := map[*Host]bool{} // the hosts of groups that are withheld from start to end
	for _, w := range c.Withheld {
		hosts, stops, known := members(w.Labels)
		complete := 0
		for _, h := range hosts {
			if _, absent := through[h]; !absent && f.scrapedBy(h, s.to) == f.dueBy(h, s.to) {
				complete++
			}
		}
		if len(through) == 0 || known && len(stops) > 0 && complete > 0 && covered(complete, len(stops), least) ||
			len(stops) == 0 && len(hosts) > 0 && complete == len(hosts) {
			return wrong("withheld without cause", "%v has %d complete producers and %d absent", w.Labels, complete, len(stops))
		}
		from := max(q.Start, fromSeconds(w.From))
		if len(stops) > 0 && from+q.Step+60_000 < slices.Min(stops) {
			return wrong("withheld without cause", "%v from %s, but it is complete up to %s", w.Labels, from, slices.Min(stops))
		}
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
	times := map[string][]Millis{}
	for p := range got.values {
		times[p.series] = append(times[p.series], p.t)
	}
	for series, l := range got.labels {
		if l.Has("instance") {
			continue
		}
		hosts, stops, known := members(l.Map())
		for _, t := range times[series] {
			read, missing := t-(q.End-s.to), 0 // less any offset
			if !strings.Contains(q.Expr, "@") {
				read = min(read, newestRead(root, t))
			}
			for _, stop := range stops {
				if stop+f.interval <= read && (read-stop).Duration() < lookback {
					missing++
				}
			}
			if known && missing > 0 && !mentionsPresence(q.Expr) && !covered(len(hosts)-missing, missing, least) {
				return wrong("under coverage", "%s at %s lacks %d of %d producers", series, t, missing, len(hosts))
			}
		}
	}
	return Verdict{Name: right}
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
							if h.end.Load() == 0 || !spanMatches(&sp, st.series[part], selector.LabelMatchers) {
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
		if selector.Name == "up" || slices.ContainsFunc(path, func(n parser.Node) bool {
			call, ok := n.(*parser.Call)
			return ok && oneOf(call.Func.Name, "absent absent_over_time present_over_time")
		}) {
			presence++
		}
		return nil
	})
	return presence, all
}

func aboutPresence(expr string) bool {
	presence, all := presenceSelectors(expr)
	return presence > 0 && presence == all
}

func mentionsPresence(expr string) bool {
	presence, _ := presenceSelectors(expr)
	return presence > 0
}
