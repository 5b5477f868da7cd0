// Package examples holds the files that `vouch up --hosts N` declares for its simulated fleet.
package examples

import _ "embed"

// Tallowmere Logistics' Grafana dashboard and Prometheus rules.
var (
	//go:embed tallowmere-dashboard.json
	Dashboard []byte
	//go:embed tallowmere-rules.yml
	Rules []byte
	//go:embed rules/fleet.yml
	FleetRules []byte
)
