package shardlog

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"

	"github.com/nats-io/nats.go/jetstream"

	"vouch/internal/log/shardlog/layout"
)

// layoutStream is the log's own. Each entry is a whole layout, and its position is the version.
const layoutStream = "layout"

// Layout returns the newest layout that this member has heard of, without
// asking any other. The caller must not change it.
func (l *Log) Layout() layout.Layout { return *l.layout.Load() }

// Members returns the cluster's members, by name. The caller must not change them.
func (l *Log) Members() []Member { return l.Layout().Members }

// Holders returns the names of the members that should hold a stream, or nil if
// there is no such stream. During a move, they are its destination. The order is
// the same on all members, and each member comes first about equally often.
// It asks no other member, and the caller must not change the result.
func (l *Log) Holders(stream string) []string {
	if s := l.Layout().Stream(stream); s != nil {
		return s.Holders
	}
	return nil
}

func (l *Log) setLayout(next layout.Layout) {
	l.layout.Store(&next)
	if l.cfg.OnLayout != nil {
		l.cfg.OnLayout(next)
	}
}

// Join adds a member, which must then be opened with the result as its Config.Joined.
// It may be called again for the same one.
func (l *Log) Join(ctx context.Context, m Member) (layout.Layout, error) {
	if _, err := guardAddr(m.Addr); err != nil {
		return layout.Layout{}, fmt.Errorf("%w: %w", layout.ErrRefused, err)
	}
	err := l.change(ctx, func(next *layout.Layout) error { return next.Join(m.Name, m.Addr) })
	return l.Layout(), err
}

// Leave has Balance move a member's copies to others, and then remove it. The
// member need not be running.
func (l *Log) Leave(ctx context.Context, name string) error {
	return l.change(ctx, func(next *layout.Layout) error { return next.Leave(name) })
}

// change commits an edit of the newest layout. The edit may run many times, even on its own result.
func (l *Log) change(ctx context.Context, edit func(*layout.Layout) error) error {
	if l.cfg.alone() {
		return fmt.Errorf("%w: this server runs alone; start a cluster of %d to have one that can change", layout.ErrRefused, layout.Copies)
	}
	var refusal error
	err := l.retry(ctx, adminTimeout, func(ctx context.Context) error {
		base := l.Layout()
		next := base.Clone()
		if refusal = edit(&next); refusal != nil {
			return nil
		}
		return l.commitLayout(ctx, base, next)
	})
	if err != nil {
		return fmt.Errorf("cannot change the layout; are most servers running? %w", err)
	}
	return refusal
}

// commitLayout fails unless base is still the newest.
func (l *Log) commitLayout(ctx context.Context, base, next layout.Layout) error {
	if reflect.DeepEqual(base, next) {
		return nil
	}
	next.Version = base.Version + 1
	data, err := json.Marshal(next)
	if err != nil {
		return err
	}
	s := l.streams[layoutStream]
	if _, err := l.js.Publish(ctx, s.subject, data, jetstream.WithExpectLastSequence(base.Version), jetstream.WithRetryAttempts(0)); err != nil {
		return err
	}
	l.guard.Adopt(next)
	l.announceCommit(s, next.Version)
	return nil
}

// followLayout adopts each layout as it is committed, until Close.
func (l *Log) followLayout() {
	for {
		var next layout.Layout
		entries, err := l.Read(l.life, layoutStream, l.Layout().Version+1)
		if err == nil {
			err = json.Unmarshal(entries[len(entries)-1].Data, &next)
		}
		if err == nil {
			l.guard.Adopt(next)
		} else if l.pause(l.life, tickInterval) != nil {
			return
		}
	}
}
