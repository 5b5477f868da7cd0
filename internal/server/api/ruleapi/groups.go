package ruleapi

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"go.yaml.in/yaml/v3"

	"vouch/internal/ruler/rule"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/yamlfile"
)

// These routes are the configuration API of Mimir's ruler. Each group is a file of its own, so two changes never overwrite
// each other. They know no other files, since a client that syncs would delete those.

var yamlType = []string{"application/yaml"}

func groupFileName(c *call.Call, namespace, group string) string {
	return c.Team().Prefix() + url.PathEscape(namespace) + "/" + url.PathEscape(group)
}

// isOwnGroup reports whether the caller has loaded a file through these routes.
func isOwnGroup(c *call.Call, name string, f rule.File) bool {
	isOneGroup := f.Namespace != "" && len(f.Groups) == 1
	return isOneGroup && !f.Local && name == groupFileName(c, f.Namespace, f.Groups[0].Name)
}

// namespaceOrName is what Mimir gives as a group's file.
func namespaceOrName(c *call.Call, name string, f rule.File) string {
	if isOwnGroup(c, name, f) {
		return f.Namespace
	}
	return c.ShownName(name)
}

// groupFiles returns the caller's groups that the path chooses. It is an error if that names a namespace, and there are none.
func groupFiles(ctx context.Context, c *call.Call, b *dispatch.Backend) (map[string]rule.File, error) {
	l, err := b.Ruler.Current(ctx)
	if err != nil {
		return nil, err
	}
	namespace, group := c.R.PathValue("namespace"), c.R.PathValue("group")
	chosen := map[string]rule.File{}
	for name, f := range l.Files {
		if !isOwnGroup(c, name, f) || !f.IsSeenBy(c.Team()) {
			continue
		}
		if (namespace == "" || namespace == f.Namespace) && (group == "" || group == f.Groups[0].Name) {
			chosen[name] = f
		}
	}
	if len(chosen) == 0 && namespace != "" {
		return nil, call.NotFound("no such rule group has been loaded through this API")
	}
	return chosen, nil
}

// getGroups replies with the group that the path names, or else with the groups of each namespace.
func getGroups(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	files, err := groupFiles(ctx, c, b)
	if err != nil {
		return err
	}
	var all []byte // They are all in memory at once.
	for _, f := range files {
		all = append(all, f.Source...)
	}
	if err := chargeYAML(ctx, map[string][]byte{"": all}); err != nil {
		return err
	}
	reply, lists := yamlfile.Mapping(), map[string]*yaml.Node{}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		namespace := files[name].Namespace
		group, err := files[name].OnlyGroup()
		if err != nil {
			return err
		} else if c.R.PathValue("group") != "" {
			reply = group
			break
		}
		if lists[namespace] == nil {
			lists[namespace] = yamlfile.List()
			reply.Content = append(reply.Content, yamlfile.Text(namespace), lists[namespace])
		}
		lists[namespace].Content = append(lists[namespace].Content, group)
	}
	text, err := yamlfile.Marshal(reply)
	if err == nil {
		c.Send(http.StatusOK, yamlType, text)
	}
	return err
}

func putGroup(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	if err := chargeYAML(ctx, map[string][]byte{"": c.Body}); err != nil {
		return err
	}
	namespace := c.R.PathValue("namespace")
	group, content, err := rule.FileOfGroup(namespace, c.Body)
	if err != nil {
		return call.BadRequest("%v", err)
	}
	if err := chargeYAML(ctx, map[string][]byte{"": content}); err != nil {
		return err
	}
	return groupsChanged(c, b.Ruler.Put(ctx, groupFileName(c, namespace, group), content))
}

func deleteGroups(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	files, err := groupFiles(ctx, c, b)
	if err != nil {
		return err
	}
	return groupsChanged(c, b.Ruler.PutAll(ctx, nil, slices.Sorted(maps.Keys(files))...))
}

// groupsChanged has Mimir's status for a success, though the change has already been made.
func groupsChanged(c *call.Call, err error) error {
	if err != nil {
		return RulesChanged(c, err)
	}
	c.Send(http.StatusAccepted, []string{"application/json"}, []byte(`{"status":"success"}`))
	return nil
}
