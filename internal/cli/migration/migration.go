// Package migration reads a Prometheus's configuration, rules and dashboards, and says what Vouch would do
// otherwise with them. It asks no cluster, and uses the code that collectors and servers would.
package migration

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"go.yaml.in/yaml/v3"

	"vouch/internal/cli/planfile"
	"vouch/internal/collector/receive"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/yamlfile"
)

// A Finding is one difference, with every place that it concerns.
type Finding struct {
	// Blocks means that a collector or a server would refuse the file.
	Blocks bool     `json:"blocks"`
	What   string   `json:"what"`
	Places []string `json:"places"`
}

// A Report is what a Check has looked at, and found.
type Report struct {
	Jobs     int       `json:"jobs"`
	Rules    int       `json:"rules"`
	Queries  int       `json:"queries"`  // of dashboards
	Findings []Finding `json:"findings"` // those that block come first
}

// A Check gathers files, and then reports on them together, since any query may use a recorded name.
type Check struct {
	ProducerLabel string
	ReplicaLabels receive.ReplicaLabels

	report    Report
	defaults  rule.Defaults // of the prometheus.yml, if there is one
	external  labels.Labels // likewise, without the replica labels
	ruleTexts []ruleText
	ruleFiles map[string]rule.File
	recorded  map[string]string // an expression for each recorded name
	queries   []placedQuery
}

type ruleText struct {
	path    string
	content []byte
}

type placedQuery struct{ place, expr string }

func (c *Check) differs(place, what string) { c.note(Finding{What: what}, place) }
func (c *Check) blocks(place, what string)  { c.note(Finding{What: what, Blocks: true}, place) }

func (c *Check) note(f Finding, place string) {
	i := slices.IndexFunc(c.report.Findings, func(old Finding) bool { return old.What == f.What })
	if i < 0 {
		i, c.report.Findings = len(c.report.Findings), append(c.report.Findings, f)
	}
	if places := &c.report.Findings[i].Places; !slices.Contains(*places, place) {
		*places = append(*places, place)
	}
}

// Add reads a prometheus.yml and the rule files that it names, a rule file, or a Grafana dashboard.
func (c *Check) Add(path string) error {
	content, err := os.ReadFile(path)
	switch {
	case err != nil:
		return err
	case len(content) == 0:
		c.differs(path, "These files are empty.")
	case planfile.IsDashboardResource(content):
		c.addDashboard(path, content)
	case isRuleFile(content) || rule.KindOf(content) != "":
		c.ruleTexts = append(c.ruleTexts, ruleText{path, content})
	case strings.EqualFold(filepath.Ext(path), ".json"):
		c.addDashboard(path, content)
	default:
		return c.addConfig(path, content)
	}
	return nil
}

func isRuleFile(content []byte) bool {
	var file struct{ Groups yaml.Node }
	if yaml.Unmarshal(yamlfile.FromJSON(content), &file) != nil { // Its mistake is to be reported as what it was meant to be.
		return strings.Contains("\n"+string(content), "\ngroups:")
	}
	return !file.Groups.IsZero()
}

// Report is to be called once, after the last Add.
func (c *Check) Report() Report {
	for _, text := range c.ruleTexts {
		c.addRules(text.path, text.content)
	}
	c.checkSubqueries()

	rules := rule.NewSet(c.ruleFiles)
	book := rulebook.New(rulebook.Contents{Rules: rules.Definitions(), Volatile: ownseries.SeesBuiltin}, nil)
	c.recorded = map[string]string{}
	for _, r := range rules.Rules {
		if r.Records {
			c.recorded[r.Name] = r.Expr
		}
	}
	c.checkRules(rules, book)
	for _, q := range c.queries {
		c.checkQuery(q, book)
	}
	c.report.Rules = len(rules.Rules)
	c.report.Queries = len(c.queries)
	found := c.report.Findings
	c.report.Findings = []Finding{}
	for _, blocks := range []bool{true, false} {
		c.report.Findings = append(c.report.Findings, slices.DeleteFunc(slices.Clone(found), func(f Finding) bool { return f.Blocks != blocks })...)
	}
	return c.report
}
