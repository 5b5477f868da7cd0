package query

import (
	"cmp"
	"context"
)

// A Lender has the memory for a reply. A large one has a place in a line, in which others wait with their locks and their turns.
// So a request must never wait while it has that place.
type Lender interface {
	// Buffer waits for about so many bytes.
	Buffer(ctx context.Context, bytes int) ([]byte, error)
	// LeaveRoom gives up the place, and keeps the memory.
	LeaveRoom()
	// ReturnBuffer gives up both.
	ReturnBuffer()
}

// replyBuffer returns what so many bytes of data are to be appended to. If it reports false, the attempt will end with an error.
func (a *account) replyBuffer(bytes int) (_ []byte, ok bool) {
	if a.req.Lender == nil {
		return a.req.Encode, true
	}
	dst, err := a.req.Lender.Buffer(&a.metered, bytes)
	a.unpaid, a.hasBuffer = cmp.Or(a.unpaid, err), err == nil
	return append(dst, a.req.Encode...), err == nil
}

// beforeWaiting is for a reply that may have been encoded already. Certifying it can still take a turn, or another server.
func (a *account) beforeWaiting() {
	if a.hasBuffer {
		a.req.Lender.LeaveRoom()
	}
}

// dropReply follows any failure, since a reply is encoded before its last checks.
func (a *attempt) dropReply() {
	a.answer.Data = nil
	if a.hasBuffer {
		a.hasBuffer = false
		a.req.Lender.ReturnBuffer()
	}
}
