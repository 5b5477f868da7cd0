package quota

import "encoding/json"

// A Kind is what a quota is for.
type Kind uint8

// The kinds.
const (
	Memory Kind = iota // a full server has no room for these series
	Team               // their team has a limit
	Drop               // an administrator has said that nobody needs them
)

// A Quota restricts the series that its selector matches.
type Quota struct {
	Kind     Kind `json:",omitempty"`
	Selector string
	Room     int    `json:",omitempty"` // for new series
	Why      string `json:",omitempty"` // what a sender is told once there is none
}

// A List is all of one server's quotas, encoded. It is empty if the server has nothing to say, which is not
// the same as Encode(nil): that lifts its quotas.
type List string

// Encode makes a list.
func Encode(quotas []Quota) List {
	text, _ := json.Marshal(quotas) // Strings and numbers cannot fail.
	return List(text)
}
