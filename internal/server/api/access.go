package api

import (
	"net/http"
	"strings"

	"vouch/internal/certificate"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/clusterapi"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/server/web"
	"vouch/internal/storage/filestore"
	"vouch/internal/storage/remoteraw"
	"vouch/internal/storage/store"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/holdup"
	"vouch/internal/wire/refusal"
)

// roleFor says who may use a route. One that it does not know is closed to all but administrators,
// unless it is a GET under /api/v1.
func roleFor(pattern string) access.Role {
	switch pattern {
	case "GET /-/healthy", "GET /-/ready", web.RunbookRoute, web.HomeRoute, web.FilesRoute:
		return access.Anyone
	case "POST /internal/v1/batches", "GET /internal/v1/plan", "GET /internal/v1/cluster", "POST " + apiv1.ScrapeErrorsPath:
		return access.Host
	case "POST " + holdup.Path, "GET " + apiv1.TeamsPath, "GET " + apiv1.ImportGapsPath, "POST " + apiv1.ImportGapsPath, "POST " + apiv1.ImportProbePath:
		return access.Write
	case access.RemoteWritePath, access.OTLPPath, access.PrometheusOTLPPath, "": // They only say that there is nothing here.
		return access.Anyone
	case "GET " + clusterapi.JoinPath, "POST " + clusterapi.JoinPath, store.PathPrefix, remoteraw.PathPrefix, filestore.PathPrefix:
		return access.Member
	case clusterapi.BackupRoute:
		return access.Admin
	case "GET /metrics", "GET " + access.FederatePath, "POST /api/v1/query", "POST /api/v1/query_range", "POST /api/v1/query_exemplars", "POST /api/v1/format_query", "POST /api/v1/parse_query",
		"POST /api/v1/series", "POST /api/v1/labels", "POST /api/v1/label/{name}/values", "POST /api/v1/plan/explain", "POST /api/v1/rules/diff", "POST /api/v1/read", "POST /api/v1/gaps":
		return access.Read
	}
	if strings.HasPrefix(pattern, "GET /api/v1/") {
		return access.Read
	}
	return access.Admin
}

// guard goes by the route that the mux will take, so no spelling of a path can get around it.
// A request is forwarded under the forwarding server's own certificate, after it has passed here.
func guard(port access.Port, room int64, routes *router, next http.Handler) http.Handler {
	needs := func(r *http.Request) access.Role {
		if r.Header.Get(dispatch.ForwardedHeader) != "" {
			return access.Member
		}
		_, pattern := routes.mux.Handler(r)
		return routes.roleFor(pattern)
	}
	return port.Guard(call.HoldBodies(room, next), needs, func(w http.ResponseWriter, r *http.Request, status int, why error) {
		if status == http.StatusTooManyRequests {
			busy := &certificate.Certificate{Refused: refusal.Overloaded, Error: certificate.NoError}
			call.Classify(refusal.New(refusal.Overloaded, "%v", why)).Send(call.New(w, r), busy)
		} else {
			call.Denied(status, why).Send(call.New(w, r), nil)
		}
	})
}
