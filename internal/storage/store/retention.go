package store

import (
	"time"

	"github.com/prometheus/common/model"

	"vouch/internal/storage/store/retention"
)

// membersFlags returns what each member has last said, however long ago. The store's own come first.
func (s *Store) membersFlags() []*retention.Flags {
	members := s.cfg.Log.Members()
	all := []*retention.Flags{s.retention.Own()}
	if len(members) == 0 { // It does not know yet who they are.
		return append(all, nil)
	}
	for _, m := range members {
		if m.Name != s.cfg.Name {
			all = append(all, s.directory.RetentionOf(m.Name))
		}
	}
	return all
}

// Retention is how long the store keeps samples, or zero for ever.
func (s *Store) Retention() time.Duration {
	age, _ := s.retention.Decide(s.membersFlags())
	return age
}

// keep returns the retention for a tick, by which the roster forgets gaps.
func (r *replica) keep() time.Duration {
	age, agreed := r.store.retention.Decide(r.store.membersFlags())
	if !agreed && r.checkpointed() == 0 && r.ticked.Load() == int64(never) {
		return retention.UnknownRetention
	}
	return age
}

// retention returns what a replica may drop by. One that is behind may have yet to read of a longer retention.
func (r *replica) retention() (age time.Duration, bytes int64) {
	s, caughtUp := r.store, r.serving()
	members := s.membersFlags()
	age, agreed := s.retention.Decide(members)
	if !agreed && !caughtUp {
		age = 0
	}
	if caughtUp && s.loggedRetention != age {
		s.loggedRetention = age
		s.cfg.Logger.Info("going by the cluster's retention, where 0s is for ever; to change it, give --retention to every founder",
			"retention", model.Duration(age), "flag", model.Duration(s.cfg.Retention))
	}
	return age, s.retention.Bytes(members) / int64(s.cfg.Shards)
}
