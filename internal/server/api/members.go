package api

import (
	"context"
	"errors"
	"slices"

	"vouch/internal/certificate"
	"vouch/internal/log/shardlog/layout"
)

// JoinPath is where a new server posts a Joiner, and gets a Ticket.
const JoinPath = "/internal/v1/join"

// A Joiner is a server that asks to become a member.
type Joiner struct {
	Format  int    `json:"format"`
	Name    string `json:"name"`
	LogAddr string `json:"log_addr"`
}

// A JoinReply is all that a new server needs to know of its cluster.
type JoinReply struct {
	Layout layout.Layout `json:"layout"`
	Flags  []string      `json:"flags"` // the tuning that the admitting server was given, as name=value
}

// Placement is where the replicas are, as one server sees it.
type Placement struct {
	Version uint64 `json:"version"`
	// Settled says that every server is ready, every replica is whole and nothing is to move.
	Settled   bool              `json:"settled"`
	Unsettled string            `json:"unsettled,omitempty"` // why not
	Servers   []ServerPlacement `json:"servers"`
	Moves     []Move            `json:"moves"`     // under way
	MovesDue  int               `json:"moves_due"` // those included
}

// ServerPlacement is one server's part of a Placement.
type ServerPlacement struct {
	Name       string   `json:"name"`
	Streams    []string `json:"streams"` // that it should hold
	SafeToStop bool     `json:"safe_to_stop"`
	Risk       string   `json:"risk,omitempty"` // why not
}

// A Move is a replica on its way. The log's part of it goes first, and the store's finishes it.
type Move struct {
	Stream     string  `json:"stream"`
	From       string  `json:"from"`
	To         string  `json:"to"`
	Log        float64 `json:"log"` // the share of the stream's entries that has arrived
	StoreReady bool    `json:"store_ready"`
}

func placementOf(b *Backend, servers []ServerStatus) *Placement {
	in, health := b.Log.Layout(), lessUnreachable(b.Log.Health(b.Keepers), servers)
	p := &Placement{Version: in.Version, Unsettled: in.Unsettled(health), Moves: []Move{}, MovesDue: in.Due()}
	if i := slices.IndexFunc(servers, func(s ServerStatus) bool { return s.State != Ready }); i >= 0 {
		p.Unsettled = servers[i].Name + " is " + string(servers[i].State)
	}
	p.Settled = p.Unsettled == ""
	for _, name := range in.Names() {
		server := ServerPlacement{Name: name, Streams: []string{}, Risk: in.Risk(name, health)}
		server.SafeToStop = server.Risk == ""
		for _, s := range in.Streams {
			if slices.Contains(s.Holders, name) {
				server.Streams = append(server.Streams, s.Name)
			}
		}
		p.Servers = append(p.Servers, server)
	}
	for _, s := range in.Streams {
		if s.Moving() {
			p.Moves = append(p.Moves, Move{s.Name, s.From, s.To, b.Log.Progress(s.Name, s.To), b.Keepers.Ready(s.Name, s.To)})
		}
	}
	return p
}

// lessUnreachable leaves out the servers that have just stopped. The log takes seconds to miss one, in
// which it would seem safe to stop another.
func lessUnreachable(h layout.Health, servers []ServerStatus) layout.Health {
	gone := func(name string) bool {
		return slices.ContainsFunc(servers, func(s ServerStatus) bool { return s.Name == name && s.State == Unreachable })
	}
	h.Up = slices.DeleteFunc(h.Up, gone)
	for stream, holders := range h.Whole {
		h.Whole[stream] = slices.DeleteFunc(holders, gone)
	}
	return h
}

func (a *API) join(ctx context.Context, c *call, b *Backend) error {
	var j Joiner
	if err := c.decode(&j); err != nil {
		return err
	}
	if j.Format != Format {
		return badRequest("the cluster has format %d, and %s has %d; run the cluster's version of Vouch there", Format, j.Name, j.Format)
	}
	joined, err := b.Log.Join(ctx, layout.Member{Name: j.Name, Addr: j.LogAddr})
	if err != nil {
		return membersFailure(err)
	}
	return c.sendJSON(JoinReply{joined, a.Flags})
}

// drain starts to move a server's replicas off. The cluster removes it once it has none.
func (a *API) drain(ctx context.Context, c *call, b *Backend) error {
	if err := b.Log.Leave(ctx, c.r.PathValue("name")); err != nil {
		return membersFailure(err)
	}
	return a.status(c)
}

// remove drains a server that is gone. It refuses one that answers, as the name is then likely a mistake.
func (a *API) remove(ctx context.Context, c *call, b *Backend) error {
	for _, s := range a.Node.Status().Servers {
		if s.Name == c.r.PathValue("name") && s.State != Unreachable {
			return badRequest("%s is running; check the name, or take it out with `vouch drain %[1]s`", s.Name)
		}
	}
	return a.drain(ctx, c, b)
}

func membersFailure(err error) error {
	if errors.Is(err, layout.ErrRefused) {
		return badRequest("%v", err)
	}
	return certificate.Refuse(certificate.Unavailable, "%v; send it again", err)
}
