package capacity

import (
	"unique"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/rosterview"
	"vouch/internal/team"
)

// A series is taken to need seriesBytes, and labelCopies times the labels that it does not share with the rest of its producer.
const seriesBytes, labelCopies = 300, 2

// producerBytes is what a producer needs beside its series, from its first sample until it has retired.
// It takes leavingBytes of those only as it goes, for its absences and its last catalogs, and nothing can refuse them then.
const producerBytes, leavingBytes = 10 << 10, 3 << 10

// A counter follows the rosters' catalogs. A pass costs one comparison for each producer, and a look at each new series.
type counter struct {
	bytes    map[owner]int64
	changed  map[owner]int64 // the same of those that the last update has counted again, with 0 for one that has gone
	teams    []*team.Team
	series   map[string]int // active ones, by team
	staying  int            // producers that have an active series
	shards   [][]counted    // by producer
	catalogs []*rosterview.Catalog
}

// counted is one producer, as of a catalog.
type counted struct {
	catalog *rosterview.Catalog
	bytes   []ownerBytes
	teams   []teamPart
}

type ownerBytes struct {
	owner unique.Handle[owner] // Without a job, each producer has one for each metric.
	bytes int64
}

// update keeps the last count of a shard whose roster is nil.
func (c *counter) update(rosters []*rosterview.View) {
	if c.shards == nil {
		c.bytes = map[owner]int64{}
		c.series = map[string]int{}
		c.shards = make([][]counted, len(rosters))
	}
	c.changed = map[owner]int64{}
	for i, r := range rosters {
		if r == nil {
			continue
		}
		c.catalogs = r.AppendCatalogs(c.catalogs[:0])
		for len(c.shards[i]) < len(c.catalogs) {
			c.shards[i] = append(c.shards[i], counted{})
		}
		for len(c.catalogs) < len(c.shards[i]) { // The shard has been reopened at an earlier position.
			c.catalogs = append(c.catalogs, nil)
		}
		for place, catalog := range c.catalogs {
			if producer := &c.shards[i][place]; producer.catalog != catalog {
				c.recount(producer, catalog)
			}
		}
		clear(c.catalogs)
	}
}

func namesOf(catalog *rosterview.Catalog) shape.List {
	if catalog == nil {
		return shape.List{}
	}
	return catalog.Names()
}

// countStaying is 1 for a producer that has yet to go.
func countStaying(catalog *rosterview.Catalog) int {
	for i := range namesOf(catalog).Len() {
		if catalog.IsActive(i) {
			return 1
		}
	}
	return 0
}

func (c *counter) recount(p *counted, catalog *rosterview.Catalog) {
	before := namesOf(p.catalog)
	names := namesOf(catalog)
	c.addTeams(p, -1)
	c.staying += countStaying(catalog) - countStaying(p.catalog)
	known := before.Len()
	if !names.Extends(before) {
		c.addBytes(p, -1)
		*p = counted{}
		known = 0
	}
	p.catalog = catalog
	if known < names.Len() {
		c.addBytes(p, -1)
		p.weigh(names.Slice(known, names.Len()))
		c.addBytes(p, +1)
	}
	p.sort(c.teams, names, known)
	c.addTeams(p, +1)
}

func (c *counter) addTeams(p *counted, sign int) {
	for _, part := range p.teams {
		c.series[part.team] += sign * part.active
	}
}

func (c *counter) addBytes(p *counted, sign int) {
	for _, part := range p.bytes {
		o := part.owner.Value()
		bytes := c.bytes[o] + int64(sign)*part.bytes
		c.bytes[o] = bytes
		c.changed[o] = bytes
		if bytes == 0 {
			delete(c.bytes, o)
		}
	}
}

// weigh adds some series to their owners.
func (p *counted) weigh(added shape.List) {
	bytes := map[owner]int64{}
	for _, part := range p.bytes {
		bytes[part.owner.Value()] = part.bytes
	}
	common := owner{}.with(added.Common())
	last, run := common.with(added.Shapes()[0]), int64(0) // Most series have the owner of the one before.
	if len(p.bytes) == 0 {
		run = producerBytes
	}
	for _, series := range added.Shapes() {
		if next := common.with(series); next != last {
			bytes[last] += run
			last = next
			run = 0
		}
		run += seriesBytes + labelCopies*int64(series.ByteSize())
	}
	bytes[last] += run
	p.bytes = make([]ownerBytes, 0, len(bytes))
	for o, n := range bytes {
		p.bytes = append(p.bytes, ownerBytes{unique.Make(o), n})
	}
}
