package clusterapi

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"vouch/internal/log/placement"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

// JoinPath is where a new server posts a Joiner, and gets a JoinReply. A GET gives that reply as things stand, and admits nobody.
const JoinPath = "/internal/v1/join"

// A Joiner is a server that asks to become a member.
type Joiner struct {
	Format     int    `json:"format"`                // the newest that it knows
	OldestLive int    `json:"oldest_live,omitempty"` // the first that it can serve in; missing before format 8
	Name       string `json:"name"`
	LogAddr    string `json:"log_addr"`
	Zone       string `json:"zone,omitempty"`
}

// A JoinReply is all that a new server needs to know of its cluster.
type JoinReply struct {
	Placement placement.Map `json:"placement"`
	Flags     []string      `json:"flags"` // the tuning that the admitting server was given, as name=value

	Settings apiv1.Settings `json:"settings,omitzero"`
	Founder  bool           `json:"founder,omitempty"` // the server that replies is one, so its flags are the operator's own
}

func placementOf(b *dispatch.Backend, status apiv1.Status) *apiv1.Placement {
	servers := status.Servers
	in := b.Log.Placement()
	health := b.Log.Health(b.Keepers)
	p := &apiv1.Placement{Version: in.Version, Unsettled: in.Unsettled(health), Moves: []apiv1.Move{}, MovesDue: in.Due(), Cramped: in.Cramped(health)}
	if i := slices.IndexFunc(servers, func(s apiv1.ServerStatus) bool { return s.State != apiv1.Ready }); i >= 0 {
		p.Unsettled = servers[i].Name + " is " + string(servers[i].State)
	}
	if status.Outages != nil { // Those who are left lack nothing of their own.
		p.Unsettled = "a majority is lost"
	}
	p.Settled = p.Unsettled == ""
	for _, name := range in.Names() {
		server := apiv1.ServerPlacement{Name: name, Streams: []string{}, Risk: in.Risk(name, health)}
		if status.Outages != nil {
			server.Risk = p.Unsettled
		}
		server.SafeToStop = server.Risk == ""
		for _, s := range in.Streams {
			if slices.Contains(s.Owners, name) {
				server.Streams = append(server.Streams, s.Name)
			}
		}
		p.Servers = append(p.Servers, server)
	}
	for _, zone := range in.Zones() {
		risk := in.ZoneRisk(zone, health)
		p.Zones = append(p.Zones, apiv1.Zone{Name: zone, SafeToLose: risk == "", Risk: risk})
	}
	for _, s := range in.Streams {
		if s.Moving() {
			p.Moves = append(p.Moves, apiv1.Move{Stream: s.Name, From: s.From, To: s.To, Log: b.Log.Progress(s.Name, s.To), StoreReady: b.Keepers.Ready(s.Name, s.To)})
		}
	}
	return p
}

func (a *handler) join(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	var j Joiner
	if err := c.Decode(&j); err != nil {
		return err
	}
	// Once this server has consented to a format, it admits nobody who could not.
	if own := a.Node.Status().Formats; j.Format < own.Consented || cmp.Or(j.OldestLive, j.Format) > own.Format {
		return call.BadRequest("the cluster has format %d, and the new server %d; run the same version of Vouch on all servers", own.Consented, j.Format)
	}
	joined, err := b.Log.Join(ctx, placement.Member{Name: j.Name, Addr: j.LogAddr, Zone: j.Zone})
	if err != nil {
		return membersFailure(err)
	}
	return c.SendJSON(a.joinReply(joined))
}

func (a *handler) joinTerms(c *call.Call) error {
	if b := a.Node.Backend(); b != nil {
		return c.SendJSON(a.joinReply(b.Log.Placement()))
	}
	return a.Explain(call.ErrStarting)
}

func (a *handler) joinReply(in placement.Map) JoinReply {
	return JoinReply{in, a.Flags, a.Node.Status().Settings, a.Founder}
}

// drain starts to move a server's replicas off. The cluster removes it once it has none.
func (a *handler) drain(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	if err := b.Log.Leave(ctx, c.R.PathValue("name")); err != nil {
		return membersFailure(err)
	}
	return a.status(c)
}

// remove drains a server that is gone. It refuses one that answers, as the name is then likely a mistake.
func (a *handler) remove(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	for _, s := range a.Node.Status().Servers {
		if s.Name == c.R.PathValue("name") && s.State != apiv1.Unreachable {
			return call.BadRequest("%s is running; check the name, or take it out with `vouch drain %[1]s`", s.Name)
		}
	}
	return a.drain(ctx, c, b)
}

func membersFailure(err error) error {
	if errors.Is(err, placement.ErrRefused) {
		return call.BadRequest("%v", err)
	}
	return refusal.New(refusal.Unavailable, "%v; send it again", err)
}

// recover is answered by this server and by no other, as none is ready when it is needed.
func (a *handler) recover(c *call.Call) error {
	var r apiv1.Recovery
	if err := c.Decode(&r); err != nil {
		return err
	}
	b := a.Node.Backend()
	if b == nil {
		return call.ErrStarting
	}
	act := b.Log.PlanRecovery
	if r.Confirm {
		if _, err := c.BeginChange(); err != nil {
			return err
		}
		act = b.Log.Recover
	}
	losses, err := act(r.Without)
	if err != nil {
		return call.BadRequest("%v", err)
	}
	var reply []apiv1.Loss
	for _, l := range losses {
		reply = append(reply, apiv1.Loss{Stream: l.Stream, Lost: l.Lost, Survivor: l.Survivor, Kept: l.Kept, Unsure: l.Unsure, Blanked: l.Blanked, Through: float64(l.Through) / 1000})
	}
	return c.SendJSON(reply)
}
