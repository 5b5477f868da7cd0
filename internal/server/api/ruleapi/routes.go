package ruleapi

import (
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
)

type handler struct {
	*dispatch.Dispatcher
}

// Register adds the package's routes.
func Register(mux dispatch.Routes, d *dispatch.Dispatcher) {
	a := &handler{Dispatcher: d}
	mux.HandleForTeams("GET /api/v1/rules", a.Anywhere(listRules))
	mux.HandleForTeams("GET /api/v1/alerts", a.Anywhere(listAlerts))
	mux.HandleForTeams("GET /api/v1/alerts/overview", a.Anywhere(alertsOverview))
	mux.Handle("GET /api/v1/alerts/corrections", a.Anywhere(withLedger(listCorrections)))
	mux.HandleForTeams("GET /api/v1/rules/basis", a.Anywhere(withLedger(rulesBasis)))
	mux.HandleForTeams("GET /api/v1/rules/files", a.Anywhere(withLedger(listRuleFiles)))
	mux.HandleForTeams("POST /api/v1/rules/diff", a.Anywhere(diffRuleFiles))
	mux.HandleForTeams("POST /api/v1/rules/files", a.Once(putRuleFiles))
	mux.HandleForTeams("GET /api/v1/rules/files/{name}", a.Anywhere(getRuleFile))
	mux.HandleForTeams("PUT /api/v1/rules/files/{name}", a.Once(putRuleFile))
	mux.HandleForTeams("DELETE /api/v1/rules/files/{name}", a.Once(deleteRuleFile))
	mux.HandleForTeams("GET "+access.RuleGroupsPath, a.Anywhere(getGroups))
	mux.HandleForTeams("POST "+access.RuleGroupsPath+"/{namespace}", a.Once(putGroup))
	for _, path := range []string{access.RuleGroupsPath + "/{namespace}", access.RuleGroupsPath + "/{namespace}/{group}"} {
		mux.HandleForTeams("GET "+path, a.Anywhere(getGroups))
		mux.HandleForTeams("DELETE "+path, a.Once(deleteGroups))
	}
	mux.Handle("GET "+apiv1.ImportGapsPath, a.Anywhere(listFixedSteps))
	mux.Handle("POST "+apiv1.ImportGapsPath, a.Anywhere(dispatch.UnlessHalted(nameGaps))) // Naming them twice changes nothing.
	mux.Handle("POST "+apiv1.ImportProbePath, a.Anywhere(probeImports))
	mux.Handle("POST /-/reload", call.Handle(a.reloadRules))
}
