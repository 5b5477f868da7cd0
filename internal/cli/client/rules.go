package client

import (
	"context"
	"net/http"
	"net/url"

	"vouch/internal/server/api"
)

// PutRules loads a Prometheus rule file, in place of any with its name.
func (c Client) PutRules(ctx context.Context, name string, content []byte) error {
	_, err := exchange[any](ctx, c, http.MethodPut, "rules/files/"+url.PathEscape(name), "application/yaml", content)
	return err
}

// DeleteRules removes a rule file.
func (c Client) DeleteRules(ctx context.Context, name string) error {
	_, err := call[any](ctx, c, http.MethodDelete, "rules/files/"+url.PathEscape(name), nil)
	return err
}

// Rules lists all rules, with their alerts.
func (c Client) Rules(ctx context.Context) ([]api.RuleGroup, error) {
	return list[api.RuleGroup](ctx, c, "rules", "groups")
}

// Alerts lists the alerts that are pending or firing.
func (c Client) Alerts(ctx context.Context) ([]api.Alert, error) {
	return list[api.Alert](ctx, c, "alerts", "alerts")
}

// Corrections lists the decisions that late samples have contradicted, newest first.
func (c Client) Corrections(ctx context.Context) ([]api.Correction, error) {
	return list[api.Correction](ctx, c, "alerts/corrections", "corrections")
}

func list[T any](ctx context.Context, c Client, path, key string) ([]T, error) {
	reply, err := call[struct{ Data map[string][]T }](ctx, c, http.MethodGet, path, nil)
	return reply.Data[key], err
}
