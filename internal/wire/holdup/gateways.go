package holdup

import (
	"maps"
	"slices"
	"time"
)

// A dead gateway cannot say whom it keeps waiting. So while it lives, it tells every server each second whose pushes it takes.

const (
	// GatewayParam names the gateway in a request to Path. Its List is then of the senders that it serves.
	GatewayParam = "gateway"
	// ServedFor is how long after a push a gateway counts the sender as its own.
	ServedFor = 6 * time.Minute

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

	origins         []uint32
	reported, found time.Time // found is when it was first seen to be gone
}

// HearGateway takes a gateway's report, at a time of the cluster.
func (s *Set) HearGateway(name string, served List, now time.Time) {
	g := &Gateway{Name: name, Heard: uint32(now.Unix()), reported: time.Now()}
	for sender := range served.All {
		g.origins = append(g.origins, sender.Origin)
	}
	slices.Sort(g.origins)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gateways == nil {
		s.gateways = map[string]*Gateway{}
	}
	delete(s.gateways, name)
	if len(s.gateways) < mostGateways {
		s.gateways[name] = g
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
		if stranded := slices.DeleteFunc(slices.Clone(g.origins), s.isServed); len(stranded) > 0 {
			gone = append(gone, Gateway{Name: g.Name, Heard: g.Heard, Missed: time.Since(g.found), origins: stranded})
		}
	}
	return gone
}

func (g *Gateway) isGone() bool { return time.Since(g.reported) > goneAfter }

func (s *Set) isServed(origin uint32) bool {
	for _, g := range s.gateways {
		if _, has := slices.BinarySearch(g.origins, origin); has && !g.isGone() {
			return true
		}
	}
	return false
}

// behindGone returns the senders that may be waiting for a gateway to come back.
func (s *Set) behindGone() (all []Sender) {
	for _, g := range s.Gone() {
		for i := 0; g.Missed < goneHoldsFor && i < len(g.origins); i++ {
			sender := Sender{Origin: g.origins[i], StuckAt: g.Heard, Stranded: true}
			if len(all) >= Most {
				all = append(all, sender.widened())
				break
			}
			all = append(all, sender)
		}
	}
	return all
}
