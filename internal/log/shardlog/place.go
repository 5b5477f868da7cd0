package shardlog

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/nats-io/nuid"

	"vouch/internal/log/shardlog/layout"
)

// This file makes the Raft groups of NATS follow the layout.

// cancelInterval leaves a cancelled move time to go back, which a second request would start over.
const cancelInterval = 5 * time.Second

// tagOf encodes a member's name, as NATS ignores the case of a tag.
func tagOf(member string) string { return "member:" + hex.EncodeToString([]byte(member)) }

// placementOf leaves NATS no choice but a stream's holders, by ruling out all others.
func placementOf(in layout.Layout, stream string) *jetstream.Placement {
	p := &jetstream.Placement{}
	for _, name := range in.Names() {
		if !slices.Contains(in.Stream(stream).Holders, name) {
			p.Tags = append(p.Tags, "!"+tagOf(name))
		}
	}
	return p
}

// place has NATS move a stream to its holders, and says whether it is there. NATS
// lets the new replica catch up and vote before it takes the old one out.
func (l *Log) place(ctx context.Context, in layout.Layout, s layout.Stream) (placed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	own := l.streams[s.Name]
	g, err := l.groupOf(ctx, s.Name)
	switch {
	case err != nil:
	case g.desired == nil && areExactly(g.peers, s.Holders):
		return true, nil
	case g.desired == nil:
		settings := l.settings(own)
		settings.Placement = placementOf(in, s.Name)
		settings.Placement.Tags = append(settings.Placement.Tags, "!"+nuid.Next()) // Only a placement that differs is a move.
		_, err = l.js.UpdateStream(ctx, settings)
	case !areExactly(g.desired, s.Holders) && time.Since(own.cancelled) > cancelInterval:
		// It is bound elsewhere, and NATS turns a move round only by going back first.
		own.cancelled = time.Now()
		_, err = l.conn.RequestWithContext(ctx, fmt.Sprintf(server.JSApiStreamCancelMoveT, s.Name), nil)
	}
	if err != nil {
		return false, fmt.Errorf("cannot move %s: %w", s.Name, err)
	}
	return false, nil
}

// group is a stream's Raft group as its leader sees it, in Raft's identities.
type group struct {
	peers   []string
	desired []string // nil unless NATS is moving it.
}

func (l *Log) groupOf(ctx context.Context, stream string) (g group, err error) {
	var info server.JSApiStreamInfoResponse // The client's own type lacks what is desired.
	reply, err := l.conn.RequestWithContext(ctx, fmt.Sprintf(server.JSApiStreamInfoT, stream), nil)
	if err == nil {
		err = json.Unmarshal(reply.Data, &info)
	}
	switch {
	case err != nil:
		return g, err
	case info.Error != nil:
		return g, info.Error
	case info.StreamInfo == nil || info.Cluster == nil || info.Cluster.Leader == "":
		return g, errors.New("it has no leader")
	}
	g.peers = []string{peerID(info.Cluster.Leader)}
	for _, r := range info.Cluster.Replicas {
		g.peers = append(g.peers, r.Peer)
	}
	if d := info.Cluster.Desired; d != nil {
		g.desired = []string{}
		for _, r := range d.Replicas {
			g.desired = append(g.desired, r.Peer)
		}
	}
	return g, nil
}

func areExactly(ids, members []string) bool {
	return len(ids) == len(members) && !slices.ContainsFunc(members, func(name string) bool { return !slices.Contains(ids, peerID(name)) })
}

// dismiss takes a member out of the metadata's group, and says whether that is done.
func (l *Log) dismiss(ctx context.Context, meta server.RaftNode, name string) (gone bool, err error) {
	id := peerID(name)
	switch {
	case meta.MembershipChangeInProgress():
		return false, nil
	case !slices.Contains(meta.PeerNames(), id):
		return true, nil
	case id == meta.ID():
		return false, meta.StepDown()
	}
	// NATS would drop it from a stream's group at once, with no copy to take its place.
	err = l.forEachStream(func(s *stream) error {
		ctx, cancel := context.WithTimeout(ctx, adminTimeout)
		defer cancel()
		g, err := l.groupOf(ctx, s.name)
		if slices.Contains(g.peers, id) || slices.Contains(g.desired, id) {
			return fmt.Errorf("%s is still in its group", name)
		}
		return err
	})
	if err != nil {
		return false, err
	}
	return false, meta.ProposeRemovePeer(id)
}

// handOver passes the streams that this member leads to their first holders, which spreads the leaders.
func (l *Log) handOver(running *server.Server) {
	for _, s := range l.Layout().Streams {
		first, node := s.Holders[0], raftNode(running, s.Name)
		if first == l.cfg.Name || s.Moving() || node == nil || !node.Leader() {
			continue
		}
		whole := slices.ContainsFunc(l.Replicas(s.Name), func(r Replica) bool { return r.Member == first && r.Whole })
		if whole && node.IsFollowerCaughtUp(peerID(first)) {
			_ = node.StepDown(peerID(first)) // Tried again next tick.
		}
	}
}

// countEmptyVotes lets a moving stream elect a leader with the vote of a destination that has nothing
// yet. NATS may make that the fourth voter at once, and yet ignores an empty vote unless all four vote,
// for fear of a lost disk. The guard has seen to that. The quorum stays three of four: NATS
// refuses to raise it, so nothing happens in a group of three.
func (l *Log) countEmptyVotes(running *server.Server) {
	for _, s := range l.Layout().Streams {
		if node := raftNode(running, s.Name); s.Moving() && node != nil {
			_, _, _ = node.RescueQuorum(layout.Copies) // It also refuses if there is a leader, or its own log is empty.
		}
	}
}
