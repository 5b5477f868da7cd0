package rule

import (
	"maps"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// Labelling returns the first few names whose rules set a label, or any label if that is empty.
func (v *Recordings) Labelling(label string) (names []string) {
	for _, name := range v.Names() {
		if set := v.labelsSet()[name]; len(names) < mostNamed && (set[label] || label == "" && len(set) > 0) {
			names = append(names, name)
		}
	}
	return names
}

// findLabelsSet returns, by name, the labels that its rules set, or those that they use.
func (v *Recordings) findLabelsSet() map[string]map[string]bool {
	own, all := map[string]map[string]bool{}, map[string]map[string]bool{}
	for name, rules := range v.byName {
		own[name] = map[string]bool{}
		for _, r := range rules {
			r.eachLabelSet(func(label string) { own[name][label] = true })
		}
		delete(own[name], model.MetricNameLabel)
	}
	for name := range v.byName {
		all[name] = map[string]bool{}
		for _, used := range v.Used(name) {
			maps.Copy(all[name], own[used])
		}
	}
	return all
}

func (r *Rule) eachLabelSet(visit func(label string)) {
	r.Labels.Range(func(l labels.Label) { visit(l.Name) })
	quoted := func(e parser.Expr) {
		if s, ok := engine.Unwrap(e).(*parser.StringLiteral); ok {
			visit(s.Val)
		}
	}
	expr, _ := engine.Parse(r.Expr) // Edits are checked.
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.AggregateExpr: // count_values
			quoted(n.Param)
		case *parser.Call:
			switch n.Func.Name {
			case "label_replace", "label_join", "histogram_quantiles":
				quoted(n.Args[1])
			case "absent", "absent_over_time":
				if s := selectorOf(n.Args[0]); s != nil {
					for _, m := range s.LabelMatchers {
						visit(m.Name)
					}
				}
			}
		}
		return nil
	})
}
