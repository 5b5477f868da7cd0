package shardlog

// Status is this member's view of the log.
type Status struct {
	Members   int            `json:"members"`
	Connected int            `json:"connected"` // Members with a route to this one, itself included.
	Copies    int            `json:"copies"`
	Streams   []StreamStatus `json:"streams"`
}

// StreamStatus is this member's view of one stream.
type StreamStatus struct {
	Name      string `json:"name"`
	Leading   bool   `json:"leading"`
	Committed uint64 `json:"committed"` // The newest position heard of.
	// The local replica, all zero if there is none.
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	Bytes uint64 `json:"bytes"`
}

// Status asks no other member, so it answers at once whatever has failed.
func (l *Log) Status() Status {
	status := Status{Members: len(l.Members()), Copies: l.Copies()}
	running := l.broker.running.Load()
	if running != nil {
		status.Connected = 1 + running.NumRemotes()
	}
	for _, name := range l.cfg.Streams {
		s := l.streams[name]
		committed, _ := s.watch()
		state, held := l.replicaState(s)
		base := s.base.Load()
		if held {
			state.FirstSeq, state.LastSeq = base+state.FirstSeq, base+state.LastSeq
		}
		status.Streams = append(status.Streams, StreamStatus{
			Name:      name,
			Leading:   held && running != nil && (l.cfg.alone() || running.GlobalAccount().JetStreamIsStreamLeader(name)),
			Committed: base + committed,
			First:     state.FirstSeq,
			Last:      state.LastSeq,
			Bytes:     state.Bytes,
		})
	}
	return status
}
