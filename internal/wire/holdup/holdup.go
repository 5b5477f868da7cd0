// Package holdup tells the shards which senders the cluster itself is keeping waiting.
//
// A Prometheus sends its samples in order. While one of its pushes is refused, for whatever reason, all its hosts fall silent,
// even those of healthy shards. Only the gateway sees why. It notes the sender in a Set and tells every server. Each server
// puts a List in its ticks, with the producers that it has refused itself, and the rosters then hold that silence against
// none of those hosts. Every other host that falls silent is named, and pages, on time.
package holdup

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Path is where a server takes a List, as the body of a POST.
const Path = "/internal/v1/holdups"

const (
	// Most is as many senders as a Set tells apart.
	Most = 2048
	// Any is an Origin that stands for all origins, or a Producer that stands for all producers.
	Any = math.MaxUint32
	// keptFor outlasts a refused sender's wait before it tries again.
	keptFor = 7 * time.Second
)

// A Sender is one whose samples the cluster has not taken. It has either an Origin or a Producer.
type Sender struct {
	Origin   uint32 // see batch.Batch.Origin
	Producer uint32 // see HashOf
	// StuckAt is the time of the newest of those samples, in seconds, or 0 if they were not read. A host that had fallen silent
	// before then is not waiting behind them.
	StuckAt uint32
	// Awaited says that answers are to wait for its hosts, as in an overload. Otherwise they name them, and only pages wait.
	Awaited bool
	// Stranded says that its gateway went at StuckAt. A host that has been heard since has found another way.
	Stranded bool
	// Roams says that the reporting gateway has lately ended a connection of that origin. Left says that it has had no push since.
	Roams, Left bool
}

// HashOf returns the Producer of whoever sends for a producer. It is never 0.
func HashOf(producer string) uint32 { return max(1, uint32(xxhash.Sum64String(producer))) }

// A List is some senders, as text. Two lists can be joined with +.
type List string

// An entry has an ID, a time and flags. Its length is a multiple of three, so that base64 needs no padding.
const entryBytes = 4 + 4 + 1

const (
	ofProducer = 1 << iota
	isAwaited
	isStranded
	doesRoam
	hasLeft
)

// ListOf encodes senders.
func ListOf(senders ...Sender) List {
	encoded := make([]byte, 0, entryBytes*len(senders))
	for _, s := range senders {
		var flags byte
		if s.Producer != 0 {
			flags |= ofProducer
		}
		if s.Awaited {
			flags |= isAwaited
		}
		if s.Stranded {
			flags |= isStranded
		}
		if s.Roams {
			flags |= doesRoam
		}
		if s.Left {
			flags |= hasLeft
		}
		encoded = binary.BigEndian.AppendUint32(encoded, s.Origin|s.Producer)
		encoded = binary.BigEndian.AppendUint32(encoded, s.StuckAt)
		encoded = append(encoded, flags)
	}
	return List(base64.StdEncoding.EncodeToString(encoded))
}

// All stops at what it cannot read.
func (l List) All(yield func(Sender) bool) {
	encoded, _ := base64.StdEncoding.DecodeString(string(l))
	for ; len(encoded) >= entryBytes; encoded = encoded[entryBytes:] {
		flags := encoded[entryBytes-1]
		s := Sender{StuckAt: binary.BigEndian.Uint32(encoded[4:]), Awaited: flags&isAwaited != 0, Stranded: flags&isStranded != 0}
		s.Roams, s.Left = flags&doesRoam != 0, flags&hasLeft != 0
		id := binary.BigEndian.Uint32(encoded)
		if flags&ofProducer != 0 {
			s.Producer = id
		} else {
			s.Origin = id
		}
		if !yield(s) {
			return
		}
	}
}

// A Set has the senders that have lately been held up. The zero value is ready. It is safe for concurrent use.
type Set struct {
	KeptFor time.Duration // if not 0, how long a note lasts

	mu       sync.Mutex
	senders  map[Sender]note     // by all but StuckAt
	gateways map[string]*Gateway // by name
}

type note struct {
	stuckAt uint32
	made    time.Time
	letGo   time.Time
	left    bool
}

func (s *Set) expired(n note) bool { return time.Since(n.made) > cmp.Or(s.KeptFor, keptFor) }

// Note adds a sender, or all of its kind if there is no room. Of a sender's pushes, the oldest counts while it is being retried.
func (s *Set) Note(sender Sender) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.senders == nil {
		s.senders = map[Sender]note{}
	}
	key := sender
	key.StuckAt = 0
	if _, known := s.senders[key]; !known && len(s.senders) >= Most {
		key = key.widened()
	}
	n, known := s.senders[key]
	if !known || s.expired(n) || sender.StuckAt <= n.stuckAt {
		n.stuckAt, n.made = sender.StuckAt, time.Now()
	}
	n.left = false
	s.senders[key] = n
}

// NoteLeft marks an origin as one that Roams for as long as a gateway counts it as its own, and as Left until its next Note. It reports false for one that the set does not tell apart.
func (s *Set) NoteLeft(origin uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := Sender{Origin: origin}
	n, known := s.senders[key]
	if known {
		n.letGo, n.left = time.Now(), true
		s.senders[key] = n
	}
	return known
}

func (s Sender) widened() Sender {
	if s.Producer != 0 {
		s.Producer = Any
	} else {
		s.Origin = Any
	}
	return s
}

// List returns those that are still held up.
func (s *Set) List() List {
	stranded := s.behindGone()
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.senders, func(_ Sender, n note) bool { return s.expired(n) })
	all := slices.Collect(maps.Keys(s.senders))
	for i, key := range all {
		n := s.senders[key]
		all[i].StuckAt, all[i].Roams, all[i].Left = n.stuckAt, time.Since(n.letGo) <= ServedFor, n.left
	}
	return ListOf(append(all, stranded...)...)
}

// MaxCatchUp is how long after the cluster's trouble answers wait for a sender that is catching up. One slow host must
// not keep the whole fleet's answers stale, so it is then named. It still pages only if it stops.
const MaxCatchUp = 3 * 60_000
