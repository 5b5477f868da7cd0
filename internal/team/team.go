package team

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/apiv1"
)

// maxSelectorBytes keeps the ticks small that carry selectors to the shards.
const maxSelectorBytes = 1000

var errLongSelector = fmt.Errorf("the selector is longer than %d bytes; shorten it", maxSelectorBytes)

var validName = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9_.-]{0,62}$`)

// A Team is a definition that has been checked. It never changes, and is safe for concurrent use.
type Team struct {
	apiv1.Team
	Matchers []*labels.Matcher
	confined confinedTexts
}

// CheckName says what is wrong with a team's name.
func CheckName(name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("%.100q is no name for a team; use up to 63 letters, digits, dots, dashes and underscores", name)
	}
	return nil
}

// New checks a definition.
func New(definition apiv1.Team) (*Team, error) {
	if err := CheckName(definition.Name); err != nil {
		return nil, err
	}
	if min(definition.MaxSeries, definition.MaxSamples, definition.MaxExact, definition.MaxQueries, definition.MaxRules) < 0 {
		return nil, errors.New("a limit cannot be negative; give 0 for the default")
	}
	matchers, err := ParseSelector(definition.Selector)
	if err != nil {
		return nil, err
	}
	for _, m := range matchers {
		if strings.HasPrefix(m.Name, "__") {
			return nil, fmt.Errorf("a team cannot be told by %s; use a label such as namespace or team", m.Name)
		}
		if m.Matches("") {
			return nil, fmt.Errorf("%s also matches series that lack the label; each of a team's matchers must need a value", m)
		}
	}
	definition.Selector = Selector(matchers)
	return &Team{Team: definition, Matchers: matchers}, nil
}

// restored reads a definition that New has returned, in any release. It does not judge it again.
func restored(definition apiv1.Team) (*Team, error) {
	definition.Selector = readable(definition.Selector)
	matchers, err := engine.ParseSelector(definition.Selector)
	return &Team{Team: definition, Matchers: matchers}, err
}

// ParseSelector reads that of a team or of a drop.
func ParseSelector(text string) ([]*labels.Matcher, error) {
	if len(text) > maxSelectorBytes*len(`\U00000061`) { // That is the longest way to write a byte.
		return nil, errLongSelector
	}
	matchers, err := engine.ParseSelector(text)
	switch {
	case err != nil:
		return nil, fmt.Errorf(`%.200q is not a selector such as {namespace="payments"}: %w`, text, err)
	case len(Selector(matchers)) > maxSelectorBytes:
		return nil, errLongSelector
	case !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches("") }):
		return nil, fmt.Errorf("%s matches every series; add a matcher that needs a value", text)
	case slices.ContainsFunc(matchers, isCostly):
		return nil, errors.New("the selector's regular expression is too slow to try on every new series; simplify it")
	}
	return matchers, nil
}

func isCostly(m *labels.Matcher) bool {
	return (m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp) && engine.Costly(m.Value)
}

// Selector writes matchers in one way, whatever their order.
func Selector(matchers []*labels.Matcher) string {
	var each []string
	for _, m := range matchers {
		each = append(each, m.String())
	}
	slices.Sort(each)
	return readable("{" + strings.Join(each, ",") + "}")
}

// readable escapes the replacement character in printed matchers. Prometheus prints it as it is, and then refuses to read it.
func readable(printed string) string { return strings.ReplaceAll(printed, "\ufffd", `\ufffd`) }

// Owns reports whether a series is the team's. Given the labels that several series share, it says so only if all are.
func (t *Team) Owns(series labels.Labels) bool { return t == nil || engine.Matches(t.Matchers, series) }

// Narrow returns matchers for the team's part of what others match.
func (t *Team) Narrow(matchers []*labels.Matcher) []*labels.Matcher {
	if t == nil {
		return matchers
	}
	return slices.Concat(matchers, t.Matchers)
}

// Prefix begins the names under which the cluster keeps the team's rule files and plan sets.
func (t *Team) Prefix() string {
	if t == nil {
		return ""
	}
	return "@" + t.Name + "/"
}

// Apart reports whether it is certain that no series matches both selectors.
func Apart(one, other []*labels.Matcher) bool {
	for _, a := range one {
		for _, b := range other {
			if a.Name == b.Name && (excludes(a, b) || excludes(b, a)) {
				return true
			}
		}
	}
	return false
}

// excludes knows lists of values, and patterns that begin differently.
func excludes(a, b *labels.Matcher) bool {
	switch {
	case a.Type == labels.MatchEqual:
		return !b.Matches(a.Value)
	case a.Type == labels.MatchRegexp && len(a.SetMatches()) > 0:
		return !slices.ContainsFunc(a.SetMatches(), b.Matches)
	case a.Type == labels.MatchRegexp && b.Type == labels.MatchRegexp:
		one := beginningOf(a.Value)
		other := beginningOf(b.Value)
		return !strings.HasPrefix(one, other) && !strings.HasPrefix(other, one)
	}
	return false
}

func beginningOf(pattern string) (literal string) {
	if plain := strings.TrimSuffix(strings.TrimSuffix(pattern, ".*"), ".+"); regexp.QuoteMeta(plain) == plain {
		return plain // The usual pattern need not be compiled for each rule that a query meets.
	}
	if compiled, err := regexp.Compile(pattern); err == nil {
		literal, _ = compiled.LiteralPrefix()
	}
	return literal
}

type contextKey struct{}

// With returns a context for work on behalf of a team.
func With(ctx context.Context, t *Team) context.Context {
	return context.WithValue(ctx, contextKey{}, t)
}

// Of returns the team that a context works for, or nil.
func Of(ctx context.Context) *Team {
	t, _ := ctx.Value(contextKey{}).(*Team)
	return t
}
