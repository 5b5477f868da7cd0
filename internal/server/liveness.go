package server

import (
	"slices"
	"sync"
	"time"

	"vouch/internal/log/placement"
	"vouch/internal/server/vitals"
	"vouch/internal/wire/apiv1"
)

// What probes, heartbeats and the log know of a peer comes together here. The moves of replicas, the status and the
// metrics all go by the one Health that results. That a peer is slow or dead is then committed to the placement, for all to see.

// A pulse is what a peer has lately shown of its health.
type pulse struct {
	mu    sync.Mutex // guards the rest
	last  note
	heard time.Time
	trips vitals.Window // of probes
}

func (p *pulse) hear(n note) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last = n
	p.heard = time.Now()
}

// note reports false if the last one is too old.
func (p *pulse) note() (_ note, fresh bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last, time.Since(p.heard) < missedAfter
}

func (p *pulse) timeProbe(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.trips.Add(took)
}

// roundTrip is called once a second.
func (p *pulse) roundTrip() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.trips.Close()
}

func (p *peer) isUnreachable() bool { return p.seen.Load().state == apiv1.Unreachable }

// signs returns those of the peers that send any, and names those that are away. One that answers probes is not, however long it takes to start.
func (m *members) signs() (signs []vitals.Signs, away []string) {
	for _, p := range m.others() {
		if n, fresh := p.pulse.note(); fresh {
			signs = append(signs, n.signs)
		} else if p.isUnreachable() {
			away = append(away, p.Name)
		}
	}
	return signs, away
}

// Amend implements shardlog.StateMachines. The log takes seconds to miss a server that has stopped, in which it would seem safe to stop another.
func (k stateMachines) Amend(h *placement.Health) {
	own := k.checkup.Load()
	h.Overdue = own.overdue
	h.Room = map[string]int{k.cfg.Name: own.room}
	var gone []string
	for _, p := range k.members.others() {
		if n, fresh := p.pulse.note(); fresh {
			h.Room[p.Name] = n.room
		}
		if p.isUnreachable() {
			gone = append(gone, p.Name)
		}
	}
	isGone := func(name string) bool { return slices.Contains(gone, name) }
	h.Up = slices.DeleteFunc(h.Up, isGone)
	for stream, owners := range h.Whole {
		h.Whole[stream] = slices.DeleteFunc(owners, isGone)
	}
}
