package planfile

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"time"
)

// maxExpansions bounds the queries that one target's variables may multiply into.
const maxExpansions = 10_000

// variables maps each name to its alternatives, each of which is planned for.
type variables map[string][]selection

func chosen(saved []variable, given map[string][]string, span time.Duration) variables {
	vars, byName := variables{}, map[string]variable{}
	for _, v := range saved {
		byName[v.Name] = v
		if s, ok := v.saved(span); ok {
			vars[v.Name] = []selection{s}
		}
	}
	for name, values := range given {
		vars[name] = nil
		for _, value := range values {
			vars[name] = append(vars[name], byName[name].choose(value))
		}
	}
	return vars
}

func (vars variables) with(more map[string]string) variables {
	all := maps.Clone(vars)
	for name, value := range more {
		all[name] = []selection{variable{Name: name}.choose(value)}
	}
	return all
}

// repeating is for a panel or a row that has a copy for each chosen option of a variable.
// If the file does not say what "All" is, the variable has no value there.
func (vars variables) repeating(name string) variables {
	all := maps.Clone(vars)
	delete(all, name)
	for _, s := range vars[name] {
		for _, o := range s.options {
			all[name] = append(all[name], selection{name: name, options: []option{o}, isList: s.isList})
		}
	}
	return all
}

// reference matches $name, ${name}, ${name:format} and [[name]], but not label_replace's $1.
var reference = regexp.MustCompile(`\$([A-Za-z_]\w*)|\$\{([A-Za-z_]\w*)(?::([^}]+))?\}|\[\[([A-Za-z_]\w*)(?::(\w+))?\]\]`)

func readReference(ref string) (name, format string) {
	m := reference.FindStringSubmatch(ref)
	return cmp.Or(m[1], m[2], m[4]), cmp.Or(m[3], m[5])
}

func referred(ref string) string {
	name, _ := readReference(ref)
	return name
}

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

func substitute(text, name string, value selection) string {
	return reference.ReplaceAllStringFunc(text, func(ref string) string {
		if referred, format := readReference(ref); referred == name {
			return value.write(format)
		}
		return ref
	})
}
