package rawstore

import (
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// hangsAfter is far longer than a busy disk takes for one read.
const hangsAfter = 5 * time.Second

// A ReadWatch tells whether reads of stored samples hang. Its zero value is ready for use, by any number of DBs and goroutines.
//
// Reads are too many for each to look at the clock. So they are counted in rounds, and a round that has been
// closed for hangsAfter must have no read left.
type ReadWatch struct {
	reads [2]atomic.Int64 // under way, in the open round and in the closed one
	open  atomic.Int32    // which is which

	mu       sync.Mutex
	closedAt time.Time
}

// Hanging is never true unless a read has taken hangsAfter. If it is asked often, it is true once one has taken twice that.
func (w *ReadWatch) Hanging() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	closed := 1 - w.open.Load()
	if w.reads[closed].Load() > 0 {
		return time.Since(w.closedAt) >= hangsAfter
	}
	w.open.Store(closed)
	w.closedAt = time.Now()
	return false
}

// over returns a file whose reads are watched, unless w is nil.
func (w *ReadWatch) over(file io.ReaderAt) io.ReaderAt {
	if w == nil {
		return file
	}
	return watchedFile{file, w}
}

type watchedFile struct {
	file  io.ReaderAt
	watch *ReadWatch
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	round := &f.watch.reads[f.watch.open.Load()]
	round.Add(1)
	defer round.Add(-1)
	return f.file.ReadAt(p, offset)
}
