package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/clock"
	"vouch/internal/log/shardlog"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/storage/store/logwriter"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// Servers whose disks were all emptied look like a new cluster, and volumes that were rolled back together look like a
// power cut. The collectors know better. So a server gives a receipt with its verdicts, and the collector shows that
// with its next request. If the log has no record from that time, the samples are gone, and answers say so from then on.

// A receipt says that a shard's log took a record between two times, by the cluster's clock.
type receipt struct {
	cluster, server uint64 // hashes of the cluster's name and of a URL at which it could be founded again
	history         uint64 // the ID within the cluster
	founded         int64  // tells apart the clusters that were restored from one another, which have one name
	shard           uint64
	span            batch.Span
}

// letterheadOf returns what all of a store's receipts have in common.
func letterheadOf(cfg *Config) receipt {
	h := cfg.Log.History()
	id, _ := strconv.ParseUint(h.ID, 16, 64) // The log has written it so.
	founded, _ := cfg.Log.Founded()
	return receipt{cluster: xxhash.Sum64String(h.Cluster), server: xxhash.Sum64String(cfg.Peers()[founderFor(cfg.Name, cfg.Log.Members())]), history: id, founded: founded}
}

// founderFor returns a founder in place of a server that has joined, if one is left. Emptied founders know only their own addresses.
func founderFor(name string, members []shardlog.Member) string {
	founders := slices.DeleteFunc(slices.Clone(members), func(m shardlog.Member) bool { return m.Late })
	if len(founders) == 0 || slices.ContainsFunc(founders, func(m shardlog.Member) bool { return m.Name == name }) {
		return name
	}
	return founders[0].Name
}

// String must end with the time that batch.ReceiptTime reads.
func (r receipt) String() string {
	var data []byte
	for _, n := range []uint64{r.cluster, r.server, r.history, uint64(r.founded), r.shard, uint64(r.span.From), uint64(r.span.To)} {
		data = binary.AppendUvarint(data, n)
	}
	return hex.EncodeToString(data)
}

func parseReceipt(text string) (_ receipt, ok bool) {
	data, err := hex.DecodeString(text)
	d := codec.NewDecoder(data)
	r := receipt{d.Uvarint64(), d.Uvarint64(), d.Uvarint64(), int64(d.Uvarint64()), d.Uvarint64(), batch.Span{From: int64(d.Uvarint64()), To: int64(d.Uvarint64())}}
	return r, err == nil && d.End() == nil
}

// Receipt is for the verdicts of a call to Submit that began at a time. It is empty unless this server has put a batch
// in the log itself, as the record's time is otherwise by another's clock.
func (s *Store) Receipt(encoded [][]byte, verdicts []batch.Verdict, began int64) string {
	for i, v := range verdicts {
		if v.Outcome != batch.Saved {
			continue
		}
		h, _ := batch.HeaderOf(encoded[i]) // It has been saved.
		if t := s.handles[batch.ShardOf(h.Producer, len(s.handles))]; t.local() != nil && !batch.IsProbe(h, encoded[i]) {
			r := s.letterhead
			r.shard, r.span = uint64(t.index), batch.Span{From: cmp.Or(v.HeldSince, began), To: s.cfg.Clock.Now().UnixMilli()}
			return r.String()
		}
	}
	return ""
}

// JudgeReceipt has the loss named that a receipt shows, and reports whether the collector may forget it.
// Only if it shows one is genuine asked, since that may take a while. Nil is for a sender who is believed.
func (s *Store) JudgeReceipt(text string, genuine func() bool) (done bool) {
	r, ok := parseReceipt(text)
	if !ok {
		return true
	}
	lost, known := s.lossOf(r)
	if lost == (batch.Span{}) {
		return known
	}
	reader := (*s.readers.Load())[r.shard%uint64(len(s.handles))]
	if reader == nil { // Collectors keep old receipts, so the loss may have been named long ago.
		return false
	}
	if slices.ContainsFunc(reader.Roster().Lost(), func(named batch.Span) bool { return named.From <= r.span.From && r.span.To <= named.To }) {
		return true
	}
	if genuine != nil && !genuine() {
		return true
	}
	select {
	case s.losses <- lost:
	default: // The receipt will come again.
	}
	return false
}

// lossOf returns the time that a receipt shows to be lost, or zero. If it is too soon to tell, known is false.
func (s *Store) lossOf(r receipt) (lost batch.Span, known bool) {
	if r.cluster == s.letterhead.cluster {
		if r.shard >= uint64(len(s.handles)) || !s.handles[r.shard].kept.Load() {
			return lost, true
		}
		return s.handles[r.shard].replica.lossOf(r)
	}
	// A collector that was only moved here has a receipt from other servers, or from a time when this cluster was there too.
	if founded, restored := s.cfg.Log.Founded(); !restored && r.span.To < founded {
		for _, url := range s.cfg.Peers() {
			if xxhash.Sum64String(url) == r.server {
				return batch.Span{From: batch.Never, To: min(founded, s.cfg.Clock.Now().UnixMilli())}, true
			}
		}
	}
	return lost, true
}

func (r *replica) lossOf(shown receipt) (lost batch.Span, known bool) {
	core := r.core.Load()
	if core == nil || !r.serving() {
		return lost, false
	}
	if shown.span.To > r.store.cfg.Clock.Now().Add(clock.Tolerance).UnixMilli() {
		return lost, true // Its clocks were wrong. If it were kept until its time comes, all the time up to then would seem lost.
	}
	lost = r.lossAfterRecovery(core.Roster().Lost(), shown)
	if lost != (batch.Span{}) {
		return lost, true
	}
	return r.silences.around(shown.span)
}

// lossAfterRecovery is for servers that a recovery did without, though they were only cut off. They may have gone on for longer than it has named.
func (r *replica) lossAfterRecovery(named []batch.Span, shown receipt) (lost batch.Span) {
	// A cluster that is younger was restored from a backup of this one, as for a rehearsal, and what it took was never ours.
	if own := r.store.letterhead; shown.history == own.history || shown.founded > own.founded || len(named) == 0 {
		return lost
	}
	// What an earlier cluster took before its final backup is here. What it took after that lies in a silence.
	if shown.founded < r.store.letterhead.founded && r.store.cfg.Log.FollowsFinal(r.stream) {
		return lost
	}
	log, until := r.store.cfg.Log, slices.MaxFunc(named, func(a, b batch.Span) int { return cmp.Compare(a.To, b.To) }).To
	theirs := shardlog.History{Cluster: log.History().Cluster, ID: fmt.Sprintf("%016x", shown.history)}
	if shown.span.To <= until || log.Inherits(theirs, r.stream, math.MaxUint64) {
		return lost
	}
	return batch.Span{From: until, To: shown.span.To}
}

// recordLosses tells every shard, since no receipt may be left of the others.
func (s *Store) recordLosses(ctx context.Context) {
	for {
		select {
		case lost := <-s.losses:
			s.cfg.Logger.Error("a collector, the bucket or a backup shows that the log lacks what it has acknowledged, so disks were emptied, rolled back or given up; "+
				"answers name that time as lost; restore a backup if there is one, and repeat the changes of queries and rules since", "until", lost.To)
			r := logrecord.Record{Flags: logrecord.IsLoss | logrecord.FromMirror, Time: s.cfg.Clock.Now().UnixMilli(), Lost: lost} // It must not move the producers' timers.
			data := r.AppendHeader(nil)
			var appends sync.WaitGroup
			insist := func(stream string, data []byte) {
				for _, err := s.cfg.Log.Append(ctx, stream, data); err != nil && pause.For(ctx, logwriter.AppendBackoff); {
					_, err = s.cfg.Log.Append(ctx, stream, data)
				}
			}
			for _, t := range s.handles {
				appends.Go(func() { insist(t.stream, data) })
			}
			for _, stream := range s.cfg.OtherStreams {
				appends.Go(func() { insist(stream, nil) })
			}
			appends.Wait()
		case <-ctx.Done():
			return
		}
	}
}
