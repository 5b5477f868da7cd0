package call

import (
	"context"
	"sync"
	"sync/atomic"

	"vouch/internal/sched/share"
)

// A reply gets its buffer only when its data are ready, so a query that waits holds none. A large one also waits for room, which it keeps
// until it has been compressed. That takes a core and no client, so the line moves however slowly replies are read.

const (
	// smallBuffer needs no room. It has a pool of its own, or it would keep the memory of some earlier, large reply.
	smallBuffer = 256 << 10
	// afterData is left for the warnings and the certificate.
	afterData = 4 << 10
)

// making is of the process, as its memory is. It is nil, and keeps nobody waiting, until LimitReplies.
var making atomic.Pointer[share.Line]

var (
	smallBuffers = sync.Pool{New: func() any { return new([]byte) }}
	largeBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// A loan is a buffer, with its room.
type loan struct {
	buffer *[]byte // or nil
	pool   *sync.Pool
	place  share.Place
}

func poolFor(bytes int) *sync.Pool {
	if bytes <= smallBuffer {
		return &smallBuffers
	}
	return &largeBuffers
}

// Buffer returns empty memory for a reply with about so many bytes of data. It lasts until it has been sent, or until the next call of this or ReturnBuffer.
func (c *Call) Buffer(ctx context.Context, bytes int) (_ []byte, err error) {
	c.ReturnBuffer()
	bytes += afterData
	if bytes > smallBuffer {
		const withCompressed = 2
		if c.lent.place, err = making.Load().Enter(ctx, withCompressed*int64(bytes)); err != nil {
			return nil, err
		}
	}
	c.lent.pool = poolFor(bytes)
	buffer := c.lent.pool.Get().(*[]byte)
	if isWasteful := bytes > smallBuffer && cap(*buffer) > 4*bytes; cap(*buffer) < bytes || isWasteful {
		*buffer = make([]byte, 0, bytes+bytes/8)
	}
	c.lent.buffer = buffer
	return *buffer, nil
}

// LeaveRoom is for a call that keeps its buffer, and is about to wait.
func (c *Call) LeaveRoom() { c.lent.place.Leave() }

// ReturnBuffer does nothing if the call has none.
func (c *Call) ReturnBuffer() {
	c.LeaveRoom()
	if buffer := c.lent.buffer; buffer != nil && cap(*buffer) <= MaxPooled {
		c.lent.pool.Put(buffer)
	}
	c.lent.buffer = nil
}
