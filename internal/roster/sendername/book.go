// Package sendername keeps the names by which people select senders, whose samples are stored under hashes.
package sendername

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// maxSenderNames bounds a shard's. A sender beyond that keeps its stored name.
const maxSenderNames = 1 << 16

// A Book has one shard's names. One goroutine changes it, and any may call Given. The zero value is ready.
type Book struct {
	mu    sync.RWMutex           // guards the map
	names map[string]*senderName // by their stored names

	hasShards bool // some name is that of an Operator's later shard
}

type senderName struct {
	given string
	heard int64 // the log time at which it last had a lane
}

// Learn takes the name that a batch gives its sender.
func (k *Book) Learn(stored string, from evidence.Sender, b *batch.Batch, clock int64) {
	if b.Sender == "" || k.names[stored] != nil || len(k.names) >= maxSenderNames || !utf8.ValidString(b.Sender) {
		return
	}
	name := b.Sender
	switch kind, id, _ := strings.Cut(stored, "-"); {
	case from.Kind == evidence.Collector: // One host may have several.
		name = kind + "-" + name + "-" + id
	case from.Kind != evidence.Replica, batch.HAReplicaOf([]byte(name)) != b.HAReplica:
		return
	default:
		name = OfReplica(name)
	}
	k.add(stored, name, clock)
}

// OfReplica returns the name by which a replica is selected, given its replica label. It must not pass for another sender.
func OfReplica(label string) string {
	if !isStoredName(label) {
		return label
	}
	return fmt.Sprintf("%s-%s-%08x", kindNames[evidence.Replica], label, uint32(batch.HAReplicaOf([]byte(label))))
}

func isStoredName(name string) bool {
	const idDigits = 8
	kind, rest, _ := strings.Cut(name, "-")
	return slices.Contains(kindNames[:], kind) && (rest == "" || len(rest) >= idDigits)
}

// Given returns the name by which a sender is selected, given that under which its samples are stored. Any goroutine may call it.
func (k *Book) Given(stored string) string {
	k.mu.RLock()
	defer k.mu.RUnlock()
	if name := k.names[stored]; name != nil {
		return name.given
	}
	return stored
}

// Encode is for a checkpoint.
func (k *Book) Encode(e *encoding.Encbuf) {
	e.PutUvarint(len(k.names))
	for _, stored := range slices.Sorted(maps.Keys(k.names)) {
		e.PutUvarintStr(stored)
		e.PutUvarintStr(k.names[stored].given)
		e.PutVarint64(k.names[stored].heard)
	}
}

// Decode reads that.
func (k *Book) Decode(d *codec.Decoder) {
	for range d.Count() {
		k.add(d.Text(), d.Text(), d.Varint64())
	}
}

func (k *Book) add(stored, given string, heard int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.names == nil {
		k.names = map[string]*senderName{}
	}
	k.names[stored] = &senderName{given, heard}
	_, shard := SplitPod([]byte(given))
	k.hasShards = k.hasShards || shard != nil
}

// Hear notes that a sender still has a lane.
func (k *Book) Hear(stored string, clock int64) {
	if name := k.names[stored]; name != nil {
		name.heard = clock
	}
}

// Expire drops those that were last heard before a time.
func (k *Book) Expire(before int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	maps.DeleteFunc(k.names, func(_ string, name *senderName) bool { return name.heard < before })
}

// Stored returns the name under which a sender's samples are stored.
func Stored(who evidence.Sender) string {
	if who.ID == 0 {
		return kindNames[who.Kind]
	}
	return fmt.Sprintf("%s-%08x", kindNames[who.Kind], who.ID)
}

var kindNames = [...]string{evidence.Anonymous: "anonymous", evidence.Collector: "collector", evidence.Replica: "replica", evidence.Export: "otlp", evidence.Import: "import"}
