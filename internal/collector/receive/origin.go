package receive

import (
	"context"
	"fmt"
	"net"
	"net/http"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/wire/access"
)

type originKey struct{}

// withOrigin returns a request's context, with the batch.Batch.Origin of its samples. One sender has many
// connections, and keeps its address when it is upgraded, so neither the port nor the user agent is a part of that.
func withOrigin(req *http.Request) context.Context {
	host, _, _ := net.SplitHostPort(req.RemoteAddr) // Without it, the rest will do.
	sender := fmt.Sprintln(host, req.Header.Get("X-Forwarded-For"), access.GrantOf(req.Context()).Producer)
	return context.WithValue(req.Context(), originKey{}, uint32(xxhash.Sum64String(sender))|1)
}

func originOf(ctx context.Context) uint32 {
	origin, _ := ctx.Value(originKey{}).(uint32)
	return origin
}
