package control

import (
	"math"
	"slices"
	"strings"

	"vouch/internal/promql/plan"
	"vouch/internal/team"
)

// The plan's content is in the log, and is the same on every server. So its memory is weighed before a record is written, by the
// server that writes it. What has got in nevertheless, as under a larger --memory, is left out of a server's own plan.

const (
	// The limits on all sets together. Edits that race may pass them a little.
	maxSets          = 10_000
	MaxDeclared      = 500_000   // queries
	maxDeclaredBytes = 256 << 20 // of expressions

	// No learned query may take more than this part of their share, or it would push out most of the others.
	largestLearnedPart = 8
)

// A usage is what the last plan takes.
type usage struct {
	footprints [plan.Origins]plan.Footprint
	leftOut    int
}

// room is what edits may fill.
func (c *Control) room() plan.Room {
	const unbounded = math.MaxInt64 / 2
	size := c.cfg.Memory
	if size == 0 {
		return plan.Room{Bytes: [...]int64{unbounded, unbounded, unbounded}, Shards: 1}
	}
	return plan.Room{Bytes: [...]int64{plan.OfRules: size.Rules(), plan.OfSets: size.Declared(), plan.OfReaders: size.Learned()}, Shards: c.cfg.ShardsHeld()}
}

// fit makes the next plan. The caller holds publishing.
func (c *Control) fit(previous *plan.Plan, version uint64, next change) *plan.Plan {
	if next.whole {
		next.lacks = previous.QueriesBeyond(next.has)
		c.fitter.Forget()
	}
	room := c.room()
	room.Bytes[plan.OfSets] += room.Bytes[plan.OfSets] / 4 // for edits that have raced
	room.SetsAndRules = max(0, c.cfg.Memory.SavedPlan())
	p := c.fitter.Change(previous, version, next.has, next.lacks, room, c.cfg.Turns)
	now := &usage{leftOut: c.fitter.LeftOut()}
	for o := range plan.Origins {
		now.footprints[o] = c.fitter.Footprint(o)
	}
	if before := c.usage.Swap(now); now.leftOut > 0 && before.leftOut == 0 {
		c.cfg.Logger.Warn("the plan does not fit this server's memory, so some of its queries are answered from raw samples; delete sets or rules, or raise --memory",
			"queries", now.leftOut)
	}
	return p
}

// Bytes is the memory of the plan, but for its patterns and summaries.
func (c *Control) Bytes() (bytes int64) {
	shards := c.room().Shards
	for _, f := range c.usage.Load().footprints {
		bytes += f.Own(shards)
	}
	return bytes
}

// DefinedBytes is the memory of the queries of sets and rules, with their patterns.
func (c *Control) DefinedBytes() int64 {
	shards, footprints := c.room().Shards, &c.usage.Load().footprints
	return footprints[plan.OfRules].On(shards) + footprints[plan.OfSets].On(shards)
}

// LeftOut counts the queries that this server's plan lacks for want of memory.
func (c *Control) LeftOut() int { return c.usage.Load().leftOut }

// learnedWeight is what a query counts for against maxLearnedBytes, which thus stands for the share of whichever server proposes it.
func (c *Control) learnedWeight(p *plan.Plan, q plan.Query) int {
	var t plan.Counter
	p.Weigh(&t, q)
	room := c.room()
	return max(len(q.Expr), int(t.On(room.Shards)*maxLearnedBytes/room.Bytes[plan.OfReaders]))
}

// checkLimits refuses a set that would pass those which every cluster has.
func (c *Control) checkLimits(name string, queries []plan.Query) error {
	sets := c.Sets()
	sets[name] = queries
	var count, size int
	for _, queries := range sets {
		count += len(queries)
		for _, q := range queries {
			size += len(q.Expr)
		}
	}
	if len(sets) > maxSets || count > MaxDeclared || size > maxDeclaredBytes {
		return invalid("that would make %d sets with %d queries of %d MiB, and the limits are %d, %d and %d MiB; delete sets that are no longer used",
			len(sets), count, size>>20, maxSets, MaxDeclared, maxDeclaredBytes>>20)
	}
	return nil
}

// checkRoom refuses a set that does not fit this server, unless it takes no more than the one that it replaces.
// A team, which may be nil, may take half of what the others have left, so that it cannot keep them from declaring theirs.
func (c *Control) checkRoom(t *team.Team, name string, queries []plan.Query) error {
	if c.cfg.Memory == 0 {
		return nil
	}
	p, room, sets := c.Plan(), c.room(), c.Sets()
	var others []plan.Query
	for other, set := range sets {
		if t != nil && other != name && strings.HasPrefix(other, t.Prefix()) {
			others = append(others, set...)
		}
	}
	weigh := func(set []plan.Query) int64 {
		var counter plan.Counter
		p.Weigh(&counter, slices.Concat(others, set)...)
		return counter.On(room.Shards)
	}
	before, after := weigh(sets[name]), weigh(queries)
	rest := max(0, c.usage.Load().footprints[plan.OfSets].On(room.Shards)-before)
	own, left, whose := rest+after, room.Bytes[plan.OfSets], "the declared queries"
	if t != nil {
		own, left, whose = after, max(0, left-rest)/2, "team "+t.Name+"'s declared queries"
	}
	if own <= left || after <= before {
		return nil
	}
	return invalid("%s would take about %d MiB of each server's memory, and --memory %s leaves them %d MiB; delete sets that are no longer used, or raise --memory",
		whose, own>>20, c.cfg.Memory>>20<<20, left>>20)
}
