// Package spool keeps batches on disk while the cluster is away, within a limit, and remembers
// which times it had to give up.
//
// The file "stream" identifies the collector. Each producer has a folder of segments, and a file "lost" if it has lost anything:
//
//	segment <id>_<from>: record...
//	record:              length (4) | CRC-32C of the rest (4) | from (8) | to (8) | batch
//
// Nothing here has been acknowledged, so no batch is synced, and no damage is an error:
// what cannot be written or read back is reported as lost. Sound batches of another format are
// not damage, since another version can still send them: Open refuses them and changes nothing.
package spool

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"vouch/internal/wire/batch"
)

// maxSegmentBytes is about what is resent in one request, and what is dropped at once.
const maxSegmentBytes = 512 << 10

// A Spool holds a queue for each producer. It and its queues are safe for concurrent use.
type Spool struct {
	dir          string
	stream       batch.Stream
	limit        int64
	segmentBytes int64
	firstID      uint64 // of the segments that this run writes
	logger       *slog.Logger

	mu     sync.Mutex        // guards the rest, and every queue
	queues map[string]*Queue // by folder name; only those with something in them
	bytes  int64
	nextID uint64

	released map[string]int64 // see released.go
}

// Open reads what an earlier run left in dir. now, in Unix milliseconds, bounds what a damaged tail may have held.
func Open(dir string, limit int64, now int64, logger *slog.Logger) (*Spool, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("cannot create the spool: %w", err)
	}
	folders, err := os.ReadDir(dir)
	if err != nil {
		return nil, fmt.Errorf("cannot read the spool: %w", err)
	}
	s := &Spool{dir: dir, limit: limit, segmentBytes: min(maxSegmentBytes, limit/8), logger: logger, queues: map[string]*Queue{}}
	for _, folder := range folders {
		if folder.IsDir() {
			q := &Queue{spool: s, folder: folder.Name()}
			if err := q.checkFormat(); err != nil {
				return nil, fmt.Errorf("cannot use the spool: %w, or run the version that wrote it until it is sent, or delete %s to give up its samples", err, dir)
			}
			s.queues[q.folder] = q
		}
	}
	for _, folder := range slices.Sorted(maps.Keys(s.queues)) {
		if err := s.queues[folder].load(now); err != nil {
			return nil, fmt.Errorf("cannot read the spool: %w", err)
		}
	}
	s.firstID = s.nextID
	s.shrink()
	s.identify()
	s.readReleased()
	return s, nil
}

// identify gives the collector the stream that it had before, or else a new one. With a new one at every
// start it would still be right, but the cluster would go on waiting for the old one for a while.
func (s *Spool) identify() {
	path := filepath.Join(s.dir, streamName)
	text, _ := os.ReadFile(path)
	if id, err := strconv.ParseUint(string(text), 10, 32); err == nil {
		s.stream = batch.Stream(id)
		return
	}
	s.stream = batch.Stream(rand.Uint32() | 1)
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err == nil {
		_, err = fmt.Fprint(f, s.stream)
		err = errors.Join(err, f.Close())
	}
	s.warn(err)
}

// Stream tells this spool's collector from others that feed the same producers.
func (q *Queue) Stream() batch.Stream { return q.spool.stream }

// Stream is that of all its queues.
func (s *Spool) Stream() batch.Stream { return s.stream }

// Place stands for its host and its path. Unlike its Stream, that outlasts the loss of its folder. It is 0 if it is not known.
func (s *Spool) Place() batch.Machine {
	host, hostErr := os.Hostname()
	path, pathErr := filepath.Abs(s.dir)
	if hostErr != nil || pathErr != nil {
		return 0
	}
	return batch.MachineOf(host+path, 0)
}

// Producers lists those that have batches in the spool.
func (s *Spool) Producers() (producers []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, q := range s.queues {
		if len(q.segments) > 0 {
			producers = append(producers, q.producer)
		}
	}
	return producers
}

// Bytes is how much the spool holds.
func (s *Spool) Bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// FirstOfThisRun numbers the first segment that has been written since Open. Later ones have higher numbers.
func (s *Spool) FirstOfThisRun() uint64 { return s.firstID }

// Next numbers the next segment to be written.
func (s *Spool) Next() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.nextID
}

// DropThisRun deletes the batches that have been appended since Open. No queue may be in use.
func (s *Spool) DropThisRun() error { return s.Drop(s.firstID, math.MaxUint64) }

// Drop deletes the segments from one number up to another. No queue may be in use.
func (s *Spool) Drop(first, end uint64) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, q := range s.queues {
		q.segments = slices.DeleteFunc(q.segments, func(one segment) bool {
			if one.id < first || one.id >= end {
				return false
			}
			if failed := os.Remove(q.path(one.name)); !errors.Is(failed, os.ErrNotExist) {
				err = errors.Join(err, failed)
			}
			s.bytes -= one.bytes
			return true
		})
	}
	return err
}

// Queue returns a producer's queue, which must have one user at a time.
func (s *Spool) Queue(producer string) *Queue {
	sum := sha256.Sum256([]byte(producer)) // a label's value need not make a file name
	folder := hex.EncodeToString(sum[:16])
	s.mu.Lock()
	defer s.mu.Unlock()
	q := s.queues[folder]
	if q == nil {
		q = &Queue{spool: s, folder: folder}
	}
	q.producer = producer
	return q
}

// shrink drops the oldest segments, whoever's they are, until the spool is within its limit.
func (s *Spool) shrink() {
	for s.bytes > s.limit {
		var oldest *Queue
		for _, q := range s.queues {
			if len(q.segments) > 0 && (oldest == nil || q.segments[0].id < oldest.segments[0].id) {
				oldest = q
			}
		}
		if oldest.lost == nil {
			s.logger.Warn("the spool is full; dropping the oldest samples; restore the way to the servers, or raise --spool-mib", "producer", oldest.producer, "limit", s.limit)
		}
		oldest.lose(oldest.segments[0].span)
		oldest.removeOldest()
	}
}

func (s *Spool) warn(err error) {
	if err != nil {
		s.logger.Warn("cannot use the spool, so samples may be lost while the servers are away; check that --dir is writable and has room", "err", err)
	}
}

func (q *Queue) path(name string) string { return filepath.Join(q.spool.dir, q.folder, name) }
