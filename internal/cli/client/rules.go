package client

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"vouch/internal/wire/apiv1"
)

// PutRules loads a Prometheus rule file, in place of any with its name.
func (c Client) PutRules(ctx context.Context, name string, content []byte) error {
	_, err := change[any](ctx, c, http.MethodPut, "rules/files/"+url.PathEscape(name), "application/yaml", content)
	return err
}

// PutRuleFiles is PutRules for several files, by their names: all or none.
func (c Client) PutRuleFiles(ctx context.Context, contents map[string][]byte) error {
	files := listed(contents)
	if len(files) == 1 {
		return c.PutRules(ctx, files[0].Name, files[0].Content)
	}
	return c.ChangeRules(ctx, apiv1.RuleChange{Files: files})
}

// PutInShadow is PutRuleFiles for files whose alerts notify nobody. A server that has no shadow refuses the field.
func (c Client) PutInShadow(ctx context.Context, contents map[string][]byte) error {
	return c.ChangeRules(ctx, apiv1.RuleChange{Files: listed(contents), Shadow: true})
}

func listed(contents map[string][]byte) (files []apiv1.RuleFileContent) {
	for _, name := range slices.Sorted(maps.Keys(contents)) {
		files = append(files, apiv1.RuleFileContent{Name: name, Content: contents[name]})
	}
	return files
}

// DiffRules says what ChangeRules would do.
func (c Client) DiffRules(ctx context.Context, all apiv1.RuleChange) ([]apiv1.RuleDiff, error) {
	reply, err := call[Report[struct{ Rules []apiv1.RuleDiff }]](ctx, c, http.MethodPost, "rules/diff", all)
	return reply.Data.Rules, err
}

// ChangeRules loads and deletes files in one step.
func (c Client) ChangeRules(ctx context.Context, all apiv1.RuleChange) error {
	body, err := json.Marshal(all)
	if err != nil {
		return err
	}
	_, err = change[any](ctx, c, http.MethodPost, "rules/files", "application/json", body)
	return err
}

// DeleteRules removes a rule file.
func (c Client) DeleteRules(ctx context.Context, name string) error {
	_, err := change[any](ctx, c, http.MethodDelete, "rules/files/"+url.PathEscape(name), "application/json", nil)
	return err
}

// RuleFile returns a loaded file, in YAML.
func (c Client) RuleFile(ctx context.Context, name string) ([]byte, error) {
	status, body, err := c.send(ctx, http.MethodGet, "rules/files/"+url.PathEscape(name), "application/json", nil)
	if err == nil && status != http.StatusOK {
		return nil, c.failure(status, body)
	}
	return body, err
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
