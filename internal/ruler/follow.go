package ruler

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"vouch/internal/alert"
	"vouch/internal/control"
	"vouch/internal/pause"
	"vouch/internal/shardlog"
)

const (
	retryAfter = 250 * time.Millisecond
	partBytes  = 1 << 20
	// A snapshot is due after this much backlog, which a restarted server replays in about a second.
	snapshotBacklog = 250_000
	recordWeight    = 50 // in decisions; so is a kilobyte
	maxOutbox       = 100_000
)

// An entry of the stream is zstd-compressed JSON: a record, or a part of a snapshot.
type entry struct {
	alert.Record
	Part *part `json:",omitempty"`
}

// A part is a piece of an encoded ledger. The snapshot is whole once all its parts are in the log.
type part struct {
	Snapshot     uint64 // tells apart snapshots that different servers took of one position
	Position     uint64
	Index, Count int
	Data         []byte
}

// Neither constructor can fail with these options.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2), zstd.WithEncoderLevel(zstd.SpeedFastest))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(1<<30))
)

func encode[T entry | alert.Ledger](v *T) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err) // Both types hold only what JSON can express.
	}
	return compressor.EncodeAll(text, nil)
}

func decode[T entry | alert.Ledger](data []byte, v *T) error {
	text, err := decompressor.DecodeAll(data, nil)
	if err != nil {
		return fmt.Errorf("cannot decompress: %w", err)
	}
	return json.Unmarshal(text, v)
}

// follow applies the stream. It is the only writer of the ledger, and so reads it without the lock.
func (r *Ruler) follow(ctx context.Context) {
	for failing := false; ; {
		entries, err := r.cfg.Log.Read(ctx, Stream, r.ledger.Position+1)
		if errors.Is(err, shardlog.ErrTrimmed) {
			err = r.skipToSnapshot(ctx)
		}
		for _, e := range entries {
			r.apply(e)
		}
		if ctx.Err() != nil {
			return
		}
		if err != nil && !failing {
			r.cfg.Logger.Warn("cannot follow the alerts stream; retrying", "err", err)
		}
		if failing = err != nil; failing && !pause.For(ctx, retryAfter) {
			return
		}
	}
}

func (r *Ruler) apply(raw shardlog.Entry) {
	var e entry
	if err := decode(raw.Data, &e); err != nil {
		// Every server passes over the same entry, so they still agree.
		r.cfg.Logger.Error("skipping an unreadable alerts record", "position", raw.Position, "err", err)
		e = entry{}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	effects := r.ledger.Apply(raw.Position, raw.Time, &e.Record)
	if r.backlog += len(e.Decisions) + recordWeight*(1+len(raw.Data)>>10); e.Part != nil {
		r.backlog = 0
	}
	if r.Ready() {
		r.report(effects)
	}
	r.publish()
}

// report passes on what a record did, unless it is being replayed.
func (r *Ruler) report(effects alert.Effects) {
	r.metrics.decided.Add(float64(effects.Decided))
	if r.metrics.skipped.Add(float64(effects.Lost)); effects.Lost > 0 {
		r.cfg.Logger.Error("missed steps lie beyond the retention, and stay undecided; see lostSteps in /api/v1/rules", "steps", effects.Lost)
	}
	r.metrics.corrections.Add(float64(len(effects.Corrected)))
	if len(effects.Corrected) > 0 {
		c := effects.Corrected[0]
		r.cfg.Logger.Warn("late samples contradict past decisions; see /api/v1/alerts/corrections",
			"count", len(effects.Corrected), "rule", c.Name, "series", c.Series, "was", c.Was, "is", c.Is)
	}
	if len(effects.Notify) > 0 && r.notifies() && len(r.outbox) < maxOutbox { // The next resend has the rest.
		r.outbox = append(r.outbox, effects.Notify...)
		nudge(r.news)
	}
}

// publish is called with the lock held, after the ledger has moved.
func (r *Ruler) publish() {
	if r.ledger.Position >= r.barrier {
		r.rules.Store(r.ledger.Rules())
	}
	close(r.applied)
	r.applied = make(chan struct{})
}

// snapshot writes the ledger into the stream, and returns the last position that it makes
// unnecessary. Other records may come between that position and the parts.
func (r *Ruler) snapshot(ctx context.Context) (position uint64, err error) {
	l := r.Ledger()
	return l.Position, WriteSnapshot(ctx, r.cfg.Log, l.Position, encode(l))
}

// Export returns a snapshot with all that was committed before the call.
func (r *Ruler) Export(ctx context.Context) (position uint64, snapshot []byte, err error) {
	l, err := r.Current(ctx)
	if err != nil {
		return 0, nil, err
	}
	return l.Position, encode(l), nil
}

// WriteSnapshot appends a snapshot, from which servers can follow the stream once it is trimmed up to position.
func WriteSnapshot(ctx context.Context, log control.Log, position uint64, snapshot []byte) error {
	id, chunks := rand.Uint64(), slices.Collect(slices.Chunk(snapshot, partBytes))
	for i, data := range chunks {
		p := part{Snapshot: id, Position: position, Index: i, Count: len(chunks), Data: data}
		if _, err := log.Append(ctx, Stream, encode(&entry{Part: &p})); err != nil {
			return fmt.Errorf("cannot write a snapshot to the alerts stream: %w", err)
		}
	}
	return nil
}

// skipToSnapshot replaces the ledger, whose next record has been trimmed, with a snapshot.
func (r *Ruler) skipToSnapshot(ctx context.Context) error {
	data, err := r.findSnapshot(ctx)
	l := alert.NewLedger()
	if err == nil {
		err = decode(data, l)
	}
	if err != nil {
		return fmt.Errorf("cannot load a snapshot: %w", err)
	}
	l.Restored()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ledger, r.outbox = l, nil
	r.publish()
	return nil
}

// findSnapshot returns the first whole snapshot from which the stream can still be followed.
func (r *Ruler) findSnapshot(ctx context.Context) ([]byte, error) {
	first, err := r.cfg.Log.First(ctx, Stream)
	gathered := map[uint64][][]byte{}
	for next := first; err == nil; {
		var entries []shardlog.Entry
		entries, err = r.cfg.Log.Read(ctx, Stream, next)
		for _, raw := range entries {
			next = raw.Position + 1
			var e entry
			// Parts are written one after another, so one out of order is a copy.
			if decode(raw.Data, &e) != nil || e.Part == nil || e.Part.Position+1 < first || e.Part.Index != len(gathered[e.Part.Snapshot]) {
				continue
			}
			p := e.Part
			if gathered[p.Snapshot] = append(gathered[p.Snapshot], p.Data); p.Index == p.Count-1 {
				return slices.Concat(gathered[p.Snapshot]...), nil
			}
		}
	}
	return nil, err
}
