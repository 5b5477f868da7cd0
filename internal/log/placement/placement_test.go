package placement

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func founded(members, streams int) Map {
	var list []Member
	var names []string
	for i := range members {
		list = append(list, Member{Name: fmt.Sprint("m", i), Addr: fmt.Sprint(i)})
	}
	for i := range streams {
		names = append(names, fmt.Sprint("s", i))
	}
	return First(list, append(names, "light"), []string{"light"})
}

// spread is the difference between the most and the fewest streams for which pick names a member.
func (l Map) spread(pick func(Stream) []string) int {
	counts := map[string]int{}
	for _, name := range l.Names() {
		counts[name] = 0
	}
	for _, s := range l.Streams {
		for _, name := range pick(s) {
			if !s.Light {
				counts[name]++
			}
		}
	}
	all := slices.Collect(maps.Values(counts))
	return slices.Max(all) - slices.Min(all)
}

func owners(s Stream) []string { return s.Owners }
func leader(s Stream) []string { return s.Owners[:1] }

func (l Map) triples() int {
	sets := map[ownerSet]bool{}
	for _, s := range l.Streams {
		sets[setOf(s.Owners)] = !s.Light || sets[setOf(s.Owners)]
	}
	maps.DeleteFunc(sets, func(_ ownerSet, heavy bool) bool { return !heavy })
	return len(sets)
}

// settle lets every move end well, and counts them.
func (l *Map) settle() (moves int) {
	for i := range l.Members {
		l.Members[i].Joining = false
	}
	for l.Plan(l.allWell()); slices.ContainsFunc(l.Streams, Stream.Moving); l.Plan(l.allWell()) {
		s := &l.Streams[slices.IndexFunc(l.Streams, Stream.Moving)]
		s.From, s.To = "", ""
		moves++
	}
	for _, m := range slices.Clone(l.Members) {
		if m.Leaving && !l.Uses(m.Name) {
			l.Remove(m.Name)
		}
	}
	return moves
}

func TestTheFirstPlacementIsEven(t *testing.T) {
	for members := 3; members <= MaxMembers; members++ {
		for streams := 8; streams <= 48; streams++ {
			l := founded(members, streams)
			if l.spread(owners) > 1 || l.spread(leader) > 1 || l.Due() > 0 || members%3 == 0 && l.triples() > members/3 {
				t.Fatalf("%d streams on %d members: %+v", streams, members, l.Streams)
			}
		}
	}
}

func TestANewMemberGetsItsShareAndNothingElseMoves(t *testing.T) {
	l := founded(3, 24)
	for n := 4; n <= 12; n++ {
		name := fmt.Sprint("m", n)
		if err := l.Join(name, name, ""); err != nil {
			t.Fatal(err)
		}
		if moves := l.settle(); moves != 72/n || l.spread(owners) > 1 {
			t.Fatalf("member %d cost %d moves: %+v", n, moves, l.Streams)
		}
		t.Logf("%d members: %d triples, and leaders differ by %d", n, l.triples(), l.spread(leader))
	}
}

func TestRefusedChanges(t *testing.T) {
	three, full, two, shrunk := founded(3, 8), founded(MaxMembers, 8), founded(2, 8), founded(4, 8)
	if err := shrunk.Leave("m3"); err != nil {
		t.Fatal(err)
	}
	secondLeaver := shrunk.Leave("m2")
	shrunk.settle()
	for what, err := range map[string]error{
		"a name in use":       three.Join("m0", "new", ""),
		"an address in use":   three.Join("new", "0", ""),
		"a removed name":      shrunk.Join("m3", "3", ""),
		"one too many":        full.Join("new", "new", ""),
		"a third of two":      two.Join("new", "new", ""),
		"shrinking to two":    three.Leave("m0"),
		"two leaving of four": secondLeaver,
		"a stranger leaving":  three.Leave("new"),
	} {
		if !errors.Is(err, ErrRefused) {
			t.Errorf("%s: %v", what, err)
		}
	}
	if err := errors.Join(three.Join("m0", "0", ""), shrunk.Leave("m3"), shrunk.Join("new", "3", "")); err != nil {
		t.Error(err)
	}
}

func TestOnlyAMemberWhoseGroupsAreOtherwiseWholeIsSafeToStop(t *testing.T) {
	l := founded(6, 2)
	f := func(h Health, want ...string) {
		t.Helper()
		if got := slices.DeleteFunc(l.Names(), func(name string) bool { return l.Risk(name, h) != "" }); !slices.Equal(got, want) {
			t.Errorf("with %+v, safe to stop: %v, want %v", h, got, want)
		}
		if settled := l.Unsettled(h) == ""; settled != (len(want) == 6) {
			t.Errorf("with %+v, settled: %t", h, settled)
		}
	}
	h := l.allWell()
	f(h, l.Names()...)
	h.Whole["s1"] = []string{"m4", "m5"}
	f(h, "m0", "m1", "m2", "m3")
	h = l.allWell()
	h.Up = []string{"m1", "m2", "m4", "m5"}
	f(h, "m0", "m3") // Any other would be the third, and take the majority with it.
}

func TestOnlyALostMembersReplicasMovePastAnotherThatLacksSome(t *testing.T) {
	for what, c := range map[string]struct {
		leaving, up, whole []string
		moves              bool
	}{
		"lost, and so is another":        {[]string{"m1", "m2"}, []string{"m0"}, []string{"m0"}, true},
		"lost, and the last is no whole": {[]string{"m1", "m2"}, []string{"m0"}, nil, false},
		"lost, and one is catching up":   {[]string{"m2"}, []string{"m0", "m1"}, []string{"m0"}, false},
		"lost, and one is down":          {[]string{"m2"}, []string{"m0"}, []string{"m0"}, false},
	} {
		l := founded(3, 1)
		for _, name := range []string{"x", "y"} {
			l.Members = append(l.Members, Member{Name: name})
		}
		for _, name := range c.leaving {
			if err := l.Leave(name); err != nil {
				t.Fatal(err)
			}
		}
		l.Plan(Health{Up: append(c.up, "x", "y"), Whole: map[string][]string{"s0": c.whole}})
		if s := l.Stream("s0"); s.Moving() != c.moves {
			t.Errorf("%s: %+v", what, s)
		}
	}
}

// Members come and go while others are down and moves are half done.
func FuzzMovesAreSafeAndEndInBalance(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		l := founded(3+rng.IntN(10), 8+rng.IntN(41))
		for step := range 60 {
			switch name := l.Members[rng.IntN(len(l.Members))].Name; rng.IntN(8) {
			case 0:
				_ = l.Join(fmt.Sprint("new", step), fmt.Sprint("new", step), "") // It may be full.
			case 1:
				_ = l.Leave(name) // It may be too small.
			default:
				l.Member(name).Joining = false
			}
			h, before := l.allWell(), l.Clone()
			down := h.Up[rng.IntN(len(h.Up))]
			h.Up = slices.DeleteFunc(h.Up, func(name string) bool { return name == down })
			for _, name := range slices.Sorted(maps.Keys(h.Whole)) { // A map's own order would undo the seed.
				h.Whole[name] = slices.DeleteFunc(slices.Clone(h.Whole[name]), func(name string) bool { return name == down || rng.IntN(10) == 0 })
			}
			l.Plan(h)
			started := 0
			for i, s := range l.Streams {
				was := before.Streams[i]
				staying := slices.DeleteFunc(slices.Clone(s.Owners), func(name string) bool { return name == s.To })
				if was.Moving() && s.From != was.From && s.From == down && slices.Contains(s.Owners, was.From) && was.To != down {
					// A lost owner has traded places with the source, which adds no member and drops none.
					if !l.Member(down).Leaving || !slices.Contains(h.Whole[s.Name], was.From) {
						t.Fatalf("seed %d: %+v became %+v with %+v", seed, was, s, h)
					}
					was.Owners = replaced(was.Owners, Move{From: down, To: was.From})
				}
				if setOf(s.Owners) != setOf(was.Owners) {
					if !s.Light {
						started++
					}
					whole := func(name string) bool {
						return slices.Contains(was.Owners, name) && slices.Contains(h.Whole[s.Name], name)
					}
					if len(staying) != 2 || !whole(staying[0]) || !whole(staying[1]) || s.To == down || slices.Contains(s.Owners, s.From) || started > maxMoves {
						t.Fatalf("seed %d: %+v became %+v with %+v", seed, was, s, h)
					}
				}
				if rng.IntN(3) == 0 {
					l.Streams[i].From, l.Streams[i].To = "", ""
				}
			}
		}
		l.settle()
		if l.spread(owners) > 1 || l.Unsettled(l.allWell()) != "" {
			t.Fatalf("seed %d ends with %+v", seed, l)
		}
	})
}

func TestFoundersAreCalledOnceNoneIsAMember(t *testing.T) {
	p := First([]Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}, []string{"x"}, nil)
	for _, name := range []string{"d", "e"} {
		if err := p.Join(name, name, ""); err != nil {
			t.Fatal(err)
		}
	}
	for _, step := range []struct{ removed, called string }{{"a", "bcde"}, {"d", "bce"}, {"b", "ce"}, {"c", "abce"}} {
		p.Remove(step.removed)
		if called := strings.Join(Map{Members: p.Contacts()}.Names(), ""); called != step.called {
			t.Errorf("without %s, those called are %s", step.removed, called)
		}
	}
}

func TestTheOnlyHeirOfALeavingMemberCannotLeave(t *testing.T) {
	l := founded(3, 8)
	if err := errors.Join(l.Join("heir", "3", ""), l.Leave("m2")); err != nil {
		t.Fatal(err)
	}
	if err := l.Leave("heir"); !errors.Is(err, ErrRefused) {
		t.Fatalf("m2 has nowhere to go, and the error is %v", err)
	}
	if err := errors.Join(l.Join("another", "4", ""), l.Leave("heir")); err != nil {
		t.Fatal(err)
	}
}

func TestAMemberIsWholeJustWhenItKeepsNoOtherFromStopping(t *testing.T) {
	l := founded(3, 2)
	h, lacking := l.allWell(), l.Members[0].Name
	if !l.IsWhole(lacking, h) {
		t.Error("it lacks nothing, and is not whole")
	}
	h.Whole[l.Streams[1].Name] = l.Names()[1:]
	for _, name := range l.Names() {
		if mayStop := l.Risk(name, h) == ""; l.IsWhole(name, h) == mayStop || mayStop != (name == lacking) {
			t.Errorf("%s is whole: %t, and may stop: %t", name, l.IsWhole(name, h), mayStop)
		}
	}
	l.Streams[1].To = lacking
	if !l.IsWhole(lacking, h) {
		t.Error("a replica that is still on its way counts")
	}
}
