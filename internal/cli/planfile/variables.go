package planfile

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// maxExpansions bounds the queries that one target's variables may multiply into.
const maxExpansions = 10_000

// A variable is as a dashboard saves it.
type variable struct {
	Name, Type        string
	Multi, IncludeAll bool
	AllValue          string
	Query             texts // a constant's value
	Current           choice
	Options           []struct{ Value texts }
}

// A choice is saved as an object, or by a switch as just its value.
type choice struct{ Value texts }

func (c *choice) UnmarshalJSON(text []byte) error {
	if text[0] != '{' {
		return c.Value.UnmarshalJSON(text)
	}
	return json.Unmarshal(text, (*struct{ Value texts })(c))
}

// texts is a string or a list of them. Any other JSON is none.
type texts []string

func (t *texts) UnmarshalJSON(text []byte) error {
	var one *string
	if json.Unmarshal(text, &one) == nil && one != nil {
		*t = texts{*one}
	} else if json.Unmarshal(text, (*[]string)(t)) != nil {
		*t = nil
	}
	return nil
}

// variables maps each name to its alternatives, as they are written into a query.
type variables map[string][]string

func chosen(saved []variable, given map[string][]string) variables {
	vars := variables{}
	maps.Copy(vars, given)
	for _, v := range saved {
		if values, ok := given[v.Name]; ok {
			vars[v.Name] = nil
			for _, value := range values {
				vars[v.Name] = append(vars[v.Name], v.render([]string{value}))
			}
		} else if text, ok := v.saved(); ok {
			vars[v.Name] = []string{text}
		}
	}
	return vars
}

// saved is what the variable stands for when the dashboard opens.
func (v variable) saved() (string, bool) {
	const all = "$__all"
	var options []string
	for _, o := range v.Options {
		if len(o.Value) == 1 && !strings.HasPrefix(o.Value[0], "$__") {
			options = append(options, o.Value[0])
		}
	}
	current := v.Current.Value
	switch {
	case slices.Contains(current, all) || len(current) == 0 && v.IncludeAll:
		if v.AllValue != "" || len(options) == 0 {
			return cmp.Or(v.AllValue, ".*"), true
		}
		return v.render(options), true
	case len(current) > 0 && strings.HasPrefix(current[0], "$__auto"):
		return "$__interval", true
	case len(current) > 0:
		return v.render(current), true
	case len(options) > 0:
		return v.render(options[:1]), true
	case v.Type == "constant" || v.Type == "textbox":
		return strings.Join(v.Query, ""), true
	}
	return "", false
}

// render writes a choice as Grafana does: as a regular expression if several values may be chosen.
func (v variable) render(values []string) string {
	if !v.Multi && !v.IncludeAll {
		return values[0]
	}
	escaped := make([]string, len(values))
	for i, value := range values {
		escaped[i] = strings.ReplaceAll(regexp.QuoteMeta(value), `\`, `\\`)
	}
	if len(escaped) == 1 {
		return escaped[0]
	}
	return "(" + strings.Join(escaped, "|") + ")"
}

func (vars variables) with(more map[string]string) variables {
	all := maps.Clone(vars)
	for name, value := range more {
		all[name] = []string{value}
	}
	return all
}

// reference matches $name, ${name}, ${name:format} and [[name]], but not label_replace's $1.
var reference = regexp.MustCompile(`\$([A-Za-z_]\w*)|\$\{([A-Za-z_]\w*)(?::\w+)?\}|\[\[([A-Za-z_]\w*)(?::\w+)?\]\]`)

func referred(ref string) string { return cmp.Or(reference.FindStringSubmatch(ref)[1:]...) }

// expand returns the text for every combination of the variables in it. A variable's value may
// refer to others, each of which is expanded once. One with no value is an error, unless it is to be left open.
func (vars variables) expand(text string, leaveOpen bool) ([]string, error) {
	all := []string{text}
	done := map[string]bool{}
	for {
		name := firstOpen(all, done)
		if name == "" {
			return all, nil
		}
		done[name] = true
		values, ok := vars[name]
		if !ok && leaveOpen {
			continue
		} else if !ok {
			return nil, fmt.Errorf("$%s has no saved value; give --var %s=VALUE", name, name)
		}
		if len(all)*len(values) > maxExpansions {
			return nil, fmt.Errorf("its variables make more than %d queries; give fewer values", maxExpansions)
		}
		var next []string
		for _, text := range all {
			for _, value := range values {
				next = append(next, substitute(text, name, value))
			}
		}
		all = next
	}
}

func firstOpen(all []string, done map[string]bool) string {
	for _, text := range all {
		for _, ref := range reference.FindAllString(text, -1) {
			if name := referred(ref); !done[name] {
				return name
			}
		}
	}
	return ""
}

func substitute(text, name, value string) string {
	return reference.ReplaceAllStringFunc(text, func(ref string) string {
		if referred(ref) == name {
			return value
		}
		return ref
	})
}
