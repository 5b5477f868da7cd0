package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
	"vouch/internal/wire/format"
)

// A record is one entry of a shard's log. A field is a uvarint length and that many bytes.
//
//	version  flags  nonce  time  writer  limits, in a tick  batches
//	1 byte   1      8      8     field   field, JSON       a field each, to the end
//
// A record with no batches that is not a tick is a barrier. A deletion or a loss has a field of JSON in place of the limits.
type record struct {
	mended   bool // its writer was in format.Mended, which only the version shows
	flags    recordFlags
	nonce    uint64 // random; by it a writer knows its own records from an earlier incarnation's
	time     int64  // when it was sent, by the cluster's clock
	writer   string
	limits   shard.Limits
	deletion Selection
	lost     batch.Span
	batches  [][]byte
}

type recordFlags uint8

const (
	isTick       recordFlags = 1 << iota
	isRefusing               // the tick's writer has lately turned producers away
	claimsLease              // the tick's writer will answer queries on the strength of it
	hasOverQuota             // some of the batches are beyond their producers' usual shares
	fromMirror               // its writer has no replica of the shard, and only wants to know that its mirror is current
	isDeletion
	isLoss // a collector has shown that acknowledged samples are gone; from format.Mended on
)

const (
	recordVersion         = 5 // those between the two are drafts, from while format.Mended was being made and had other rules for a log
	unmendedRecordVersion = 2
	fixedHeader           = 18
	headerRoom            = 4 << 10 // what a record leaves free for all that precedes its batches
)

var (
	errBadRecord   = errors.New("not a record of this version")
	errDraftRecord = errors.New("a build between 0.2 and 0.3 wrote it, by other rules; keep to that build")
)

func (r *record) has(flag recordFlags) bool { return r.flags&flag != 0 }

// isOverQuota tells without decoding whether a record has over-quota data.
func isOverQuota(src []byte) bool {
	return len(src) >= fixedHeader && recordFlags(src[1])&hasOverQuota != 0
}

// appendHeader appends all but the batches.
func (r *record) appendHeader(dst []byte) []byte {
	version := byte(unmendedRecordVersion)
	if r.mended {
		version = recordVersion
	}
	dst = append(dst, version, byte(r.flags))
	dst = binary.BigEndian.AppendUint64(dst, r.nonce)
	dst = binary.BigEndian.AppendUint64(dst, uint64(r.time))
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
	}
	return dst
}

// decode reuses r's memory. The batches alias src.
func (r *record) decode(src []byte) error {
	*r = record{batches: r.batches[:0]}
	if len(src) > 0 && src[0] == recordVersion+1 {
		return fmt.Errorf("it has version %d and this program reads %d; %w", src[0], recordVersion, format.ErrNewer)
	}
	if len(src) > 0 && unmendedRecordVersion < src[0] && src[0] < recordVersion {
		return errDraftRecord
	}
	if len(src) < fixedHeader || src[0] != recordVersion && src[0] != unmendedRecordVersion {
		return errBadRecord
	}
	r.flags, r.nonce = recordFlags(src[1]), binary.BigEndian.Uint64(src[2:])
	r.mended, r.time = src[0] == recordVersion, int64(binary.BigEndian.Uint64(src[10:]))
	d := codec.NewDecoder(src[fixedHeader:])
	r.writer = d.Text()
	if r.has(isTick) {
		d.Require(json.Unmarshal(d.Bytes(), &r.limits) == nil)
	} else if r.has(isDeletion) {
		d.Require(json.Unmarshal(d.Bytes(), &r.deletion) == nil)
	} else if r.has(isLoss) {
		d.Require(json.Unmarshal(d.Bytes(), &r.lost) == nil)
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
