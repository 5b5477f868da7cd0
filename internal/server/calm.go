package server

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/sched/pause"
	"vouch/internal/server/vitals"
	"vouch/internal/storage/lease"
	"vouch/internal/wire/codec"
)

// Each server probes every other, so in a large cluster probes would cost more than all else that is routine. But a
// peer's heartbeats come anyway, and each has a note of whether all is well with it. While that is so on both sides, a
// probe can bring no news, and few are sent. A heartbeat that is late or tells of trouble brings the next one at once.

const (
	// calmProbeEvery leaves the clock two more tries before a peer's reading is too old.
	calmProbeEvery = time.Second
	// Beyond manyPeers, calm probes are half as frequent. One that fails is still repeated in time, as it ends the calm.
	manyPeers = 16
	// alertFor is how long probes stay frequent after the last reason for that.
	alertFor = 3 * time.Second
	// calmSkew is how far apart clocks may be that need no watching.
	calmSkew = clock.Tolerance / 2
)

// A note is what a server says of itself in each heartbeat.
type note struct {
	calmAt int64 // the cluster's time in Unix milliseconds, or zero unless it is ready and its clock is right
	signs  vitals.Signs
	room   int     // for how many more shards
	edited *uint64 // as Directory.RulesEdited
}

func (n note) encode() []byte {
	data := binary.AppendVarint(nil, n.calmAt)
	for _, took := range n.signs {
		data = binary.AppendVarint(data, took.Microseconds())
	}
	data = binary.AppendUvarint(data, uint64(n.room))
	if n.edited != nil {
		data = binary.AppendUvarint(data, *n.edited)
	}
	return data
}

func decodeNote(data []byte) (n note, _ error) {
	d := codec.NewDecoder(data)
	n.calmAt = d.Varint64()
	for part := range n.signs {
		n.signs[part] = time.Duration(d.Varint64()) * time.Microsecond
	}
	n.room = d.Uvarint()
	if d.Len() > 0 {
		n.edited = new(d.Uvarint64())
	}
	return n, d.End()
}

// Note implements store.Notes.
func (s *server) Note() []byte {
	own := s.checkup.Load()
	n := note{signs: own.signs, room: own.room, edited: s.Backend().Ruler.Edited()}
	if s.calm.Load() {
		n.calmAt = s.clock.Now().UnixMilli()
	}
	return n.encode()
}

// HearNote implements store.Notes.
func (s *server) HearNote(name string, data []byte, asked time.Time) {
	p := s.members.peer(name)
	n, err := decodeNote(data)
	if p == nil || err != nil {
		return
	}
	p.pulse.hear(n)
	if n.edited != nil && !asked.IsZero() {
		s.Backend().Ruler.Hear(name, *n.edited, asked)
	}
	if s.calm.Load() && s.clock.Now().Sub(time.UnixMilli(n.calmAt)).Abs() < calmSkew {
		p.pace.reassure()
	} else {
		p.pace.alert()
	}
}

// watchSelf is apart from Note, which must not wait for the locks that this takes.
func (s *server) watchSelf(ctx context.Context) {
	for pause.Beat(ctx, lease.HeartbeatEvery/2) {
		s.calm.Store(s.Ready() && s.clock.Skew().Abs() < calmSkew)
	}
}

// A probePace says when a peer is due to be probed.
type probePace struct {
	wanted chan struct{} // brings the next probe forward

	mu         sync.Mutex // guards the rest
	calm       bool
	alertUntil time.Time
	overdue    *time.Timer // runs while it is calm
}

func newProbePace() *probePace {
	p := &probePace{wanted: make(chan struct{}, 1)}
	p.overdue = time.AfterFunc(probeEvery, p.missHeartbeat)
	return p
}

// await reports false if ctx has ended.
func (p *probePace) await(ctx context.Context, peers int) bool {
	p.mu.Lock()
	wait := probeEvery
	if p.calm && peers > manyPeers {
		wait = pause.ToBeat(2 * calmProbeEvery)
	} else if p.calm {
		wait = pause.ToBeat(calmProbeEvery)
	}
	p.mu.Unlock()
	return pause.Until(ctx, p.wanted, wait)
}

// reassure takes a heartbeat by which all is well.
func (p *probePace) reassure() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().After(p.alertUntil) {
		p.calm = true
		p.overdue.Reset(probeEvery)
	}
}

// alert makes probes frequent for a while, whatever the heartbeats say.
func (p *probePace) alert() {
	p.mu.Lock()
	p.alertUntil = time.Now().Add(alertFor)
	p.mu.Unlock()
	p.missHeartbeat()
}

// missHeartbeat makes them frequent until the next one.
func (p *probePace) missHeartbeat() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.calm {
		p.calm = false
		pause.Nudge(p.wanted)
	}
}
