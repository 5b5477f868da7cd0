package call

import (
	"cmp"
	"errors"
	"net/http"
	"sync"
	"time"

	"vouch/internal/sched/share"
)

const (
	// outboxBytes bounds the replies that are being sent. The largest is not counted while all are being read,
	// or one huge reply and the dashboards beside it would cut each other off.
	outboxBytes = 512 << 20
	// readingPause is how long a reader may take nothing, and still be said to read.
	readingPause = time.Second
	// A reader must take a piece of its reply in pieceTimeout, or is cut off.
	pieceBytes, pieceTimeout = 256 << 10, 20 * time.Second
	// smallReply is what a socket takes without waiting for its reader.
	smallReply = 16 << 10
)

// outgoing is of the process, as its memory is.
var outgoing = outbox{limit: outboxBytes}

// An outbox bounds the memory of replies that are not being read. When it is full, the reader who
// has taken nothing for longest loses its connection, so those who do read are never turned away.
type outbox struct {
	mu           sync.Mutex // guards the rest
	sending      map[*delivery]bool
	bytes, limit int
}

type delivery struct {
	conn    *http.ResponseController
	bytes   int
	movedAt time.Time // guarded by the outbox
}

var errNotRead = errors.New("the client has stopped reading its reply")

// SendPart sends more of a reply that has no length, and that keeps so many bytes in memory meanwhile.
func (c *Call) SendPart(part []byte, held int) error { return outgoing.write(c.W, part, held) }

// write sends a body that keeps so many bytes in memory. It gives up if the client does not read.
func (o *outbox) write(w http.ResponseWriter, body []byte, held int) error {
	if len(body) <= smallReply {
		// Only test recorders have no deadline. The server lifts it after the reply.
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(pieceTimeout))
		_, err := w.Write(body)
		return err
	}
	d := &delivery{conn: http.NewResponseController(w), bytes: held}
	o.enter(d)
	defer o.leave(d)
	for len(body) > 0 {
		if !o.renew(d) {
			return errNotRead
		}
		n, err := w.Write(body[:min(len(body), pieceBytes)])
		if err != nil {
			return err
		}
		body = body[n:]
	}
	return nil
}

// UnreadBytes is the memory of the replies that clients have yet to read.
func UnreadBytes() int64 {
	outgoing.mu.Lock()
	defer outgoing.mu.Unlock()
	return int64(outgoing.bytes)
}

func (o *outbox) resize(limit int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.limit = limit
}

func (o *outbox) enter(d *delivery) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.sending) > 0 && o.bytes+d.bytes > o.limit {
		var slowest *delivery
		largest := d.bytes
		for other := range o.sending {
			largest = max(largest, other.bytes)
			if slowest == nil || other.movedAt.Before(slowest.movedAt) {
				slowest = other
			}
		}
		if time.Since(slowest.movedAt) < readingPause && o.bytes+d.bytes-largest <= o.limit {
			break
		}
		o.remove(slowest)
		_ = slowest.conn.SetWriteDeadline(time.Unix(1, 0))
	}
	if o.sending == nil {
		o.sending = map[*delivery]bool{}
	}
	o.sending[d], o.bytes, d.movedAt = true, o.bytes+d.bytes, time.Now()
}

// renew gives a delivery time for its next piece, unless it has been cut off.
func (o *outbox) renew(d *delivery) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sending[d] {
		d.movedAt = time.Now()
		_ = d.conn.SetWriteDeadline(d.movedAt.Add(pieceTimeout))
	}
	return o.sending[d]
}

func (o *outbox) leave(d *delivery) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.remove(d)
}

func (o *outbox) remove(d *delivery) {
	if o.sending[d] {
		delete(o.sending, d)
		o.bytes -= d.bytes
	}
}

// LimitReplies bounds the bytes that clients have yet to read, and again those of the replies that are being made. Zero is for the most.
func LimitReplies(bytes int64) {
	bytes = min(cmp.Or(bytes, outboxBytes), outboxBytes)
	outgoing.resize(int(bytes))
	making.Store(share.NewLine(bytes))
}
