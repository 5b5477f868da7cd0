package promapi

import (
	"net/http"
	"strings"

	"vouch/internal/certificate"
	"vouch/internal/query"
	"vouch/internal/query/reading"
	"vouch/internal/ruler"
	"vouch/internal/server/api/call"
	"vouch/internal/wire/apiv1"
)

const readingWarning = "Vouch: this is an alerting rule's reading. Nothing is withheld, and a silent host's `up` is 0."

// takeReading is for the link in a page, which repeats its rule's step at its cut.
func (a *handler) takeReading(p *call.Params, req *query.Request) {
	name := p.Get("reading")
	if name == "" {
		return
	}
	kind := reading.Named(name)
	if kind == reading.None || req.Cut == "" || req.Grid.Step != 0 {
		p.Reject("reading", "it is gone or saved, and only for an instant query with a cut")
	} else if b := a.Node.Backend(); b != nil { // Or else the server is starting, and answers nothing.
		req.Assumption, req.Source = b.Ruler.Assume(reading.Reading{Kind: kind}, nil), certificate.Exact
	}
}

// onWithheld returns what is to follow an answer that lacks some results, or nil.
func onWithheld(r *ruler.Ruler, c *call.Call, expr string) func(query.Snapshot) {
	if !isRuler(c.R.Header) {
		return nil
	}
	var team string
	if t := c.Team(); t != nil {
		team = t.Name
	}
	return r.OnWithheld(team, expr)
}

// isRuler reports whether a request is for an alert that somebody else evaluates.
func isRuler(h http.Header) bool {
	agent := h.Get(apiv1.AgentHeader)
	return h.Get(apiv1.AlertHeader) == "true" || strings.HasPrefix(agent, "vmalert") || strings.HasPrefix(agent, "Thanos/")
}
