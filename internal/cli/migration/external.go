package migration

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

func (c *Check) checkExternalLabels(path string, all labels.Labels) {
	c.external = labels.NewBuilder(all).Del(c.ReplicaLabels...).Labels()
	c.external.Range(func(l labels.Label) {
		if c.ReplicaLabels.Overlook(l.Name) {
			c.differs(path, fmt.Sprintf("The external label %s would be saved, so a pair that it tells apart would count twice in every sum. "+
				"Give --replica-label %[1]s to every gateway and collector, and to `vouch import`.", l.Name))
		} else {
			c.differs(path+": "+l.Name, "These external_labels become labels of every scraped series, as with remote write. Give them to `vouch import --label`. "+
				"If one tells a pair's replicas apart, name it in every gateway's --replica-label instead.")
		}
	})
}

// checkMatching finds the external labels that only one side of an operation has. Prometheus's queries see them on neither.
func (c *Check) checkMatching(place string, b *parser.BinaryExpr) {
	c.external.Range(func(l labels.Label) {
		t := trace{label: l.Name, recorded: c.recorded, known: map[string]bool{}}
		if m := b.VectorMatching; m != nil && t.isCompared(m) && t.reaches(b.LHS) != t.reaches(b.RHS) {
			c.differs(place, fmt.Sprintf("Only one side of an operation would have the external label %s, so nothing would match. "+
				"Add it to `by`, or match with on() or ignoring().", l.Name))
		}
	})
}

// A trace follows a label that every scraped series has.
type trace struct {
	label    string
	recorded map[string]string // an expression for each recorded name
	known    map[string]bool   // by recorded name
}

func (t trace) isCompared(m *parser.VectorMatching) bool {
	return m.On == slices.Contains(m.MatchingLabels, t.label)
}

// reaches reports whether the results of an expression have the label.
func (t trace) reaches(node parser.Node) bool {
	switch n := node.(type) {
	case *parser.VectorSelector:
		return t.reachesName(engine.MetricName(n.LabelMatchers))
	case *parser.AggregateExpr:
		picks := slices.Contains([]parser.ItemType{parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.LIMIT_RATIO}, n.Op)
		return (picks || n.Without != slices.Contains(n.Grouping, t.label)) && t.reaches(n.Expr)
	case *parser.Call:
		if n.Type() == parser.ValueTypeScalar || strings.HasPrefix(n.Func.Name, "absent") {
			return false
		}
	case *parser.BinaryExpr:
		switch m := n.VectorMatching; {
		case m == nil:
		case m.Card == parser.CardOneToMany:
			return t.reaches(n.RHS)
		default:
			return (m.Card != parser.CardOneToOne || t.isCompared(m)) && t.reaches(n.LHS)
		}
	}
	return slices.ContainsFunc(slices.Collect(parser.ChildrenIter(node)), t.reaches)
}

func (t trace) reachesName(name string) bool {
	expr, err := engine.Parse(t.recorded[name])
	if err != nil {
		return true // It is scraped.
	}
	if _, found := t.known[name]; !found {
		t.known[name] = false // for a rule that reads itself
		t.known[name] = t.reaches(expr)
	}
	return t.known[name]
}
