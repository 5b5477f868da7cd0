package retention

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/prometheus/tsdb/fileutil"
)

// An Origin says where a server has a flag's value from.
type Origin int

// The origins.
const (
	Given     Origin = iota // by an operator
	Defaulted               // on a founder, which may have been started without it by mistake
	Inherited               // on a server that joined, which goes along with the founders
)

// RetentionFlags are one server's. Zero is no limit.
type Flags struct {
	Age       time.Duration `json:"age"`
	Bytes     int64         `json:"bytes"`
	AgeFrom   Origin        `json:"age_from"`
	BytesFrom Origin        `json:"bytes_from"`
	Joined    bool          `json:"joined,omitempty"` // It is no founder.
}

// sizeLimitFile has the founders' last limit on size, on a server that has inherited that flag.
const sizeLimitFile = "inherited-retention-bytes"

// A sizeLimit is a server's own. An inherited one follows the founders', since the flag is only as new as the server's last
// start, and once they are gone nobody can be asked.
type sizeLimit struct {
	mu    sync.Mutex
	bytes int64
	saved bool
}

func (l *sizeLimit) load(dir string, given Flags) {
	l.bytes = given.Bytes
	if text, err := os.ReadFile(filepath.Join(dir, sizeLimitFile)); given.BytesFrom == Inherited && !errors.Is(err, fs.ErrNotExist) {
		if l.bytes, err = strconv.ParseInt(string(text), 10, 64); err != nil {
			l.bytes = 0 // No limit loses nothing.
		}
	}
}

func (l *sizeLimit) get() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bytes
}

// among returns the limit to go by. If that cannot be saved, the next call tries again.
func (l *sizeLimit) among(members []*Flags, dir string) int64 {
	own := members[0]
	bytes := own.bytesAmong(members)
	if own.BytesFrom == Inherited && hasFounder(members) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if bytes != l.bytes || !l.saved {
			path := filepath.Join(dir, sizeLimitFile)
			l.bytes = bytes
			l.saved = os.WriteFile(path+".new", strconv.AppendInt(nil, bytes, 10), 0o600) == nil && fileutil.Rename(path+".new", path) == nil
		}
	}
	return bytes
}

func hasFounder(members []*Flags) bool {
	return slices.ContainsFunc(members, func(m *Flags) bool { return m != nil && !m.Joined })
}

// A Policy is what a server has made of all members' flags. It is safe for concurrent use.
type Policy struct {
	dir   string
	given Flags
	size  sizeLimit

	mu  sync.Mutex // guards the next
	age time.Duration
}

// New takes the store's folder and the server's own flags.
func New(dir string, given Flags) *Policy {
	r := &Policy{dir: dir, given: given, age: given.Age}
	r.size.load(dir, given)
	return r
}

// Own returns the flags to tell the other members.
func (r *Policy) Own() *Flags {
	own := r.given
	own.Bytes = r.size.get()
	return &own
}

// Bytes returns the server's limit on size. It takes the flags of every member, its own first.
func (r *Policy) Bytes(members []*Flags) int64 { return r.size.among(members, r.dir) }

// laxer returns the limit that keeps more.
func laxer[T ~int64](a, b T) T {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}

// noLimitYet is less than any limit, for laxer.
const noLimitYet = math.MinInt64

// UnknownRetention is in the ticks of a replica that is being filled, and has yet to read what the cluster's is. It lets nothing expire.
const UnknownRetention = 1<<62 - 1

// Saw takes the retention of a tick.
func (r *Policy) Saw(age time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if age != UnknownRetention {
		r.age = laxer(r.age, age)
	}
}

// Decide takes the flags of every member, with nil for one that has not been heard. It reports whether the age is an operator's word.
func (r *Policy) Decide(members []*Flags) (age time.Duration, agreed bool) {
	age = noLimitYet
	agreed = true
	for _, m := range members {
		if m == nil || m.AgeFrom == Defaulted || m.AgeFrom == Inherited && !hasFounder(members) {
			agreed = false
		} else if m.AgeFrom == Given {
			age = laxer(age, m.Age)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	agreed = agreed && age != noLimitYet
	if !agreed {
		age = laxer(r.age, age)
	}
	r.age = age
	return age, agreed
}

// bytesAmong returns a server's limit on size. Disks differ, so each has its own, unless it has merely inherited one.
func (f *Flags) bytesAmong(members []*Flags) int64 {
	if f.BytesFrom != Inherited {
		return f.Bytes
	}
	bytes := int64(noLimitYet)
	unheard := false
	founded := hasFounder(members)
	for _, m := range members {
		unheard = unheard || m == nil
		if m != nil && (m.BytesFrom != Inherited || !founded) { // What they have inherited then stands for the founders' limit.
			bytes = laxer(bytes, m.Bytes)
		}
	}
	switch {
	case unheard && (bytes == noLimitYet || !founded):
		return 0
	case bytes != noLimitYet:
		return bytes
	}
	return f.Bytes
}
