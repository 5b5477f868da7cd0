package paging

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// maxPattern bounds the text of a matcher on several values, which every server that is asked must compile.
const maxPattern = 64 << 10

// A section is the series whose labels begin with a prefix. The zero value has all.
type section struct {
	prefix  []labels.Label
	earlier []string // the names that would come before the prefix's last, and that its series lack
	without []string // likewise, of those after it

	name   string   // unless "", the series go on with this label,
	values []string // and one of these
}

func (s section) matchers() (all []*labels.Matcher, _ error) {
	for _, l := range s.prefix {
		all = append(all, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	}
	for _, name := range slices.Concat(s.earlier, s.without) {
		all = append(all, labels.MustNewMatcher(labels.MatchEqual, name, ""))
	}
	switch len(s.values) {
	case 0:
		return all, nil
	case 1:
		return append(all, labels.MustNewMatcher(labels.MatchEqual, s.name, s.values[0])), nil
	}
	quoted := make([]string, len(s.values))
	for i, value := range s.values {
		quoted[i] = regexp.QuoteMeta(value)
	}
	oneOf, err := labels.NewMatcher(labels.MatchRegexp, s.name, strings.Join(quoted, "|"))
	return append(all, oneOf), err
}

// settles reports whether all of the section's series have the same value of a label, or none.
func (s section) settles(name string) bool {
	inPrefix := slices.ContainsFunc(s.prefix, func(l labels.Label) bool { return l.Name == name })
	return inPrefix || slices.Contains(s.earlier, name) || slices.Contains(s.without, name)
}

// narrowed is for a section with one value. It has the same series, and that in its prefix.
func (s section) narrowed() section {
	return section{prefix: append(slices.Clip(s.prefix), labels.Label{Name: s.name, Value: s.values[0]}), earlier: slices.Concat(s.earlier, s.without)}
}

// inParts divides the section's values evenly, or further if their patterns would be too long.
func (s section) inParts(parts int) (all []section) {
	most := (len(s.values) + parts - 1) / parts
	for rest := s.values; len(rest) > 0; {
		n, text := 1, len(rest[0])
		for ; n < min(most, len(rest)) && text+len(rest[n]) < maxPattern; n++ {
			text += len(rest[n]) + 1
		}
		s.values, rest = rest[:n], rest[n:]
		all = append(all, s)
	}
	return all
}

// isBefore reports whether all series that go on from the prefix with a label come before another series.
func (s section) isBefore(next labels.Label, series labels.Labels) bool {
	rest, order := append(slices.Clip(s.prefix), next), 0
	series.Range(func(l labels.Label) {
		if order == 0 && len(rest) > 0 {
			order, rest = cmp.Or(strings.Compare(rest[0].Name, l.Name), strings.Compare(rest[0].Value, l.Value)), rest[1:]
		}
	})
	return order < 0
}
