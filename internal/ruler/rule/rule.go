// Package rule reads Prometheus rule files. Package recording evaluates their recording rules.
//
// All times are milliseconds.
package rule

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	"go.yaml.in/yaml/v3"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/meter"
)

// A File is a rule file that has been checked.
type File struct {
	Groups []Group
	// Local is set if it came from a server's disk, and goes when it is no longer there.
	Local bool `json:",omitempty"`
	// Shadow is set if its alerts are decided, and nobody is notified of them.
	Shadow bool `json:",omitempty"`
	// Team, unless empty, has loaded it. Its Source is then kept, to be read again if the team's selector changes.
	Team   string `json:",omitempty"`
	Source []byte `json:",omitempty"`
	// Namespace is the first that a file for Mimir's ruler names. Its Source is kept too, as Mimir's clients compare it with theirs.
	Namespace string `json:",omitempty"`
	// Sizes has that of each expression, so that nobody has to parse it for that. Only a file that has just been read has them.
	Sizes map[string]Size `json:"-"`
}

// TextBytes is the length of its rules' texts, with each alias and each label of a group written out.
func (f File) TextBytes() (n int) {
	n = len(f.Source)
	for _, g := range f.Groups {
		n += len(g.Name) + len(g.Object)
		for _, r := range g.Rules {
			n += len(r.Name) + len(r.Expr) + int(r.Labels.ByteSize()+r.Annotations.ByteSize())
		}
	}
	return n
}

// A Group is rules with one interval. They do not wait for each other.
type Group struct {
	Name     string
	Object   string `json:",omitempty"` // "NAMESPACE/NAME/" of its PrometheusRule, or "NAMESPACE/" in a file for Mimir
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
	Line          int           `json:",omitempty"`
	For           int64         `json:",omitempty"`
	KeepFiringFor int64         `json:",omitempty"`
	Retention     int64         `json:",omitempty"` // of a recording rule that outlives the raw samples
	Labels        labels.Labels `json:",omitzero"`
	Annotations   labels.Labels `json:",omitzero"`
	Within        string        `json:",omitempty"` // the selector of its team, which holds for its templates' queries too
	KeptID        ID            `json:",omitempty"` // from an earlier version of the file, unless its place gives it the same
}

// add takes the groups of the first document in content. root is that document in its place in the file.
func (d *fileReader) add(ctx context.Context, content []byte, root *yaml.Node) error {
	parsed, errs := parse(ctx, content, d.file.Sizes)
	if i := slices.IndexFunc(errs, meter.IsStopped); i >= 0 {
		return errs[i]
	} else if len(errs) > 0 {
		return locate(ctx, content, errs)
	}
	var locations fileLocations
	if err := root.Decode(&locations); err != nil {
		return err
	}
	places := locations.Groups
	if !slices.EqualFunc(parsed.Groups, places, func(g rulefmt.RuleGroup, p placed[groupLocations]) bool { return len(g.Rules) == len(p.has.Rules) }) {
		return fmt.Errorf("%sthe rules cannot be matched to their lines; write them without YAML's tags and aliases", at(root))
	}
	for i, g := range parsed.Groups {
		if d.named[g.Name] {
			return fmt.Errorf("%sthe file has another group named %q", at(&places[i].has.Name), g.Name)
		}
		d.named[g.Name] = true
		for name, value := range g.Labels {
			d.repeated += (len(name) + len(value)) * len(g.Rules)
		}
		if d.repeated > maxAliasBytes { // Each rule gets a copy of them, as it would of an alias.
			return fmt.Errorf("%sthe groups' labels up to here repeat more than %d MiB in their rules; split the file", at(&places[i].has.Name), maxAliasBytes>>20)
		}
		interval := cmp.Or(time.Duration(g.Interval), d.Interval, plan.BaseStep)
		group := Group{Name: g.Name, Object: d.objects[g.Name], Interval: interval.Milliseconds(), Offset: d.Offset.Milliseconds(), Limit: g.Limit}
		if g.QueryOffset != nil {
			group.Offset = millis(*g.QueryOffset)
		}
		if group.Interval < plan.MinStep.Milliseconds() {
			errs = append(errs, fmt.Errorf("%sgroup %q: the interval must be at least %s", at(&places[i].has.Name), g.Name, plan.MinStep))
		}
		if max(group.Interval, group.Offset) > plan.MaxSpan.Milliseconds() {
			errs = append(errs, fmt.Errorf("%sgroup %q: the interval and query_offset may be at most %s", at(&places[i].has.Name), g.Name, model.Duration(plan.MaxSpan)))
		}
		for j, r := range g.Rules {
			all := map[string]string{}
			maps.Copy(all, g.Labels)
			maps.Copy(all, r.Labels)
			if err := checkLengths(g.Name, cmp.Or(r.Alert, r.Record), all, r.Annotations); err != nil {
				return fmt.Errorf("%s%w", at(places[i].has.Rules[j].node), err)
			}
			retention, err := takeRetention(all)
			if err != nil {
				errs = append(errs, fmt.Errorf("%s%w", at(places[i].has.Rules[j].node), err))
			}
			group.Rules = append(group.Rules, Spec{
				Name: cmp.Or(r.Alert, r.Record), Records: r.Record != "", Expr: engine.WithSubqueryStep(r.Expr, d.Interval), Line: places[i].has.Rules[j].node.Line,
				For: millis(r.For), KeepFiringFor: millis(r.KeepFiringFor), Retention: retention,
				Labels: labels.FromMap(all), Annotations: labels.FromMap(r.Annotations),
			})
			if err := group.Rules[j].checkOptions(); err != nil {
				errs = append(errs, fmt.Errorf("%s%w", at(places[i].has.Rules[j].node), err))
			}
		}
		d.file.Groups = append(d.file.Groups, group)
	}
	return errors.Join(errs[:min(len(errs), maxMistakes)]...)
}

// A Size is what an expression's memory depends on, beside its length.
type Size struct {
	Selectors int
	Patterns  []engine.Pattern
}

// SizeOf takes one that has been parsed.
func SizeOf(expr parser.Expr) Size {
	selectors := parser.ExtractSelectors(expr)
	return Size{len(selectors), engine.Patterns(selectors)}
}

// parse notes the size of each expression, unless the map is nil.
func parse(ctx context.Context, content []byte, sizes map[string]Size) (*rulefmt.RuleGroups, []error) {
	return rulefmt.Parse(content, false, model.UTF8Validation, vectorParser{ctx: ctx, sizes: sizes}, slog.New(slog.DiscardHandler))
}

func millis(d model.Duration) int64 { return time.Duration(d).Milliseconds() }

// vectorParser accepts just what a server can evaluate as a rule. Rule files need no other method.
type vectorParser struct {
	parser.Parser
	ctx   context.Context
	sizes map[string]Size
}

func (p vectorParser) ParseExpr(text string) (parser.Expr, error) {
	expr, err := engine.Examine(p.ctx, text)
	if err == nil && expr.Type() != parser.ValueTypeVector && expr.Type() != parser.ValueTypeScalar {
		err = fmt.Errorf("a rule must give an instant vector or a scalar, not a %s", parser.DocumentedType(expr.Type()))
	}
	if err == nil && p.sizes != nil {
		p.sizes[text] = SizeOf(expr)
	}
	return expr, err
}
