package web

import (
	"io"
	"net/http"

	"vouch/docs"
)

// RunbookRoute is what alerts link to.
const RunbookRoute = "GET /runbook/{entry}"

// Routes returns the page and the runbook by their patterns. They need nothing of the cluster, which may be
// the trouble, so gateways serve them too.
func Routes() map[string]http.Handler {
	return map[string]http.Handler{HomeRoute: Handler(), FilesRoute: Handler(), RunbookRoute: http.HandlerFunc(runbook)}
}

func runbook(w http.ResponseWriter, r *http.Request) {
	entry, ok := docs.RunbookEntry(r.PathValue("entry"))
	if !ok {
		http.Error(w, "the runbook has entries for Vouch's own alerts, such as VouchRulesUnknown, and for refusals, such as stale", http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	io.WriteString(w, entry) // It fails only if the client has gone.
}
