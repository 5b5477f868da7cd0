// Package rule reads Prometheus rule files, and makes views of their recording rules.
//
// Nothing is ever recorded. A selector on a recorded name is replaced by the rule's expression
// before the query is planned, so a new rule has history at once and late samples correct it.
//
// All times are milliseconds.
package rule

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	"go.yaml.in/yaml/v3"

	"vouch/internal/engine"
	"vouch/internal/plan"
)

// A File is a rule file that has been checked.
type File struct {
	Groups []Group
	// Local is set if it came from a server's disk, and goes when it is no longer there.
	Local bool `json:",omitempty"`
}

// A Group is rules with one interval. They do not wait for each other.
type Group struct {
	Name     string
	Interval int64
	Offset   int64 `json:",omitempty"` // how long after its time a step is evaluated, at the earliest
	Limit    int   `json:",omitempty"`
	Rules    []Spec
}

// A Spec is one rule as it was written, with its group's labels added.
type Spec struct {
	Name          string
	Records       bool `json:",omitempty"`
	Expr          string
	For           int64         `json:",omitempty"`
	KeepFiringFor int64         `json:",omitempty"`
	Labels        labels.Labels `json:",omitzero"`
	Annotations   labels.Labels `json:",omitzero"`
}

// Parse checks a rule file. Its error has a line for each mistake, which starts with where it is.
func Parse(content []byte) (File, error) {
	parsed, errs := rulefmt.Parse(content, false, model.UTF8Validation, vectorParser{}, slog.New(slog.DiscardHandler))
	if len(errs) > 0 {
		return File{}, locate(errs, content)
	}
	var f File
	for i, g := range parsed.Groups {
		group := Group{Name: g.Name, Interval: cmp.Or(millis(g.Interval), plan.BaseStep.Milliseconds()), Limit: g.Limit}
		if g.QueryOffset != nil {
			group.Offset = millis(*g.QueryOffset)
		}
		if group.Interval < plan.MinStep.Milliseconds() {
			return File{}, fmt.Errorf("%sgroup %q: the interval must be at least %s", outlineOf(content).at(i+1, 0), g.Name, plan.MinStep)
		}
		for _, r := range g.Rules {
			all := map[string]string{}
			maps.Copy(all, g.Labels)
			maps.Copy(all, r.Labels)
			group.Rules = append(group.Rules, Spec{
				Name: cmp.Or(r.Alert, r.Record), Records: r.Record != "", Expr: r.Expr,
				For: millis(r.For), KeepFiringFor: millis(r.KeepFiringFor),
				Labels: labels.FromMap(all), Annotations: labels.FromMap(r.Annotations),
			})
		}
		f.Groups = append(f.Groups, group)
	}
	return f, nil
}

func millis(d model.Duration) int64 { return time.Duration(d).Milliseconds() }

// vectorParser accepts just what a server can evaluate as a rule. Rule files need no other method.
type vectorParser struct{ parser.Parser }

func (vectorParser) ParseExpr(text string) (parser.Expr, error) {
	expr, err := engine.Parse(text)
	if err == nil && expr.Type() != parser.ValueTypeVector && expr.Type() != parser.ValueTypeScalar {
		err = fmt.Errorf("a rule must give an instant vector or a scalar, not a %s", parser.DocumentedType(expr.Type()))
	}
	return expr, err
}

var positioned = regexp.MustCompile(`^[1-9]\d*:\d+: `)

// locate gives their rule's line to the errors that Prometheus reports without one, such as a bad template.
func locate(errs []error, content []byte) error {
	const most = 20
	errs, o := errs[:min(len(errs), most)], outlineOf(content)
	for i, err := range errs {
		if in, ok := errors.AsType[*rulefmt.Error](err); ok && !positioned.MatchString(err.Error()) {
			for g, group := range o.Groups {
				if group.Name.Value == in.Group {
					errs[i] = fmt.Errorf("%s%w", o.at(g+1, in.Rule), err)
				}
			}
		}
	}
	return errors.Join(errs...)
}

// An outline is where a file's groups and rules start.
type outline struct {
	Groups []struct {
		Name  yaml.Node
		Rules []yaml.Node
	}
}

func outlineOf(content []byte) (o outline) {
	_ = yaml.Unmarshal(content, &o) // What cannot be read has no position.
	return o
}

// at counts from 1. Rule 0 is the group's name.
func (o outline) at(group, rule int) string {
	if group > len(o.Groups) || rule > len(o.Groups[group-1].Rules) {
		return ""
	}
	node := o.Groups[group-1].Name
	if rule > 0 {
		node = o.Groups[group-1].Rules[rule-1]
	}
	return fmt.Sprintf("%d:%d: ", node.Line, node.Column)
}
