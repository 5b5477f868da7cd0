package store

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

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/tsdb/fileutil"
)

// Deleting cannot be undone, and a server's own flags may be a default, a copy from the day it joined, or halfway through a
// rolling restart. So only an operator's word to the whole cluster shortens the retention: every founder must have been given
// the flag, and then the longest that any member was given counts. Until then a store keeps the longest that it knows of.
// Once no founder is left, every member must have been given it.
// That needs no file of its own. Each tick has its server's retention, so the log, the checkpoints and the backups all do.

// An Origin says where a server has a flag's value from.
type Origin int

// The origins.
const (
	Given     Origin = iota // by an operator
	Defaulted               // on a founder, which may have been started without it by mistake
	Inherited               // on a server that joined, which goes along with the founders
)

// retentionFlags are one server's. Zero is no limit.
type retentionFlags struct {
	Age       time.Duration `json:"age"`
	Bytes     int64         `json:"bytes"`
	AgeFrom   Origin        `json:"age_from"`
	BytesFrom Origin        `json:"bytes_from"`
	Joined    bool          `json:"joined,omitempty"` // It is no founder.
}

func (s *Store) retentionFlags() *retentionFlags {
	c := &s.cfg
	return &retentionFlags{c.Retention, s.sizeLimit.get(), c.RetentionFrom, c.RetentionBytesFrom, c.Joined}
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

func (l *sizeLimit) load(cfg *Config) {
	l.bytes = cfg.RetentionBytes
	if text, err := os.ReadFile(filepath.Join(cfg.Dir, sizeLimitFile)); cfg.RetentionBytesFrom == Inherited && !errors.Is(err, fs.ErrNotExist) {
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
func (l *sizeLimit) among(members []*retentionFlags, dir string) int64 {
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

func hasFounder(members []*retentionFlags) bool {
	return slices.ContainsFunc(members, func(m *retentionFlags) bool { return m != nil && !m.Joined })
}

// A retention is what a store has made of all that.
type retention struct {
	mu  sync.Mutex
	age time.Duration
}

// laxer returns the limit that keeps more.
func laxer[T ~int64](a, b T) T {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}

// noLimitYet is less than any limit, for laxer.
const noLimitYet = math.MinInt64

// unknownRetention is in the ticks of a replica that is being filled, and has yet to read what the cluster's is. It lets nothing expire.
const unknownRetention = 1<<62 - 1

// saw takes the retention of a tick.
func (r *retention) saw(age time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if age != unknownRetention {
		r.age = laxer(r.age, age)
	}
}

// decide takes the flags of every member, with nil for one that has not been heard. It reports whether the age is an operator's word.
func (r *retention) decide(members []*retentionFlags) (age time.Duration, agreed bool) {
	age, agreed = noLimitYet, true
	for _, m := range members {
		if m == nil || m.AgeFrom == Defaulted || m.AgeFrom == Inherited && !hasFounder(members) {
			agreed = false
		} else if m.AgeFrom == Given {
			age = laxer(age, m.Age)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if agreed = agreed && age != noLimitYet; !agreed {
		age = laxer(r.age, age)
	}
	r.age = age
	return age, agreed
}

// bytesAmong returns a server's limit on size. Disks differ, so each has its own, unless it has merely inherited one.
func (f *retentionFlags) bytesAmong(members []*retentionFlags) int64 {
	if f.BytesFrom != Inherited {
		return f.Bytes
	}
	bytes, unheard, founded := int64(noLimitYet), false, hasFounder(members)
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

// membersFlags returns what each member has last said, however long ago. The store's own come first.
func (s *Store) membersFlags() []*retentionFlags {
	members, all := s.cfg.Log.Members(), []*retentionFlags{s.retentionFlags()}
	if len(members) == 0 { // It does not know yet who they are.
		return append(all, nil)
	}
	s.directory.mu.Lock()
	defer s.directory.mu.Unlock()
	for _, m := range members {
		if l := s.directory.stores[m.Name]; l != nil && m.Name != s.cfg.Name {
			all = append(all, l.Retention)
		} else if m.Name != s.cfg.Name {
			all = append(all, nil)
		}
	}
	return all
}

// Retention is how long the store keeps samples, or zero for ever.
func (s *Store) Retention() time.Duration {
	age, _ := s.retention.decide(s.membersFlags())
	return age
}

// keep returns the retention for a tick, by which the roster forgets gaps.
func (r *replica) keep() time.Duration {
	age, agreed := r.store.retention.decide(r.store.membersFlags())
	if !agreed && r.checkpointed() == 0 && r.ticked.Load() == int64(never) {
		return unknownRetention
	}
	return age
}

// retention returns what a replica may drop by. One that is behind may have yet to read of a longer retention.
func (r *replica) retention() (age time.Duration, bytes int64) {
	s, caughtUp := r.store, r.serving()
	members := s.membersFlags()
	age, agreed := s.retention.decide(members)
	if !agreed && !caughtUp {
		age = 0
	}
	if caughtUp && s.loggedRetention != age {
		s.loggedRetention = age
		s.cfg.Logger.Info("going by the cluster's retention, where 0s is for ever; to change it, give --retention to every founder",
			"retention", model.Duration(age), "flag", model.Duration(s.cfg.Retention))
	}
	return age, s.sizeLimit.among(members, s.cfg.Dir) / int64(s.cfg.Shards)
}
