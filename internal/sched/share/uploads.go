package share

import (
	"container/list"
	"errors"
	"io"
	"sync"
)

// Unclaimed is how long a buffer may be made for a body that has yet to arrive. A connection takes about as much.
const Unclaimed = 64 << 10

// ErrNoRoom means that a request must be sent again later.
var ErrNoRoom = errors.New("there is no room for the request")

// Uploads lends a Room to the bodies of requests, so that no sender can keep the others out of it.
//
// A body takes room as it arrives, and not for the length that it declares. Those that are still arriving have a quarter
// of the room, in which the oldest of the larger ones is cut off to make way, so bodies that stall keep out nobody. And the requests of
// one sender have an eighth of it, unless there is only one. It is safe for concurrent use.
type Uploads struct {
	Room

	mu            sync.Mutex // guards the rest, and the same in each Upload
	arriving      list.List  // the oldest first
	arrivingBytes int64
	bySender      map[string]int64
}

// An Upload is one request's part of the room. Reading its body takes some, and the request may take more.
type Upload struct {
	io.ReadCloser
	of     *Uploads
	from   Source
	claim  Claim
	unread int64

	place  *list.Element // nil once the body has arrived, or been cut off
	cutOff bool
}

// A Source is where a body comes from.
type Source struct {
	Sender string // "" if its credentials are a whole fleet's
	Body   io.ReadCloser
	Length int64  // negative if it is not known
	Copies int    // how many bytes of memory each of its own will take
	Abort  func() // makes a Read of the body fail, also one that is under way
}

// Begin takes no room yet. The caller must call Release.
func (u *Uploads) Begin(from Source) *Upload {
	up := &Upload{ReadCloser: from.Body, of: u, from: from, claim: u.Claim(), unread: from.Length}
	if from.Length != 0 {
		u.mu.Lock()
		defer u.mu.Unlock()
		up.place = u.arriving.PushBack(up)
	}
	return up
}

// Arriving is the part of the room that bodies hold which have yet to end.
func (u *Uploads) Arriving() int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.arrivingBytes
}

// Read returns ErrNoRoom if the body does not fit, or has been cut off. Its connection is then of no further use.
func (up *Upload) Read(p []byte) (int, error) {
	n, err := up.ReadCloser.Read(p)
	up.unread -= int64(n)
	up.of.mu.Lock()
	defer up.of.mu.Unlock()
	if err != nil || up.unread == 0 {
		up.leaveLine()
	}
	if up.cutOff || n > 0 && !up.grow(n*up.from.Copies) {
		return 0, ErrNoRoom
	}
	return n, err
}

// Grow reports false, and takes nothing, if there is no room.
func (up *Upload) Grow(bytes int) bool {
	up.of.mu.Lock()
	defer up.of.mu.Unlock()
	return !up.cutOff && up.grow(bytes)
}

func (up *Upload) grow(bytes int) bool {
	u := up.of
	more := int64(bytes)
	held := u.bySender[up.from.Sender]
	if held > up.claim.bytes && held+more > u.Bytes/8 || !up.claim.Grow(bytes) {
		return false
	}
	up.chargeSender(more)
	if up.place == nil {
		return true
	}
	u.arrivingBytes += more
	average := (u.arrivingBytes - up.claim.bytes) / int64(max(1, u.arriving.Len()-1)) // Large bodies that keep coming must not cut off small, slow ones.
	for next := u.arriving.Front(); next != nil && u.arrivingBytes-up.claim.bytes > u.Bytes/4; {
		oldest := next.Value.(*Upload)
		next = next.Next()
		if oldest != up && oldest.claim.bytes >= max(1, average) {
			oldest.leaveLine()
			oldest.cutOff = true
			oldest.from.Abort()
		}
	}
	return true
}

func (up *Upload) chargeSender(bytes int64) {
	u := up.of
	sender := up.from.Sender
	if sender == "" {
		return
	} else if u.bySender == nil {
		u.bySender = map[string]int64{}
	}
	u.bySender[sender] += bytes
	if u.bySender[sender] == 0 {
		delete(u.bySender, sender)
	}
}

func (up *Upload) leaveLine() {
	if up.place != nil {
		up.of.arriving.Remove(up.place)
		up.place = nil
		up.of.arrivingBytes -= up.claim.bytes
	}
}

// Release gives back all that was taken. Abort is not called afterwards.
func (up *Upload) Release() {
	up.of.mu.Lock()
	defer up.of.mu.Unlock()
	up.leaveLine()
	up.chargeSender(-up.claim.bytes)
	up.claim.Release()
}
