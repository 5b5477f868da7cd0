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

const (
	// GatewayParam names the gateway in a request to Path. Its List is then of the senders that it serves.
	GatewayParam = "gateway"
	// ServedFor is how long after a push a gateway counts the sender as its own.
	ServedFor = 6 * time.Minute

	// NoWitness is for an origin that has sent no producer. A gateway of an earlier version sends 0.
	NoWitness = math.MaxUint32

	goneAfter = 3 * time.Second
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
	reported, found time.Time // found is when it was first seen to be gone
}

// HearGateway takes a gateway's report, at a time of the cluster.
func (s *Set) HearGateway(name string, served List, now time.Time) {
	g := &Gateway{Name: name, Heard: uint32(now.Unix()), reported: time.Now()}
	g.senders = slices.SortedFunc(served.All, byOrigin)
	s.addGateway(g)
}

func byOrigin(a, b Sender) int { return cmp.Compare(a.Origin, b.Origin) }

func (s *Set) addGateway(g *Gateway) {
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

// Gone returns the gateways that have stopped reporting, and had senders that use no other.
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
		if stranded := slices.DeleteFunc(slices.Clone(g.senders), s.isServed); len(stranded) > 0 {
			gone = append(gone, Gateway{Name: g.Name, Heard: g.Heard, Missed: time.Since(g.found), senders: stranded, found: g.found})
		}
	}
	return gone
}

// HeldUntil is a time of the cluster, in seconds, up to which its senders have been listed as waiting for it.
func (g *Gateway) HeldUntil() uint32 {
	return g.Heard + uint32(min(g.Missed, goneHoldsFor)/time.Second)
}

func (g *Gateway) isGone() bool { return time.Since(g.reported) > goneAfter }

func (s *Set) isServed(sender Sender) bool {
	for _, g := range s.gateways {
		if i, has := slices.BinarySearchFunc(g.senders, sender, byOrigin); has && !g.isGone() && mayBeOne(g.senders[i].StuckAt, sender.StuckAt) {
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
		}
	}
	return all
}

// A goneGateway is what a server keeps of one through its own restart.
type goneGateway struct {
	Name    string
	Heard   uint32
	Found   int64 // by the server's own clock, in seconds
	Senders List
}

// SaveGone returns the gateways that have gone, or nil. The bytes change only when those do.
func (s *Set) SaveGone() []byte {
	var all []goneGateway
	for _, g := range s.Gone() {
		all = append(all, goneGateway{g.Name, g.Heard, g.found.Unix(), ListOf(g.senders...)})
	}
	if all == nil {
		return nil
	}
	slices.SortFunc(all, func(a, b goneGateway) int { return cmp.Compare(a.Name, b.Name) })
	saved, _ := json.Marshal(all) // It is plain data.
	return saved
}

// LoadGone takes what SaveGone has returned, before any report. Bytes that are damaged excuse nobody.
func (s *Set) LoadGone(saved []byte) {
	var all []goneGateway
	if json.Unmarshal(saved, &all) != nil {
		return
	}
	for _, g := range all {
		now := time.Now()
		found := now.Add(-max(0, now.Sub(time.Unix(g.Found, 0))))
		s.addGateway(&Gateway{Name: g.Name, Heard: g.Heard, senders: slices.Collect(g.Senders.All), reported: found.Add(-goneAfter), found: found})
	}
}
