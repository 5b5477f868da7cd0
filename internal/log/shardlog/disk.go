package shardlog

import (
	"time"

	"vouch/internal/log/consensus"
	"vouch/internal/sched/pause"
)

const (
	// syncSpacing is the least time from the start of one write to that of the next. A sync costs more than the
	// entries in it, and so does each round of messages that it sets off, so under load a short wait saves much.
	syncSpacing  = time.Millisecond
	ownWriteWait = 2 * time.Millisecond

	retryWrite    = 500 * time.Millisecond
	retryRead     = time.Second
	compactEvery  = 2 * time.Second
	sentinelEvery = time.Second
	scrubEvery    = 250 * time.Millisecond
)

// An ownWrite is one that only a Followed entry of this member's own needs. That entry also needs a round trip, and meanwhile other
// leaders' entries come. So the write waits for the next input, which is at the latest a follower's answer, and they share a sync.
type ownWrite struct {
	proposing bool        // such an entry, in the present input
	limit     *time.Timer // nil unless one waits
}

// scheduleWrite ends every input. The caller holds the lock.
func (l *Log) scheduleWrite() {
	w := &l.ownWrite
	mayWait := w.proposing && l.mesh != nil
	w.proposing = false
	switch {
	case !l.node.WantsWrite():
	case !mayWait:
		pause.Nudge(l.writable)
		if w.limit != nil {
			w.limit.Stop()
			w.limit = nil
		}
	case w.limit == nil:
		w.limit = time.AfterFunc(ownWriteWait, func() { l.do(func() {}) })
	}
}

// write puts the node's writes on the disk, one at a time, and a last one at Close.
func (l *Log) write() {
	for compacted, renewed := time.Now(), false; l.life.Err() == nil; {
		select {
		case <-l.writable:
		case <-l.life.Done():
		}
		began := time.Now()
		if began.Sub(compacted) > compactEvery {
			l.do(func() { l.node.Compact(l.wal.Segments()) })
			compacted = began
		}
		if !l.writeNext(!renewed) {
			return
		}
		renewed = true
		time.Sleep(syncSpacing - time.Since(began))
	}
	l.do(l.node.Flush)
	l.writeNext(false)
}

// writeNext outlasts a disk that is full or failing, and reports false if the log closes first.
func (l *Log) writeNext(sentinel bool) bool {
	var w *consensus.Write
	l.do(func() { w = l.node.NextWrite() })
	if w != nil {
		l.writeTimer.start()
		defer l.writeTimer.stop()
	}
	for failing := false; w != nil; failing = true {
		at, err := l.wal.Write(w)
		if err == nil && sentinel { // Or a crash just now would leave files that look like a copy.
			err = l.wal.RenewSentinel()
		}
		if err == nil {
			if failing {
				l.writeError.Store(nil)
				l.cfg.Logger.Info("the log's disk takes writes again")
			}
			l.do(func() { l.node.Written(at) })
			break
		}
		l.writeError.Store(new(err))
		if !failing {
			l.cfg.Logger.Error("the log's disk takes no writes, so this server saves nothing; check that the disk is sound and has room", "err", err)
		}
		if !pause.For(l.life, retryWrite) {
			return false
		}
	}
	return true
}

// WriteError says why the disk takes no writes, while that is so.
func (l *Log) WriteError() error {
	if err := l.writeError.Load(); err != nil {
		return *err
	}
	return nil
}

// tend keeps the sentinel file fresh, and reads the entries over and over, so that damage is found while the peers can repair it.
func (l *Log) tend() {
	if _, err := await(l.life, l, l.joined); err != nil {
		return
	}
	for round := 1; pause.For(l.life, scrubEvery); round++ {
		if round%int(sentinelEvery/scrubEvery) == 0 {
			_ = l.wal.RenewSentinel() // The next write complains of the disk.
		}
		var stream int
		var refs []consensus.Ref
		l.do(func() { stream, refs = l.node.Scrub() })
		l.load(stream, refs)
	}
}
