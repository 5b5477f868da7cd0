package planfile

import (
	"encoding/json"
	"html"
	"net/url"
	"regexp"
	"strings"
)

// A selection is what a viewer has chosen of one variable.
type selection struct {
	name     string
	options  []option
	isList   bool // several options may be chosen
	isAll    bool
	verbatim string // if not empty, this stands for the options
}

var (
	forString    = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
	wholeMatcher = regexp.MustCompile(`^\w+\s*(=|!=|=~|!~)\s*".*"$`)
	luceneSyntax = regexp.MustCompile(`[-+=&|<>!(){}\[\]^"~*?:\\/\s]`)
)

// write gives the text for a reference with one of Grafana's formats, as in ${name:pipe} or ${name:join:+}.
// With none, the Prometheus data source writes a regular expression if several options may be chosen.
func (s selection) write(format string) string {
	format, argument, hasArgument := strings.Cut(format, ":")
	switch {
	case format == "text" && s.isAll:
		return "All"
	case s.verbatim != "":
		return s.verbatim
	}
	var values, texts []string
	for _, o := range s.options {
		values, texts = append(values, o.value), append(texts, o.text)
	}
	each := func(escape func(string) string) (all []string) {
		for _, value := range values {
			all = append(all, escape(value))
		}
		return all
	}
	quote := func(mark, within string) string {
		return strings.Join(each(func(v string) string { return mark + strings.ReplaceAll(v, mark, within) + mark }), ",")
	}
	switch format {
	case "":
		if s.isList {
			return forString.Replace(s.write("regex"))
		} else if wholeMatcher.MatchString(values[0]) {
			return values[0]
		}
		return forString.Replace(values[0])
	case "regex":
		return enclose(each(regexp.QuoteMeta), "(", "|", ")")
	case "pipe":
		return strings.Join(values, "|")
	case "raw", "csv", "join":
		if !hasArgument {
			argument = ","
		}
		return strings.Join(values, argument)
	case "text":
		return strings.Join(texts, " + ")
	case "doublequote":
		return quote(`"`, `\"`)
	case "singlequote":
		return quote(`'`, `\'`)
	case "sqlstring":
		return quote(`'`, `''`)
	case "json":
		if !s.isList {
			return values[0]
		}
		list, _ := json.Marshal(values)
		return string(list)
	case "distributed":
		return strings.Join(values, ","+s.name+"=")
	case "lucene":
		return enclose(each(func(v string) string { return luceneSyntax.ReplaceAllString(v, `\$0`) }), `("`, `" OR "`, `")`)
	case "html":
		return html.EscapeString(strings.Join(values, ", "))
	case "percentencode":
		return percentEncode(s.write("glob"))
	case "uriencode":
		return notForURIs.ReplaceAllStringFunc(s.write("glob"), percentEncode)
	case "queryparam":
		return strings.Join(each(func(v string) string { return "var-" + s.name + "=" + percentEncode(v) }), "&")
	}
	return enclose(values, "{", ",", "}") // That is glob, which Grafana also takes for a format that it does not know.
}

var notForURIs = regexp.MustCompile(`[^;,/?:@&=+$#]+`)

func percentEncode(text string) string { return strings.ReplaceAll(url.QueryEscape(text), "+", "%20") }

// enclose writes a list, or one item by itself.
func enclose(items []string, before, between, after string) string {
	if len(items) == 1 {
		return items[0]
	}
	return before + strings.Join(items, between) + after
}
