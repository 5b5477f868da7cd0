package shardlog

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nats-io/nats-server/v2/server"

	"vouch/internal/log/shardlog/layout"
)

const balanceInterval = 250 * time.Millisecond

// Keepers are those who keep state that is built from the streams, on their holders.
type Keepers interface {
	// Ready says whether a member's state for a stream lacks nothing.
	Ready(stream, member string) bool
	// Busy says whether a member is running and still keeps any.
	Busy(member string) bool
}

// Balance moves copies to new members and off leaving ones, and removes those
// that are empty, until ctx ends. Every member runs it, and the leader of the metadata acts.
func (l *Log) Balance(ctx context.Context, keepers Keepers) {
	var complained time.Time
	for l.pause(ctx, balanceInterval) == nil {
		meta := metaNode(l.broker.running.Load())
		if meta == nil || !meta.Leader() {
			continue
		}
		if err := l.balanceOnce(ctx, meta, keepers); err != nil && ctx.Err() == nil && time.Since(complained) > 10*time.Second {
			l.cfg.Logger.Warn("cannot balance the log just now", "err", err)
			complained = time.Now()
		}
	}
}

// balanceOnce takes one step. The layout says what should be and is committed
// first, so whoever leads next carries on from there.
func (l *Log) balanceOnce(ctx context.Context, meta server.RaftNode, keepers Keepers) error {
	base, health := l.Layout(), l.Health(keepers)
	next := base.Clone()
	var errs []error
	for i, s := range base.Streams {
		astray := slices.ContainsFunc(l.Replicas(s.Name), func(r Replica) bool { return !slices.Contains(s.Holders, r.Member) })
		if !s.Moving() && !astray {
			continue
		}
		placed, err := l.place(ctx, base, s)
		errs = append(errs, err)
		if placed && slices.Contains(health.Whole[s.Name], s.To) {
			next.Streams[i].From, next.Streams[i].To = "", ""
		}
	}
	for _, m := range base.Members {
		switch {
		case m.Leaving && !base.Uses(m.Name) && !keepers.Busy(m.Name):
			gone, err := l.dismiss(ctx, meta, m.Name)
			errs = append(errs, err)
			if gone {
				next.Remove(m.Name)
			}
		case m.Joining && slices.Contains(meta.VotingPeerNames(), peerID(m.Name)):
			next.Member(m.Name).Joining = false
		}
	}
	for _, name := range base.Removed {
		// NATS takes back any server that answers, as one does that starts just as it is removed.
		_, err := l.dismiss(ctx, meta, name)
		errs = append(errs, err)
	}
	next.Plan(health)

	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	if err := l.commitLayout(ctx, base, next); err != nil {
		return errors.Join(append(errs, err)...)
	}
	for i, s := range next.Streams {
		if was := base.Streams[i]; s.To != was.To && s.Moving() {
			l.cfg.Logger.Info("moving a copy", "stream", s.Name, "from", s.From, "to", s.To)
		}
	}
	return errors.Join(errs...)
}

// Health says who is in touch with this member, and whose copies are whole both in the log and with the keepers.
func (l *Log) Health(keepers Keepers) layout.Health {
	h := layout.Health{Whole: map[string][]string{}, Holed: map[string][]string{}}
	for _, t := range l.tallies() {
		h.Up = append(h.Up, t.Member)
		for stream, r := range t.Replicas {
			if r.Whole && keepers.Ready(stream, t.Member) {
				h.Whole[stream] = append(h.Whole[stream], t.Member)
			} else if r.Holed {
				h.Holed[stream] = append(h.Holed[stream], t.Member)
			}
		}
	}
	return h
}
