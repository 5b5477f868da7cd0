package client

import (
	"context"
	"net/http"
	"net/url"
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
