package apiv1

import "github.com/prometheus/prometheus/model/labels"

// Fleet is the data of /api/v1/fleet.
type Fleet struct {
	States    map[string]int `json:"states"`    // how many producers are in each, whatever the filter
	Producers []Producer     `json:"producers"` // the furthest behind first

	// Incomplete counts those that are not absent, but whose series count against coverage now.
	Incomplete int `json:"incomplete"`
}

// A Producer is one member of the fleet. Its times are Unix seconds, or 0 for never.
type Producer struct {
	ID      string        `json:"id"`
	Labels  labels.Labels `json:"labels"`
	State   string        `json:"state"`
	Seal    float64       `json:"seal"`
	Through float64       `json:"through"`
	Series  int           `json:"series"`
	Lacking string        `json:"lacking,omitempty"` // if it is incomplete, its state in certificates

	LackingMetrics []string `json:"lacking_metrics,omitempty"` // then a few of those whose series it lacks
}
