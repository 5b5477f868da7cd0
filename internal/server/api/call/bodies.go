package call

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"vouch/internal/sched/share"
	"vouch/internal/storage/filestore"
	"vouch/internal/storage/remoteraw"
	"vouch/internal/storage/store"
	"vouch/internal/wire/access"
	"vouch/internal/wire/refusal"
)

const (
	// bodyRoom is the most for the bodies of one role's requests that are being served.
	bodyRoom = 4 * MaxBody
	// bodyTimeout keeps a sender that stalls from keeping its part of that.
	bodyTimeout = 30 * time.Second
	// formCopies is what a form takes for each of its bytes: it is read in pieces, joined, made a string and decoded.
	formCopies = 3
)

var errNoRoom = refusal.New(refusal.Overloaded, "this server holds too many large requests; retry shortly, or ask another")

// HoldBodies refuses a request whose body there is no room for. Each role has a room of its own, so
// that readers cannot keep out writers, nor either of them administration. A room of zero is for the most.
func HoldBodies(room int64, next http.Handler) http.Handler {
	room = min(cmp.Or(room, bodyRoom), bodyRoom)
	rooms := map[access.Role]*share.Uploads{}
	for _, role := range append([]access.Role{access.Anyone, access.Read, access.Write, access.Host, access.Admin, access.Member}, access.TeamRoles...) {
		rooms[role] = &share.Uploads{Room: share.Room{Bytes: room}}
	}
	forPeers := &share.Uploads{Room: share.Room{Bytes: bodyRoom}}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength == 0 {
			next.ServeHTTP(w, r)
			return
		}
		grant := access.GrantOf(r.Context())
		control := http.NewResponseController(w)
		copies := 1
		if isForm(r) {
			copies = formCopies
		}
		// The server lifts the deadline at the end of the body. Only test recorders have none.
		_ = control.SetReadDeadline(time.Now().Add(bodyTimeout))
		uploads := rooms[grant.Role]
		if isBetweenPeers(r.URL.Path) { // They bound what they send each other, and a file of theirs cannot be split.
			uploads = forPeers
		}
		most := min(MaxBody, uploads.Bytes/2/int64(copies)) // A Room gives no claim more than half.
		if r.ContentLength > most {
			// A client may send all of its body before it reads the reply, which it would lose if the connection were reset.
			w.Header().Set("Connection", "close")
			readsOn := control.EnableFullDuplex() == nil
			Classify(tooLarge(most)).Send(New(w, r), nil)
			if readsOn && control.Flush() == nil {
				_, _ = io.CopyN(io.Discard, r.Body, 2*MaxBody) // It is refused either way.
			}
			return
		}
		upload := uploads.Begin(share.Source{Sender: grant.Producer, Body: http.MaxBytesReader(w, r.Body, most), Length: r.ContentLength, Copies: copies,
			Abort: func() { _ = control.SetReadDeadline(time.Now()) }})
		defer upload.Release()
		held := *r // The server goes by its own request's body, to tell whether the connection can be used again.
		held.Body = upload
		next.ServeHTTP(w, &held)
	})
}

func isBetweenPeers(path string) bool {
	return strings.HasPrefix(path, store.PathPrefix) || strings.HasPrefix(path, remoteraw.PathPrefix) || strings.HasPrefix(path, filestore.PathPrefix)
}

func tooLarge(most int64) error {
	return &Failure{Status: http.StatusRequestEntityTooLarge, Kind: "bad_data",
		Message: fmt.Sprintf("the request is larger than %d MiB; split it", most>>20)}
}

// discardBody lets a sender for which there is no room finish. Otherwise its connection would be reset, and it would not learn why.
func (c *Call) discardBody() {
	c.W.Header().Set("Connection", "close")
	if upload, ok := c.R.Body.(*share.Upload); ok {
		upload.Release()
		_, _ = io.Copy(io.Discard, upload.ReadCloser) // It is refused either way.
	}
}
