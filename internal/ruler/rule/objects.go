package rule

import (
	"cmp"
	"fmt"
	"path"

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
func (r *fileReader) ruleDocuments(roots []*yaml.Node) (documents []*yaml.Node, _ error) {
	for _, root := range roots {
		var o object
		if fieldOf(root, "kind") < 0 {
			document, namespace, err := asPrometheusWould(root, r.objects)
			if err != nil {
				return nil, err
			}
			r.file.Namespace = cmp.Or(r.file.Namespace, namespace)
			documents = append(documents, document)
			continue
		} else if err := root.Decode(&o); err != nil {
			return nil, err
		}
		switch o.Kind {
		case "PrometheusRule":
			if o.Spec.Kind != yaml.MappingNode {
				return nil, fmt.Errorf("%sthe PrometheusRule has no spec", at(root))
			}
			if _, err := translateGroups(&o.Spec); err != nil {
				return nil, err
			}
			tellGroupsApart(&o.Spec, path.Join(o.Metadata.Namespace, o.Metadata.Name)+"/", r.objects)
			documents = append(documents, &o.Spec)
		case "List", "PrometheusRuleList":
			for i := range o.Items {
				inside, err := r.ruleDocuments([]*yaml.Node{&o.Items[i]})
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

// fieldOf returns the place of a key in a mapping's content, or -1.
func fieldOf(mapping *yaml.Node, key string) int {
	for i := 0; mapping.Kind == yaml.MappingNode && i < len(mapping.Content); i += 2 {
		if mapping.Content[i].Value == key {
			return i
		}
	}
	return -1
}
