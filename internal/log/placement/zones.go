package placement

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const maxZoneBytes = 128

// CheckZone refuses a name that would not fit in a table or a message. The empty one means that none is given.
func CheckZone(zone string) error {
	unfit := func(r rune) bool { return unicode.IsSpace(r) || !unicode.IsPrint(r) }
	if len(zone) > maxZoneBytes || !utf8.ValidString(zone) || strings.ContainsFunc(zone, unfit) {
		return fmt.Errorf("the zone %.200q is not one word of up to %d bytes, such as eu-west-1a", zone, maxZoneBytes)
	}
	return nil
}

// Zones lists those of the members that are not leaving, by name.
func (l Map) Zones() (zones []string) {
	for _, m := range l.Members {
		if m.Zone != "" && !m.Leaving {
			zones = append(zones, m.Zone)
		}
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

// zoneless names a member that stays and has no zone, or is "" if there is none.
func (l Map) zoneless() string {
	for _, m := range l.Members {
		if m.Zone == "" && !m.Leaving {
			return m.Name
		}
	}
	return ""
}

// A geography says where the members are.
type geography struct {
	zoneOf map[string]string
	zones  []string
}

func (l Map) geography() geography {
	g := geography{zoneOf: map[string]string{}, zones: l.Zones()}
	for _, m := range l.Members {
		g.zoneOf[m.Name] = m.Zone
	}
	return g
}

// crowding counts the owners that share a zone with an earlier one, as far as there are zones left for them.
// A member without a zone is taken to share none.
func (g geography) crowding(owners []string) int {
	sharing, free := g.use(owners)
	return min(sharing, free)
}

// leastCrowding is what would be left if one owner's replica went to the best zone, whether or not anybody there can take it yet.
func (g geography) leastCrowding(owners []string, moved string) int {
	sharing, free := g.use(slices.DeleteFunc(slices.Clone(owners), func(name string) bool { return name == moved }))
	return min(sharing, max(0, free-1))
}

// use counts the owners that share a zone with an earlier one, and the zones that have no owner.
func (g geography) use(owners []string) (sharing, free int) {
	free = len(g.zones)
	for i, name := range owners {
		zone := g.zoneOf[name]
		switch {
		case zone == "":
		case slices.ContainsFunc(owners[:i], func(earlier string) bool { return g.zoneOf[earlier] == zone }):
			sharing++
		case slices.Contains(g.zones, zone):
			free--
		}
	}
	return sharing, free
}

// Zoned returns a first placement anew, for founders that have told each other their zones.
// Three zones of one size fall into disjoint triples.
func (l Map) Zoned(zoneOf map[string]string) Map {
	l = l.Clone()
	sizes := map[string]int{}
	ranks := map[string]int{}
	for i, m := range l.Members {
		zone := cmp.Or(zoneOf[m.Name], m.Zone)
		l.Members[i].Zone = zone
		ranks[m.Name] = sizes[zone]
		sizes[zone]++
	}
	byTurns := slices.SortedFunc(slices.Values(l.Members), func(a, b Member) int {
		return cmp.Or(ranks[a.Name]-ranks[b.Name], strings.Compare(a.Zone, b.Zone))
	})
	l.deal(byTurns)
	l.finishMoves()
	return l
}
