package share

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// A Line is a room for work that ends by itself. What does not fit waits its turn, and what is larger than the whole room has that to itself.
// Whoever has a place must not wait for another. A nil one keeps nobody waiting. It is safe for concurrent use.
type Line struct {
	bytes int64
	room  *semaphore.Weighted

	mu      sync.Mutex
	waiting list.List // of the times at which they came
}

// placed is of the process, as its memory is.
var placed atomic.Int64

// Placed is the bytes of all the places in all lines.
func Placed() int64 { return placed.Load() }

// NewLine returns one with so many bytes.
func NewLine(bytes int64) *Line { return &Line{bytes: bytes, room: semaphore.NewWeighted(bytes)} }

// Bytes is the size of the room.
func (l *Line) Bytes() int64 {
	if l == nil {
		return 0
	}
	return l.bytes
}

// A Place is some of a line's bytes. The zero value is none.
type Place struct {
	line  *Line
	bytes int64
}

func (l *Line) place(bytes int64) Place {
	placed.Add(bytes)
	return Place{l, bytes}
}

// TryEnter returns a place if there is one now, and nobody is waiting.
func (l *Line) TryEnter(bytes int64) (_ Place, ok bool) {
	if l == nil {
		return Place{}, true
	} else if bytes = min(bytes, l.bytes); !l.room.TryAcquire(bytes) {
		return Place{}, false
	}
	return l.place(bytes), true
}

// Enter waits for a place, unless the context ends.
func (l *Line) Enter(ctx context.Context, bytes int64) (Place, error) {
	if p, ok := l.TryEnter(bytes); ok {
		return p, nil
	}
	l.mu.Lock()
	came := l.waiting.PushBack(time.Now())
	l.mu.Unlock()
	bytes = min(bytes, l.bytes)
	err := l.room.Acquire(ctx, bytes)
	l.mu.Lock()
	l.waiting.Remove(came)
	l.mu.Unlock()
	if err != nil {
		return Place{}, err
	}
	return l.place(bytes), nil
}

// Delay is for how long the first in line has waited, or 0 if there is none.
func (l *Line) Delay() time.Duration {
	if l == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if first := l.waiting.Front(); first != nil {
		return time.Since(first.Value.(time.Time))
	}
	return 0
}

// Leave does nothing the second time.
func (p *Place) Leave() {
	if p.line != nil {
		placed.Add(-p.bytes)
		p.line.room.Release(p.bytes)
	}
	*p = Place{}
}
