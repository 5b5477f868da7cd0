package client

import (
	"context"
	"net/http"
	"net/url"

	"vouch/internal/wire/apiv1"
)

// Drain starts to move a server's replicas to the others. It is removed once it has none.
func (c Client) Drain(ctx context.Context, name string) error {
	_, err := call[any](ctx, c, http.MethodPost, "servers/"+url.PathEscape(name)+"/drain", nil)
	return err
}

// Remove is Drain for a server that is gone for good. It refuses one that is running.
func (c Client) Remove(ctx context.Context, name string) error {
	_, err := call[any](ctx, c, http.MethodDelete, "servers/"+url.PathEscape(name), nil)
	return err
}

// Finalize begins to finalize the pending upgrade, if there is one.
func (c Client) Finalize(ctx context.Context) error {
	_, err := call[any](ctx, c, http.MethodPost, "upgrade/finalize", nil)
	return err
}

// GiveUpDay returns the shards that now do without a day, since its object was missing or damaged.
func (c Client) GiveUpDay(ctx context.Context, date string) ([]int, error) {
	return call[[]int](ctx, c, http.MethodPost, "admin/days/"+url.PathEscape(date)+"/give-up", nil)
}

// Halt has every shard take no more samples, until Resume is given the same name.
func (c Client) Halt(ctx context.Context, name string) error {
	_, err := call[any](ctx, c, http.MethodPost, "halt", apiv1.Halt{Name: name})
	return err
}

// Resume ends a halt. Its backup must no longer claim to be final.
func (c Client) Resume(ctx context.Context, name string) error {
	_, err := call[any](ctx, c, http.MethodPost, "resume", apiv1.Halt{Name: name})
	return err
}

// Recover says what the logs that have lost most of their replicas would go on without, and has them do so if that is confirmed.
func (c Client) Recover(ctx context.Context, r apiv1.Recovery) ([]apiv1.Loss, error) {
	return call[[]apiv1.Loss](ctx, c, http.MethodPost, "recover", r)
}
