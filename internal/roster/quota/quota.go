package quota

import (
	"encoding/json"
	"strings"
)

// A Kind is what a quota is for.
type Kind uint8

// The kinds.
const (
	Memory    Kind = iota // a full server has no room for these series
	Team                  // their team has a limit
	Drop                  // an administrator has said that nobody needs them
	Producers             // a server has room for only so many new ones until it has measured those
)

// A Quota restricts the series that its selector matches.
type Quota struct {
	Kind     Kind   `json:",omitempty"`
	Selector string // for Producers, the server's name instead
	Room     int    `json:",omitempty"` // for new series
	Why      string `json:",omitempty"` // what a sender is told once there is none
}

// A List is all of one server's quotas, encoded. It is empty if the server has nothing to say, which is not
// the same as a list of none: that lifts its quotas.
type List string

// A Basis dates the teams and drops that a server goes by. Both times are stamps of records in the log that keeps
// those. They are no positions, which a recovery of that log would use again.
type Basis struct {
	Changed int64 `json:",omitempty"` // of the last change
	Known   int64 `json:",omitempty"` // of the last record that the server has applied
}

type contents struct {
	Basis  *Basis // nil in format 6
	Quotas []Quota
	Teams  []string `json:",omitzero"` // the selectors of all, or nil if the list does not say
}

// Encode makes a list.
func Encode(basis Basis, quotas []Quota) List {
	return contents{Basis: &basis, Quotas: quotas}.encode()
}

// EncodeWithTeams makes a list that also has the selectors of all teams. A shard keeps those until another list has them.
func EncodeWithTeams(basis Basis, quotas []Quota, teams []string) List {
	return contents{&basis, quotas, append([]string{}, teams...)}.encode()
}

func (c contents) encode() List {
	text, _ := json.Marshal(c) // Strings and numbers cannot fail.
	return List(text)
}

func (l List) decode() (c contents, err error) {
	if strings.HasPrefix(string(l), "{") {
		err = json.Unmarshal([]byte(l), &c)
	} else {
		err = json.Unmarshal([]byte(l), &c.Quotas)
	}
	return c, err
}
