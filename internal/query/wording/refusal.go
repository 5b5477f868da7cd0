package wording

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
)

const mostQuoted = 3

// Quote returns a sentence with the first values of an instant query's result, or "".
func Quote(value parser.Value) string {
	samples, _ := value.(promql.Vector)
	if scalar, ok := value.(promql.Scalar); ok {
		samples = promql.Vector{{F: scalar.V}}
	}
	var quoted []string
	for _, s := range samples[:min(len(samples), mostQuoted)] {
		if s.H != nil {
			return ""
		}
		text := fmt.Sprintf("%.6g", s.F)
		if !s.Metric.IsEmpty() {
			text += fmt.Sprintf(" for %.200s", s.Metric)
		}
		quoted = append(quoted, text)
	}
	if quoted == nil {
		return ""
	}
	if more := len(samples) - len(quoted); more > 0 {
		quoted = append(quoted, fmt.Sprintf("and %d more", more))
	}
	return "Over the saved samples, the result is " + strings.Join(quoted, ", ") + ". "
}

// Withheld is the message for an answer of which nothing is left. The group may be nil, and quote is from Quote.
func Withheld(lead string, g *certificate.Group, names, quote string, now int64) string {
	const everything = "the comment `# min_coverage=0` to see everything"
	if g == nil && names != "" {
		return fmt.Sprintf("%s (%s). %sAdd %s", lead, names, quote, everything)
	} else if g == nil {
		return fmt.Sprintf("%s. %sAdd %s", lead, quote, everything)
	}
	who := fmt.Sprintf("%d producers with %s %s%s", g.Count, g.Matcher(labels.MatchEqual), predicate(g.State), since(g.Since, now))
	if g.All {
		who = "All " + who
	}
	way := everything
	if g.Others {
		way = g.Matcher(labels.MatchNotEqual) + " to leave them out, or " + everything
	}
	return fmt.Sprintf("%s. %s. %sAdd %s", lead, who, quote, way)
}

func predicate(state string) string {
	if state == "gap" || state == "conflict" {
		return "have a " + state
	}
	return "are " + strings.ReplaceAll(state, "_", " ")
}

func since(ms, now int64) string {
	if ms <= 0 {
		return ""
	}
	layout := "15:04"
	if now-ms > 12*time.Hour.Milliseconds() {
		layout = "2006-01-02 15:04"
	}
	return " since " + time.UnixMilli(ms).UTC().Format(layout) + " UTC"
}
