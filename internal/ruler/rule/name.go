package rule

import (
	"regexp"

	"github.com/prometheus/prometheus/model/labels"
)

var (
	oneLabel  = regexp.MustCompile(`(\$labels|\.Labels)\.[a-zA-Z]\w*|index\s+(\$labels|\.Labels)\s+"[a-zA-Z][^"]*"`)
	allLabels = regexp.MustCompile(`(?s)\{\{.*(\$labels|\.Labels|[.$][\s)|}])`)
)

// LabelsMayReadName reports whether the labels of a rule's alerts may depend on the metric's name of a result.
// They do not if its templates only look up ordinary labels, each by its name.
func (s *Spec) LabelsMayReadName() (may bool) {
	s.Labels.Range(func(l labels.Label) {
		may = may || allLabels.MatchString(l.Value) && allLabels.MatchString(oneLabel.ReplaceAllLiteralString(l.Value, "x"))
	})
	return may
}
