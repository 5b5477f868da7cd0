package server

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"vouch/internal/log/placement"
	"vouch/internal/sched/pause"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

// longestBackfill keeps a view that can never be filled, as over samples that are lost, from holding a server back for good.
const longestBackfill = 30 * time.Minute

// Backend implements api.Node.
func (s *server) Backend() *dispatch.Backend { return s.backend.Load() }

// Ready implements api.Node.
func (s *server) Ready() bool { return s.state() == apiv1.Ready }

func (s *server) state() apiv1.State {
	switch b := s.Backend(); {
	case b == nil:
		return apiv1.Starting
	case !b.Log.Votes() || !b.Store.Ready() || !b.Control.Ready() || !b.Ruler.HasArchives():
		if state := s.diskState(); state != "" {
			return state
		} else if s.outages() != nil {
			return apiv1.NoMajority
		}
		return apiv1.CatchingUp
	case !s.backfilled.Load() || b.Store.Returning():
		return apiv1.Backfilling
	default:
		return apiv1.Ready
	}
}

// shardsFor also doubts a server that has not read the plan, or a declared query would be turned away as unplanned.
func shardsFor(b *dispatch.Backend) func(context.Context, shard.Need) ([]shard.Reader, string, error) {
	return func(ctx context.Context, need shard.Need) ([]shard.Reader, string, error) {
		shards, doubt, err := b.Store.ShardsFor(ctx, need)
		switch {
		case err != nil || b.Control.Ready() && b.Ruler.Ready():
			return shards, doubt, err
		case need.Unconfirmed:
			return shards, cmp.Or(doubt, "this server has not caught up with the plan and the rules"), nil
		}
		return nil, "", refusal.New(refusal.Unavailable, "this server is still reading the plan and the rules; retry, or ask another")
	}
}

func shardsOf(b *dispatch.Backend) func(context.Context) ([]shard.Reader, error) {
	return func(ctx context.Context) ([]shard.Reader, error) {
		shards, _, err := shardsFor(b)(ctx, shard.Need{All: true})
		return shards, err
	}
}

// relieved reports whether enough peers are ready to do the work of those that are backfilling, this server among them.
// After an outage of all, the first to be ready must not be given everybody's queries and rules.
func (s *server) relieved() bool {
	return len(s.peersIn(apiv1.Ready)) > len(s.peersIn(apiv1.Backfilling))
}

// dispensable reports whether the cluster is working without this server.
func (s *server) dispensable() bool {
	return len(s.peersIn(apiv1.Ready)) >= max(1, len(s.members.others()))
}

// Peers implements api.Node. Those that are backfilling will do if this server cannot answer at all.
func (s *server) Peers() []dispatch.Peer {
	if s.state() == apiv1.Backfilling && !s.relieved() {
		return nil
	}
	peers := s.peersIn(apiv1.Ready)
	if len(peers) == 0 {
		peers = s.peersIn(apiv1.Backfilling)
	}
	var shuffled []dispatch.Peer
	for _, i := range rand.Perm(len(peers)) {
		shuffled = append(shuffled, dispatch.Peer{URL: peers[i].url, Alive: peers[i].answering()})
	}
	return shuffled
}

func (s *server) peersIn(state apiv1.State) (peers []*peer) {
	for _, p := range s.members.others() {
		if p.seen.Load().state == state {
			peers = append(peers, p)
		}
	}
	return peers
}

// isHome reports whether gateways send an expression here while all servers answer.
func (s *server) isHome(expr string) bool {
	var heaviest uint64
	home := ""
	key := apiv1.Hash(expr)
	for _, m := range s.members.all() {
		if w := apiv1.Weight(key, apiv1.Hash(s.members.urlOf(m))); w >= heaviest && !m.Joining && !m.Leaving && m.Slow == "" {
			home = m.Name
			heaviest = w
		}
	}
	return home == s.cfg.Name
}

// Status implements api.Node.
func (s *server) Status() apiv1.Status {
	turnover := int(s.members.turnover.Load())
	members := s.members.all()
	status := apiv1.Status{Turnover: turnover, Settings: s.cfg.Settings, Formats: s.ownFormats(), Replicas: min(placement.Replicas, len(members)), Self: s.cfg.Name}
	status.WaitsFor = s.founding.WaitsFor()
	status.Servers = make([]apiv1.ServerStatus, 0, len(members))
	for _, m := range members {
		state, formats := s.stateOf(m.Name)
		status.Servers = append(status.Servers, apiv1.ServerStatus{
			Name: m.Name, URL: s.members.urlOf(m), State: state, Joining: m.Joining, Leaving: m.Leaving,
			Zone: m.Zone, Slow: m.Slow, Dead: m.Dead, Formats: formats,
		})
	}
	if slices.ContainsFunc(status.Servers, func(s apiv1.ServerStatus) bool { return s.State != apiv1.Ready }) {
		status.Outages = besideDisks(s.outages(), status.Servers) // Every probe comes here, and this goes through every log.
	}
	status.Uses = s.lastLimits().uses
	for _, r := range s.lastLimits().refusals {
		if r.Samples > 0 {
			status.TeamRefusals = append(status.TeamRefusals, r)
		}
	}
	return status
}

func (s *server) stateOf(member string) (apiv1.State, apiv1.Formats) {
	if member == s.cfg.Name {
		return s.state(), s.ownFormats()
	}
	if p := s.members.peer(member); p != nil {
		seen := p.seen.Load()
		return seen.state, seen.formats
	}
	return apiv1.Unreachable, apiv1.Formats{}
}

// warmUp follows a server that has just started until it is ready for the first time.
func (s *server) warmUp(ctx context.Context, b *dispatch.Backend) {
	const poll = 50 * time.Millisecond
	began := time.Now()
	for s.state() != apiv1.Backfilling {
		if !pause.For(ctx, poll) {
			return
		}
	}
	s.served.Store(true)
	s.log.Info("caught up with the log", "took", time.Since(began))

	version, deadline := b.Control.Plan().Version, time.Now().Add(longestBackfill)
	isWarm := func() bool { return s.canAnswer(ctx, b, version) && s.canStandIn(b) }
	for !isWarm() && time.Now().Before(deadline) {
		if !pause.For(ctx, 4*poll) {
			return
		}
	}
	s.backfilled.Store(true)
	s.log.Info("ready", "took", time.Since(began), "plan", version)
}

// canStandIn reports whether another server may stop, since scripts and Kubernetes take readiness for that. This one's replicas
// must be whole, which includes the newest steps of their summaries. If another is not ready either, answering comes first.
func (s *server) canStandIn(b *dispatch.Backend) bool {
	return !s.dispensable() || b.Log.Placement().IsWhole(s.cfg.Name, b.Log.Health(b.Keepers))
}

// canAnswer reports whether a dashboard would be answered from summaries, and not be refused as stale. After an outage of
// all servers, that waits for the producers' backlogs. If a peer is ready, stale producers are no fault of this server's.
func (s *server) canAnswer(ctx context.Context, b *dispatch.Backend, planVersion uint64) bool {
	isCold := func(r shard.Reader) bool {
		status := r.Status()
		return status.Plan < planVersion || status.Warming
	}
	if shards, err := shardsOf(b)(ctx); err != nil || slices.ContainsFunc(shards, isCold) {
		return false
	} else if len(s.peersIn(apiv1.Ready)) > 0 {
		return true
	}
	shards, err := b.Engine.Shards(ctx)
	if err != nil {
		return false
	}
	fleet, err := b.Engine.Watch(shards, "up")
	return err == nil && fleet.Complete(shards, b.Engine.Now()-fleet.MaxStaleness.Milliseconds())
}
