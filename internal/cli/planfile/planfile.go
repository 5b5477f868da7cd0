// Package planfile finds the recurring queries in files that a team already has: Grafana
// dashboards and Prometheus rule files. It also reads the plan API's own JSON.
package planfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"k8s.io/apimachinery/pkg/util/yaml"

	"vouch/internal/ruler/rule"
	"vouch/internal/wire/apiv1"
)

// Options say how dashboards will be viewed.
type Options struct {
	// Variables gives values, each viewed on its own, in place of a dashboard's saved choice.
	Variables map[string][]string
	// Range replaces the dashboard's saved time range, unless it is zero.
	Range time.Duration
	// StandIns makes up values for the variables that have none. Such queries can be explained, but nobody will ask them.
	StandIns bool
	// Rules is for the groups of a rule file that have no interval.
	Rules rule.Defaults
}

// A Panel is what one panel asks, with all its copies. The queries of a set are a panel without a title.
type Panel struct {
	Title   string
	Queries []apiv1.Declared
}

// Found is what files held.
type Found struct {
	Queries []apiv1.Declared // each only once
	Skipped []string         // which queries were left out, and why
	Panels  []Panel
	Groups  []rule.Group

	seen map[apiv1.Declared]bool
}

// Add reads one file, of any of the three kinds.
func (f *Found) Add(content []byte, o Options) error {
	content = bytes.TrimPrefix(content, []byte("\ufeff"))
	if !bytes.HasPrefix(bytes.TrimSpace(content), []byte("{")) {
		return f.addYAML(content, o)
	}
	var file struct {
		apiv1.Set
		dashboard
		Groups    json.RawMessage // of a rule file
		Dashboard *dashboard      // as Grafana's API wraps it
		Kind      string          // of a Kubernetes object, or of Grafana's like of one
		Spec      dashboard
	}
	if err := json.Unmarshal(content, &file); err != nil {
		return fmt.Errorf("cannot read the JSON: %w", err)
	}
	switch {
	case file.Dashboard != nil:
		f.addDashboard(file.Dashboard, o)
	case slices.Contains(resourceKinds, file.Kind):
		f.addDashboard(&file.Spec, o)
	case file.Panels != nil || file.Rows != nil || file.Elements != nil:
		f.addDashboard(&file.dashboard, o)
	case file.Groups != nil || file.Kind != "":
		return f.addRules(content, o)
	case file.Queries != nil:
		f.addPanel(Panel{Queries: file.Queries})
	default:
		return errors.New(`it has neither a dashboard's "panels" nor a set's "queries"`)
	}
	return nil
}

// Queries returns those of several files, each only once.
func Queries(files []Found) []apiv1.Declared {
	var all Found
	for _, f := range files {
		all.addPanel(Panel{Queries: f.Queries})
	}
	return all.Queries
}

// IsDashboardResource reports whether a file in YAML or JSON is a dashboard with a kind and a spec.
func IsDashboardResource(content []byte) bool {
	return slices.Contains(resourceKinds, rule.KindOf(content))
}

func (f *Found) addYAML(content []byte, o Options) error {
	if !IsDashboardResource(content) {
		return f.addRules(content, o)
	}
	asJSON, err := yaml.ToJSON(content)
	if err != nil {
		return fmt.Errorf("cannot read the dashboard: %w", err)
	}
	return f.Add(asJSON, o)
}

func (f *Found) addPanel(p Panel) {
	if len(p.Queries) > 0 {
		f.Panels = append(f.Panels, p)
	}
	for _, q := range p.Queries {
		f.add(q)
	}
}

func (f *Found) add(q apiv1.Declared) {
	if f.seen == nil {
		f.seen = map[apiv1.Declared]bool{}
	}
	if !f.seen[q] {
		f.Queries = append(f.Queries, q)
		f.seen[q] = true
	}
}

func (f *Found) addRules(content []byte, o Options) error {
	file, err := o.Rules.Parse(content)
	if err != nil {
		return fmt.Errorf("cannot read it as a Prometheus rule file: %w", err)
	}
	f.Groups = append(f.Groups, file.Groups...)
	for _, group := range file.Groups {
		step := time.Duration(group.Interval) * time.Millisecond
		for _, r := range group.Rules {
			f.add(apiv1.Declared{Expr: r.Expr, Step: apiv1.Duration(step)})
		}
	}
	return nil
}
