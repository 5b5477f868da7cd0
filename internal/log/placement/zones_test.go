package placement

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// zonesOf gives the first members, by name, the zone z0, the next z1, and so on.
func zonesOf(l Map, sizes ...int) map[string]string {
	zoneOf := map[string]string{}
	for zone, size := range sizes {
		for range size {
			zoneOf[l.Members[len(zoneOf)].Name] = fmt.Sprint("z", zone)
		}
	}
	return zoneOf
}

func total(sizes []int) (n int) {
	for _, size := range sizes {
		n += size
	}
	return n
}

func foundedIn(streams int, sizes ...int) Map {
	l := founded(total(sizes), streams)
	return l.Zoned(zonesOf(l, sizes...))
}

// zonesUsed counts the distinct zones of some members.
func (l Map) zonesUsed(names []string) int {
	used := map[string]bool{}
	for _, name := range names {
		used[l.Member(name).Zone] = true
	}
	return len(used)
}

// flaw names a stream that could use more zones, or two members of a zone whose shares are uneven.
func (l Map) flaw() error {
	for _, s := range l.Streams {
		if l.zonesUsed(s.Owners) != min(Replicas, len(l.Zones())) {
			return fmt.Errorf("%+v is crowded among %+v", s, l.Members)
		}
	}
	load := l.survey(Health{}).load
	for _, a := range l.Members {
		for _, b := range l.Members {
			if a.Zone == b.Zone && load[a.Name] > load[b.Name]+1 {
				return fmt.Errorf("%s has %d streams, and %s %d", a.Name, load[a.Name], b.Name, load[b.Name])
			}
		}
	}
	return nil
}

func (h Health) without(names ...string) Health {
	gone := func(name string) bool { return slices.Contains(names, name) }
	h.Up = slices.DeleteFunc(slices.Clone(h.Up), gone)
	whole := map[string][]string{}
	for stream, members := range h.Whole {
		whole[stream] = slices.DeleteFunc(slices.Clone(members), gone)
	}
	h.Whole = whole
	return h
}

func TestThreeEqualZonesAreFoundedAsDisjointTriples(t *testing.T) {
	for size := 1; size <= MaxMembers/3; size++ {
		for _, streams := range []int{size, 17, 48} {
			l := foundedIn(streams, size, size, size)
			if err := l.flaw(); err != nil || l.triples() != size || l.spread(leader) > 1 || l.Due() > 0 {
				t.Fatalf("%d streams on zones of %d: %v: %+v", streams, size, err, l.Streams)
			}
		}
	}
}

func TestOneZoneIsFoundedLikeNone(t *testing.T) {
	for members := 1; members <= 12; members++ {
		zoned, plain := foundedIn(24, members), founded(members, 24)
		if !slices.EqualFunc(zoned.Streams, plain.Streams, func(a, b Stream) bool { return slices.Equal(a.Owners, b.Owners) }) {
			t.Errorf("%d members: %+v", members, zoned.Streams)
		}
	}
}

func TestWhoseLossIsSurvived(t *testing.T) {
	for _, c := range []struct {
		sizes    []int
		survived string
	}{
		{[]int{3}, ""},
		{[]int{2, 1}, "z1"},
		{[]int{3, 3}, ""},
		{[]int{1, 1, 1}, "z0 z1 z2"},
		{[]int{2, 1, 1}, "z1 z2"}, // Every stream would have a majority, and the servers would not.
		{[]int{2, 2, 1}, "z0 z1 z2"},
		{[]int{5, 2, 2}, "z1 z2"},
		{[]int{3, 2, 1, 1}, "z0 z1 z2 z3"},
	} {
		l := foundedIn(24, c.sizes...)
		survived := slices.DeleteFunc(l.Zones(), func(zone string) bool { return l.ZoneRisk(zone, l.allWell()) != "" })
		if err := l.flaw(); err != nil || strings.Join(survived, " ") != c.survived {
			t.Errorf("zones of %v survive the loss of %v (%v)", c.sizes, survived, err)
		}
	}
}

func TestWithAServerDownOnlyItsOwnZoneCanBeLost(t *testing.T) {
	l := foundedIn(8, 3, 3, 3)
	h := l.allWell().without("m0")
	if own, other := l.ZoneRisk("z0", h), l.ZoneRisk("z1", h); own != "" || !strings.Contains(other, "1 of its 3 replicas") {
		t.Errorf("its own zone: %q; another: %q", own, other)
	}
}

func TestAClusterSpreadsOnceAllItsMembersHaveZones(t *testing.T) {
	for _, sizes := range [][]int{{2, 2, 2}, {3, 3, 3}, {4, 4, 4}, {3, 2, 2}, {2, 2, 2, 2}, {3, 3}} {
		l := founded(total(sizes), 24)
		zoneOf := zonesOf(l, sizes...)
		for i, m := range l.Members {
			if l.Due() > 0 || l.ZoneRisk("z0", l.allWell()) == "" {
				t.Fatalf("zones of %v, before %s has one: %d moves are due, or z0 may be lost", sizes, m.Name, l.Due())
			}
			l.Members[i].Zone = zoneOf[m.Name]
		}
		fewest := 0
		for _, s := range l.Streams {
			fewest += min(Replicas, len(sizes)) - l.zonesUsed(s.Owners)
		}
		moves := l.settle()
		if err := l.flaw(); err != nil || moves > fewest+fewest/4 || l.spread(leader) > 1 {
			t.Errorf("zones of %v took %d moves, where %d are needed: %v: %+v", sizes, moves, fewest, err, l.Streams)
		}
		t.Logf("zones of %v: %d moves of at least %d, to %d triples", sizes, moves, fewest, l.triples())
	}
}

func TestZonesThatGrowTogetherKeepDisjointTriples(t *testing.T) {
	l := foundedIn(24, 1, 1, 1)
	for size := 2; size <= 4; size++ {
		for _, zone := range l.Zones() {
			name := fmt.Sprint(zone, "-", size)
			if err := l.Join(name, name, zone); err != nil {
				t.Fatal(err)
			}
		}
		if moves := l.settle(); moves != 72/size || l.triples() != size || l.spread(leader) > 1 {
			t.Fatalf("zones of %d took %d moves, to %d triples", size, moves, l.triples())
		}
	}
}

func TestAReplicaWaitsForItsZone(t *testing.T) {
	l := foundedIn(8, 2, 2, 2)
	if err := l.Leave("m0"); err != nil {
		t.Fatal(err)
	}
	l.Plan(l.allWell().without("m1"))
	if slices.ContainsFunc(l.Streams, Stream.Moving) {
		t.Fatalf("with the rest of the zone down: %+v", l.Streams)
	}
	if err := l.Leave("m1"); err != nil {
		t.Fatal(err)
	}
	l.settle()
	if err := l.flaw(); err != nil || len(l.Members) != 4 {
		t.Errorf("once the whole zone is drained: %v: %+v", err, l)
	}
}

func TestAServerWithoutAZoneJoinsOnlyAClusterOfOneZone(t *testing.T) {
	three, one := foundedIn(12, 1, 1, 1), foundedIn(12, 3)
	if err := three.Join("new", "new", ""); !errors.Is(err, ErrRefused) {
		t.Errorf("with three zones: %v", err)
	}
	if err := one.Join("new", "new", ""); err != nil {
		t.Fatal(err)
	}
	if moves := one.settle(); moves != 9 {
		t.Errorf("it got %d streams of 12, as the fourth member", moves)
	}
}

func TestZoneNames(t *testing.T) {
	for zone, fits := range map[string]bool{"": true, "eu-west-1a": true, "zürich/2": true, "a b": false, "a\r": false, "\x1b[2J": false, "\xff": false, strings.Repeat("z", 129): false} {
		if err := CheckZone(zone); (err == nil) != fits {
			t.Errorf("%q: %v", zone, err)
		}
	}
}

// A churn is a cluster in zones whose members join, slow down, die, return and are drained.
type churn struct {
	Map
	rng   *rand.Rand
	down  []string
	vigil Vigil
}

func (c *churn) befall(step int) {
	m := c.Members[c.rng.IntN(len(c.Members))]
	switch name := fmt.Sprint("new", step); c.rng.IntN(16) {
	case 0:
		_ = c.Join(name, name, m.Zone) // It may be full.
	case 1:
		_ = c.Join(name, name, fmt.Sprint("z", c.rng.IntN(5)))
	case 2, 3:
		_ = c.Leave(m.Name) // It may be too small.
	case 4, 5:
		c.down = slices.Compact(slices.Sorted(slices.Values(append(c.down, m.Name))))
	case 6:
		c.down = slices.DeleteFunc(c.Names(), func(other string) bool { return c.Member(other).Zone != m.Zone })
	case 7, 8:
		c.down = nil
	case 9:
		c.SetSlow(m.Name, []string{"", "disk"}[c.rng.IntN(2)], c.down)
	}
}

// health has half of the moves still under way.
func (c *churn) health() Health {
	h := c.allWell().without(c.down...)
	h.Overdue = c.vigil.Pass(time.Minute, 3*time.Minute, c.Map, c.down)
	h.Room = map[string]int{}
	for _, m := range c.Members {
		h.Room[m.Name] = c.rng.IntN(4)
	}
	for _, s := range c.Streams {
		if s.Moving() && c.rng.IntN(2) == 0 {
			h.Whole[s.Name] = slices.DeleteFunc(h.Whole[s.Name], func(name string) bool { return name == s.To })
		}
	}
	return h
}

// wrongStep says what is wrong with one stream's change.
func (l Map) wrongStep(was, is Stream, h Health) string {
	if l.IsSlow(is.Owners[0]) && !(l.IsSlow(is.Owners[1]) && l.IsSlow(is.Owners[2])) {
		return "a slow member leads it"
	}
	if setOf(was.Owners) == setOf(is.Owners) {
		return ""
	}
	switch spreadBefore := min(l.zonesUsed(was.Owners), len(l.Zones())); {
	case l.zonesUsed(is.Owners) < spreadBefore:
		return "it uses fewer zones"
	case len(slices.Compact(slices.Sorted(slices.Values(is.Group())))) != Replicas+1:
		return "its group is not four members"
	case is.To != was.To && (!h.isUp(is.To) || l.Member(is.To).Leaving):
		return "its destination cannot take it"
	}
	return ""
}

func FuzzStreamsStaySpreadThroughJoinsDeathsAndDrains(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		c := churn{rng: rand.New(rand.NewPCG(seed, 0)), vigil: Vigil{}}
		sizes := make([]int, 3+c.rng.IntN(2))
		for i := range sizes {
			sizes[i] = 1 + c.rng.IntN(3)
		}
		c.Map = foundedIn(4+c.rng.IntN(24), sizes...)
		for step := range 80 {
			c.befall(step)
			before, h := c.Clone(), c.health()
			c.Advance(h, func(string) bool { return true })
			for i, s := range c.Streams {
				if wrong := before.wrongStep(before.Streams[i], s, h); wrong != "" {
					t.Fatalf("seed %d: %+v became %+v among %+v: %s", seed, before.Streams[i], s, before.Members, wrong)
				}
			}
		}
		c.Advance(c.allWell(), func(string) bool { return true })
		c.settle()
		if err := c.flaw(); err != nil || c.Unsettled(c.allWell()) != "" {
			t.Fatalf("seed %d ends with %+v: %v", seed, c.Map, err)
		}
	})
}
