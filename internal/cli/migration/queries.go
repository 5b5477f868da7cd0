package migration

import (
	"cmp"
	"fmt"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/cli/planfile"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/ruler/rule"
)

func (c *Check) addDashboard(path string, content []byte) {
	var found planfile.Found
	if err := found.Add(content, planfile.Options{StandIns: true}); err != nil {
		c.blocks(path+": "+oneLine(err.Error()), "`vouch plan apply` would refuse these dashboards.")
	}
	for _, why := range found.Skipped {
		c.differs(path+": "+oneLine(why), "These could not be read, and so were not checked.")
	}
	for _, q := range found.Queries {
		c.queries = append(c.queries, placedQuery{path + ": " + oneLine(q.Expr), q.Expr})
	}
}

func oneLine(text string) string { return strings.Join(strings.Fields(text), " ") }

func (c *Check) addRules(path string, content []byte) {
	file, err := rule.Parse(content)
	if err != nil {
		c.blocksRules(path+": ", err)
		return
	}
	if c.ruleFiles == nil {
		c.ruleFiles = map[string]rule.File{}
	}
	c.ruleFiles[filepath.Clean(path)] = file
	inPrometheus, _ := cmp.Or(c.defaults, rule.Defaults{Interval: time.Minute}).Parse(content)
	for i, g := range inPrometheus.Groups {
		if !reflect.DeepEqual(g, file.Groups[i]) {
			c.differs(path+": group "+g.Name, needsGlobal)
		}
	}
}

const needsGlobal = "These go by evaluation_interval or rule_query_offset, so give prometheus.yml to the servers as --alerting-config. " +
	"Otherwise a group without an interval is evaluated every 15s, and a subquery without a step every minute."

func (c *Check) checkSubqueries() {
	for _, q := range c.queries {
		if engine.WithSubqueryStep(q.expr, c.defaults.Interval) != q.expr {
			c.differs(q.place, needsGlobal)
		}
	}
}

func (c *Check) blocksRules(prefix string, err error) {
	for line := range strings.Lines(err.Error()) {
		c.blocks(prefix+oneLine(line), "The servers would refuse these rules.")
	}
}

func (c *Check) checkRules(rules *rule.Set, book *rulebook.Book) {
	for _, r := range rules.Rules {
		if r.Records {
			c.differs(r.File, "Recording rules have history at once, and editing one changes its past, unless it has the label vouch_retention.")
		}
		c.checkQuery(placedQuery{r.Place(), r.Expr}, book)
	}
}

func (c *Check) checkQuery(q placedQuery, book *rulebook.Book) {
	written, err := engine.Parse(q.expr)
	if err != nil { // Reading its file has found that.
		return
	}
	selects := false
	parser.Inspect(written, func(node parser.Node, _ []parser.Node) error {
		if what := difference(node); what != "" {
			c.differs(q.place, what)
		}
		if b, ok := node.(*parser.BinaryExpr); ok {
			c.checkMatching(q.place, b)
		}
		if s, ok := node.(*parser.VectorSelector); ok && !strings.HasPrefix(s.Name, "ALERTS") {
			selects = true
		}
		return nil
	})
	for _, need := range book.Needs(q.expr) {
		if selects && need.Interval == 0 {
			c.checkSource(q.place, need.Expr)
		}
	}
}

func (c *Check) checkSource(place, text string) {
	expr, err := engine.Parse(text)
	if err != nil {
		return
	}
	if split, err := plan.SplitVariant(expr, c.ProducerLabel, plan.Variant{}); err != nil {
		c.differs(place, fmt.Sprintf("These are answered from raw samples, and so wait their turn under load: %v.", err))
	} else if split.Sketchable == parser.QUANTILE {
		c.differs(place, "quantile() across producers comes from a sketch, within 1%. max_error=0 asks for the exact value.")
	}
}

// difference says how a part of a query behaves otherwise, if it does. See docs/differences.md.
func difference(node parser.Node) string {
	switch n := node.(type) {
	case *parser.BinaryExpr:
		if call, ok := n.RHS.(*parser.Call); ok && n.Op == parser.LOR && call.Func.Name == "vector" {
			return "`or vector(0)` does not fill in for producers that are missing: the result is then withheld."
		}
	case *parser.VectorSelector:
		switch {
		case n.Name == "ALERTS_FOR_STATE":
			return "ALERTS_FOR_STATE does not exist, since the state of alerts is in the log."
		case n.Name == "ALERTS":
			return "ALERTS goes back 24 hours."
		case strings.HasPrefix(n.Name, "prometheus_"):
			return "These read Prometheus's own metrics, which end with it. examples/ has a dashboard and rules for Vouch's."
		case slices.ContainsFunc(n.LabelMatchers, needsWholeNumber):
			return `A collector saves le="1" and quantile="1" as "1.0", as Prometheus 3 does. After a move from Prometheus 2, match both, as with le=~"1(\\.0)?".`
		case n.OriginalOffset < 0:
			return "A negative offset may read beyond the watermark, where nothing is certified."
		}
	}
	return ""
}

// numberIn finds the numbers in a matcher's value, which may be a regular expression.
var numberIn = regexp.MustCompile(`-?[0-9]+(\.[0-9]+)?(e\+?[0-9]+)?`)

// needsWholeNumber reports whether a matcher tells a bucket's or a quantile's bound from the same as a collector writes it.
func needsWholeNumber(m *labels.Matcher) bool {
	return (m.Name == model.BucketLabel || m.Name == model.QuantileLabel) && slices.ContainsFunc(numberIn.FindAllString(m.Value, -1), func(text string) bool {
		n, err := strconv.ParseFloat(text, 64)
		return err == nil && m.Matches(text) != m.Matches(labels.FormatOpenMetricsFloat(n))
	})
}
