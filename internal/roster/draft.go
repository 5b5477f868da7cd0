package roster

import (
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/rosterview"
)

// A CheckpointDraft is a checkpoint without its labels. Those take most of the time to encode, and never change, so the log need not wait for them.
type CheckpointDraft struct {
	rest  []byte
	lists []placedList
}

// A placedList belongs at a place in the rest of a draft.
type placedList struct {
	at int
	shape.List
}

// Finish returns the checkpoint. Any goroutine may call it.
func (d *CheckpointDraft) Finish() []byte {
	const bytesOfNumber = 3
	size := len(d.rest)
	for _, list := range d.lists {
		size += bytesOfNumber * list.Len()
	}
	e := rosterview.LabelEncoder{Encbuf: encoding.Encbuf{B: make([]byte, 0, size)}}
	done := 0
	for _, list := range d.lists {
		e.PutBytes(d.rest[done:list.at])
		e.PutNames(list.List)
		done = list.at
	}
	return append(e.Get(), d.rest[done:]...)
}
