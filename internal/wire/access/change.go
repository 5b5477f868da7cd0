package access

import (
	"context"
	"errors"
	"net/http"
	"time"
)

// longestUnread is how long a change may have lain in the kernel. A proxy may keep its connection open when its own client has gone.
const longestUnread = 3 * time.Second

var errUnread = errors.New("this node was paused while the request waited, and its sender may have given up")

// BeginChange comes once the body of a request that changes something has been read. A sender who has given up may since have
// made the change elsewhere, and then others, which this one would undo. So it fails if that may be, and otherwise returns
// the request's context, of which Abandoned can ask again.
func BeginChange(r *http.Request) (context.Context, error) {
	c, _ := r.Context().Value(connectionKey{}).(*connection)
	if c == nil {
		return r.Context(), nil
	}
	switch open, silent := c.sender(); {
	case !open:
		return nil, ErrAbandoned
	case silent > longestUnread:
		return nil, errUnread
	}
	return Awaited(r.Context(), func() bool { open, _ := c.sender(); return open }), nil
}

// sender asks the kernel whether the other end is open, and how long ago its last bytes came.
func (c *connection) sender() (open bool, silent time.Duration) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { open, silent = senderOf(fd) }) // It fails if this end is closed.
	}
	return open, silent
}
