package rule

import (
	"fmt"
	"path"
	"slices"

	"go.yaml.in/yaml/v3"

	"vouch/internal/wire/yamlfile"
)

// An object is a YAML document as Kubernetes has it. A plain rule file has no kind.
type object struct {
	Kind     string
	Metadata struct{ Name, Namespace string }
	Spec     yaml.Node
	Items    []yaml.Node
}

// KindOf returns the kind of Kubernetes object that a file in YAML or JSON begins with, or "".
func KindOf(content []byte) string {
	var o struct{ Kind string }
	_ = yaml.Unmarshal(yamlfile.FromJSON(content), &o) // Whoever reads the file says what is wrong with it.
	return o.Kind
}

// ruleDocuments returns the specs of PrometheusRule objects in their places, also out of the lists that kubectl prints.
// named has the groups so far, each with its Object.
func ruleDocuments(roots []*yaml.Node, named map[string]string) (documents []*yaml.Node, _ error) {
	for _, root := range roots {
		var o object
		if fieldOf(root, "kind") < 0 {
			documents = append(documents, root)
			continue
		} else if err := root.Decode(&o); err != nil {
			return nil, err
		}
		switch o.Kind {
		case "PrometheusRule":
			if o.Spec.Kind != yaml.MappingNode {
				return nil, fmt.Errorf("%sthe PrometheusRule has no spec", at(root))
			}
			o.adaptGroups(named)
			documents = append(documents, &o.Spec)
		case "List", "PrometheusRuleList":
			for i := range o.Items {
				inside, err := ruleDocuments([]*yaml.Node{&o.Items[i]}, named)
				if err != nil {
					return nil, err
				}
				documents = append(documents, inside...)
			}
		default:
			return nil, fmt.Errorf("%sthis is a %.100s, and only a PrometheusRule has rules; leave it out", at(root), o.Kind)
		}
	}
	return documents, nil
}

// adaptGroups drops the field that is for Thanos. A group with the name of an earlier object's gets its own object's in front.
func (o *object) adaptGroups(named map[string]string) {
	groups := fieldOf(&o.Spec, "groups")
	if groups < 0 {
		return
	}
	var own []string
	prefix := path.Join(o.Metadata.Namespace, o.Metadata.Name) + "/"
	for _, group := range o.Spec.Content[groups+1].Content {
		if i := fieldOf(group, "partial_response_strategy"); i >= 0 {
			group.Content = slices.Delete(group.Content, i, i+2)
		}
		if i := fieldOf(group, "name"); i >= 0 {
			name := group.Content[i+1]
			if named[name.Value] != "" {
				name.Value = prefix + name.Value
			}
			own = append(own, name.Value)
		}
	}
	for _, name := range own {
		named[name] = prefix
	}
}

// fieldOf returns the place of a key in a mapping's content, or -1.
func fieldOf(mapping *yaml.Node, key string) int {
	for i := 0; mapping.Kind == yaml.MappingNode && i < len(mapping.Content); i += 2 {
		if mapping.Content[i].Value == key {
			return i
		}
	}
	return -1
}
