package control

import (
	"time"

	"vouch/internal/log/statelog"
	"vouch/internal/promql/plan"
	"vouch/internal/team"
	"vouch/internal/wire/format"
)

// A record is an entry of the control stream. It has at most one of Edit, Learn and Part.
// With none, it is a barrier, which only lets log time pass.
type record struct {
	Format format.Stamp   `json:",omitempty"`
	Time   int64          `json:",omitempty"` // when it was sent, by the cluster's clock
	Edit   *edit          `json:",omitempty"`
	Learn  *learn         `json:",omitempty"`
	Part   *statelog.Part `json:",omitempty"`
}

// An edit puts or deletes a set, or changes the policy.
type edit struct {
	ID      uint64 // lets the writer recognize it
	Set     string
	Delete  bool
	Queries []plan.Query
	Kept    []run        `json:",omitempty"` // the others; see runs.go
	Policy  *team.Change `json:",omitempty"` // in place of those four

	// Basis is the last position that the writer had applied. The edit is void if the set has been
	// written since, so a copy that turns up late cannot undo a later edit.
	Basis uint64
}

// A learn record adds learned queries or lengthens their range, keeps others alive, or drops them.
type learn struct {
	Add   map[keyID]plan.Query `json:",omitempty"`
	Extra map[keyID]int        `json:",omitempty"` // bytes that each of those counts for, beyond its text
	Renew []keyID              `json:",omitempty"`
	Drop  map[keyID]drop       `json:",omitempty"`
}

type drop struct {
	Why string
	For time.Duration
}
