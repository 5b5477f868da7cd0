package moved

import (
	"fmt"

	"vouch/internal/wire/format"
)

// A Move is a day on its way to the bucket. A shard has one at a time, which ends if anything is added to its day or deleted from it.
// So its samples need no position: while it lasts, all replicas have the same ones. It never changes.
type Move struct {
	Date  Date
	Begun uint64 // the position of its first step, by which the others name it
	Since int64  // the log's time at its last step
	By    string // the server that uploads it
	// WithoutStandby leaves out the samples of a sender that did not have the turn, where another's are shown.
	WithoutStandby bool `json:",omitzero"`
	// Departures are the producers that had left by the end of the day, as package rosterview encodes them.
	Departures []byte  `json:",omitempty"`
	Uploaded   *Object `json:",omitempty"`
}

// ID is Begun, or 0 for no move.
func (m *Move) ID() uint64 {
	if m == nil {
		return 0
	}
	return m.Begun
}

// A Kind is what a step does.
type Kind string

// The first three take a day to the bucket. Each of the first four does nothing unless the shard's move is the one that it names.
const (
	Begin   Kind = "begin"   // replaces the move, if there is one
	Upload  Kind = "upload"  // its server has saved the object
	Confirm Kind = "confirm" // another has read that back, and found its own samples
	Abandon Kind = "abandon"
	Clear   Kind = "clear"   // a day's object has none of the series that the erasures up to a position delete
	GiveUp  Kind = "give up" // a day does without its object. Only servers of format 8 write that
	Salvage Kind = "salvage" // by an operator's order, a day does without what is damaged of its object, and keeps that listed
)

// A Step is a record of a shard's log.
type Step struct {
	Kind           Kind
	Move           uint64  `json:",omitzero"`
	Date           Date    `json:",omitzero"`
	By             string  `json:",omitempty"`
	WithoutStandby bool    `json:",omitzero"`
	Object         *Object `json:",omitempty"` // of Upload
	Where          string  `json:",omitempty"` // of Confirm
	Name           string  `json:",omitempty"` // of the object that Clear, GiveUp or Salvage is about
	Through        uint64  `json:",omitzero"`  // of Clear
	Damage         Damage  `json:",omitzero"`  // of Salvage
}

// State is all that a shard's replica knows at one moment.
type State struct {
	Days *Days
	Move *Move
}

// Unknown stops a replica at a step that a later release has written.
func Unknown(k Kind) error { return format.Unknown(fmt.Errorf("a day takes the step %q", k)) }
