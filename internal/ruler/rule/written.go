package rule

import (
	"errors"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"go.yaml.in/yaml/v3"

	"vouch/internal/wire/yamlfile"
)

// Written returns a rule file that loads as f. It is f's own text if that is kept. Otherwise it has no comments, and spells out the defaults.
func (f File) Written() ([]byte, error) {
	if f.Source != nil {
		return f.Source, nil
	}
	groups := yamlfile.List()
	for _, g := range f.Groups {
		rules := yamlfile.List()
		for _, s := range g.Rules {
			rules.Content = append(rules.Content, s.written())
		}
		group := texts("name", g.Name, "interval", duration(g.Interval), "query_offset", duration(g.Offset))
		if g.Limit != 0 {
			group.Content = append(group.Content, yamlfile.Text("limit"), &yaml.Node{Kind: yaml.ScalarNode, Value: strconv.Itoa(g.Limit)})
		}
		group.Content = append(group.Content, yamlfile.Text("rules"), rules)
		groups.Content = append(groups.Content, group)
	}
	return yamlfile.Marshal(yamlfile.Mapping(yamlfile.Text("groups"), groups))
}

func (s Spec) written() *yaml.Node {
	fields := []string{"alert", s.Name, "expr", s.Expr}
	if s.Records {
		fields[0] = "record"
	}
	if s.For > 0 {
		fields = append(fields, "for", duration(s.For))
	}
	if s.KeepFiringFor > 0 {
		fields = append(fields, "keep_firing_for", duration(s.KeepFiringFor))
	}
	node := texts(fields...)
	add := func(key string, all labels.Labels, pairs ...string) {
		all.Range(func(l labels.Label) { pairs = append(pairs, l.Name, l.Value) })
		if len(pairs) > 0 {
			node.Content = append(node.Content, yamlfile.Text(key), texts(pairs...))
		}
	}
	if s.Retention > 0 {
		add("labels", s.Labels, RetentionOption, duration(s.Retention))
	} else {
		add("labels", s.Labels)
	}
	add("annotations", s.Annotations)
	return node
}

// texts takes keys and values by turns.
func texts(pairs ...string) *yaml.Node {
	mapping := yamlfile.Mapping()
	for _, text := range pairs {
		mapping.Content = append(mapping.Content, yamlfile.Text(text))
	}
	return mapping
}

func duration(millis int64) string {
	return model.Duration(time.Duration(millis) * time.Millisecond).String()
}

// FileOfGroup returns the name of a group, as Mimir's ruler takes one, and a file that has it alone in the namespace.
func FileOfGroup(namespace string, group []byte) (name string, content []byte, _ error) {
	roots, err := yamlfile.Documents(yamlfile.FromJSON(group))
	if err != nil {
		return "", nil, err
	} else if len(roots) != 1 || fieldOf(roots[0], "name") < 0 {
		return "", nil, errors.New("the body must be one rule group in YAML, with `name` and `rules`; load a whole file with `mimirtool rules load` or `vouch rules apply`")
	}
	root := roots[0]
	content, err = yamlfile.Marshal(yamlfile.Mapping(yamlfile.Text("namespace"), yamlfile.Text(namespace), yamlfile.Text("groups"), yamlfile.List(root)))
	return root.Content[fieldOf(root, "name")+1].Value, content, err
}

// OnlyGroup returns the group of a file that FileOfGroup has made, as it was sent.
func (f File) OnlyGroup() (*yaml.Node, error) {
	roots, err := yamlfile.Documents(f.Source)
	if err != nil || len(roots) != 1 || len(groupsOf(roots[0])) != 1 {
		return nil, errors.Join(err, errors.New("the file is not one group's; read it with `vouch rules get`"))
	}
	return groupsOf(roots[0])[0], nil
}
