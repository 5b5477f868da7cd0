package main

import (
	"encoding/json"

	"vouch/tools/faults/rig"
)

// A status is what a server says of the cluster. Scripts use it to aim their faults, and checks never do.
type status struct {
	Format    int
	Servers   []struct{ Name, Slow string }
	Placement placement
	Log       struct{ Streams []stream }
}

type stream struct {
	Name   string
	First  uint64
	Leader string
}

type placement struct {
	Servers []struct {
		Name    string
		Streams []string
	}
	Moves []json.RawMessage
}

func (p placement) streamsOf(server string) []string {
	for _, placed := range p.Servers {
		if placed.Name == server {
			return placed.Streams
		}
	}
	return nil
}

// status is empty if the server gives none.
func (s *stage) status(asked *rig.Process) status {
	var reply struct{ Data status }
	_ = json.Unmarshal([]byte(s.load.Get(s.ctx, asked.URL+"/api/v1/status/cluster").Body), &reply)
	return reply.Data
}
