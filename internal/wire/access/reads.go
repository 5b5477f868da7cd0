package access

import (
	"net/http"
	"path"
	"strings"
)

// FederatePath is the one route of Prometheus's reads that is not under /api/v1.
const FederatePath = "/federate"

// IsRead reports whether a request is known to change nothing, so that it may be sent twice.
func IsRead(r *http.Request) bool {
	if r.Method != http.MethodPost || r.URL.Path != path.Clean(r.URL.Path) {
		return r.Method == http.MethodGet || r.Method == http.MethodHead || r.Method == http.MethodOptions
	}
	switch route := strings.TrimPrefix(r.URL.Path, "/api/v1/"); route {
	case "query", "query_range", "query_exemplars", "format_query", "parse_query", "series", "labels", "plan/explain", "rules/diff", "read", "gaps":
		return true
	default:
		return strings.HasPrefix(route, "label/")
	}
}
