package rule

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sort"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"go.yaml.in/yaml/v3"
)

// maxMistakes is as many as are reported for one file, or for the rules together.
const maxMistakes = 20

// A fileLocations is where things are in a rule file. Prometheus reports many mistakes without a line.
type fileLocations struct {
	Groups []placed[groupLocations]
}

type groupLocations struct {
	Name, Interval yaml.Node
	Offset         yaml.Node `yaml:"query_offset"`
	Labels         map[string]yaml.Node
	Rules          []placed[ruleLocations]
}

type ruleLocations struct {
	For  yaml.Node
	Keep yaml.Node `yaml:"keep_firing_for"`
}

// placed is an element of a list, with its own position.
type placed[T any] struct {
	node *yaml.Node
	has  T
}

func (p *placed[T]) UnmarshalYAML(n *yaml.Node) error {
	p.node = n
	return n.Decode(&p.has)
}

func locationsOf(content []byte) (o fileLocations) {
	if yaml.Unmarshal(content, &o) != nil {
		return fileLocations{} // Prometheus cannot read it either, and says why.
	}
	return o
}

func at(n *yaml.Node) string { return fmt.Sprintf("%d:%d: ", n.Line, n.Column) }

var positioned = regexp.MustCompile(`^[1-9]\d*:\d+: |^yaml: line \d|^yaml: unmarshal errors:\n  line \d`)

// locate makes one error of a file's mistakes, in which each starts with where it is.
func locate(ctx context.Context, content []byte, errs []error) error {
	o := locationsOf(content)
	if own := o.mistakes(); len(own) > 0 {
		errs = own
	}
	// Prometheus reads the file twice, and so meets bad YAML twice.
	errs = slices.CompactFunc(errs[:min(len(errs), maxMistakes)], func(a, b error) bool { return a.Error() == b.Error() })
	for i, err := range errs {
		if !positioned.MatchString(err.Error()) {
			errs[i] = errors.New(o.place(ctx, content, err) + strings.ReplaceAll(err.Error(), "0:0: ", ""))
		}
	}
	return errors.Join(errs...)
}

func (o fileLocations) place(ctx context.Context, content []byte, err error) string {
	if in, ok := errors.AsType[*rulefmt.Error](err); ok {
		for _, g := range o.Groups {
			if g.has.Name.Value == in.Group && in.Rule <= len(g.has.Rules) {
				return at(g.has.Rules[in.Rule-1].node)
			}
		}
	}
	return fmt.Sprintf("%d:1: ", firstLineWith(ctx, content, err))
}

// firstLineWith finds the shortest beginning of the file that has a mistake. That places any, even
// those of YAML itself, such as an unknown anchor or a control character.
func firstLineWith(ctx context.Context, content []byte, mistake error) int {
	lines := slices.Collect(bytes.Lines(content))
	return 1 + sort.Search(len(lines)-1, func(i int) bool {
		_, errs := parse(ctx, slices.Concat(lines[:i+1]...), nil)
		return slices.ContainsFunc(errs, func(err error) bool { return err.Error() == mistake.Error() })
	})
}

// mistakes finds again those whose errors do not even name their rule.
func (o fileLocations) mistakes() (errs []error) {
	report := func(n *yaml.Node, format string, args ...any) {
		errs = append(errs, errors.New(at(n)+fmt.Sprintf(format, args...)))
	}
	duration := func(nodes ...yaml.Node) {
		for _, n := range nodes {
			if err := n.Decode(new(model.Duration)); err != nil && !n.IsZero() {
				report(&n, "%v", err)
			}
		}
	}
	seen := map[string]bool{}
	for _, group := range o.Groups {
		g := group.has
		name := ""
		if err := g.Name.Decode(&name); err == nil && name == "" {
			report(group.node, "the group needs a name")
		} else if err == nil && seen[name] {
			report(&g.Name, "the file has another group named %q", name)
		}
		seen[name] = name != ""
		duration(g.Interval, g.Offset)
		for _, label := range slices.Sorted(maps.Keys(g.Labels)) {
			n := g.Labels[label]
			if !model.UTF8Validation.IsValidLabelName(label) || label == model.MetricNameLabel {
				report(&n, "group %q: invalid label name: %q", name, label)
			}
		}
		for _, r := range g.Rules {
			duration(r.has.For, r.has.Keep)
		}
	}
	return errs
}
