package server

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/log/placement"
	"vouch/internal/promql/program"
	"vouch/internal/roster"
	"vouch/internal/roster/quota"
	"vouch/internal/sched/memory"
	"vouch/internal/sched/share"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/server/capacity"
	"vouch/internal/storage/slabs"
	"vouch/internal/team"
)

// pressureOnShards is what this server's ticks tell its shards. While it has a reserve, only its quotas refuse series.
func (s *server) pressureOnShards() roster.Pressure {
	if s.capacity.HasReserve() {
		return min(s.pressure(), roster.PressureHigh)
	}
	return s.pressure()
}

func (s *server) keepCapacity(ctx context.Context, b *dispatch.Backend) {
	const reserveShare = 12 // of the hard limit
	s.capacity.Run(ctx, capacity.Config{
		Name:    s.cfg.Name,
		Rosters: b.Store.Rosters,
		Policy: func() (*team.Policy, quota.Basis) {
			if !b.Control.Ready() {
				return nil, quota.Basis{}
			}
			return b.Control.DatedPolicy()
		},
		Excess:   func() int64 { return s.pressing() - s.cfg.Memory.HardLimit() },
		Pressing: s.memory.Pressing, HasBacklog: b.Store.HasBacklog, Surge: s.cfg.Memory.Surge(),
		Reserve: s.cfg.Memory.HardLimit() / reserveShare,
	})
}

// pressing is what counts against the soft and the hard limit.
func (s *server) pressing() int64 {
	return s.memory.Pressing() + s.capacity.Promised() - s.capacity.Passing()
}

func (s *server) pressure() roster.Pressure {
	switch kept := s.pressing(); {
	case kept > s.cfg.Memory.HardLimit():
		return roster.PressureCritical
	case kept > s.cfg.Memory.SoftLimit():
		return roster.PressureHigh
	}
	return roster.PressureNone
}

// account is the one place that adds up what is kept or built for clients.
func (s *server) account() memory.Account {
	b := s.Backend()
	if b == nil {
		return memory.Account{}
	}
	rules := b.Ruler.Bytes()
	return memory.Account{
		Requests:  b.Engine.RequestBytes() + program.Working.Used() + share.Placed() + call.UnreadBytes(),
		Results:   b.Engine.CacheBytes(),
		Summaries: b.Store.SummaryBytes(),
		Plan:      b.Control.Bytes(),
		Rules:     rules,
		Shared:    memory.Shared(),
		Defined:   b.Control.DefinedBytes() + rules,
	}
}

// shardsHeld is by one of so many servers.
func (t Tuning) shardsHeld(servers int) int {
	return min(t.Shards, (t.Shards*placement.Replicas+servers-1)/servers)
}

// planBudget divides the summaries' share of memory among the shards that one of so many servers holds.
func (t Tuning) planBudget(servers int, teams slabs.Teams) slabs.Budget {
	b := t.PlanBudget
	b.ShardBytes = min(b.ShardBytes, t.Memory.Summaries()/int64(t.shardsHeld(servers)))
	b.ViewBytes = min(b.ViewBytes, b.ShardBytes)
	b.Teams = teams
	b.WorkBytes = t.Memory.Work()
	return b
}

// Confining implements slabs.Teams.
func (s *server) Confining(selector []*labels.Matcher) (name string, known bool) {
	if b := s.Backend(); b != nil && b.Control.Ready() {
		return b.Control.Policy().Confining(selector), true
	}
	return "", false
}
