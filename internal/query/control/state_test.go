package control

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"vouch/internal/log/statelog"
	"vouch/internal/promql/plan"
)

func query(expr string) plan.Query { return plan.Query{Expr: expr, Step: plan.BaseStep} }

func (s *state) next(at time.Duration, r record) bool {
	return s.apply(s.Position+1, at.Milliseconds(), r)
}

func (s *state) put(name string, queries ...plan.Query) record {
	return record{Edit: &edit{Set: name, Queries: queries, Basis: s.Position}}
}

func (s *state) delete(name string) record {
	return record{Edit: &edit{Set: name, Delete: true, Basis: s.Position}}
}

func add(id keyID, q plan.Query) record {
	return record{Learn: &learn{Add: map[keyID]plan.Query{id: q}}}
}

func (s *state) expect(t *testing.T, version uint64, queries ...plan.Query) {
	t.Helper()
	if s.Version != version || !slices.Equal(s.queries(), queries) {
		t.Fatalf("version %d has %v, want version %d with %v", s.Version, s.queries(), version, queries)
	}
}

func TestLateCopyOfAnEditUndoesNothing(t *testing.T) {
	s, a, b := newState(), query("a"), query("b")
	first := s.put("set", a)
	s.next(0, first)
	s.next(0, s.put("set", b))
	s.next(0, first)
	s.expect(t, 2, b)

	removal := s.delete("set")
	s.next(0, removal)
	s.next(0, first)
	s.expect(t, 3)

	s.next(0, s.put("set", b))
	s.next(0, removal)
	s.expect(t, 4, b)

	// An edit that changes nothing must still fence one that was given up on.
	abandoned := s.put("set", a)
	s.next(0, s.put("set", b))
	s.next(0, abandoned)
	abandoned = s.put("other", a)
	s.next(0, s.delete("other"))
	s.next(0, abandoned)
	s.expect(t, 4, b)
}

func TestLifeOfALearnedQuery(t *testing.T) {
	s, a := newState(), query("a")
	s.next(0, add(1, a))
	s.next(0, add(1, query("a + 1")))
	s.expect(t, 1, a)

	if seen := (map[keyID]plan.Query{1: a}); s.review(seen, time.Minute.Milliseconds()) != nil || len(seen) != 0 {
		t.Fatal("a query that was just learned is proposed again")
	}
	s.next(5*time.Minute, record{Learn: &learn{Renew: s.review(map[keyID]plan.Query{1: a}, 5*time.Minute.Milliseconds())}})
	s.next(15*time.Minute, record{})
	s.expect(t, 1, a)

	long := plan.Query{Expr: "a", Step: a.Step, Range: time.Hour}
	s.next(15*time.Minute, add(1, long))
	s.next(0, add(1, a)) // The log's clock has stepped back.
	s.next(25*time.Minute, record{})
	s.expect(t, 2, long)
	s.next(27*time.Minute, record{})
	s.expect(t, 3)
}

// Whoever fills the plan, by count or by size, a new query is learned and one in use stays.
func TestAFullPlanStillLearns(t *testing.T) {
	for _, extra := range []int{0, 20_000} {
		s, next := newState(), keyID(100)
		flood := func(at time.Duration) (ids []keyID) {
			l := &learn{Add: map[keyID]plan.Query{}, Extra: map[keyID]int{}}
			for range min(maxLearned, maxLearnedBytes/(extra+1)) + 10 {
				l.Add[next], l.Extra[next], ids = query(fmt.Sprint(next)), extra, append(ids, next)
				next++
			}
			s.next(at, record{Learn: l})
			return ids
		}
		expect := func(what string, id keyID) {
			t.Helper()
			if _, ok := s.Learned[id]; !ok || len(s.Learned) > maxLearned || s.learnedBytes > maxLearnedBytes {
				t.Fatalf("%s: learned is %t, among %d of %d bytes", what, ok, len(s.Learned), s.learnedBytes)
			}
		}
		s.next(0, add(1, query("old")))
		s.next(3*time.Minute, record{Learn: &learn{Renew: []keyID{1}}})
		flood(4 * time.Minute)
		junk := flood(5 * time.Minute)
		expect("a query in use, after floods", 1)

		s.next(8*time.Minute, record{Learn: &learn{Renew: junk}})
		s.next(9*time.Minute, record{Learn: &learn{Renew: []keyID{1}}})
		for i := range keyID(200) {
			s.next(9*time.Minute, record{Learn: &learn{Add: map[keyID]plan.Query{next + i: query(fmt.Sprint(next + i))}, Extra: map[keyID]int{next + i: extra}}})
			expect("a new query, among junk that is kept alive", next+i)
			if extra == 0 && i == 20 {
				break
			}
		}
		expect("the first of those", next)
		expect("a query in use, among junk that is kept alive", 1)
	}
}

func TestAQueryIsKeptByHowItRecurs(t *testing.T) {
	const day = 24 * time.Hour
	// It reports, for each visit, whether the query was waiting for it.
	f := func(want string, visits ...time.Duration) {
		t.Helper()
		s, got := newState(), ""
		for _, at := range visits {
			for now := time.Duration(s.Now) * time.Millisecond; now < at; now += time.Hour {
				s.next(now, record{})
			}
			s.next(at, record{})
			got += fmt.Sprint(len(s.queries()))
			seen := map[keyID]plan.Query{1: query("a")}
			s.next(at, record{Learn: &learn{Renew: s.review(seen, s.Now), Add: seen}})
		}
		if got != want {
			t.Errorf("visits at %v find %s, want %s", visits, got, want)
		}
	}
	f("001111", 0, day, 2*day, 3*day, 6*day, 7*day)
	f("00111", 0, 7*day, 14*day, 21*day, 35*day)
	f("0010", 0, day, 2*day, 7*day)
	f("000", 0, 16*day, 17*day)
}

func TestADroppedQueryStaysOutForAWhile(t *testing.T) {
	s, a := newState(), query("a")
	s.next(0, add(1, a))
	s.next(0, record{Learn: &learn{Drop: map[keyID]drop{1: {"why", time.Hour}}}})
	s = must(restore(statelog.Encode(s.clone())))
	s.next(59*time.Minute, record{Learn: &learn{Add: map[keyID]plan.Query{1: a}, Renew: []keyID{1}}})
	s.expect(t, 2)
	s.next(61*time.Minute, record{})
	s.next(61*time.Minute, add(1, a))
	s.expect(t, 3, a)
}

// A twin that keeps being rebuilt from snapshots, and so has no counts to get wrong, must agree.
func FuzzVersionFollowsContent(f *testing.F) {
	for seed := range uint64(10) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		pick := func() plan.Query {
			return plan.Query{Expr: fmt.Sprint(rng.IntN(4)), Range: time.Duration(rng.IntN(2))}
		}
		s, sent := newState(), []record{{}}
		for step := range 300 {
			name := fmt.Sprint(rng.IntN(3))
			choices := []record{s.put(name, pick(), pick()), s.delete(name), add(keyID(rng.IntN(20)), pick()), sent[rng.IntN(len(sent))]}
			r, at := choices[rng.IntN(len(choices))], time.Duration(step+rng.IntN(3))*time.Minute
			sent = append(sent, r)

			twin, err := restore(statelog.Encode(s.clone()))
			if err != nil {
				t.Fatal(err)
			}
			version, before := s.Version, s.queries()
			s.next(at, r)
			twin.next(at, r)
			if !slices.Equal(before, s.queries()) {
				version++
			}
			s.expect(t, version, twin.queries()...)
			twin.expect(t, version, s.queries()...)
		}
	})
}

// queries returns the plan's content, in order.
func (s *state) queries() []plan.Query {
	return slices.SortedFunc(maps.Keys(s.owners), plan.Query.Compare)
}
