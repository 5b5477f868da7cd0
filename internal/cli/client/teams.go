package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"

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
