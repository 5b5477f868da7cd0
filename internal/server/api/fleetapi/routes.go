package fleetapi

import (
	"vouch/internal/query"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
)

type handler struct {
	*dispatch.Dispatcher
	defaults     query.Options
	scrapeErrors scrapeErrors
}

// Register adds the package's routes.
func Register(mux dispatch.Routes, d *dispatch.Dispatcher, defaults query.Options) {
	a := &handler{Dispatcher: d, defaults: defaults}
	mux.HandleForTeams("GET /api/v1/targets", a.Anywhere(a.targets))
	mux.Handle("GET "+ownScrapeErrorsPath, a.Here(a.ownScrapeErrors))
	mux.Handle("POST "+apiv1.ScrapeErrorsPath, call.Handle(a.hearScrapeErrors))
	mux.HandleForTeams("GET /api/v1/fleet", a.Anywhere(fleet))
	mux.HandleForTeams("GET /api/v1/fleet/overview", a.Anywhere(fleetOverview))
	mux.Handle("POST /api/v1/producers/retire", a.Once(retire))
}
