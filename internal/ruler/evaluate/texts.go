package evaluate

import (
	"fmt"
	"net/url"
	"regexp"
	"text/template"

	"github.com/prometheus/prometheus/util/strutil"
)

// maxTemplateText is the longest text that a template's function may return.
const maxTemplateText = 4 << 20

// boundedTexts replace the functions of Go and Prometheus that can lengthen a text again and again.
// A loop that doubles a variable would otherwise exhaust the memory long before its rounds.
var boundedTexts = template.FuncMap{
	"print":          func(args ...any) (string, error) { return bounded(fmt.Sprint(args...)) },
	"println":        func(args ...any) (string, error) { return bounded(fmt.Sprintln(args...)) },
	"printf":         func(format string, args ...any) (string, error) { return bounded(fmt.Sprintf(format, args...)) },
	"html":           func(args ...any) (string, error) { return bounded(template.HTMLEscaper(args...)) },
	"js":             func(args ...any) (string, error) { return bounded(template.JSEscaper(args...)) },
	"urlquery":       func(args ...any) (string, error) { return bounded(template.URLQueryEscaper(args...)) },
	"urlQueryEscape": func(text string) (string, error) { return bounded(url.QueryEscape(text)) },
	"graphLink":      func(expr string) (string, error) { return bounded(strutil.GraphLinkForExpression(expr)) },
	"tableLink":      func(expr string) (string, error) { return bounded(strutil.TableLinkForExpression(expr)) },
	"reReplaceAll": func(pattern, with, text string) (string, error) {
		return bounded(regexp.MustCompile(pattern).ReplaceAllString(text, with)) // A template makes an error of a panic.
	},
}

func bounded(text string) (string, error) {
	if len(text) > maxTemplateText {
		return "", fmt.Errorf("it makes a text of more than %d MiB", maxTemplateText>>20)
	}
	return text, nil
}
