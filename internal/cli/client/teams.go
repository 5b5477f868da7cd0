package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"

	"vouch/internal/wire/apiv1"
)

// Teams lists those that the caller may know of.
func (c Client) Teams(ctx context.Context) ([]apiv1.TeamStatus, error) {
	return list[apiv1.TeamStatus](ctx, c, "teams", "teams")
}

// PutTeam defines a team, in place of any with its name.
func (c Client) PutTeam(ctx context.Context, t apiv1.Team) error {
	body, err := json.Marshal(t)
	if err == nil {
		_, err = change[any](ctx, c, http.MethodPut, "teams/"+url.PathEscape(t.Name), "application/json", body)
	}
	return err
}

// DeleteTeam leaves its series as they are.
func (c Client) DeleteTeam(ctx context.Context, name string) error {
	_, err := change[any](ctx, c, http.MethodDelete, "teams/"+url.PathEscape(name), "application/json", nil)
	return err
}

// A Report is some data, and what it lacks.
type Report[T any] struct {
	Data     T
	Warnings []string
}

// Usage takes the parameters of /api/v1/usage.
func (c Client) Usage(ctx context.Context, params url.Values) (Report[apiv1.Usage], error) {
	return call[Report[apiv1.Usage]](ctx, c, http.MethodGet, "usage?"+params.Encode(), nil)
}

// Queries lists up to limit each of the running, slow and refused queries.
func (c Client) Queries(ctx context.Context, limit int) (Report[apiv1.Queries], error) {
	return call[Report[apiv1.Queries]](ctx, c, http.MethodGet, "queries?limit="+strconv.Itoa(limit), nil)
}

// Drops lists the selectors whose series are not taken.
func (c Client) Drops(ctx context.Context) ([]apiv1.Drop, error) {
	return list[apiv1.Drop](ctx, c, "drops", "drops")
}

// DropEffect says what Drop would change.
func (c Client) DropEffect(ctx context.Context, selector string) (Report[apiv1.DropEffect], error) {
	return call[Report[apiv1.DropEffect]](ctx, c, http.MethodGet, "drops/effect?match="+url.QueryEscape(selector), nil)
}

// Drop has the cluster stop taking a selector's series.
func (c Client) Drop(ctx context.Context, selector string) error {
	_, err := change[any](ctx, c, http.MethodPut, "drops?match="+url.QueryEscape(selector), "application/json", nil)
	return err
}

// Undrop takes a Drop back.
func (c Client) Undrop(ctx context.Context, selector string) error {
	_, err := change[any](ctx, c, http.MethodDelete, "drops?match="+url.QueryEscape(selector), "application/json", nil)
	return err
}
