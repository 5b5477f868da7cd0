package rule

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"go.yaml.in/yaml/v3"
)

// An outline is where things are in a rule file. Prometheus reports some mistakes without a line,
// such as bad templates and durations, and groups with one name.
type outline struct {
	Groups []struct {
		Name, Interval yaml.Node
		Offset         yaml.Node `yaml:"query_offset"`
		Rules          []yaml.Node
	}
}

func outlineOf(content []byte) (o outline) {
	_ = yaml.Unmarshal(content, &o) // What cannot be read has no position.
	return o
}

func at(n yaml.Node) string { return fmt.Sprintf("%d:%d: ", n.Line, n.Column) }

var positioned = regexp.MustCompile(`^[1-9]\d*:\d+: |^yaml: `)

func (o outline) locate(errs []error) error {
	const most = 20
	if own := o.mistakes(); len(own) > 0 {
		errs = own
	}
	errs = errs[:min(len(errs), most)]
	for i, err := range errs {
		if positioned.MatchString(err.Error()) {
			continue
		}
		in, inRule := errors.AsType[*rulefmt.Error](err)
		for _, g := range o.Groups {
			if inRule && g.Name.Value == in.Group && in.Rule <= len(g.Rules) {
				errs[i] = errors.New(at(g.Rules[in.Rule-1]) + strings.TrimPrefix(err.Error(), "0:0: "))
			}
		}
	}
	return errors.Join(errs...)
}

// mistakes finds again those whose errors do not even name their rule.
func (o outline) mistakes() (errs []error) {
	duration := func(nodes ...yaml.Node) {
		for _, n := range nodes {
			if err := n.Decode(new(model.Duration)); err != nil && !n.IsZero() {
				errs = append(errs, fmt.Errorf("%s%w", at(n), err))
			}
		}
	}
	seen := map[string]bool{}
	for _, g := range o.Groups {
		if seen[g.Name.Value] {
			errs = append(errs, fmt.Errorf("%sthe file has another group named %q", at(g.Name), g.Name.Value))
		}
		seen[g.Name.Value] = g.Name.Value != ""
		duration(g.Interval, g.Offset)
		for _, node := range g.Rules {
			var r struct {
				For  yaml.Node
				Keep yaml.Node `yaml:"keep_firing_for"`
			}
			if node.Decode(&r) == nil {
				duration(r.For, r.Keep)
			}
		}
	}
	return errs
}
