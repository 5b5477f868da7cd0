package teamapi

import (
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
)

type handler struct {
	*dispatch.Dispatcher
	seriesOf func(team string) int // that have not ended
}

// Register adds the package's routes.
func Register(mux dispatch.Routes, d *dispatch.Dispatcher, seriesOf func(team string) int) {
	a := &handler{Dispatcher: d, seriesOf: seriesOf}
	mux.HandleForTeams("GET /api/v1/teams", a.Anywhere(a.listTeams))
	mux.Handle("PUT /api/v1/teams/{name}", a.Once(putTeam))
	mux.Handle("DELETE /api/v1/teams/{name}", a.Once(deleteTeam))
	mux.HandleForTeams("GET /api/v1/usage", a.Anywhere(a.usage))
	mux.HandleForTeams("GET /api/v1/drops/effect", a.Anywhere(a.dropEffect))
	mux.Handle("GET /api/v1/drops", a.Anywhere(listDrops))
	mux.Handle("PUT /api/v1/drops", a.Once(putDrop))
	mux.Handle("DELETE /api/v1/drops", a.Once(deleteDrop))
	mux.HandleForTeams("GET /api/v1/queries", a.Here(a.listQueries))
	mux.Handle("GET "+ownQueriesPath, call.Handle(a.ownQueries))
	mux.Handle("GET "+recentQueriesPath, call.Handle(a.recentQueries))
}
