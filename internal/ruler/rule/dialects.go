package rule

import (
	"fmt"
	"slices"

	"go.yaml.in/yaml/v3"
)

// asPrometheusWould returns a document of Mimir's or Thanos's ruler without the fields that Prometheus lacks, and its namespace.
// A document that has none of those is returned itself. named has the groups so far, each with its Object.
func asPrometheusWould(root *yaml.Node, named map[string]string) (_ *yaml.Node, namespace string, _ error) {
	own := *root
	if i := fieldOf(root, "namespace"); i >= 0 {
		namespace = root.Content[i+1].Value
		own.Content = slices.Concat(root.Content[:i], root.Content[i+2:])
	}
	changed, err := translateGroups(root)
	if namespace != "" {
		tellGroupsApart(root, namespace+"/", named)
	}
	if !changed && len(own.Content) == len(root.Content) {
		return root, "", err
	}
	return &own, namespace, err
}

func groupsOf(document *yaml.Node) []*yaml.Node {
	if i := fieldOf(document, "groups"); i >= 0 {
		return document.Content[i+1].Content
	}
	return nil
}

// translateGroups drops the fields that ask for what Vouch always does, and refuses one whose loss would change what a rule reads.
func translateGroups(document *yaml.Node) (changed bool, _ error) {
	for _, group := range groupsOf(document) {
		if i := fieldOf(group, "source_tenants"); i >= 0 && (len(group.Content[i+1].Content) > 0 || group.Content[i+1].Kind == yaml.AliasNode) {
			return false, fmt.Errorf("%sa rule cannot read other teams by source_tenants; leave that out, load the group as the cluster's admin, and select the teams by their labels", at(group.Content[i]))
		}
		if i := fieldOf(group, "evaluation_delay"); i >= 0 && fieldOf(group, "query_offset") < 0 { // Mimir's older name, which gives way to the newer
			group.Content[i].Value = "query_offset"
			changed = true
		}
		for _, field := range []string{"partial_response_strategy", "align_evaluation_time_on_interval", "source_tenants", "evaluation_delay"} {
			if i := fieldOf(group, field); i >= 0 {
				group.Content = slices.Delete(group.Content, i, i+2)
				changed = true
			}
		}
	}
	return changed, nil
}

// tellGroupsApart puts the prefix before the name of a group if an earlier document has one of that name.
func tellGroupsApart(document *yaml.Node, prefix string, named map[string]string) {
	var own []string
	for _, group := range groupsOf(document) {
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
