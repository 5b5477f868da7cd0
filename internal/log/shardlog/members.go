package shardlog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"vouch/internal/log/consensus"
	"vouch/internal/log/placement"
	"vouch/internal/sched/pause"
)

const (
	balanceEvery   = consensus.BeatEvery
	balanceTimeout = 2 * time.Second
)

// Placement returns the newest that this member has heard of, without asking any other. The caller must not change it.
func (l *Log) Placement() placement.Map { return *l.placement.Load() }

// Members returns the cluster's members, by name. The caller must not change them.
func (l *Log) Members() []Member { return l.Placement().Members }

// Owners returns the names of the members that should have a replica of a stream, or nil if there is no such stream.
// During a move, they are its destination. The order is the same on all members, and each member comes first about
// equally often. It asks no other member, and the caller must not change the result.
func (l *Log) Owners(stream string) []string {
	if s := l.Placement().Stream(stream); s != nil {
		return s.Owners
	}
	return nil
}

func (l *Log) setPlacement(next placement.Map) {
	l.placement.Store(&next)
	clear(l.callers)
	l.dial()
	if l.cfg.OnPlacement != nil {
		l.cfg.OnPlacement(next)
	}
}

func (l *Log) dial() {
	if l.mesh == nil {
		return
	}
	addrs := map[string]string{}
	if l.isolated {
		maps.Copy(addrs, l.callers)
	}
	for _, m := range l.Placement().Contacts() {
		addrs[m.Name] = l.cfg.addrOf(m)
	}
	delete(addrs, l.cfg.Name)
	l.mesh.SetPeers(addrs)
}

func (l *Log) greet(name, addr string) {
	l.do(func() {
		l.node.Greet()
		if m := l.Placement().Member(name); m != nil {
			l.claimed[name] = addr
		}
		if !l.Placement().Knows(name) && len(l.callers) < placement.MaxMembers {
			l.callers[name] = addr
		}
	})
}

// callBack listens to strangers who have called, but only if this member has lost its cluster: all the peers that it knows of may have left.
func (l *Log) callBack() {
	if isolated := l.node.Isolated(); isolated || l.isolated {
		l.isolated = isolated
		l.dial()
	}
}

// Join adds a member, which must then be opened with the result as its Config.Joined. It may be called again for the same one.
func (l *Log) Join(ctx context.Context, m Member) (placement.Map, error) {
	if err := errors.Join(checkMember(m, l.Members()), placement.CheckZone(m.Zone)); err != nil {
		return placement.Map{}, fmt.Errorf("%w: %w", placement.ErrRefused, err)
	}
	return l.change(ctx, func(next *placement.Map) error { return next.Join(m.Name, m.Addr, m.Zone) })
}

// Leave has Balance move a member's replicas to others, and then remove it. The member need not be running.
func (l *Log) Leave(ctx context.Context, name string) error {
	_, err := l.change(ctx, func(next *placement.Map) error { return next.Leave(name) })
	return err
}

// change commits an edit of the newest placement. The edit may run many times, even on its own result.
func (l *Log) change(ctx context.Context, edit func(*placement.Map) error) (placement.Map, error) {
	if l.cfg.alone() {
		return placement.Map{}, fmt.Errorf("%w: this server runs alone; start a cluster of %d to have one that can change", placement.ErrRefused, placement.Replicas)
	}
	for {
		base := l.Placement()
		next := base.Clone()
		if err := edit(&next); err != nil || reflect.DeepEqual(base, next) {
			return base, err
		}
		next.Version++
		data, _ := json.Marshal(next) // Plain values cannot fail.
		_, err := l.propose(ctx, consensus.PlacementStream, consensus.Proposal{Kind: consensus.AppendAt, Position: next.Version, Data: data})
		for (err == nil || errors.Is(err, ErrConflict)) && l.Placement().Version == base.Version {
			if stop := l.pause(ctx, time.Millisecond); stop != nil {
				err = stop
			}
		}
		if !errors.Is(err, ErrConflict) {
			if err != nil {
				err = fmt.Errorf("cannot change the placement; are most servers running? %w", err)
			}
			return next, err
		}
	}
}

// StateMachines are those who keep state that is built from the streams, on their owners.
type StateMachines interface {
	// Ready says whether a member's state for a stream lacks nothing.
	Ready(stream, member string) bool
	// Busy says whether a member is running and still keeps any.
	Busy(member string) bool
	// Amend adds what else they know of the members to what the log knows.
	Amend(*placement.Health)
}

// Balance moves replicas to new members and off leaving ones, and removes those that are empty, until ctx ends.
// Every member runs it, and the leader of the placement's stream acts. It only changes the placement, which each stream's leader follows.
// Any member may correct an address, and its own zone.
func (l *Log) Balance(ctx context.Context, stateMachines StateMachines) {
	for !l.cfg.alone() && l.pause(ctx, pause.ToBeat(balanceEvery)) == nil {
		l.correctAddresses(ctx)
		l.correctZone(ctx)
		if l.Stream(consensus.PlacementStream).Leader != l.cfg.Name {
			continue
		}
		base := l.Placement()
		limited, cancel := context.WithTimeout(ctx, balanceTimeout)
		next, err := l.change(limited, func(next *placement.Map) error {
			next.Advance(l.Health(stateMachines), func(member string) (spare bool) {
				l.do(func() { spare = !l.node.Counts(member) })
				return spare && !stateMachines.Busy(member)
			})
			return nil
		})
		cancel()
		for _, m := range next.Members {
			if was := base.Member(m.Name); err == nil && m.Dead && was != nil && !was.Dead {
				l.cfg.Logger.Warn("a server has been away for --replace-after, and others take its shards if they have room; bring it back, or run `vouch remove`", "server", m.Name)
			}
		}
		for i, s := range next.Streams {
			if err == nil && s.Moving() && s.To != base.Streams[i].To {
				l.cfg.Logger.Info("moving a replica", "stream", s.Name, "from", s.From, "to", s.To)
			}
		}
	}
}

// correctAddresses tells the cluster of members that have moved, for the sake of those who join and have no list of their own.
// The member that has moved may be out of their reach, so others speak for it too. They do so only for an address
// that they were given and that it gives itself, or members with different lists would undo each other's word.
func (l *Log) correctAddresses(ctx context.Context) {
	for _, given := range l.cfg.Members {
		if m := l.Placement().Member(given.Name); m == nil || m.Addr == given.Addr {
			continue
		}
		sure := l.cfg.isSelf(given)
		l.do(func() {
			sure = sure || l.claimed[given.Name] == given.Addr && slices.Contains(l.node.Health().Up, given.Name)
		})
		if !sure {
			continue
		}
		limited, cancel := context.WithTimeout(ctx, balanceTimeout)
		_, err := l.change(limited, func(next *placement.Map) error {
			if m := next.Member(given.Name); m != nil {
				m.Addr = given.Addr
			}
			return nil
		})
		cancel()
		if err == nil {
			l.cfg.Logger.Info("the cluster now has a server's new address", "server", given.Name, "log", given.Addr)
		}
	}
}

// correctZone tells the cluster that this member has been given another zone. One that is given none keeps its last.
func (l *Log) correctZone(ctx context.Context) {
	self := l.cfg.self()
	if m := l.Placement().Member(self.Name); m == nil || self.Zone == "" || m.Zone == self.Zone {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, balanceTimeout)
	defer cancel()
	_, err := l.change(ctx, func(next *placement.Map) error {
		if m := next.Member(self.Name); m != nil {
			m.Zone = self.Zone
		}
		return nil
	})
	if err == nil {
		l.cfg.Logger.Info("the cluster now has this server's zone", "zone", self.Zone)
	}
}

// Health says who is in touch with this member, and whose replicas are whole both in the log and with the state machines.
func (l *Log) Health(stateMachines StateMachines) (h placement.Health) {
	l.do(func() { h = l.node.Health() })
	for stream, members := range h.Whole {
		// A state machine shows that it is current by appending, which a thin group allows only once it has gained
		// a replica. So until then its voter counts as whole, or no move could bring one.
		if !l.Stream(stream).Thin {
			h.Whole[stream] = slices.DeleteFunc(members, func(member string) bool { return !stateMachines.Ready(stream, member) })
		}
	}
	stateMachines.Amend(&h)
	return h
}
