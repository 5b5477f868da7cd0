package server

import (
	"sync"
	"sync/atomic"

	"vouch/internal/wire/format"
)

// A clusterFormat is the format that this server may write. It is in the folder before anyone hears of it.
type clusterFormat struct {
	current atomic.Int64

	raising  sync.Mutex // guards the rest, and the identity's file
	warned   bool
	unmarked bool // that file is yet to be written anew
}

// Format implements api.Node.
func (s *server) Format() int { return int(s.format.current.Load()) }

func (s *server) support() format.Support {
	return format.Support{Format: s.Format(), Newest: format.Newest(), Holds: s.cfg.HoldFormat, Final: true}
}

// reviewFormat raises the format if it is time.
func (s *server) reviewFormat() {
	if s.Format() == format.Newest() {
		return
	}
	s.format.raising.Lock()
	defer s.format.raising.Unlock()
	var others []format.Support
	for _, p := range s.members.others() {
		others = append(others, p.seen.Load().support)
	}
	if !s.served.Load() { // There may be a member that it has yet to learn of.
		others = append(others, format.Support{})
	}
	agreed := format.Agree(s.support(), others)
	if agreed == s.Format() {
		if s.format.unmarked && s.served.Load() {
			s.format.unmarked = s.cfg.markFolder(agreed) != nil
		}
		return
	}
	if err := s.cfg.markFolder(agreed); err == nil {
		s.format.current.Store(int64(agreed))
		s.log.Info("every server knows the newest format, and the cluster is now in it", "format", agreed)
	} else if !s.format.warned {
		s.format.warned = true
		s.log.Warn("cannot write down the cluster's new format; still trying; check that the disk is sound and has room", "err", err)
	}
}
