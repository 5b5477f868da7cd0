package rawstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/chunk"
)

// Peers are the other replicas of a shard. They cut their files at other times than we do, and number
// their series differently, so samples are asked for by labels and time. They may also be further along
// the log, so they answer as of our position: a sample that came early would show at cuts from before
// it, and be taken for a replay when its own record was applied.
type Peers interface {
	// Position is the last log record that this replica has published. At most the next is in the DB too.
	Position() uint64
	// Through is the time of the newest sample that a series' producer had at that position. Peers are asked for none later.
	Through(series labels.Labels, position uint64) (int64, error)
	// Ask has one peer after another Lend, as of a position, until take has had enough or all have
	// answered. It fails if neither comes about.
	Ask(ctx context.Context, position uint64, request []byte, take func(reply []byte) (enough bool, _ error)) error
}

type alone struct{}

func (alone) Position() uint64 { return math.MaxUint64 - 1 }

func (alone) Through(labels.Labels, uint64) (int64, error) { return math.MaxInt64, nil }

func (alone) Ask(context.Context, uint64, []byte, func([]byte) (bool, error)) error { return nil }

// A want is one element of a request, and a repairReply that of the reply.
type (
	want struct {
		Labels map[string]string
		Span   bundle.Span
	}
	repairReply struct {
		Chunks  []byte
		Holes   []bundle.Span // where the peer's own copy is damaged, or past retention
		Horizon int64         // before which all replicas drop samples. Of what only the peer has dropped, the asker may have had the last copy
		// Unreadable says that the peer may have more on another try.
		Unreadable bool
	}
)

// borrow fills the lost spans of a read buffer from other replicas. Each may have lost spans of its own, so a time is
// filled once any one of them has none there. After ErrLost, the lost spans are those that all have.
// If one of them merely could not read, the error is ErrDamaged, as it is if one does not answer.
func (db *DB) borrow(ctx context.Context, r *bundle.ReadBuffer, through uint64) error {
	position := db.cfg.Peers.Position()
	if position < through {
		return fmt.Errorf("%w in %s, in samples so new that the other replicas may not have them", ErrDamaged, db.cfg.Dir)
	}
	var unnamed error
	var wants []want
	var open [][]bundle.Span // for each want
	r.JoinLostSpans()
	shown := cmp.Or(db.Floor(), math.MinInt64)
	asked := slices.DeleteFunc(r.LostSpans, func(h bundle.LostSpan) bool {
		_, slot := bundle.Of(h.Ref)
		l, known, err := db.names.Load().labels(h.Ref, h.Span)
		newest, unknown := db.cfg.Peers.Through(l, position)
		unnamed = cmp.Or(unnamed, err, unknown)
		span := h.Span.Within(bundle.Span{First: shown, Last: newest})
		if !known || span.Empty() || !r.Wanted.Has(slot) {
			return true
		}
		wants, open = append(wants, want{l.Map(), span}), append(open, []bundle.Span{span})
		return false
	})
	r.LostSpans = nil
	if len(asked) == 0 || unnamed != nil {
		return unnamed
	}
	horizon := db.keptFrom() // the latest of any replica's
	err := db.cfg.Peers.Ask(ctx, position, pack(wants), func(reply []byte) (bool, error) {
		err := takeReplies(r, asked, open, &horizon, reply)
		return len(slices.Concat(open...)) == 0, err
	})
	if err != nil {
		return fmt.Errorf("%w in %s, and no other replica can stand in: %v", ErrDamaged, db.cfg.Dir, err)
	}
	for i, spans := range open {
		if len(spans) > 0 && asked[i].Unreadable {
			return fmt.Errorf("%w in %s, or its disk fails reads just now, and no other replica can stand in", ErrDamaged, db.cfg.Dir)
		}
		for _, span := range spans {
			if span.First < horizon { // This replica drops it for the retention, so it is not lost.
				db.RaiseHorizon(min(span.Last+1, horizon))
				span.First = horizon
			}
			if span.Empty() {
				continue
			}
			r.LostSpans = append(r.LostSpans, bundle.LostSpan{Ref: asked[i].Ref, Span: span})
			err = fmt.Errorf("%w: those of %s from %s to %s", ErrLost, labels.FromMap(wants[i].Labels), timeOf(span.First), timeOf(span.Last))
		}
	}
	r.JoinLostSpans()
	return err
}

func timeOf(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }

// takeReplies adds a reply's samples to a read buffer, and narrows what is open to the peer's lost spans.
func takeReplies(r *bundle.ReadBuffer, asked []bundle.LostSpan, open [][]bundle.Span, horizon *int64, reply []byte) error {
	var replies []repairReply
	if err := unpack(reply, &replies); err != nil {
		return err
	} else if len(replies) != len(asked) {
		return fmt.Errorf("it answered for %d series of %d", len(replies), len(asked))
	}
	var decoder chunk.Decoder
	for i, repairReply := range replies {
		_, slot := bundle.Of(asked[i].Ref)
		if err := decoder.Decode(&r.Points[slot], repairReply.Chunks, 0, asked[i].Span); err != nil {
			return err
		}
		*horizon = max(*horizon, repairReply.Horizon)
		var left []bundle.Span
		for _, ours := range open[i] {
			for _, theirs := range repairReply.Holes {
				if ours.Overlaps(theirs) {
					left = append(left, ours.Within(theirs))
				}
			}
		}
		open[i], asked[i].Unreadable = left, asked[i].Unreadable || repairReply.Unreadable
	}
	return nil
}

// A Mask says which samples of a series had come by some position of the log.
type Mask func(series labels.Labels) (shown func(t int64) bool, _ error)

// ServeRepair answers the request of another replica's Peers.Ask, with the samples that a mask shows. It asks
// nobody else in turn.
func (db *DB) ServeRepair(request []byte, mask Mask) (reply []byte, _ error) {
	if !db.enter() {
		return nil, ErrClosed
	}
	defer db.users.Done()
	var wants []want
	if err := unpack(request, &wants); err != nil {
		return nil, err
	}
	r := new(bundle.ReadBuffer)
	replies := make([]repairReply, len(wants))
	for i, w := range wants {
		if err := db.serveRepair(&replies[i], r, w, mask); err != nil {
			return nil, err
		}
	}
	return pack(replies), nil
}

func (db *DB) serveRepair(into *repairReply, r *bundle.ReadBuffer, w want, mask Mask) error {
	l := labels.FromMap(w.Labels)
	ref := make([]storage.SeriesRef, 1)
	if err := db.names.Load().resolve(ref, shape.Of(l), []int32{0}, w.Span.First); err != nil {
		return err
	}
	id, slot := bundle.Of(ref[0])
	r.Start(id)
	r.Want(slot, w.Span)
	if _, err := db.readLocal(r, func() error { return nil }); err != nil {
		return err
	}
	r.Finish()
	shown, err := mask(l) // Only now does it know of every late sample that the read met.
	if err != nil {
		return err
	}
	into.Horizon = keptFrom(db.Horizon(), db.Floor())
	if kept := db.keptFrom(); kept > w.Span.First {
		into.Holes = append(into.Holes, bundle.Span{First: w.Span.First, Last: kept - 1})
	}
	r.JoinLostSpans()
	for _, h := range r.LostSpans {
		into.Holes = append(into.Holes, h.Span)
		into.Unreadable = into.Unreadable || h.Unreadable
	}
	p := &r.Points[slot]
	p.Floats = slices.DeleteFunc(p.Floats, func(p promql.FPoint) bool { return !shown(p.T) })
	p.Histograms = slices.DeleteFunc(p.Histograms, func(p promql.HPoint) bool { return !shown(p.T) })
	into.Chunks, err = new(chunk.Encoder).Append(nil, 0, p)
	return err
}

// pack encodes a message with a checksum, since what it carries is kept for good.
func pack(message any) []byte {
	var out bytes.Buffer
	_ = gob.NewEncoder(&out).Encode(message) // Plain values cannot fail.
	return seal(out.Bytes())
}

func unpack(data []byte, message any) error {
	body, sound := unseal(data)
	if !sound {
		return errors.New("the message fails its checksum")
	}
	return gob.NewDecoder(bytes.NewReader(body)).Decode(message)
}
