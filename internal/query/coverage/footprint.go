package coverage

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A footprint says which groups each of a producer's series feeds. It takes one pass over the catalog. A host behind a
// Prometheus has an absence for each of that sender's queues, and the groups of those then follow from their bitmaps.
type footprint struct {
	cells []cell
	own   *class   // of its active series
	life  lifetime // but for when it was born, so that hosts of one kind can share a footprint
	// crowded says that what a series feeds may depend on which others are followed with it, so the cells are of no use.
	crowded bool
	shared  bool // it is among the count's alike
}

// A cell is one series in one group.
type cell struct {
	place  int32
	source int32
	group  *group      // nil for a series that has ended, which few absences are about
	during *batch.Span // the steps at which it has partners for that; nil for all
}

func (c *cell) meets(p part, s *source) bool { return c.during == nil || p.meets(s, *c.during) }

// footprintOf takes a base catalog. The cells last until it is called with another.
func (t *producerCount) footprintOf(c *rosterview.Catalog) *footprint {
	if f := t.followed[c]; f != nil {
		return f
	}
	f := &t.desk.footprint
	if t.desk.catalog == c {
		return f
	}
	*f, t.desk.catalog = footprint{cells: f.cells[:0]}, c
	var follower *follower
	if !t.picks {
		follower = t.fleet.of(c)
	}
	lasting := true
	for i := range t.sources {
		places := t.sources[i].selector.AppendPlaces(t.desk.places[:0], c)
		t.desk.places = places[:0]
		active := places[:0]
		for _, place := range places {
			lasting = lasting && c.IsLasting(int(place))
			if c.IsActive(int(place)) {
				active = append(active, place)
			} else {
				f.cells = append(f.cells, cell{place: place, source: int32(i)})
			}
		}
		f.cells = t.appendCells(f.cells, c, i, active, follower)
	}
	if f.crowded = follower != nil && follower.crowded; f.crowded {
		f.own = t.classify(part{catalog: c})
	} else {
		groups := t.desk.groups[:0]
		for _, cell := range f.cells {
			lasting = lasting && cell.during == nil
			if cell.group != nil && (cell.during == nil || cell.during.To == batch.Forever) {
				groups = append(groups, cell.group)
			}
		}
		f.own, t.desk.groups = t.classWith(groups...), groups
	}
	if lasting = lasting && !f.crowded; !lasting || t.besides {
		f.life = t.findLifetime(c, f.own, lasting)
	}
	return f
}

// lifetimeOf takes the catalog's footprint.
func (t *producerCount) lifetimeOf(c *rosterview.Catalog, f *footprint) lifetime {
	l := f.life
	l.born = t.lastStep(c.Born - 1)
	return l
}

// keepFootprint is footprintOf for an absentee, which under a backlog is entered anew at every refresh.
func (t *producerCount) keepFootprint(c *rosterview.Catalog) *footprint {
	made := t.footprintOf(c)
	if made != &t.desk.footprint {
		return made
	}
	hash, isShared := uint64(len(made.cells)), !made.crowded && made.life.isUneventful()
	for _, cell := range made.cells {
		hash, isShared = 31*hash+uint64(cell.place), isShared && cell.during == nil
		if cell.group != nil {
			hash ^= cell.group.hash
		}
	}
	f := t.alike[hash]
	if !isShared || f == nil || !slices.Equal(f.cells, made.cells) {
		f = new(*made)
		f.cells, f.shared = slices.Clone(f.cells), isShared
		t.followedBytes += f.bytes()
		if isShared {
			t.alike[hash] = f
		}
	}
	t.followed[c] = f
	return f
}

// appendCells appends those of some of a source's series.
func (t *producerCount) appendCells(cells []cell, c *rosterview.Catalog, source int, places []int32, f *follower) []cell {
	s := &t.sources[source]
	if s.by == nil {
		for _, place := range places {
			t.groupsEver(s, c.Names().At(int(place)), f, nil, func(p Pattern, during batch.Span) {
				cells = append(cells, cell{place, int32(source), t.group(p), nil})
				if during != always {
					cells[len(cells)-1].during = new(during)
				}
			})
		}
		return cells
	} else if len(places) == 0 {
		return cells
	}
	pattern, own := make(Pattern, 0, 8), make([]int, 0, 8) // the labels whose values are not common
	for i, by := range s.by {
		if by.Value != "" {
			if by.Value = c.Common.Get(by.Name); by.Value == "" {
				own = append(own, i)
			}
		}
		pattern = append(pattern, by)
	}
	if s.side != "" {
		pattern = append(pattern, labels.Label{Name: sideLabel, Value: s.side}) // It sorts after any name.
	}
	var g *group
	shapes := c.Names().Shapes()
	for _, place := range places {
		for _, i := range own {
			if value := shapes[place].Get(pattern[i].Name); value != pattern[i].Value {
				pattern[i].Value, g = value, nil
			}
		}
		if g == nil {
			g = t.group(pattern)
		}
		cells = append(cells, cell{place, int32(source), g, nil})
	}
	return cells
}

// appendGroups appends those that a part feeds. Some may come twice.
func (t *producerCount) appendGroups(groups []*group, p part) []*group {
	if p.ended || p.absence.HasUnlisted() {
		return append(groups, t.remember(p).groups...)
	}
	f := t.keepFootprint(p.catalog)
	if f.crowded {
		return append(groups, t.remember(p).groups...)
	}
	for i := range f.cells {
		switch c := &f.cells[i]; {
		case p.absence != nil && !p.absence.Series.Has(c.place):
		case c.group != nil:
			if c.meets(p, &t.sources[c.source]) {
				groups = append(groups, c.group)
			}
		case p.absence != nil:
			for _, ended := range t.appendCells(make([]cell, 0, 4), p.catalog, int(c.source), []int32{c.place}, t.fleet.of(p.catalog)) {
				if ended.meets(p, &t.sources[c.source]) {
					groups = append(groups, ended.group)
				}
			}
		}
	}
	return groups
}
