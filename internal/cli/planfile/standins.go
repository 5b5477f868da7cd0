package planfile

import (
	"regexp"
	"strings"

	"vouch/internal/promql/engine"
)

var (
	quoted        = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'`)
	wantsDuration = regexp.MustCompile(`(\[[^\]]*|\boffset\s+-?)$`)
	wantsMatcher  = regexp.MustCompile(`\{([^}]*,)?\s*$`)
)

// withStandIns replaces each variable that is left in a query by something that may stand where it does.
// Where an answer comes from seldom depends on the value.
func withStandIns(expr string) string {
	// Outside strings, ranges and braces, a variable is a number if that parses, and else a name.
	numbered := standIns(expr, func(string) string { return "1" })
	if _, err := engine.Parse(numbered); err == nil {
		return numbered
	}
	return standIns(expr, func(name string) string { return name })
}

func standIns(expr string, bare func(name string) string) string {
	expr = quoted.ReplaceAllStringFunc(expr, func(text string) string { return reference.ReplaceAllStringFunc(text, referred) })
	for at := reference.FindStringIndex(expr); at != nil; at = reference.FindStringIndex(expr) {
		before, name, after := expr[:at[0]], referred(expr[at[0]:at[1]]), expr[at[1]:]
		switch code := quoted.ReplaceAllString(before, `""`); {
		case wantsDuration.MatchString(code):
			expr = before + "5m" + after
		case wantsMatcher.MatchString(code) && strings.IndexAny(strings.TrimSpace(after), ",}") == 0:
			expr = before + name + `="` + name + `"` + after
		default:
			expr = before + bare(name) + after
		}
	}
	return expr
}
