package place

import (
	"context"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

type progressKey struct{}

// WithProgress returns a context whose requests to a bucket call moved whenever bytes go or come. A caller cannot see that
// for itself, since uploads are buffered, and requests share the link.
func WithProgress(ctx context.Context, moved func()) context.Context {
	return context.WithValue(ctx, progressKey{}, moved)
}

type watchedClient struct{ s3.HTTPClient }

func (c watchedClient) Do(req *http.Request) (*http.Response, error) {
	moved, isWatched := req.Context().Value(progressKey{}).(func())
	if !isWatched {
		return c.HTTPClient.Do(req)
	} else if req.Body != nil && req.Body != http.NoBody {
		req.Body = watchedBody{req.Body, moved}
	}
	resp, err := c.HTTPClient.Do(req)
	if err == nil {
		resp.Body = watchedBody{resp.Body, moved}
	}
	return resp, err
}

type watchedBody struct {
	io.ReadCloser
	moved func()
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.moved()
	}
	return n, err
}
