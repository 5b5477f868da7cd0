package shardlog

import "vouch/internal/wire/apiv1"

// Status asks no other member, so it answers at once whatever has failed.
func (l *Log) Status() apiv1.LogStatus {
	status := apiv1.LogStatus{Members: len(l.Members()), Copies: l.Copies()}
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
		status.Streams = append(status.Streams, apiv1.StreamStatus{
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
