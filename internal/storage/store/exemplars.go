package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
	"vouch/internal/wire/refusal"
)

// exemplarsFile is like summariesFile. It has the position of its checkpoint, and the exemplars.
const exemplarsFile = "exemplars"

// MaxExemplars is the most that one request gets, from all shards in equal parts.
const MaxExemplars = 50_000

// Exemplars returns the newest that are selected, from one replica of each shard, in no order and with any repeats.
func (s *Store) Exemplars(ctx context.Context, of logrecord.Selection) (all []batch.Exemplar, truncated bool, _ error) {
	selectors, err := of.Matchers()
	if err != nil {
		return nil, false, err
	}
	request, _ := json.Marshal(of) // Plain values cannot fail.
	found := make([][]batch.Exemplar, len(s.handles))
	var remote errgroup.Group
	for i, t := range s.handles {
		if core := t.replica.core.Load(); core != nil && t.replica.serving() {
			if err == nil {
				found[i], err = core.Exemplars.Select(ctx, selectors, of.Span, s.exemplarsOfShard())
			}
			continue
		}
		remote.Go(func() error {
			for _, name := range s.route(i) {
				if reply, err := s.exchange(ctx, name, http.MethodPost, fmt.Sprintf("shards/%d/exemplars", i), request); err == nil {
					d := codec.NewDecoder(reply)
					found[i] = batch.ReadExemplars(&d, nil)
					return d.End()
				}
			}
			return refusal.New(refusal.Unavailable, "no server that holds shard %d answers; retry shortly", i)
		})
	}
	err = cmp.Or(err, remote.Wait())
	return slices.Concat(found...), slices.ContainsFunc(found, func(some []batch.Exemplar) bool { return len(some) == s.exemplarsOfShard() }), err
}

func (s *Store) exemplarsOfShard() int { return MaxExemplars / len(s.handles) }

func serveExemplars(w http.ResponseWriter, req *http.Request, r *replica) {
	exchanges(func(ctx context.Context, request []byte) ([]byte, error) {
		var of logrecord.Selection
		core := r.core.Load()
		if core == nil || !r.serving() {
			return nil, errNotHere
		} else if err := json.Unmarshal(request, &of); err != nil {
			return nil, err
		}
		selectors, err := of.Matchers()
		if err != nil {
			return nil, err
		}
		found, err := core.Exemplars.Select(ctx, selectors, of.Span, r.store.exemplarsOfShard())
		return batch.AppendExemplars(nil, found), err
	})(w, req)
}

// saveExemplars comes before the checkpoint of a position is committed.
func (r *replica) saveExemplars(core *shard.Shard, position uint64) {
	all := core.Exemplars.All()
	if len(all) == 0 {
		return
	}
	saved := binary.AppendUvarint(nil, position)
	path := filepath.Join(r.dir, exemplarsFile)
	for some := range slices.Chunk(all, 10_000) {
		saved = batch.AppendExemplars(saved, some)
	}
	err := os.WriteFile(path+".new", saved, 0o666)
	if err == nil {
		err = os.Rename(path+".new", path)
	}
	if err != nil {
		r.logger.Warn("cannot save the exemplars; a restart will lose them; check that the disk is sound and has room", "err", err)
	}
}

// loadExemplars passes over a file from before the checkpoint, as a deletion may lie between the two.
func (r *replica) loadExemplars(core *shard.Shard) {
	core.Exemplars.Limit = r.store.cfg.ExemplarBytes
	saved, _ := os.ReadFile(filepath.Join(r.dir, exemplarsFile)) // Mostly there is none.
	d := codec.NewDecoder(saved)
	for current := d.Uvarint64() >= core.Position(); current && d.Len() > 0 && d.Err() == nil; {
		some := batch.ReadExemplars(&d, nil)
		if d.Err() == nil {
			core.Exemplars.Add(some...)
		}
	}
}
