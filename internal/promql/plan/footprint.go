package plan

import (
	"encoding/binary"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// These are bytes that a server keeps; see journal/decisions/storage/one-account.md.
const (
	// A query has its place in its set and in the plan, and a view in the plan and its index.
	queryBytes, viewBytes = 512, 1024
	// A definition is kept parsed, and compiled.
	definitionBytes, nodeBytes = 512, 256
	// Each shard keeps a view's state, its input and its list of extents, and files each selector in a sieve under some values.
	shardViewBytes, filedSelectorBytes, filedValueBytes = 1000, 500, 100
)

// A Footprint is the memory that some queries keep on a server, beside their summaries.
type Footprint struct {
	Bytes    int64
	Patterns int64 // the bytes of those, which the account has as shared
	InShard  int64 // the bytes in each that the server holds
}

// Own is all but the patterns, on a server that holds so many shards.
func (f Footprint) Own(shards int) int64 { return f.Bytes + f.InShard*int64(shards) }

// On is all of it, likewise.
func (f Footprint) On(shards int) int64 { return f.Own(shards) + f.Patterns }

// A Counter keeps the footprint of some views, and counts once what several of them share. It keeps none of them alive.
// The zero value is empty.
type Counter struct {
	Footprint
	users map[uint64]int32 // of each view, definition and pattern
}

// Count takes a view once more, or once less if more is -1.
func (c *Counter) Count(v *View, more int) {
	if !c.turns(binary.LittleEndian.Uint64(v.ID[:]), more) {
		return
	}
	c.InShard += int64(more) * v.BytesInShard()
	c.Bytes += int64(more) * v.Bytes()
	if !c.turns(binary.LittleEndian.Uint64(v.Def.ID[:]), more) {
		return
	}
	c.Bytes += int64(more) * v.Def.Bytes()
	for _, p := range engine.Patterns(v.Def.Selectors) {
		if c.turns(p.Key, more) {
			c.Patterns += int64(more) * p.Bytes
		}
	}
}

// turns counts a user, and reports whether that was the first to come or the last to go.
func (c *Counter) turns(key uint64, more int) bool {
	if c.users == nil {
		c.users = map[uint64]int32{}
	}
	before := c.users[key]
	if c.users[key] += int32(more); c.users[key] == 0 {
		delete(c.users, key)
		return true
	}
	return before == 0
}

func (c *Counter) countQuery(q Query, needs []need, more int) {
	c.Bytes += int64(more * (queryBytes + len(q.Expr)))
	for _, n := range needs {
		c.Count(n.View, more)
	}
}

// Bytes is what a view takes without its definition.
func (s *View) Bytes() int64 { return int64(viewBytes + len(s.Text)) }

// BytesInShard is what a view takes in each shard, before any producer feeds it.
func (s *View) BytesInShard() int64 {
	bytes := shardViewBytes
	for _, selector := range s.Def.Selectors {
		var lengths []int
		for name, values := range Demands(selector) {
			if name != model.MetricNameLabel {
				lengths = append(lengths, len(values))
			}
		}
		if len(lengths) == 0 || len(s.Values) > 0 {
			lengths = append(lengths, 1)
		}
		bytes += filedSelectorBytes + filedValueBytes*slices.Min(lengths)
	}
	return int64(bytes)
}

// Bytes is what a definition takes without its patterns.
func (d *Definition) Bytes() int64 {
	bytes := int64(definitionBytes)
	parser.Inspect(d.Expr, func(parser.Node, []parser.Node) error {
		bytes += nodeBytes
		return nil
	})
	for _, matchers := range d.Selectors {
		for _, m := range matchers {
			bytes += nodeBytes/2 + int64(len(m.Value))
		}
	}
	return bytes
}

// Weigh adds some queries to a counter, whether or not the plan has them.
func (p *Plan) Weigh(c *Counter, queries ...Query) {
	for _, q := range queries {
		known, has := p.queries.find(q.unranked())
		if !has {
			known.needs = needsOf(q, p.producerLabel, map[ID]*Definition{})
		}
		c.countQuery(q, known.needs, 1)
	}
}
