package receive

import (
	"context"
	"net"
	"net/http"
	"strings"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/clock"
	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
)

type originKey struct{}

// An origin is where a request is from.
type origin struct {
	hash    uint32        // see batch.Batch.Origin
	program uint16        // see batch.Batch.Program
	machine batch.Machine // that it means by localhost
}

// withOrigin returns a request's context, with its origin. One sender has many connections, and
// keeps its address when it is upgraded, so neither the port nor the user agent is a part of its hash.
func withOrigin(req *http.Request) context.Context {
	host := clientOf(req)
	hash := xxhash.Sum64String(host + " " + access.GrantOf(req.Context()).Producer)
	program := max(uint16(xxhash.Sum64String(req.UserAgent())), 1)
	return context.WithValue(req.Context(), originKey{}, origin{uint32(hash) | 1, program, batch.MachineOf(host, 0)})
}

// clientOf is the same through whichever proxies a request has come. A sender that lies about it can only have its own series named.
func clientOf(req *http.Request) string {
	client, _, _ := strings.Cut(req.Header.Get("X-Forwarded-For"), ",")
	client = strings.TrimSpace(client)
	if client == "" {
		client = req.RemoteAddr
	}
	if host, _, err := net.SplitHostPort(client); err == nil {
		client = host
	}
	if client == "127.0.0.1" || client == "::1" {
		return clock.MachineID()
	}
	return client
}

func originOf(ctx context.Context) origin {
	from, _ := ctx.Value(originKey{}).(origin)
	return from
}
