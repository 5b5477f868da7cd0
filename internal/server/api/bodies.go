package api

import (
	"io"
	"net/http"
	"time"

	"vouch/internal/sched/share"
	"vouch/internal/wire/access"
	"vouch/internal/wire/refusal"
)

const (
	// bodyRoom bounds the bodies of one role's requests that are being served.
	bodyRoom = 4 * maxBody
	// bodyTimeout keeps a sender that stalls from keeping its part of that.
	bodyTimeout = 30 * time.Second
)

var errNoRoom = refusal.New(refusal.Overloaded, "this server holds too many large requests; retry shortly, or ask another")

// holdBodies refuses a request whose body there is no room for. Each role has a room of its own, so
// that readers cannot keep out writers, nor either of them administration.
func holdBodies(next http.Handler) http.Handler {
	rooms := map[access.Role]*share.Room{}
	for _, role := range []access.Role{access.Anyone, access.Read, access.Write, access.Host, access.Admin, access.Member} {
		rooms[role] = &share.Room{Bytes: bodyRoom}
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength == 0 || r.ContentLength > maxBody { // The latter is refused unread.
			next.ServeHTTP(w, r)
			return
		}
		claim := rooms[access.GrantOf(r.Context()).Role].Claim()
		defer claim.Release()
		if r.ContentLength < 0 {
			r.Body = &claimedBody{r.Body, &claim}
		} else if !claim.Grow(int(r.ContentLength)) {
			classify(errNoRoom).send(&call{w: w, r: r}, nil)
			return
		}
		// The server lifts the deadline at the end of the body. Only test recorders have none.
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout))
		next.ServeHTTP(w, r)
	})
}

// A claimedBody is one of unknown length, which takes room as it arrives.
type claimedBody struct {
	io.ReadCloser
	claim *share.Claim
}

func (b *claimedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if !b.claim.Grow(n) {
		err = errNoRoom
	}
	return n, err
}
