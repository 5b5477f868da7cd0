package inventory

import (
	"encoding/binary"
	"encoding/json"
	"time"

	"vouch/internal/storage/lease"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/retention"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

const (
	Topic = "store"
	Every = lease.HeartbeatEvery
	// Life is how long a store's word on its replicas is good for. It may since have stopped, or lost its disk.
	Life = 1500 * time.Millisecond
	// SourceWait is how long a copy waits for a replica that has dropped less than the others, but is silent or cannot be copied.
	SourceWait = 15 * time.Second
)

// An Inventory tells every store which replicas one has. Inventories may be lost: that delays moves
// and trimming, sends reads the long way round, and does no other harm.
//
// Little but the positions changes from one to the next. So those follow the JSON of the rest, which is decoded only when it is new.
type Inventory struct {
	Store    string                `json:"-"`
	Replicas map[int]ReplicaInfo   `json:"replicas"` // those that are open, by shard
	Closed   map[int]ClosedReplica `json:"closed,omitempty"`

	Dialect   string               `json:"dialect,omitempty"` // of its summaries
	Retention *retention.Flags     `json:"retention,omitempty"`
	Horizon   int64                `json:"horizon,omitempty"` // also of the replicas that are closed
	Lost      map[int][]batch.Span `json:"lost,omitempty"`    // see unsavedLosses
}

type ReplicaInfo struct {
	Position   uint64         `json:"-"`
	Checkpoint uint64         `json:"checkpoint"`
	Serving    bool           `json:"serving"` // it is keeping up with the log
	Filled     bool           `json:"filled"`  // it has finished its first backfill, and is not returning
	Status     shard.Status   `json:"status"`
	Usage      rawstore.Usage `json:"usage,omitzero"`
}

func (c ReplicaInfo) Whole() bool { return c.Serving && c.Filled }

// A ClosedReplica is what an inventory says of a replica that is running, and is not open.
type ClosedReplica struct {
	State       apiv1.ShardState `json:"state"`
	Checkpoint  uint64           `json:"checkpoint"`
	LacksBefore int64            `json:"lacks_before,omitempty"` // as in rawstore.Usage
	Attempt     Attempt          `json:"attempt,omitempty"`
}

// An Attempt is how a replica's last conversion of its shard has ended.
type Attempt int

const (
	Untried Attempt = iota
	Converted
	Failed
)

func (own Inventory) Encode() []byte {
	text, _ := json.Marshal(own) // Plain values cannot fail.
	data := codec.AppendField(codec.AppendField(nil, own.Store), text)
	for shard, c := range own.Replicas {
		data = binary.AppendUvarint(data, uint64(shard))
		data = binary.AppendUvarint(data, c.Position)
	}
	return data
}
