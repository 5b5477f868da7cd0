package promapi

import (
	"net/http"
	"strings"

	"vouch/internal/server/api/call"
	"vouch/internal/wire/apiv1"
)

// noteWithheld follows an answer that lacks some results.
func (a *handler) noteWithheld(c *call.Call, expr string) {
	b := a.Node.Backend()
	if b == nil || !isRuler(c.R.Header) {
		return
	}
	var team string
	if t := c.Team(); t != nil {
		team = t.Name
	}
	b.Ruler.NoteWithheld(team, expr)
}

// isRuler reports whether a request is for an alert that somebody else evaluates.
func isRuler(h http.Header) bool {
	agent := h.Get(apiv1.AgentHeader)
	return h.Get(apiv1.AlertHeader) == "true" || strings.HasPrefix(agent, "vmalert") || strings.HasPrefix(agent, "Thanos/")
}
