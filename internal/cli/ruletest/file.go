// Package ruletest runs files in the format of `promtool test rules` through Vouch's own shard, query engine and ruler, on a
// simulated clock. So a host whose input stops is missing, as it would be in a cluster, and a test can expect a rule to be unknown.
package ruletest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"vouch/internal/promql/plan"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/yamlfile"
)

// longest bounds the time that a test may span. Every two seconds of it are played.
const longest = 100 * 24 * time.Hour

// A File is a file of tests that has been checked, with its rules.
type File struct {
	RuleFiles          []string       `yaml:"rule_files"`
	EvaluationInterval model.Duration `yaml:"evaluation_interval"`
	Tests              []*Test

	// These two have no effect. A recorded name is computed when it is read, and floats are always compared as in closeTo.
	GroupEvalOrder []string `yaml:"group_eval_order"`
	FuzzyCompare   bool     `yaml:"fuzzy_compare"`

	rules map[string]rule.File
}

// A Test is some input, and what is expected of it.
type Test struct {
	Name           string
	Interval       model.Duration
	StartTimestamp timestamp         `yaml:"start_timestamp"`
	InputSeries    []inputSeries     `yaml:"input_series"`
	Alerts         []*alertCase      `yaml:"alert_rule_test"`
	Queries        []*queryCase      `yaml:"promql_expr_test"`
	ExternalLabels map[string]string `yaml:"external_labels"`
	ExternalURL    string            `yaml:"external_url"`
}

type inputSeries struct{ Series, Values string }

type alertCase struct {
	EvalTime  model.Duration `yaml:"eval_time"`
	Alertname string
	Alerts    []expectedAlert `yaml:"exp_alerts"`
	State     string          `yaml:"exp_state"`
}

type expectedAlert struct {
	Labels      map[string]string `yaml:"exp_labels"`
	Annotations map[string]string `yaml:"exp_annotations"`
}

type queryCase struct {
	Expr     string
	EvalTime model.Duration   `yaml:"eval_time"`
	Samples  []expectedSample `yaml:"exp_samples"`
	State    string           `yaml:"exp_state"`
}

type expectedSample struct {
	Labels, Histogram string
	Value             float64
}

// A timestamp is in Unix milliseconds.
type timestamp int64

func (t *timestamp) UnmarshalYAML(n *yaml.Node) error {
	var at time.Time
	err := n.Decode(&at)
	if seconds, notNumber := strconv.ParseInt(n.Value, 10, 40); notNumber == nil {
		at, err = time.Unix(seconds, 0), nil
	}
	if err != nil {
		return fmt.Errorf("line %d: start_timestamp is neither Unix seconds nor like 2027-01-01T00:00:00Z", n.Line)
	}
	*t = timestamp(at.UnixMilli())
	return nil
}

// Read reads a file of tests and its rule files, whose paths count from its folder.
func Read(path string) (*File, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content = yamlfile.FromJSON(content)
	f := new(File)
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(f); err != nil && err != io.EOF {
		return nil, fmt.Errorf("it is not in the format of `promtool test rules`: %w", err)
	} else if yamlfile.HasMore(content) {
		return nil, errors.New("it has several YAML documents, and only the first would count; give each a file")
	} else if len(f.Tests) == 0 {
		return nil, errors.New("it has no tests")
	}
	f.EvaluationInterval = cmp.Or(f.EvaluationInterval, model.Duration(time.Minute))
	if every := time.Duration(f.EvaluationInterval); every < plan.MinStep || every > longest {
		return nil, fmt.Errorf("evaluation_interval must be from %s to %s", plan.MinStep, model.Duration(longest))
	}
	for i, t := range f.Tests {
		if t == nil {
			return nil, fmt.Errorf("test %d is empty", i+1)
		}
		t.Interval = cmp.Or(t.Interval, f.EvaluationInterval)
		if err := t.check(); err != nil {
			return nil, fmt.Errorf("%s: %w", f.NameOf(i), err)
		}
	}
	return f, f.readRules(filepath.Dir(path))
}

// NameOf says which test is at an index.
func (f *File) NameOf(i int) string {
	if name := f.Tests[i].Name; name != "" {
		return fmt.Sprintf("test %d, %q", i+1, name)
	}
	return fmt.Sprintf("test %d", i+1)
}

func (t *Test) check() error {
	if slices.Contains(t.Alerts, nil) || slices.Contains(t.Queries, nil) {
		return errors.New("one of its cases is empty")
	} else if _, err := url.Parse(t.ExternalURL); err != nil {
		return fmt.Errorf("external_url: %w", err)
	}
	var last model.Duration
	for _, c := range t.Alerts {
		last = max(last, c.EvalTime)
		if c.Alertname == "" {
			return fmt.Errorf("the case at %s has no alertname", c.EvalTime)
		} else if c.State != "" && !slices.Contains(alert.RuleStates, c.State) {
			return fmt.Errorf("exp_state is %q, and must be one of %s", c.State, strings.Join(alert.RuleStates, ", "))
		}
	}
	for _, c := range t.Queries {
		last = max(last, c.EvalTime)
		if c.State != "" && c.State != unknown {
			return fmt.Errorf("exp_state is %q, and that of an expression can only be %s", c.State, unknown)
		}
	}
	if time.Duration(last) > longest {
		return fmt.Errorf("eval_time may be at most %s", model.Duration(longest))
	}
	return nil
}

func (f *File) readRules(dir string) error {
	f.rules = map[string]rule.File{}
	for _, pattern := range f.RuleFiles {
		if !filepath.IsAbs(pattern) {
			pattern = filepath.Join(dir, pattern)
		}
		paths, _ := filepath.Glob(pattern) // A bad pattern matches nothing.
		if len(paths) == 0 {
			return fmt.Errorf("rule_files: no file matches %s", pattern)
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if err == nil {
				f.rules[path], err = rule.Defaults{Interval: time.Duration(f.EvaluationInterval)}.Parse(content)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
	}
	return nil
}
