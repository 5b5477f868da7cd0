package holdup

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"
)

// A dead gateway cannot say whom it keeps waiting. So while it lives, it tells every server each second whose pushes it takes.
// Senders behind one address have one origin. So each entry has, in place of a time, the least HashOf among the producers that have
// come from there: its witness. A sender that uses two gateways, or has moved to another, has the same witness at both.
//
// Gateways end their senders' connections now and then, and the next may reach a gateway that hangs. Every gateway then has the same
// witness, which shows nothing. The roster still sees which hosts have gone on. No connection is ended while any gateway is silent.

const (
	// GatewayParam names the gateway in a request to Path. Its List is then of the senders that it serves.
	GatewayParam = "gateway"
	// ServedFor is how long after a push a gateway counts the sender as its own.
	ServedFor = 6 * time.Minute

	// AllHeard is the reply to such a request while no gateway is silent.
	AllHeard = "all heard"

	// NoWitness is for an origin that has sent no producer. A gateway of an earlier version sends 0.
	NoWitness = math.MaxUint32

	// silentAfter leaves time to tell the other gateways, before one is gone.
	silentAfter = 2 * time.Second
	goneAfter   = 3 * time.Second
	// goneHoldsFor is bounded, since the gateway may have died with its site.
	goneHoldsFor = 90 * time.Second
	goneKeptFor  = 15 * time.Minute
	mostGateways = 1024
)

// A Gateway is one that has reported to this server.
type Gateway struct {
	Name   string
	Heard  uint32 // the cluster's time of its last report, in seconds
	Missed time.Duration

	senders         []Sender  // by origin
	served          List      // the same
	undated         bool      // it has not reported since this server started, which is its Heard
	reported, found time.Time // found is when it was first seen to be gone
}

// HearGateway takes a gateway's report, at a time of the cluster.
func (s *Set) HearGateway(name string, served List, now time.Time) {
	s.addGateway(&Gateway{Name: name, Heard: uint32(now.Unix()), served: served, reported: time.Now()})
}

// HearsAllGateways reports whether every gateway that it remembers is still reporting.
func (s *Set) HearsAllGateways() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range s.gateways {
		if silent := time.Since(g.reported); silent > silentAfter && silent <= goneKeptFor {
			return false
		}
	}
	return true
}

func byOrigin(a, b Sender) int { return cmp.Compare(a.Origin, b.Origin) }

func (s *Set) addGateway(g *Gateway) {
	g.senders = slices.SortedFunc(g.served.All, byOrigin)
	g.served = ListOf(g.senders...)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gateways == nil {
		s.gateways = map[string]*Gateway{}
	}
	delete(s.gateways, g.Name)
	if len(s.gateways) < mostGateways {
		s.gateways[g.Name] = g
	}
}

// Gone returns the gateways that have stopped reporting, and may have senders that use no other.
func (s *Set) Gone() (gone []Gateway) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.gateways, func(_ string, g *Gateway) bool { return time.Since(g.reported) > goneKeptFor })
	for _, g := range s.gateways {
		if !g.isGone() {
			continue
		}
		if g.found.IsZero() { // Time in which this server was frozen does not count.
			g.found = time.Now()
		}
		if stranded := s.strandedAt(g); len(stranded) > 0 {
			gone = append(gone, Gateway{Name: g.Name, Heard: g.Heard, Missed: time.Since(g.found), senders: stranded})
		}
	}
	return gone
}

// strandedAt returns the origins of a gateway, and those that have left a live one, unless they are served.
func (s *Set) strandedAt(gone *Gateway) (all []Sender) {
	stranded, roams := map[uint32]bool{}, map[uint32]bool{}
	for _, g := range s.gateways {
		isLive := !g.isGone()
		for _, sender := range g.senders {
			if sender.Roams {
				roams[sender.Origin] = true
			}
			mayBeThere := g == gone || (isLive && sender.Left)
			if mayBeThere && !s.isServed(sender, g == gone) {
				stranded[sender.Origin] = true
			}
		}
	}
	for _, origin := range slices.Sorted(maps.Keys(stranded)) {
		all = append(all, Sender{Origin: origin, Roams: roams[origin]})
	}
	return all
}

// HeldUntil is a time of the cluster, in seconds, up to which its senders have been listed as waiting for it.
func (g *Gateway) HeldUntil() uint32 {
	return g.Heard + uint32(min(g.Missed, goneHoldsFor)/time.Second)
}

func (g *Gateway) isGone() bool { return time.Since(g.reported) > goneAfter }

// isServed reports whether a live gateway has a sender. If its origin roams and has used the gone one, some of its queues may be stuck there.
func (s *Set) isServed(sender Sender, usedGone bool) bool {
	for _, g := range s.gateways {
		i, has := slices.BinarySearchFunc(g.senders, sender, byOrigin)
		if !has || g.isGone() {
			continue
		}
		there := g.senders[i]
		roams := there.Roams || sender.Roams
		mayBeStuck := there.Left || (usedGone && roams)
		if !mayBeStuck && mayBeOne(there.StuckAt, sender.StuckAt) {
			return true
		}
	}
	return false
}

func mayBeOne(witness, other uint32) bool {
	return witness == other || min(witness, other) == 0 || max(witness, other) == NoWitness
}

// behindGone returns the senders that may be waiting for a gateway to come back.
func (s *Set) behindGone() (all []Sender) {
	for _, g := range s.Gone() {
		for i := 0; g.Missed < goneHoldsFor && i < len(g.senders); i++ {
			sender := Sender{Origin: g.senders[i].Origin, StuckAt: g.Heard, Stranded: true}
			if len(all) >= Most {
				all = append(all, sender.widened())
				break
			}
			all = append(all, sender)
			if g.senders[i].Roams { // It may have been let go before the silence was noticed.
				sender.StuckAt += uint32(goneAfter / time.Second)
				all = append(all, sender)
			}
		}
	}
	return all
}

// A savedGateway is what a server keeps of one through its own restart. Its times are by the server's own clock, in seconds.
type savedGateway struct {
	Name    string
	Senders List
	Alive   int64 `json:",omitempty"` // roughly when it last reported, unless it had gone

	Heard uint32 `json:",omitempty"`
	Found int64  `json:",omitempty"`
}

// SaveGateways returns nil if there are none. The bytes seldom change.
func (s *Set) SaveGateways() []byte {
	s.Gone()
	s.mu.Lock()
	var all []savedGateway
	for _, name := range slices.Sorted(maps.Keys(s.gateways)) {
		switch g := s.gateways[name]; {
		case len(g.senders) == 0, g.undated: // Else each restart would excuse its hosts anew.
		case g.found.IsZero():
			all = append(all, savedGateway{Name: name, Senders: g.served, Alive: g.reported.Truncate(goneKeptFor / 3).Unix()})
		default:
			all = append(all, savedGateway{Name: name, Senders: g.served, Heard: g.Heard, Found: g.found.Unix()})
		}
	}
	s.mu.Unlock()
	if all == nil {
		return nil
	}
	saved, _ := json.Marshal(all) // It is plain data.
	return saved
}

// LoadGateways takes what SaveGateways has returned, before any report. Bytes that are damaged excuse nobody.
func (s *Set) LoadGateways(saved []byte) {
	var all []savedGateway
	if json.Unmarshal(saved, &all) != nil {
		return
	}
	now := time.Now()
	for _, was := range all {
		g := &Gateway{Name: was.Name, Heard: was.Heard, served: was.Senders, reported: now}
		age := max(0, now.Sub(time.Unix(max(was.Found, was.Alive), 0)))
		if was.Found == 0 {
			g.Heard, g.undated = uint32(now.Unix()), true
		} else {
			g.found, g.reported = now.Add(-age), now.Add(-age-goneAfter)
		}
		if age < goneKeptFor {
			s.addGateway(g)
		}
	}
}
