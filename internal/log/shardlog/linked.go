package shardlog

import (
	"fmt"
	"sync"
	"time"
	"unsafe"

	"github.com/nats-io/nats-server/v2/server"

	"vouch/internal/log/shardlog/natsdisk"
)

// This file holds all that reaches past the exported API of NATS. The compiler
// checks none of it, so an upgrade must be read against it, and is refused
// until natsVersion says that it was.
const natsVersion = "2.15.3"

//go:linkname minElectionTimeout github.com/nats-io/nats-server/v2/server.minElectionTimeout
var minElectionTimeout time.Duration

//go:linkname maxElectionTimeout github.com/nats-io/nats-server/v2/server.maxElectionTimeout
var maxElectionTimeout time.Duration

//go:linkname heartbeatInterval github.com/nats-io/nats-server/v2/server.hbInterval
var heartbeatInterval time.Duration

//go:linkname lostQuorumInterval github.com/nats-io/nats-server/v2/server.lostQuorumInterval
var lostQuorumInterval time.Duration

//go:linkname lostQuorumCheck github.com/nats-io/nats-server/v2/server.lostQuorumCheck
var lostQuorumCheck time.Duration

//go:linkname lookupStream github.com/nats-io/nats-server/v2/server.(*Account).lookupStream
func lookupStream(account *server.Account, name string) (stream unsafe.Pointer, err error)

//go:linkname streamStore github.com/nats-io/nats-server/v2/server.(*stream).Store
func streamStore(stream unsafe.Pointer) server.StreamStore

//go:linkname streamRaftNode github.com/nats-io/nats-server/v2/server.(*stream).raftNode
func streamRaftNode(stream unsafe.Pointer) server.RaftNode

//go:linkname stopMonitoring github.com/nats-io/nats-server/v2/server.(*stream).stopMonitoring
func stopMonitoring(stream unsafe.Pointer)

// peerID returns a member's identity in Raft.
//
//go:linkname peerID github.com/nats-io/nats-server/v2/server.getHash
func peerID(name string) string

//go:linkname serverOptions github.com/nats-io/nats-server/v2/server.(*Server).getOpts
func serverOptions(s *server.Server) *server.Options

//go:linkname setServerOptions github.com/nats-io/nats-server/v2/server.(*Server).setOpts
func setServerOptions(s *server.Server, opts *server.Options)

//go:linkname serverJetStream github.com/nats-io/nats-server/v2/server.(*Server).getJetStream
func serverJetStream(s *server.Server) (js unsafe.Pointer)

//go:linkname metaGroup github.com/nats-io/nats-server/v2/server.(*jetStream).getMetaGroup
func metaGroup(js unsafe.Pointer) server.RaftNode

//go:linkname metaSnapshot github.com/nats-io/nats-server/v2/server.(*jetStream).metaSnapshot
func metaSnapshot(js unsafe.Pointer) (snapshot []byte, streams, consumers int, err error)

// tuneRaft shortens failover from about 7 s to about 2 s. The timers belong to
// the process, so it must run before the first server starts.
var tuneRaft = sync.OnceValue(func() error {
	if server.VERSION != natsVersion {
		return fmt.Errorf("built with NATS %s, but shardlog was checked against %s; review linked.go", server.VERSION, natsVersion)
	}
	for _, t := range []struct {
		timer     *time.Duration
		was, want time.Duration
	}{
		{&minElectionTimeout, 4 * time.Second, time.Second},
		{&maxElectionTimeout, 9 * time.Second, 2 * time.Second},
		{&heartbeatInterval, time.Second, 200 * time.Millisecond},
		{&lostQuorumInterval, 10 * time.Second, 2 * time.Second},
		{&lostQuorumCheck, 10 * time.Second, time.Second},
	} {
		if *t.timer != t.was {
			return fmt.Errorf("a Raft timer of NATS is %s, not %s; review linked.go", *t.timer, t.was)
		}
		*t.timer = t.want
	}
	return nil
})

// replica returns the server's own copy of a stream, or nil if it has none.
// A store holds committed entries only.
func replica(s *server.Server, name string) server.StreamStore {
	if s == nil {
		return nil
	}
	stream, err := lookupStream(s.GlobalAccount(), name)
	if err != nil {
		return nil
	}
	return streamStore(stream)
}

// raftNode returns the server's part in a stream's Raft group, or nil if it has none.
func raftNode(s *server.Server, name string) server.RaftNode {
	if s == nil {
		return nil
	}
	stream, err := lookupStream(s.GlobalAccount(), name)
	if err != nil {
		return nil
	}
	return streamRaftNode(stream)
}

// detach takes a replica out of its Raft group until the server restarts, so that it may be
// edited. NATS would delete the Raft log on finding a store that had changed under it.
func detach(s *server.Server, name string) {
	if stream, err := lookupStream(s.GlobalAccount(), name); err == nil {
		stopMonitoring(stream)
	}
}

// metaNode returns the server's part in the Raft group of the metadata, or nil if it has none.
func metaNode(s *server.Server) server.RaftNode {
	if s == nil {
		return nil
	}
	js := serverJetStream(s)
	if js == nil {
		return nil
	}
	return metaGroup(js)
}

// snapshotMetadata compacts the server's metadata log once it knows all the
// streams, and says whether it did. NATS exports this for the leader only, and
// gets to it by itself after a minute. Until then, members with empty disks that
// replay the log take a stream that was created or moved for new, and may elect one of themselves.
func snapshotMetadata(s *server.Server, streams int) bool {
	group := metaNode(s)
	if group == nil {
		return false
	}
	js := serverJetStream(s)
	if js == nil {
		return false
	}
	checkpoint, err := group.CreateSnapshotCheckpoint(false)
	if err != nil {
		return false
	}
	snapshot, known, _, err := metaSnapshot(js)
	if err != nil || known < streams {
		checkpoint.Abort()
		return false
	}
	_, err = checkpoint.InstallSnapshot(snapshot)
	return err == nil
}

// storedMessage has the layout of server.StoreMsg, whose fields are unexported.
type storedMessage struct {
	subject           string
	header, data, buf []byte
	sequence          uint64
	unixNano          int64
}

// This compiles only while the two have the same size.
var _ [unsafe.Sizeof(server.StoreMsg{})]byte = [unsafe.Sizeof(storedMessage{})]byte{}

// loadEntry copies one entry out of a replica, which verifies its checksum.
func loadEntry(store server.StreamStore, position uint64) (Entry, error) {
	loaded, err := store.LoadMsg(position, nil)
	if err != nil {
		return Entry{}, err
	}
	m := (*storedMessage)(unsafe.Pointer(loaded))
	if m.sequence != position {
		return Entry{}, fmt.Errorf("found entry %d in place of %d", m.sequence, position)
	}
	if len(m.header) != natsdisk.HeaderLength(m.buf) {
		return Entry{}, fmt.Errorf("the header of entry %d has the wrong length", position)
	}
	return Entry{Position: position, Time: time.Unix(0, m.unixNano).UnixMilli(), Data: m.data}, nil
}
