package planfile

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// A filter is part of an ad hoc variable. Grafana adds it to each selector of every query for that variable's data source.
type filter struct {
	Key, Operator string
	Value, Values texts
}

func filtersFor(source datasource, saved []variable) (all []filter) {
	for _, v := range saved {
		if v.Type == "adhoc" && v.Datasource.mayBe(source) {
			all = slices.Concat(all, v.Filters, v.BaseFilters)
		}
	}
	return all
}

var filterOperators = map[string]labels.MatchType{
	"=": labels.MatchEqual, "!=": labels.MatchNotEqual, "=~": labels.MatchRegexp, "!~": labels.MatchNotRegexp,
	"=|": labels.MatchRegexp, "!=|": labels.MatchNotRegexp, // one of the values, and none of them
}

func (f filter) matcher() (*labels.Matcher, error) {
	kind, ok := filterOperators[f.Operator]
	if !ok {
		return nil, fmt.Errorf("PromQL has no operator %q for the filter on %q", f.Operator, f.Key)
	}
	values := f.Value
	if strings.HasSuffix(f.Operator, "|") {
		values = f.Values
	}
	return labels.NewMatcher(kind, f.Key, strings.Join(values, "|"))
}

// filtered returns a query's text with the filters added, if it is PromQL.
func filtered(text string, filters []filter) (string, error) {
	expr, err := engine.Parse(text)
	if err != nil {
		return "", fmt.Errorf("%s: %w", text, err)
	} else if len(filters) == 0 {
		return text, nil
	}
	for _, f := range filters {
		added, err := f.matcher()
		if err != nil {
			return "", err
		}
		parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
			if s, ok := node.(*parser.VectorSelector); ok && !slices.ContainsFunc(s.LabelMatchers, func(m *labels.Matcher) bool { return m.String() == added.String() }) {
				s.LabelMatchers = append(s.LabelMatchers, added)
			}
			return nil
		})
	}
	return engine.Print(expr), nil
}
