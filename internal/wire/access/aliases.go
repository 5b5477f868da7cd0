package access

import (
	"net/http"
	"net/url"
	"strings"
)

// RuleGroupsPath is Vouch's own path for the configuration API of Mimir's ruler.
const RuleGroupsPath = "/api/v1/config/rules"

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
				r = r.WithContext(r.Context()) // It is a copy.
				r.URL = &url.URL{Path: ours + rest, RawPath: escaped, RawQuery: r.URL.RawQuery}
				break
			}
		}
		next.ServeHTTP(w, r)
	})
}
