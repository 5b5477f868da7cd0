package store

import (
	"crypto/sha256"
	"sync"
	"time"

	"vouch/internal/storage/lease"
	"vouch/internal/storage/store/logwriter"
)

// maxHeld bounds a generation of heldVerdicts, which lasts verdictWait.
const maxHeld = 1 << 16

// A revision is the decision on a batch that has changed what may have been answered. It is given once no server can answer without it.
type revision struct {
	logwriter.Decision
	hold lease.Hold
}

// heldVerdicts has the revisions whose senders were told Held. When such a batch comes again it only waits for its release:
// a second trip through the log would double the work of a cluster that is already slow. Forgetting one costs just that trip.
type heldVerdicts struct {
	mu         sync.Mutex // guards the rest
	since      time.Duration
	young, old map[[sha256.Size]byte]revision // by the batch's hash
}

func (h *heldVerdicts) keep(encoded []byte, r revision) {
	key := sha256.Sum256(encoded)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.age()
	h.young[key] = r
}

// any spares the hashing of batches while nothing is held.
func (h *heldVerdicts) any() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.age()
	return len(h.young)+len(h.old) > 0
}

// take returns a batch's revision once.
func (h *heldVerdicts) take(encoded []byte) (r revision, found bool) {
	key := sha256.Sum256(encoded)
	h.mu.Lock()
	defer h.mu.Unlock()
	r, found = h.young[key]
	if !found {
		r, found = h.old[key]
	}
	delete(h.young, key)
	delete(h.old, key)
	return r, found
}

func (h *heldVerdicts) age() {
	age := now() - h.since
	if h.young != nil && age < verdictWait && len(h.young) < maxHeld {
		return
	}
	h.old = h.young
	if age >= 2*verdictWait {
		h.old = nil
	}
	h.young = map[[sha256.Size]byte]revision{}
	h.since = now()
}
