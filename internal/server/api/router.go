package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"vouch/internal/certificate"
	"vouch/internal/sched/exact"
	"vouch/internal/team"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
)

// A router knows which of its routes keep a team to its own. Every other route refuses a team's token, so a
// new route cannot leak by being forgotten.
type router struct {
	mux      http.ServeMux
	forTeams map[string]bool // by every pattern
}

func (r *router) Handle(pattern string, h http.Handler) {
	r.mux.Handle(pattern, h)
	r.forTeams[pattern] = false
}

func (r *router) HandleFunc(pattern string, h http.HandlerFunc) { r.Handle(pattern, h) }

// roleFor is the least role that may use a route.
func (r *router) roleFor(pattern string) access.Role {
	if r.forTeams[pattern] {
		return roleFor(pattern).OfTeam()
	}
	return roleFor(pattern)
}

// ServeHTTP is for requests that have passed the guard.
func (r *router) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if req.Header[apiv1.TeamHeader] != nil {
		if _, pattern := r.mux.Handler(req); !r.forTeams[pattern] && roleFor(pattern) != access.Anyone {
			denied(http.StatusForbidden, fmt.Errorf("this is about the whole cluster; leave out the header %s", apiv1.TeamHeader)).send(&call{w: w, r: req}, nil)
			return
		}
	}
	r.mux.ServeHTTP(w, req)
}

// Routes returns every pattern, and whether a team may use it.
func (a *API) Routes() map[string]bool { return a.router.forTeams }

// handleForTeams adds a route whose handler goes by call.team in all that it reads, says and changes.
func (a *API) handleForTeams(pattern string, h http.Handler) {
	isRead := roleFor(pattern) == access.Read
	a.router.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		name := access.GrantOf(r.Context()).Team()
		if name == "" && r.Header[apiv1.TeamHeader] == nil {
			h.ServeHTTP(w, r)
			return
		}
		t, err := a.findTeam(r.Context(), cmp.Or(name, r.Header.Get(apiv1.TeamHeader)))
		ctx := team.With(r.Context(), t)
		if err == nil && isRead {
			var visit *team.Visit
			if visit, err = a.teamLimiter.Enter(ctx, t); err == nil {
				defer visit.Leave()
				ctx = &exact.PayerContext{Context: ctx, Payer: visit}
				w = visitWriter{w, visit}
			}
		}
		if err != nil {
			refused := &call{w: w, r: r.WithContext(ctx)}
			_ = refused.readBody() // It is only for the log.
			a.fail(refused, classify(err), certificate.Certificate{Error: certificate.NoError})
			return
		}
		h.ServeHTTP(w, r.WithContext(ctx))
	})
	a.router.forTeams[pattern] = true
}

// findTeam never returns nil without an error, since that would stand for a caller who may see everything.
func (a *API) findTeam(ctx context.Context, name string) (*team.Team, error) {
	b := a.Node.Backend()
	if b == nil || !b.Control.Ready() {
		return nil, errStarting
	}
	if b.Control.Policy().Team(name) == nil { // It may have been made through another server just now.
		if err := confirmPlan(ctx, b); err != nil {
			return nil, err
		}
	}
	if t := b.Control.Policy().Team(name); t != nil {
		return t, nil
	}
	return nil, denied(http.StatusForbidden, fmt.Errorf("there is no team %.100q; an administrator makes it with `vouch teams set`", name))
}

// team is nil unless the call is on behalf of one.
func (c *call) team() *team.Team { return team.Of(c.r.Context()) }

// A visitWriter gives up the team's turn as the reply begins. A client that reads slowly must not keep it.
type visitWriter struct {
	http.ResponseWriter
	visit *team.Visit
}

func (w visitWriter) WriteHeader(status int) {
	w.visit.Leave()
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap is for http.ResponseController.
func (w visitWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
