package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"vouch/internal/roster"
	"vouch/internal/roster/moved"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/backup"
	"vouch/internal/storage/rawstore"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

const (
	// checkpointWait allows for a checkpoint that is under way and the one after it, on a slow disk.
	checkpointWait = 2 * time.Minute
	checkpointPoll = 20 * time.Millisecond
)

// A backupRequest says what of a snapshot is wanted.
type backupRequest struct {
	has []uint64 // segments to leave out
	// related makes a replica refuse unless it has one of those. Each replica writes segments of its own, so any other would send everything.
	related bool
	reached int64 // see Reached; it is of the last backup, or zero
}

var errUnrelated = errors.New("it has no segment of the last backup")

// Backup sends a snapshot of a shard with all that was acknowledged before the call, but for the segments that the caller has. It
// comes from a replica that has dropped least, and that has some of those if it can. If none of those can for a while, it comes from any, so another call
// may do better. After an error nothing has been sent; a snapshot that breaks off is no error, as its receiver can tell.
func (s *Store) Backup(ctx context.Context, stream string, w http.ResponseWriter, reached int64, has ...uint64) error {
	index := slices.Index(Streams(len(s.handles)), stream)
	if index < 0 {
		return errors.New("there is no such shard")
	}
	owners := slices.Clone(s.cfg.Log.Owners(stream))
	rand.Shuffle(len(owners), func(i, j int) { owners[i], owners[j] = owners[j], owners[i] })
	best := owners[:s.directory.KeepingMostFirst(owners, index)]
	take := func(want backupRequest) func(string) error {
		return func(name string) error { return s.backupFrom(ctx, name, index, want, w) }
	}
	if len(has) > 0 && copyFromAny(best, take(backupRequest{has: has, related: true, reached: reached})) == nil {
		return nil
	}
	return s.copyFromBest(ctx, owners, index, take(backupRequest{has: has, reached: reached}))
}

func (s *Store) backupFrom(ctx context.Context, name string, index int, want backupRequest, w http.ResponseWriter) error {
	if name == s.cfg.Name {
		return s.handles[index].replica.backup(ctx, want, w)
	}
	if c, fresh := s.directory.ReplicaOf(name, index); !fresh || !c.Serving {
		return errNotHere
	}
	ctx, cancel := s.directory.WhileAlive(ctx, name)
	defer cancel()
	path := fmt.Sprintf("shards/%d/backup?related=%t&reached=%d&has=%s", index, want.related, want.reached, apiv1.FormatSegments(want.has))
	snapshot, err := s.open(ctx, name, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	_, _ = io.Copy(stallWriter{w}, snapshot)
	return nil
}

func serveBackup(w http.ResponseWriter, req *http.Request, r *replica) {
	has, err := apiv1.ParseSegments(req.FormValue("has"))
	if err == nil {
		reached, _ := strconv.ParseInt(req.FormValue("reached"), 10, 64) // An older server gives none.
		err = r.backup(req.Context(), backupRequest{has, req.FormValue("related") == "true", reached}, w)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (r *replica) backup(ctx context.Context, want backupRequest, w http.ResponseWriter) error {
	r.judgeBackup(ctx, want.reached)
	snapshot, err := r.freshSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if want.related && !snapshot.HasAny(want.has) {
		return errUnrelated
	}
	_ = r.send(snapshot, w, want.has...)
	return nil
}

// freshSnapshot appends a barrier, and has the follower take a checkpoint that covers it.
func (r *replica) freshSnapshot(ctx context.Context) (*rawstore.Snapshot, error) {
	if !r.serving() {
		return nil, errNotHere
	}
	ctx, cancel := context.WithTimeout(ctx, checkpointWait)
	defer cancel()
	position, err := r.store.appendBarrier(ctx, r.stream)
	if err != nil {
		return nil, err
	}
	for r.serving() && pause.For(ctx, checkpointPoll) {
		if r.checkpointed() < position {
			r.wanted.Store(position)
		} else if snapshot, err := rawstore.OpenSnapshot(r.dir); err == nil && snapshot.Position >= position {
			return snapshot, nil
		} else if err == nil {
			snapshot.Close()
		}
	}
	return nil, errors.Join(errors.New("the shard could not be checkpointed"), ctx.Err())
}

// restore installs the backup's snapshot, if this cluster has one and a log that starts at first follows on from it.
func (r *replica) restore(ctx context.Context, first uint64) (restored bool, err error) {
	b := r.store.cfg.Restore
	if b == nil || PieceFor(b, r.handle.index).Position+1 < first {
		return false, nil
	}
	piece := PieceFor(b, r.handle.index)
	began := now()
	if err := CheckPosition(b, piece); err != nil {
		return false, err
	}
	r.logger.Info("restoring from the backup", "bytes", piece.Bytes)
	install := func(snapshot io.Reader) error { return rawstore.Install(r.dir, snapshot) }
	if b.Shards < r.store.cfg.Shards {
		r.store.dividing.Lock()
		defer r.store.dividing.Unlock()
		install = func(snapshot io.Reader) error { return r.installPart(ctx, snapshot) }
	}
	if err := b.Read(piece, install); err != nil {
		return false, err
	}
	r.logger.Info("restored from the backup", "took", now()-began)
	return true, nil
}

// CheckPosition fails unless a shard's piece is at the position that its backup says. The log would not follow on from it.
func CheckPosition(b *backup.Backup, piece backup.Piece) error {
	return b.Read(piece, func(snapshot io.Reader) error {
		position, err := rawstore.SnapshotPosition(snapshot)
		if err == nil && position != piece.Position {
			err = fmt.Errorf("it is at position %d, and the backup's manifest, which must be damaged, says %d", position, piece.Position)
		}
		return err
	})
}

// A Shortfall is what a backup lacks of one shard.
type Shortfall struct {
	rawstore.Shortfall
	LostTime []batch.Span // of which the log has lost records, within the retention
	Moved    *moved.Days  // which are in a bucket instead; may be nil
}

// Shortfalls returns what a backup lacks of each shard.
func Shortfalls(b *backup.Backup) (all []Shortfall, err error) {
	for _, stream := range Streams(b.Shards) {
		err = errors.Join(err, b.Read(b.Piece(stream), func(snapshot io.Reader) error {
			s, state, err := rawstore.SnapshotShortfall(snapshot)
			lost := slices.DeleteFunc(roster.LostIn(b.ProducerLabel, state), func(span batch.Span) bool { return span.To < s.KeptFrom })
			all = append(all, Shortfall{s, lost, roster.MovedIn(b.ProducerLabel, state)})
			return err
		}))
	}
	return all, err
}
