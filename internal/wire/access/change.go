package access

import (
	"context"
	"errors"
	"net/http"
	"time"
)

// longestUnread is how long a change may have lain in the kernel. A proxy may keep its connection open when its own client has gone.
const longestUnread = 3 * time.Second

// longestWait bounds the wait for a close that is on its way.
const longestWait = time.Second

var errUnread = errors.New("this node was paused while the request waited, and its sender may have given up")

// BeginChange comes once the body of a request that changes something has been read. A sender who has given up may since have
// made the change elsewhere, and then others, which this one would undo. So it fails if that may be, and otherwise returns
// the request's context, of which Abandoned can ask again.
func BeginChange(r *http.Request) (context.Context, error) {
	c, _ := r.Context().Value(connectionKey{}).(*connection)
	if c == nil {
		return r.Context(), nil
	}
	// A sender may take its leave in TLS alone. The kernel knows nothing of that, but it ends the request's context.
	look := func() sender {
		s := c.sender()
		s.open = s.open && r.Context().Err() == nil
		return s
	}
	if err := checkSender(look); err != nil {
		return nil, err
	}
	return Awaited(r.Context(), func() bool { return look().open }), nil
}

// A sender is what the kernel knows of the other end of a connection.
type sender struct {
	open      bool
	silent    time.Duration // since its last bytes came
	roundTrip time.Duration // at most, as a rule
}

// checkSender looks twice. If the network has held a request up, the sender's kernel goes on sending it after a close,
// and tells of that close only once the request has been acknowledged.
func checkSender(look func() sender) error {
	s := look()
	wait := time.Duration(0)
	if s.open && s.silent <= longestUnread {
		wait = min(2*s.roundTrip, longestWait)
		time.Sleep(wait)
		s = look() // This node may have been paused during the wait, too.
	}
	if !s.open {
		return ErrAbandoned
	} else if s.silent > longestUnread+wait {
		return errUnread
	}
	return nil
}

func (c *connection) sender() (s sender) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { s = senderOf(fd) }) // It fails if this end is closed.
	}
	return s
}
