package evaluate

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"
)

// Prometheus's expander parses a template each time, which takes longer than the rest of a rule's step. But most
// templates only put a label or the value into a sentence. What is here expands those.

var (
	formattedValue = regexp.MustCompile(`^(?:\$value *\| *printf +"(%\.\d[efg])"|printf +"(%\.\d[efg])" +\$value)$`)
	percentage     = regexp.MustCompile(`^\$value *\| *humanizePercentage$`)
)

// expandSimply reports false unless it knows each of a template's actions, and the result is not too long.
func expandSimply(text string, result promql.Sample) (_ string, ok bool) {
	var expanded strings.Builder
	for {
		before, rest, opens := strings.Cut(text, "{{")
		expanded.WriteString(before)
		if !opens {
			return expanded.String(), true
		}
		action, after, closes := strings.Cut(rest, "}}")
		output, known := simpleAction(strings.Trim(action, " "), result)
		if !closes || !known || expanded.Len()+len(output) > maxTemplateText {
			return "", false
		}
		expanded.WriteString(output)
		text = after
	}
}

func simpleAction(action string, result promql.Sample) (_ string, known bool) {
	name, isLabel := strings.CutPrefix(action, "$labels.")
	switch {
	case isLabel:
		return result.Metric.Get(name), model.LegacyValidation.IsValidLabelName(name)
	case result.H != nil:
		return "", false
	case action == "$value":
		return fmt.Sprint(result.F), true
	case percentage.MatchString(action):
		return fmt.Sprintf("%.4g%%", 100*result.F), true
	}
	if formats := formattedValue.FindStringSubmatch(action); formats != nil {
		return fmt.Sprintf(formats[1]+formats[2], result.F), true
	}
	return "", false
}
