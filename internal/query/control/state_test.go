package control

import (
	"fmt"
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

func TestLearnedQueriesAreBounded(t *testing.T) {
	s, all := newState(), map[keyID]plan.Query{}
	for i := range keyID(maxLearned + 10) {
		all[i] = query(fmt.Sprint(i))
	}
	s.next(0, record{Learn: &learn{Add: all}})
	s.review(all, 0)
	if _, last := s.Learned[maxLearned-1]; len(s.Learned) != maxLearned || !last || len(all) != 0 {
		t.Fatalf("learned %d, and would propose %d more", len(s.Learned), len(all))
	}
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
