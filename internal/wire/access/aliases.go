package access

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// RuleGroupsPath is Vouch's own path for the configuration API of Mimir's ruler.
const RuleGroupsPath = "/api/v1/config/rules"

// AsMimir is the parameter that marks a request for one of mimirsOwn. Unlike the path, it survives being passed on.
const AsMimir = "as_mimir"

// mimirsOwn are the paths whose replies tell Grafana how to edit rules, which it can only under their prefix.
var mimirsOwn = []string{"/prometheus/api/v1/rules", "/prometheus/api/v1/status/buildinfo"}

// aliases are the paths that clients of Mimir and Thanos use, each with ours. One stands also for the paths below it.
var aliases = [][2]string{
	{"/api/v1/push", RemoteWritePath},
	{"/api/v1/receive", RemoteWritePath},
	{"/otlp/v1/metrics", OTLPPath},
	{"/prometheus/api/v1", "/api/v1"},
	{"/prometheus/federate", FederatePath},
	{"/prometheus/config/v1/rules", RuleGroupsPath},
}

// underOurPaths comes before every check, so that none of those has a second spelling to know.
func underOurPaths(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, alias := range aliases {
			theirs, ours := alias[0], alias[1]
			if rest, ok := strings.CutPrefix(r.URL.Path, theirs); ok && (rest == "" || rest[0] == '/') {
				escaped := ours + strings.TrimPrefix(r.URL.EscapedPath(), theirs)
				query := r.URL.RawQuery
				if slices.Contains(mimirsOwn, r.URL.Path) {
					query = AsMimir + "=1&" + query
				}
				r = r.WithContext(r.Context()) // It is a copy.
				r.URL = &url.URL{Path: ours + rest, RawPath: escaped, RawQuery: query}
				break
			}
		}
		next.ServeHTTP(w, r)
	})
}
