package planfile

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// resourceKinds are those as which Grafana 12 exports a dashboard. The spec is a classic dashboard, or one of schema version 2.
var resourceKinds = []string{"Dashboard", "DashboardWithAccessInfo"}

// schema2 is what takes the place of a classic dashboard's panels, time and templating.
type schema2 struct {
	Elements     map[string]struct{ Spec element }
	Layout       *layout
	TimeSettings struct{ From string }
	Variables    []struct {
		Kind  string // such as ConstantVariable
		Spec  variable
		Group string // the type of an ad hoc variable's data source
	}
}

// A layout is a grid, a row, a tab, or a list of those. Its leaves refer to elements.
type layout struct {
	Spec struct {
		Repeat                      struct{ Value string }
		Element                     struct{ Name string }
		Layout                      *layout
		Items, Elements, Rows, Tabs []*layout
	}
}

// findRepeats notes for each element by which variables it is repeated, in whatever it is within.
func (l *layout) findRepeats(into map[string][]string, outer []string) {
	if l == nil {
		return
	}
	outer = append(slices.Clip(outer), l.Spec.Repeat.Value)
	into[l.Spec.Element.Name] = outer
	for _, inner := range slices.Concat([]*layout{l.Spec.Layout}, l.Spec.Items, l.Spec.Elements, l.Spec.Rows, l.Spec.Tabs) {
		inner.findRepeats(into, outer)
	}
}

var variableTypes = map[string]string{
	"ConstantVariable": "constant", "TextVariable": "textbox", "CustomVariable": "custom", "IntervalVariable": "interval", "AdhocVariable": "adhoc",
}

type element struct {
	Title        string
	LibraryPanel libraryReference
	Data         struct {
		Spec struct {
			Queries      []struct{ Spec panelQuery }
			QueryOptions panel
		}
	}
}

type panelQuery struct {
	Hidden bool
	Query  struct {
		Kind, Group string // the type of data source is the group, or before that existed the kind
		Spec        target
	}
}

// convertSchema2 fills in the classic fields.
func (d *dashboard) convertSchema2() {
	d.Time.From = cmp.Or(d.Time.From, d.TimeSettings.From)
	for _, v := range d.Variables {
		v.Spec.Type = variableTypes[v.Kind]
		v.Spec.Datasource.kind = cmp.Or(v.Group, v.Spec.Datasource.kind)
		d.Templating.List = append(d.Templating.List, v.Spec)
	}
	repeats := map[string][]string{}
	d.Layout.findRepeats(repeats, nil)
	for _, name := range slices.Sorted(maps.Keys(d.Elements)) {
		e := d.Elements[name].Spec
		p := e.Data.Spec.QueryOptions
		p.Title = e.Title
		p.LibraryPanel = e.LibraryPanel
		for _, q := range e.Data.Spec.Queries {
			t := q.Spec.Query.Spec
			t.Hide = q.Spec.Hidden
			t.Datasource.kind = cmp.Or(q.Spec.Query.Group, q.Spec.Query.Kind)
			p.Targets = append(p.Targets, t)
		}
		for _, variable := range repeats[name] {
			p = panel{Repeat: variable, Panels: []panel{p}}
		}
		d.Panels = append(d.Panels, p)
	}
}

type libraryReference struct{ UID, Name string }

type libraryPanel struct {
	UID   string
	Model panel
}

// A library is the panels that an export for sharing brings along. Grafana 8 wrote them as a list, and later ones do by their UIDs.
type library []libraryPanel

func (l *library) UnmarshalJSON(text []byte) error {
	if strings.HasPrefix(string(text), "[") {
		return json.Unmarshal(text, (*[]libraryPanel)(l))
	}
	var byUID map[string]libraryPanel
	err := json.Unmarshal(text, &byUID)
	for uid, p := range byUID {
		*l = append(*l, libraryPanel{uid, p.Model})
	}
	return err
}

// resolve returns the library's panel in place of a reference to it, and any other as it is.
func (l library) resolve(p panel) (panel, error) {
	if p.LibraryPanel.UID == "" {
		return p, nil
	}
	if i := slices.IndexFunc(l, func(shared libraryPanel) bool { return shared.UID == p.LibraryPanel.UID }); i >= 0 {
		return l[i].Model, nil
	}
	if p.Targets != nil {
		return p, nil
	}
	return p, fmt.Errorf("the library panel %q is not in the file; export the dashboard for sharing with another instance", p.LibraryPanel.Name)
}
