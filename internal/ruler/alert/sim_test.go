package alert

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"vouch/internal/ruler/rule"
)

const simSteps, simSeries = 80, 3

// A sim is three servers around one log. They lag, freeze, crash and come back from snapshots, and
// their records are lost, delayed and repeated.
type sim struct {
	t       *testing.T
	rng     *rand.Rand
	now     int64
	truth   map[string][]string // by rule and step, as decision takes it
	log     []simEntry
	transit []simEntry // by when they arrive
	servers []*simServer

	witness          *Ledger // applies each record at once
	told             map[string][]string
	decided, offered int
}

type simEntry struct {
	time int64
	data []byte
}

type simServer struct {
	name     string
	ledger   *Ledger
	awayTill int64
}

func FuzzFaultsChangeNoNotification(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		s := newSim(t, seed)
		for end := int64(start + simSteps*interval); s.now < end+60_000; s.now += 1000 {
			s.tick(s.now < end)
		}
		for _, server := range s.servers {
			s.follow(server, len(s.log))
			if string(marshal(t, server.ledger)) != string(marshal(t, s.witness)) {
				t.Errorf("seed %d: %s differs from the others", seed, server.name)
			}
		}
		rules := s.witness.Rules().Rules
		if s.decided != simSteps*len(rules) || s.offered == s.decided {
			t.Errorf("seed %d: %d of %d steps decided, from %d decisions", seed, s.decided, simSteps*len(rules), s.offered)
		}
		for _, r := range rules {
			for series := range simSeries {
				if got, want := s.told[fmt.Sprint(r.Name, series)], expected(r, s.truth[r.Name], series); !slices.Equal(got, want) {
					t.Errorf("seed %d, %+v, series %d:\ngot  %v\nwant %v", seed, r.Spec, series, got, want)
				}
			}
		}
	})
}

// expected strikes out the unknown steps, and counts on its fingers.
func expected(r *rule.Rule, truth []string, series int) (told []string) {
	var trues, falses int64
	firing := false
	for i, outcomes := range truth {
		step := start + int64(i+1)*interval
		switch {
		case outcomes == "R" || outcomes[series] == 'U':
		case outcomes[series] == 'T':
			if trues, falses = trues+1, 0; !firing && trues > r.For/interval {
				firing, told = true, append(told, fmt.Sprint("fired ", step))
			}
		default:
			if trues, falses = 0, falses+1; firing && falses > r.KeepFiringFor/interval {
				firing, told = false, append(told, fmt.Sprint("ended ", step))
			}
		}
	}
	return told
}

func newSim(t *testing.T, seed uint64) *sim {
	s := &sim{t: t, rng: rand.New(rand.NewPCG(seed, 0)), now: start, truth: map[string][]string{}, witness: NewLedger(), told: map[string][]string{}}
	var specs []rule.Spec
	for i := range 6 {
		spec := rule.Spec{Name: fmt.Sprint("R", i), For: s.rng.Int64N(4) * interval, KeepFiringFor: s.rng.Int64N(3) * interval}
		specs = append(specs, spec)
		outcomes := []byte("FFF")
		for range simSteps {
			outcomes[s.rng.IntN(simSeries)] = "TTFFU"[s.rng.IntN(5)]
			step := string(outcomes)
			if s.rng.IntN(10) == 0 {
				step = "R"
			}
			s.truth[spec.Name] = append(s.truth[spec.Name], step)
		}
	}
	for _, name := range []string{"a", "b", "c"} {
		s.servers = append(s.servers, &simServer{name: name, ledger: NewLedger()})
	}
	s.commit(marshal(t, Record{Edit: &Edit{Put: file(specs...)}}))
	return s
}

func marshal(t *testing.T, v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func (s *sim) unmarshal(data []byte, v any) {
	if err := json.Unmarshal(data, v); err != nil {
		s.t.Fatal(err)
	}
}

func (s *sim) tick(faults bool) {
	chance := func(n int) bool { return faults && s.rng.IntN(n) == 0 }
	for _, server := range s.servers {
		if chance(60) {
			server.awayTill = s.now + s.rng.Int64N(40_000)
			if chance(2) { // A crash, not just a freeze.
				snapshot := marshal(s.t, s.servers[s.rng.IntN(3)].ledger.Clone())
				server.ledger = NewLedger()
				s.unmarshal(snapshot, server.ledger)
				server.ledger.Restored()
			}
		}
		if s.now < server.awayTill {
			continue
		}
		if !chance(3) {
			s.follow(server, len(s.log))
		}
		for data, again := s.work(server), !chance(10); again; again = chance(10) {
			arrives := s.now
			if chance(8) {
				arrives += s.rng.Int64N(25_000)
			}
			s.transit = append(s.transit, simEntry{arrives, data})
		}
	}
	s.transit = slices.DeleteFunc(s.transit, func(e simEntry) bool {
		if e.time <= s.now {
			s.commit(e.data)
		}
		return e.time <= s.now
	})
}

func (s *sim) work(server *simServer) []byte {
	record := Record{Server: server.name, Able: true}
	_, able := server.ledger.Live()
	for _, r := range server.ledger.Rules().Rules {
		state := server.ledger.States[r.ID]
		if i := (state.Last - start) / interval; Owner(r.ID, able) == server.name && i < simSteps && r.Next(state.Last) <= s.now {
			record.Decisions = append(record.Decisions, decision(r, state, s.truth[r.Name][i]))
		}
	}
	return marshal(s.t, record)
}

func (s *sim) follow(server *simServer, through int) (last Effects) {
	for i := int(server.ledger.Position); i < through; i++ {
		var r Record
		s.unmarshal(s.log[i].data, &r)
		last = server.ledger.Apply(uint64(i+1), s.log[i].time, &r)
		if server.ledger == s.witness {
			s.offered += len(r.Decisions)
		}
	}
	return last
}

func (s *sim) commit(data []byte) {
	s.log = append(s.log, simEntry{s.now, data})
	effects := s.follow(&simServer{ledger: s.witness}, len(s.log))
	s.decided += effects.Decided
	for _, e := range effects.Notify {
		key, what := e.Labels.Get("alertname")+e.Labels.Get("series"), fmt.Sprint("fired ", e.FiredAt)
		if e.EndedAt != 0 {
			what = fmt.Sprint("ended ", e.EndedAt)
		}
		s.told[key] = append(s.told[key], what)
	}
}
