package client

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"vouch/internal/wire/apiv1"
)

// PutRules loads a Prometheus rule file, in place of any with its name.
func (c Client) PutRules(ctx context.Context, name string, content []byte) error {
	_, err := exchange[any](ctx, c, http.MethodPut, "rules/files/"+url.PathEscape(name), "application/yaml", content)
	return err
}

// PutRuleFiles is PutRules for several files, by their names: all or none. An older server takes only one at a time.
// They are not sent to it so, because rules would run on what lies between.
func (c Client) PutRuleFiles(ctx context.Context, contents map[string][]byte) error {
	var change apiv1.RuleChange
	for _, name := range slices.Sorted(maps.Keys(contents)) {
		change.Files = append(change.Files, apiv1.RuleFileContent{Name: name, Content: contents[name]})
	}
	if len(change.Files) == 1 {
		return c.PutRules(ctx, change.Files[0].Name, change.Files[0].Content)
	}
	body, err := json.Marshal(change)
	if err != nil {
		return err
	}
	status, body, err := c.send(ctx, http.MethodPost, "rules/files", "application/json", body)
	if err != nil {
		return err
	} else if status == http.StatusMethodNotAllowed {
		return errors.New("nothing was changed, as the server's version cannot load several files as one change; name an upgraded server with --server, or apply one file at a time")
	}
	_, err = decode[any](c, status, body)
	return err
}

// DeleteRules removes a rule file.
func (c Client) DeleteRules(ctx context.Context, name string) error {
	_, err := call[any](ctx, c, http.MethodDelete, "rules/files/"+url.PathEscape(name), nil)
	return err
}

// RuleFiles lists the loaded files, including those that have no rules.
func (c Client) RuleFiles(ctx context.Context) ([]apiv1.RuleFile, error) {
	return list[apiv1.RuleFile](ctx, c, "rules/files", "files")
}

// Rules lists all rules, with their alerts.
func (c Client) Rules(ctx context.Context) ([]apiv1.RuleGroup, error) {
	return list[apiv1.RuleGroup](ctx, c, "rules", "groups")
}

// Alerts lists the alerts that are pending or firing.
func (c Client) Alerts(ctx context.Context) ([]apiv1.Alert, error) {
	return list[apiv1.Alert](ctx, c, "alerts", "alerts")
}

// Corrections lists the decisions that late samples have contradicted, newest first.
func (c Client) Corrections(ctx context.Context) ([]apiv1.Correction, error) {
	return list[apiv1.Correction](ctx, c, "alerts/corrections", "corrections")
}

func list[T any](ctx context.Context, c Client, path, key string) ([]T, error) {
	reply, err := call[struct{ Data map[string][]T }](ctx, c, http.MethodGet, path, nil)
	return reply.Data[key], err
}
