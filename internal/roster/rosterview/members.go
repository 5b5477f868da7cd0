package rosterview

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/member"
	"vouch/internal/wire/batch"
)

// A producer whose series come from several clusters or hosts has a member for each. Readers count and name members, so each
// gets a catalog of its own. Those follow from the producer's, and are worked out when a reader first needs them, on mirrors too.

// A division is a catalog's members. It never changes.
type division struct {
	members []*Catalog // by key; nil if there is only one
	// places has each series' member, and its place there.
	places []memberPlace
	// absences has each absence's parts, by member.
	absences map[*Absence]map[*Catalog]*Absence
}

type memberPlace struct{ member, series int32 }

var (
	undivided = new(division)
	upMetric  = absence.MetricHash("up")
)

// Key tells a producer or a member from all others. A producer's is its ID.
func (c *Catalog) Key() string {
	if c.key == "" {
		return c.ID
	}
	return c.key
}

// IsMember reports whether the catalog has only one of its producer's members.
func (c *Catalog) IsMember() bool { return c.key != "" }

// isDivided reports whether the producer has several members. The catalog may be nil.
func (c *Catalog) isDivided() bool { return c != nil && c.Base().divide() != undivided }

func (c *Catalog) divide() *division {
	if known := c.division.Load(); known != nil {
		return known
	}
	var d *division
	if c.base == nil {
		d = c.divideSeries()
	} else {
		d = c.base.divide().withoutAbsences()
	}
	if d != undivided {
		d.addAbsences(c)
	}
	c.division.CompareAndSwap(nil, d)
	return c.division.Load()
}

func (c *Catalog) isUp(i int) bool {
	return c.entries[i].metric == upMetric && c.names.At(i).Get(model.MetricNameLabel) == "up"
}

// founders returns, for each series, the first of its member's whose labels say which member that is. It is nil if they are all alike.
func (c *Catalog) founders() []int {
	shapes := c.names.Shapes()
	by := c.times.Members
	if len(shapes) == 0 || c.IsMember() {
		return nil
	}
	first := by.Key(shapes[0])
	if !slices.ContainsFunc(shapes[c.alike.Load():], func(l labels.Labels) bool { return by.Key(l) != first }) {
		c.alike.Store(int32(len(shapes)))
		return nil
	}
	type target struct {
		job string
		key uint64
	}
	targets := map[target]bool{}
	ofJob := map[string]uint64{}
	ofKey := map[uint64]int{}
	found := func(key uint64, i int) int {
		if _, known := ofKey[key]; !known {
			ofKey[key] = i
		}
		return ofKey[key]
	}
	for i, l := range shapes {
		t := target{l.Get(model.JobLabel), by.Key(l)}
		if c.isUp(i) {
			targets[t] = true
			found(t.key, i)
			if _, known := ofJob[t.job]; !known || t.key == 0 {
				ofJob[t.job] = t.key
			}
		}
	}
	founders := make([]int, len(shapes))
	for i, l := range shapes {
		t := target{l.Get(model.JobLabel), by.Key(l)}
		if key, scraped := ofJob[t.job]; scraped && !targets[t] { // Its target has a label of that name, as Envoy's upstream clusters are.
			t.key = key
		}
		founders[i] = found(t.key, i)
	}
	if len(ofKey) == 1 {
		return nil
	}
	return founders
}

func (c *Catalog) divideSeries() *division {
	founders := c.founders()
	if founders == nil {
		return undivided
	}
	series := map[int][]int32{}
	for i, founder := range founders {
		series[founder] = append(series[founder], int32(i))
	}
	d := &division{places: make([]memberPlace, len(founders))}
	own := map[*Catalog][]int32{}
	for founder, some := range series {
		m := c.newMember(c.times.Members.Of(c.names.At(founder)), some)
		d.members = append(d.members, m)
		own[m] = some
	}
	slices.SortFunc(d.members, func(a, b *Catalog) int { return strings.Compare(a.key, b.key) })
	for n, m := range d.members {
		for place, i := range own[m] {
			d.places[i] = memberPlace{int32(n), int32(place)}
		}
	}
	d.findFollowers(c.times.Members.WithoutTeams())
	for _, pause := range c.pauses {
		for m, some := range d.split(pause.series) {
			m.pauses = append(m.pauses, &earlierPause{pause.Interlude, some})
		}
	}
	return d
}

// findFollowers finds the members that have no up, and that only teams' labels set apart from one that has. Such series, as
// recorded ones, are no source of their own. Among a team's they would take away the labels that make that member the team's.
func (d *division) findFollowers(by member.Labels) {
	scraped := map[uint64]bool{}
	var rest []*Catalog
	for _, m := range d.members {
		if !slices.ContainsFunc(m.entries, func(e CatalogEntry) bool { return e.metric == upMetric }) {
			rest = append(rest, m)
		} else if m.hasActive() {
			scraped[by.Key(m.Member)] = true
		}
	}
	for _, m := range rest {
		m.follows = scraped[by.Key(m.Member)]
	}
}

// newMember returns the catalog of some series, without absences and earlier pauses.
func (c *Catalog) newMember(name labels.Labels, series []int32) *Catalog {
	m := &Catalog{ID: c.ID, Member: name, key: c.ID + "\x00" + name.String(), Born: batch.Forever, times: c.times, forgotten: c.forgotten, whole: c}
	shapes := make([]labels.Labels, len(series))
	common := c.names.Shapes()[series[0]]
	for place, i := range series {
		shapes[place] = c.names.Shapes()[i]
		common = absence.Intersect(common, shapes[place])
		m.entries = append(m.entries, c.entries[i])
		m.Born = min(m.Born, max(c.Born, int64(c.entries[i].began)*1000))
	}
	if m.Born <= c.forgotten+StartingTogether { // Its first series may be forgotten.
		m.Born = c.Born
	}
	for i := range m.entries {
		if e := &m.entries[i]; int64(e.began)*1000 <= m.Born+StartingTogether {
			e.began = 0
		}
	}
	m.names = shape.NewList(c.names.Common(), shapes)
	m.Common = shape.NewList(c.names.Common(), []labels.Labels{common}).At(0)
	return m
}

// split returns some of the producer's series by member.
func (d *division) split(series absence.Set) map[*Catalog]absence.Set {
	parts := map[*Catalog]absence.Set{}
	for i := range series.All {
		m := d.members[d.places[i].member]
		part := parts[m]
		part.Add(d.places[i].series)
		parts[m] = part
	}
	return parts
}

// withoutAbsences returns the division of a later catalog with the same series.
func (d *division) withoutAbsences() *division {
	if d == undivided {
		return d
	}
	later := &division{places: d.places}
	for _, m := range d.members {
		if len(m.entries) > 0 {
			later.members = append(later.members, &Catalog{ID: m.ID, Member: m.Member, key: m.key, Common: m.Common, Born: m.Born,
				names: m.names, entries: m.entries, pauses: m.pauses, forgotten: m.forgotten, follows: m.follows, base: m})
		}
	}
	return later
}

func (d *division) addAbsences(c *Catalog) {
	d.absences = map[*Absence]map[*Catalog]*Absence{}
	for _, a := range c.absences {
		parts := map[*Catalog]*Absence{}
		for m, series := range d.split(a.Series) {
			parts[m] = &Absence{Extent: a.Extent, Series: series}
		}
		if a.Unlisted != nil {
			switch m := d.memberOfUnlisted(c, a); {
			case len(parts) == 0:
				parts[m] = a
			case parts[m] == nil:
				parts[m] = &Absence{Extent: a.Extent, Unlisted: a.Unlisted}
			default:
				parts[m].Unlisted = a.Unlisted
			}
		}
		for m, part := range parts {
			m.absences = append(m.absences, part)
		}
		d.absences[a] = parts
	}
	for _, m := range d.members {
		m.times = c.times
	}
}

// memberOfUnlisted returns the member of an absence's unlisted series. If that is not known, it is one without series, which comes last.
func (d *division) memberOfUnlisted(c *Catalog, a *Absence) *Catalog {
	name := c.times.Members.Of(a.Unlisted.Common())
	i := slices.IndexFunc(d.members, func(m *Catalog) bool { return len(m.entries) == 0 || !name.IsEmpty() && labels.Equal(m.Member, name) })
	if i < 0 {
		i = len(d.members)
		d.members = append(d.members, &Catalog{ID: c.ID, key: c.ID + "\x01", Common: c.Common, Born: c.Born, forgotten: c.forgotten})
	}
	return d.members[i]
}

func (c *Catalog) hasActive() bool { return slices.ContainsFunc(c.entries, CatalogEntry.active) }

// stopsWith reports whether a member is absent while some series are: all of its active ones are among them, and it follows nobody.
func (c *Catalog) stopsWith(series absence.Set) bool {
	for i, e := range c.entries {
		if e.active() && !series.Has(int32(i)) {
			return false
		}
	}
	return !c.follows
}

// silentSince returns the time of a member's last sample, if all of its active series are overdue.
func (c *Catalog) silentSince() (last int64, silent bool) {
	var overdue absence.Set
	last = batch.Never
	for _, a := range c.absences {
		if a.Open() && a.Cause == Overdue {
			overdue = overdue.Union(a.Series)
			last = max(last, a.From-absence.ShortOf(0, a.Interval))
		}
	}
	return max(last, c.lastEnded()), overdue != nil && c.stopsWith(overdue)
}

// lastEnded is no earlier than any sample of the series that have ended.
func (c *Catalog) lastEnded() (last int64) {
	for _, e := range c.entries {
		last = max(last, int64(e.ended)*1000)
	}
	return last
}

// retiredAt is for a member whose series have all ended. It is when the last was no longer missed.
func (c *Catalog) retiredAt() int64 {
	at := c.lastEnded()
	for _, a := range c.absences {
		if !a.Open() {
			at = max(at, a.To)
		}
	}
	return at
}

// Sources returns a row for each of a producer's members, or none unless it has several.
func (r *View) Sources(m Member) (all []Member) {
	if !m.Catalog.isDivided() {
		return nil
	}
	live := r.IsLive(m.ID)
	for _, c := range m.Catalog.divide().members {
		own := m
		own.Labels, own.Series, own.Catalog, own.lacks = c.Common, c.names.Len(), c, nil
		last, silent := c.silentSince()
		if !c.hasActive() {
			own.State, own.Through = Retired, min(m.Through, c.lastEnded())
		} else if silent && live {
			own.State, own.Through = Absent, min(m.Through, last)
			if m.Through > last+c.times.Down.Milliseconds() {
				own.State = Down
			}
		} else if live {
			own.State = Live
		}
		if own.State != m.State || !slices.ContainsFunc(c.absences, func(a *Absence) bool { return a.To >= m.Through }) {
			own.Lacking = ""
		}
		all = append(all, own)
	}
	return all
}
