package planfile

import (
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
)

// A variable is as a dashboard saves it.
type variable struct {
	Name, Type        string
	Multi, IncludeAll bool
	AllValue          string
	Query             texts // a constant's value, or the options of a custom variable or an interval
	Current           choice
	Options           []choice

	AutoCount number `json:"auto_count"`
	AutoMin   string `json:"auto_min"`

	Datasource           datasource
	Filters, BaseFilters []filter
}

// A choice is saved as an object, or by a switch as just its value.
type choice struct{ Text, Value texts }

func (c *choice) UnmarshalJSON(text []byte) error {
	if text[0] != '{' {
		return c.Value.UnmarshalJSON(text)
	}
	return json.Unmarshal(text, (*struct{ Text, Value texts })(c))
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

// An option is a value, and the text that the variable's menu has for it.
type option struct{ text, value string }

func (c choice) options() (all []option) {
	for i, value := range c.Value {
		all = append(all, option{value, value})
		if len(c.Text) == len(c.Value) {
			all[i].text = c.Text[i]
		}
	}
	return all
}

// listItem is one of the items of "a, b\,c, Text : d".
var listItem = regexp.MustCompile(`(?:\\,|[^,])+`)

// menu lists the options, as far as the file has them. Those of a query are mostly not saved.
func (v variable) menu() (all []option) {
	for _, o := range v.Options {
		all = append(all, o.options()...)
	}
	if len(v.Query) == 1 && (v.Type == "custom" || v.Type == "interval") {
		all = nil
		for _, item := range listItem.FindAllString(v.Query[0], -1) {
			text, value, _ := strings.Cut(strings.ReplaceAll(item, `\,`, ","), " : ")
			all = append(all, option{strings.TrimSpace(text), strings.TrimSpace(cmp.Or(value, text))})
		}
	}
	return slices.DeleteFunc(all, func(o option) bool { return o.value == allOption || strings.HasPrefix(o.value, autoOption) })
}

const allOption, autoOption = "$__all", "$__auto"

// saved is what the variable stands for when the dashboard opens on a time range.
func (v variable) saved(span time.Duration) (_ selection, ok bool) {
	menu, current := v.menu(), v.Current.Value
	switch {
	case v.Type == "constant" && len(v.Query) > 0 || (v.Type == "constant" || v.Type == "textbox") && len(current) == 0:
		return v.choose(strings.Join(v.Query, "")), true
	case slices.Contains(current, allOption) || len(current) == 0 && v.IncludeAll:
		s := v.selectionOf(menu)
		s.isAll, s.verbatim = true, v.AllValue
		if len(menu) == 0 {
			s.verbatim = cmp.Or(v.AllValue, ".*") // Its summaries also answer the list of all values.
		}
		return s, true
	case len(current) > 0 && strings.HasPrefix(current[0], autoOption):
		step := max(roundStep(span/time.Duration(cmp.Or(v.AutoCount, 30))), cmp.Or(duration(v.AutoMin), 10*time.Second))
		return v.choose(model.Duration(step).String()), true
	case len(current) > 0:
		return v.selectionOf(v.Current.options()), true
	}
	return v.selectionOf(menu[:min(1, len(menu))]), len(menu) > 0
}

func (v variable) choose(value string) selection {
	menu := append(v.menu(), option{value, value})
	i := slices.IndexFunc(menu, func(o option) bool { return o.value == value })
	return v.selectionOf(menu[i : i+1])
}

func (v variable) selectionOf(options []option) selection {
	return selection{name: v.Name, options: options, isList: v.Multi || v.IncludeAll}
}
