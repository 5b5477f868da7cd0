package apiv1

import (
	"strings"
	"time"
)

// Queries is the data of /api/v1/queries.
type Queries struct {
	Running []LoggedQuery `json:"running"` // the oldest first
	Slow    []LoggedQuery `json:"slow"`    // the newest first
	Refused []LoggedQuery `json:"refused"` // likewise
	// RefusedLately counts, by reason, those of the last minute that were refused through no demand of their own.
	RefusedLately map[string]int `json:"refused_lately,omitempty"`
	CostlyRules   []CostlyRule   `json:"costly_rules"`
}

// A LoggedQuery is one request.
type LoggedQuery struct {
	Expr    string    `json:"expr"`
	Caller  Caller    `json:"caller"`
	Server  string    `json:"server"`
	Began   time.Time `json:"began"`
	Seconds float64   `json:"seconds"`
	Samples int64     `json:"samples"` // about so many raw ones were read
	Refused string    `json:"refused,omitempty"`
	Error   string    `json:"error,omitempty"`
}

// A Caller is who asked. Only Role and Team are proved, and the rest is what the request said.
type Caller struct {
	Role      string `json:"role,omitempty"`
	Team      string `json:"team,omitempty"`
	Address   string `json:"address,omitempty"`
	Agent     string `json:"agent,omitempty"`
	User      string `json:"user,omitempty"` // of Grafana, like the next two
	Dashboard string `json:"dashboard,omitempty"`
	Panel     string `json:"panel,omitempty"`
}

// The headers that a Caller is made from.
const (
	AddressHeader   = "X-Forwarded-For"
	AgentHeader     = "User-Agent"
	UserHeader      = "X-Grafana-User"
	DashboardHeader = "X-Dashboard-Uid"
	PanelHeader     = "X-Panel-Id"
)

// AlertHeader is "true" on the queries of Grafana's alerting, which spells it FromAlert.
const AlertHeader = "Fromalert"

func (c Caller) String() string {
	var known []string
	for _, field := range [][2]string{{"team", c.Team}, {"token", c.Role}, {"user", c.User}, {"dashboard", c.Dashboard}, {"panel", c.Panel}, {"from", c.Address}, {"agent", c.Agent}} {
		if field[1] != "" {
			known = append(known, field[0]+"="+field[1])
		}
	}
	return strings.Join(known, " ")
}

// A CostlyRule is one whose last evaluation took a large part of its interval.
type CostlyRule struct {
	Name     string  `json:"name"`
	File     string  `json:"file"`
	Seconds  float64 `json:"seconds"`
	Interval float64 `json:"interval"`
}
