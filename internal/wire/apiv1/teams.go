package apiv1

import "time"

// TeamsPath is where gateways get a list of Team.
const TeamsPath = "/internal/v1/teams"

// TeamHeader names the team as which a request is to be served. It can only narrow what the request's credentials allow.
const TeamHeader = "Vouch-Team"

// TenantHeader is what clients of Mimir, Cortex and Loki send. It names a team as TeamHeader does, and for a push too.
const TenantHeader = "X-Scope-OrgID"

// ThanosTenantHeader is the same for clients of Thanos.
const ThanosTenantHeader = "THANOS-TENANT"

// ConfirmTeams is a parameter of TeamsPath that is no team's name. With it a server answers only once a majority has confirmed its list.
const ConfirmTeams = "?confirm"

// ForeignPrefix comes before a team's name in a gateway's parameters to TeamsPath, for the samples that it has lately refused as not the team's.
const ForeignPrefix = "!"

// A Team is a name for the series that a selector matches, and its limits. A limit of zero is the default.
type Team struct {
	Name     string `json:"name"`
	Selector string `json:"selector"`

	MaxSeries  int `json:"max_series,omitempty"`        // that have not ended
	MaxSamples int `json:"max_samples,omitempty"`       // a second, pushed to one gateway with its token
	MaxExact   int `json:"max_exact_samples,omitempty"` // a second, read by its queries on one server
	MaxQueries int `json:"max_queries,omitempty"`       // at once, on one server
	MaxRules   int `json:"max_rules,omitempty"`         // and as many declared queries
}

// TeamStatus is an item of /api/v1/teams.
type TeamStatus struct {
	Team
	Series int `json:"series"` // that count against MaxSeries
}

// A Drop says that the series which a selector matches are not taken.
type Drop struct {
	Selector string    `json:"selector"`
	Since    time.Time `json:"since"`
}
