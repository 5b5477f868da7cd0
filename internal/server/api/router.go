package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"vouch/internal/certificate"
	"vouch/internal/sched/exact"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/team"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

// A router knows which of its routes keep a team to its own. Every other route refuses a team's token, so a
// new route cannot leak by being forgotten.
type router struct {
	dispatcher *dispatch.Dispatcher
	mux        http.ServeMux
	forTeams   map[string]bool // by every pattern
}

func (routes *router) Handle(pattern string, h http.Handler) {
	routes.mux.Handle(pattern, h)
	routes.forTeams[pattern] = false
}

func (routes *router) HandleFunc(pattern string, h http.HandlerFunc) { routes.Handle(pattern, h) }

// roleFor is the least role that may use a route.
func (routes *router) roleFor(pattern string) access.Role {
	if routes.forTeams[pattern] {
		return roleFor(pattern).OfTeam()
	}
	return roleFor(pattern)
}

// ServeHTTP is for requests that have passed the guard.
func (routes *router) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if req.Header[apiv1.TeamHeader] != nil {
		if _, pattern := routes.mux.Handler(req); !routes.forTeams[pattern] && roleFor(pattern) != access.Anyone {
			call.Denied(http.StatusForbidden, fmt.Errorf("this is about the whole cluster; leave out the header %s", apiv1.TeamHeader)).Send(call.New(w, req), nil)
			return
		}
	}
	routes.mux.ServeHTTP(w, req)
}

// Routes returns every pattern, and whether a team may use it.
func (a *API) Routes() map[string]bool { return a.router.forTeams }

// HandleForTeams gives the handler its team, and makes a read wait for the team's turn.
func (routes *router) HandleForTeams(pattern string, h http.Handler) {
	isRead := roleFor(pattern) == access.Read
	routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		name := access.GrantOf(r.Context()).Team()
		if name == "" && r.Header[apiv1.TeamHeader] == nil {
			h.ServeHTTP(w, r)
			return
		}
		name = cmp.Or(name, r.Header.Get(apiv1.TeamHeader))
		t, err := routes.findTeam(r.Context(), name)
		ctx := team.With(r.Context(), t)
		if err == nil && isRead {
			var visit *team.Visit
			if visit, err = routes.dispatcher.Node.Backend().Teams.Enter(ctx, t); err == nil {
				defer visit.Leave()
				ctx = &exact.PayerContext{Context: ctx, Payer: visit}
				w = visitWriter{w, visit}
			}
		}
		if err != nil {
			refused := call.New(w, r.WithContext(ctx))
			isWhole := refused.ReadBody() == nil
			if isUnsure := t == nil && call.Classify(err).Refused == refusal.Unavailable; isUnsure && isWhole && routes.dispatcher.ForwardForTeam(refused, name, !isRead) {
				return
			}
			routes.dispatcher.Fail(refused, call.Classify(err), certificate.Certificate{Error: certificate.NoError})
			return
		}
		h.ServeHTTP(w, r.WithContext(ctx))
	})
	routes.forTeams[pattern] = true
}

// findTeam never returns nil without an error, since that would stand for a caller who may see everything.
func (routes *router) findTeam(ctx context.Context, name string) (*team.Team, error) {
	b := routes.dispatcher.Node.Backend()
	if b == nil || !b.Control.Ready() {
		return nil, call.ErrStarting
	}
	if b.Control.Policy().Team(name) == nil { // It may have been made through another server just now.
		if err := b.ConfirmPlan(ctx); err != nil {
			return nil, err
		}
	}
	if t := b.Control.Policy().Team(name); t != nil {
		return t, nil
	}
	return nil, call.Denied(http.StatusForbidden, fmt.Errorf("there is no team %.100q; an administrator makes it with `vouch teams set`. If the header %s has named it, you may leave that out instead", name, apiv1.TenantHeader))
}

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
