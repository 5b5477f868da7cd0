package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"vouch/internal/log/placement"
	"vouch/internal/log/shardlog"
	"vouch/internal/ruler"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/store"
	"vouch/internal/wire/apiv1"
)

// members is the cluster's servers: at first those of --members, and then those of the log's placement.
type members struct {
	cfg      Config
	changed  chan struct{} // has room for one
	turnover atomic.Int64  // of list

	mu      sync.Mutex // guards the rest, whose views are replaced and never modified
	list    []placement.Member
	streams []placement.Stream
	peers   []*peer
	named   map[string]*peer
	removed bool // this server is no longer among them
}

func newMembers(cfg Config) *members {
	m := &members{cfg: cfg, changed: make(chan struct{}, 1)}
	var given placement.Map
	for _, member := range cfg.Members {
		given.Members = append(given.Members, placement.Member{Name: member.Name})
	}
	if cfg.Joined != nil {
		given = *cfg.Joined
	}
	m.follow(given)
	return m
}

// follow takes the members of a placement.
func (m *members) follow(in placement.Map) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var peers []*peer
	for _, member := range in.Members {
		if i := slices.IndexFunc(m.peers, func(p *peer) bool { return p.Member == m.cfg.memberOf(member) }); i >= 0 {
			peers = append(peers, m.peers[i])
		} else if member.Name != m.cfg.Name {
			peers = append(peers, m.cfg.newPeer(m.cfg.memberOf(member)))
		}
	}
	m.list, m.streams, m.peers, m.removed = in.Members, in.Streams, peers, in.HasRemoved(m.cfg.Name)
	m.named = map[string]*peer{}
	for _, p := range peers {
		m.named[p.Name] = p
	}
	m.turnover.Store(int64(in.Turnover()))
	pause.Nudge(m.changed)
}

func (m *members) all() []placement.Member {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.list
}

func (m *members) logs() []placement.Stream {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.streams
}

func (m *members) others() []*peer {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.peers
}

func (m *members) otherURLs() (urls []string) {
	for _, p := range m.others() {
		urls = append(urls, p.url)
	}
	return urls
}

// urlsInOtherZones leaves out the servers that have been given up.
func (m *members) urlsInOtherZones() (urls []string) {
	all := placement.Map{Members: m.all()}
	self := all.Member(m.cfg.Name)
	for _, p := range m.others() {
		other := all.Member(p.Name)
		if areKnown := self != nil && other != nil; areKnown && other.Zone != self.Zone && !other.Dead {
			urls = append(urls, p.url)
		}
	}
	return urls
}

func (m *members) otherNames() (names []string) {
	for _, p := range m.others() {
		names = append(names, p.Name)
	}
	return names
}

func (m *members) probeSoon(name string) {
	if p := m.peer(name); p != nil {
		pause.Nudge(p.pace.wanted)
	}
}

func (m *members) isRemoved() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.removed
}

// peer returns nil for this server, and for one that is no member.
func (m *members) peer(name string) *peer {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.named[name]
}

// answering ends when a member next fails a probe.
func (m *members) answering(name string) context.Context {
	if p := m.peer(name); p != nil {
		return p.answering()
	}
	return context.Background()
}

// urls gives each member's base URL by name, this server's included.
func (m *members) urls() map[string]string {
	urls := map[string]string{}
	for _, member := range m.all() {
		urls[member.Name] = m.urlOf(member)
	}
	return urls
}

func (m *members) urlOf(member placement.Member) string {
	if p := m.peer(member.Name); p != nil {
		return p.url
	}
	return m.cfg.urlOf(m.cfg.memberOf(member))
}

// voters names the members that have finished joining.
func (m *members) voters() []string { return placement.Map{Members: m.all()}.Voters() }

// watchMembers keeps one goroutine probing each peer. It ends with ctx, or with this server's membership.
func (s *server) watchMembers(ctx context.Context) error {
	probing, ctx := errgroup.WithContext(ctx)
	stops := map[*peer]context.CancelFunc{}
	for {
		select {
		case <-ctx.Done():
			return probing.Wait()
		case <-s.members.changed:
		}
		peers := s.members.others()
		for p, stop := range stops {
			if !slices.Contains(peers, p) {
				stop()
				delete(stops, p)
			}
		}
		for _, p := range peers {
			if stops[p] == nil {
				ctx, stop := context.WithCancel(ctx)
				stops[p] = stop
				probing.Go(func() error { return s.watch(ctx, p) })
			}
		}
		if s.members.isRemoved() {
			probing.Go(func() error { return shardlog.ErrRemoved })
		}
	}
}

// stateMachines tells the log's rebalancer how far the stores are.
type stateMachines struct {
	*server
	store  *store.Store
	shards []string // their streams
}

// Ready implements shardlog.StateMachines. Every server follows the streams that are no shard's.
func (k stateMachines) Ready(stream, member string) bool {
	if stream == ruler.Stream && k.Backend().Ruler.ArchiveBytes() > 0 { // Or the last servers that have their files could be drained.
		state, _ := k.stateOf(member)
		return state == apiv1.Backfilling || state == apiv1.Ready
	}
	shard := slices.Index(k.shards, stream)
	return shard < 0 || slices.Contains(k.store.Replicas(shard), member)
}

// Busy implements shardlog.StateMachines.
func (k stateMachines) Busy(member string) bool {
	if member == k.members.cfg.Name {
		return k.store.Owned() > 0
	}
	p := k.members.peer(member)
	return p != nil && p.seen.Load().holding > 0
}
