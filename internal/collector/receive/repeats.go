package receive

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// repeatsLife is far longer than a sender waits between two tries, or two scrapes.
	repeatsLife = 15 * time.Minute
	maxRecent   = 100_000
)

// forbiddenPushes finds the senders that a 403 has stopped. Some repeat such a push for ever, and send nothing else meanwhile.
// That is right if the token is wrong, and so only those count whose token has had other pushes saved.
type forbiddenPushes struct {
	mu      sync.Mutex // guards the rest
	saved   recentKeys // origins
	refused recentKeys // bodies
}

// isStuck takes each push of a token that may not write everything.
func (f *forbiddenPushes) isStuck(from origin, body []byte, r *result, now time.Time) bool {
	var push uint64
	if r.isForbidden() {
		push = xxhash.Sum64(body) + uint64(from.hash)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.hasSaved() {
		f.saved.add(uint64(from.hash), now)
	}
	if !r.isForbidden() {
		return false
	}
	isRepeat := f.refused.has(push, now)
	f.refused.add(push, now)
	return isRepeat && f.saved.has(uint64(from.hash), now)
}

// recentKeys remembers each for repeatsLife, unless over maxRecent others come after it.
type recentKeys struct{ newer, older map[uint64]time.Time }

func (k *recentKeys) add(key uint64, now time.Time) {
	if k.newer == nil || len(k.newer) == maxRecent {
		k.newer, k.older = map[uint64]time.Time{}, k.newer
	}
	k.newer[key] = now
}

func (k *recentKeys) has(key uint64, now time.Time) bool {
	return now.Sub(k.newer[key]) < repeatsLife || now.Sub(k.older[key]) < repeatsLife
}
