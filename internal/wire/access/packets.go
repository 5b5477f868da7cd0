package access

import "net/http"

// leastSplit is about the size of a body from which net/http sends a reply's first 4 KiB apart from the rest.
const leastSplit = 3500

// InFewPackets runs write, which gives w the whole of a body whose size is in the header, and has that sent in full packets.
// A packet costs both ends, and any tunnel between them, more than its bytes do.
func InFewPackets(w http.ResponseWriter, r *http.Request, size int, write func()) {
	c, _ := r.Context().Value(connectionKey{}).(*connection)
	if c != nil && size >= leastSplit && r.ProtoMajor == 1 {
		if raw, err := c.SyscallConn(); err == nil && raw.Control(cork) == nil {
			defer raw.Control(uncork)
			defer http.NewResponseController(w).Flush() // It fails only if the client has gone.
		}
	}
	write()
}
