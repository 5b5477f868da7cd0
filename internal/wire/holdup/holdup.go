// Package holdup tells the shards which senders the cluster itself is keeping waiting.
//
// A Prometheus sends its samples in order. While one of its pushes is refused, for whatever reason, all its hosts fall silent,
// even those of healthy shards. Only the gateway sees why. It notes the sender in a Set and tells every server, each server
// puts a List in its ticks, and the rosters then hold that silence against none of the sender's hosts.
package holdup

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

// Path is where a server takes a List, as the body of a POST.
const Path = "/internal/v1/holdups"

const (
	// PerTick is as many senders as one tick lists. If there are more, each tick has others.
	PerTick = 64
	// Most is as many as a Set keeps.
	Most = 1024
	// keptFor outlasts a refused sender's wait before it tries again.
	keptFor = 7 * time.Second
)

// A Sender is one whose push the cluster has not taken.
type Sender struct {
	Origin uint32 // see batch.Batch.Origin
	// StuckAt is the time of that push's newest sample, in seconds, or 0 if it was not read. A host that had fallen silent
	// before then is not waiting behind it.
	StuckAt uint32
	// Awaited says that answers are to wait for its hosts, as in an overload. Otherwise they name them, and only pages wait.
	Awaited bool
}

// A List is some senders, as text.
type List string

const entryFormat = "%x-%x-%t"

// All passes over what it cannot read.
func (l List) All(yield func(Sender) bool) {
	for entry := range strings.FieldsSeq(string(l)) {
		var s Sender
		if _, err := fmt.Sscanf(entry, entryFormat, &s.Origin, &s.StuckAt, &s.Awaited); err == nil && !yield(s) {
			return
		}
	}
}

// A Set has the senders that have lately been held up. The zero value is ready. It is safe for concurrent use.
type Set struct {
	mu      sync.Mutex
	senders map[Sender]note // by all but StuckAt
}

type note struct {
	stuckAt uint32
	made    time.Time
}

func (n note) expired() bool { return time.Since(n.made) > keptFor }

// Note reports whether every tick can still list every sender. Of a sender's pushes, the oldest counts while it is being retried.
func (s *Set) Note(sender Sender) (fits bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.senders == nil {
		s.senders = map[Sender]note{}
	}
	key := Sender{Origin: sender.Origin, Awaited: sender.Awaited}
	old, known := s.senders[key]
	replaces := known && (old.expired() || sender.StuckAt <= old.stuckAt)
	if replaces || !known && len(s.senders) < Most {
		s.senders[key] = note{sender.StuckAt, time.Now()}
	}
	return len(s.senders) <= PerTick
}

// Some lists up to so many, chosen at random.
func (s *Set) Some(most int) List {
	s.mu.Lock()
	defer s.mu.Unlock()
	var entries []string
	for sender, n := range s.senders {
		if n.expired() {
			delete(s.senders, sender)
		} else if len(entries) < most {
			entries = append(entries, fmt.Sprintf(entryFormat, sender.Origin, n.stuckAt, sender.Awaited))
		}
	}
	return List(strings.Join(entries, " "))
}
