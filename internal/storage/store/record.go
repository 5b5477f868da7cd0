package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
	"vouch/internal/wire/format"
)

// A record is one entry of a shard's log. A field is a uvarint length and that many bytes.
//
//	version  flags  nonce  time  more flags  writer  limits, in a tick  batches
//	1 byte   1      8      8     1           field   field, JSON       a field each, to the end
//
// A record with no batches that is not a tick is a barrier. A deletion or a loss has a field of JSON in place of the limits.
// Records of older formats have one byte of flags.
type record struct {
	older            bool // it was written before the current format, and first applied by other rules
	flags            recordFlags
	nonce            uint64 // random; by it a writer knows its own records from an earlier incarnation's
	time             int64  // when it was sent, by the cluster's clock
	writer           string
	limits           shard.Limits
	deletion         Selection
	lost             batch.Span
	distrusted       string // a producer
	floor, wholeFrom int64  // of an expiry
	batches          [][]byte
}

type recordFlags uint16

const (
	isTick       recordFlags = 1 << iota
	isRefusing               // the tick's writer has lately turned producers away
	claimsLease              // the tick's writer will answer queries on the strength of it
	hasOverQuota             // some of the batches are beyond their producers' usual shares
	fromMirror               // its writer has no replica of the shard, and only wants to know that its mirror is current
	isDeletion
	isLoss        // a collector has shown that acknowledged samples are gone
	isDistrust    // an audit has found a collector's partial wrong
	isConversion  // see convert.go
	isExpiry      // the retention hides the samples before a time
	endsGathering // see AdmitGathered
)

const (
	recordVersion                    = format.Current
	recordOfFormat4, recordOfFormat5 = 2, 5
	fixedHeader                      = 18
	headerRoom                       = 4 << 10 // what a record leaves free for all that precedes its batches
)

var errBadRecord = errors.New("not a record of this version")

func (r *record) has(flag recordFlags) bool { return r.flags&flag != 0 }

// isOverQuota tells without decoding whether a record has over-quota data.
func isOverQuota(src []byte) bool {
	return len(src) >= fixedHeader && recordFlags(src[1])&hasOverQuota != 0
}

// appendHeader appends all but the batches.
func (r *record) appendHeader(dst []byte) []byte {
	version := byte(recordVersion)
	if r.older { // Only tests write those.
		version = recordOfFormat5
	}
	dst = append(dst, version, byte(r.flags))
	dst = binary.BigEndian.AppendUint64(dst, r.nonce)
	dst = binary.BigEndian.AppendUint64(dst, uint64(r.time))
	if !r.older {
		dst = append(dst, byte(r.flags>>8))
	}
	dst = appendField(dst, []byte(r.writer))
	if r.has(isTick) {
		limits, _ := json.Marshal(r.limits) // Plain numbers cannot fail.
		dst = appendField(dst, limits)
	} else if r.has(isDeletion) {
		deletion, _ := json.Marshal(r.deletion) // Nor can text.
		dst = appendField(dst, deletion)
	} else if r.has(isLoss) {
		lost, _ := json.Marshal(r.lost)
		dst = appendField(dst, lost)
	} else if r.has(isDistrust) {
		dst = appendField(dst, []byte(r.distrusted))
	} else if r.has(isExpiry) {
		dst = binary.AppendVarint(binary.AppendVarint(dst, r.floor), r.wholeFrom)
	}
	return dst
}

// errUnreleased stops a replica, since to skip such a record would lose its samples.
var errUnreleased = errors.New("an unreleased build between 0.2 and 0.3 wrote it; keep to that build")

// decode reuses r's memory. The batches alias src.
func (r *record) decode(src []byte) error {
	*r = record{batches: r.batches[:0]}
	if len(src) > 0 && src[0] == recordVersion+1 {
		return fmt.Errorf("it has version %d and this program reads %d; %w", src[0], recordVersion, format.ErrNewer)
	}
	if len(src) > 0 && recordOfFormat4 < src[0] && src[0] < recordOfFormat5 {
		return errUnreleased
	}
	if len(src) < fixedHeader || !slices.Contains([]byte{recordVersion, recordOfFormat5, recordOfFormat4}, src[0]) {
		return errBadRecord
	}
	r.flags, r.nonce = recordFlags(src[1]), binary.BigEndian.Uint64(src[2:])
	r.older = src[0] != recordVersion
	r.time = int64(binary.BigEndian.Uint64(src[10:]))
	d := codec.NewDecoder(src[fixedHeader:])
	if !r.older {
		r.flags |= recordFlags(d.Byte()) << 8
	}
	r.writer = d.Text()
	if r.has(isTick) {
		d.Require(json.Unmarshal(d.Bytes(), &r.limits) == nil)
	} else if r.has(isDeletion) {
		d.Require(json.Unmarshal(d.Bytes(), &r.deletion) == nil)
	} else if r.has(isLoss) {
		d.Require(json.Unmarshal(d.Bytes(), &r.lost) == nil)
	} else if r.has(isDistrust) {
		r.distrusted = d.Text()
	} else if r.has(isExpiry) {
		r.floor = d.Varint64()
		r.wholeFrom = d.Varint64()
	}
	for d.Len() > 0 && d.Err() == nil {
		r.batches = append(r.batches, d.Bytes())
	}
	if d.Err() != nil {
		return errBadRecord
	}
	return nil
}

func appendField(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}
