package planapi

import "vouch/internal/server/api/dispatch"

type handler struct {
	*dispatch.Dispatcher
}

// Register adds the package's routes.
func Register(mux dispatch.Routes, d *dispatch.Dispatcher) {
	a := &handler{Dispatcher: d}
	mux.HandleForTeams("GET /api/v1/plan", a.Anywhere(rollout))
	mux.HandleForTeams("POST /api/v1/plan/explain", a.Anywhere(explain))
	mux.Handle("GET /api/v1/plan/definitions", a.Anywhere(costliest))
	mux.Handle("GET /api/v1/plan/fallbacks", a.Here(a.fallbacks))
	mux.Handle("GET /api/v1/plan/learned", a.Anywhere(listLearned))
	mux.Handle("DELETE /api/v1/plan/learned/{id}", a.Once(dropLearned))
	mux.HandleForTeams("GET /api/v1/plan/basis", a.Anywhere(planBasis))
	mux.HandleForTeams("GET /api/v1/plan/sets", a.Anywhere(listSets))
	mux.HandleForTeams("GET /api/v1/plan/sets/{name}", a.Anywhere(getSet))
	mux.HandleForTeams("PUT /api/v1/plan/sets/{name}", a.Once(putSet))
	mux.HandleForTeams("DELETE /api/v1/plan/sets/{name}", a.Once(deleteSet))
	mux.Handle("GET /api/v1/status/fallbacks", a.Here(a.ownFallbacks))
}
