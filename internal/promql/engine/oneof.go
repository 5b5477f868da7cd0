package engine

import (
	"regexp"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// OneOf returns a matcher for some values of a label, or none if they are too many.
func OneOf(name string, values []string, most int) []*labels.Matcher {
	if values == nil || len(values) > most {
		return nil
	}
	var quoted []string
	for _, value := range values {
		quoted = append(quoted, regexp.QuoteMeta(value))
	}
	among, err := labels.NewMatcher(labels.MatchRegexp, name, strings.Join(quoted, "|"))
	if err != nil {
		return nil
	}
	return []*labels.Matcher{among}
}
