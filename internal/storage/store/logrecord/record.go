// Package logrecord is the encoding of the entries of a shard's log.
package logrecord

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/moved"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
	"vouch/internal/wire/format"
)

// A Record is one entry of a shard's log. A field is a uvarint length and that many bytes.
//
//	version  flags  nonce  time  more flags  writer  limits, in a tick  batches
//	1 byte   1      8      8     1           field   field, JSON       a field each, to the end
//
// A record with no batches that is not a tick is a barrier. A deletion or a loss has a field of JSON in place of the limits.
// Records of formats 4 and 5 have one byte of flags.
type Record struct {
	OlderFormat      int // if not 0, it was written in that format, and first applied by its rules
	NewerFormat      int // if not 0, it was written in that format after an upgrade was finalized, and the shard goes by those rules from here on
	Flags            RecordFlags
	Nonce            uint64 // by it a writer knows its own records. It counts up from a random number; see Run
	Time             int64  // when it was sent, by the cluster's clock
	Writer           string
	Limits           shard.Limits
	Deletion         Selection
	Lost             batch.Span
	Distrusted       string // a producer
	Halt             string // its name
	Step             *moved.Step
	Floor, WholeFrom int64 // of an expiry
	Batches          [][]byte
}

type RecordFlags uint16

const (
	IsTick       RecordFlags = 1 << iota
	IsRefusing               // the tick's writer has lately taken nobody's batches, or senders may not reach it
	ClaimsLease              // the tick's writer will answer queries on the strength of it
	HasOverQuota             // some of the batches are beyond their producers' usual shares
	FromMirror               // its writer has no replica of the shard, and only wants to know that its mirror is current
	IsDeletion
	IsLoss        // a collector has shown that acknowledged samples are gone
	IsDistrust    // an audit has found a collector's partial wrong
	IsConversion  // see the store's convert.go
	IsExpiry      // the retention hides the samples before a time
	EndsGathering // see AdmitGathered
	PausesAbsence // the tick's writer knows that senders were turned away, and not which
	BeginsHalt    // see the store's halt.go
	EndsHalt
	IsMoveStep // of a day on its way to the bucket

	firstUnknownFlag
)

// OnlyQuotas are the flags of a record that is laid out as a tick, but of whose limits only the quotas count.
const OnlyQuotas = IsTick | FromMirror

const (
	versionOfFormat4   = 2 // Since then, a record's version is its format.
	firstWithMoreFlags = 6
	firstWithPauseFlag = 7
	firstWithRuns      = 7
	fixedHeader        = 18
	HeaderRoom         = 4 << 10 // what a record leaves free for all that precedes its batches
)

var errBadRecord = format.Unknown(errors.New("it is laid out like no known record"))

func (r *Record) Has(flag RecordFlags) bool { return r.Flags&flag != 0 }

// IsFromBefore reports whether the record was written in a format before the given one.
func (r *Record) IsFromBefore(format int) bool { return r.OlderFormat != 0 && r.OlderFormat < format }

// PausesAbsence reports whether a tick stops the producers' timers. Before format 7, one flag stood for that and for IsRefusing.
func (r *Record) PausesAbsence() bool {
	return r.Has(PausesAbsence) || r.Has(IsRefusing) && r.IsFromBefore(firstWithPauseFlag)
}

// Run tells a writer's records from those of its earlier incarnations. It is zero before format 7, whose nonces were all random.
func (r *Record) Run() uint32 {
	if r.IsFromBefore(firstWithRuns) {
		return 0
	}
	return uint32(r.Nonce >> 32)
}

// IsOverQuota tells without decoding whether a record has over-quota data.
func IsOverQuota(src []byte) bool {
	return len(src) >= fixedHeader && RecordFlags(src[1])&HasOverQuota != 0
}

// AppendHeader appends all but the batches, each of which follows as a codec.AppendField.
func (r *Record) AppendHeader(dst []byte) []byte {
	version := cmp.Or(r.OlderFormat, r.NewerFormat, format.OldestLive) // Only tests write older ones.
	if version == 4 {
		version = versionOfFormat4
	}
	dst = append(dst, byte(version), byte(r.Flags))
	dst = binary.BigEndian.AppendUint64(dst, r.Nonce)
	dst = binary.BigEndian.AppendUint64(dst, uint64(r.Time))
	if version >= firstWithMoreFlags {
		dst = append(dst, byte(r.Flags>>8))
	}
	dst = codec.AppendField(dst, []byte(r.Writer))
	if r.Has(IsTick) {
		limits, _ := json.Marshal(r.Limits) // Plain numbers cannot fail.
		dst = codec.AppendField(dst, limits)
	} else if r.Has(IsDeletion) {
		deletion, _ := json.Marshal(r.Deletion) // Nor can text.
		dst = codec.AppendField(dst, deletion)
	} else if r.Has(IsLoss) {
		lost, _ := json.Marshal(r.Lost)
		dst = codec.AppendField(dst, lost)
	} else if r.Has(IsDistrust) {
		dst = codec.AppendField(dst, []byte(r.Distrusted))
	} else if r.Has(BeginsHalt | EndsHalt) {
		dst = codec.AppendField(dst, []byte(r.Halt))
	} else if r.Has(IsMoveStep) {
		dst = codec.AppendField(dst, moved.Encode(r.Step))
	} else if r.Has(IsExpiry) {
		dst = binary.AppendVarint(binary.AppendVarint(dst, r.Floor), r.WholeFrom)
	}
	return dst
}

// ErrUnreleased stops a replica, since to skip such a record would lose its samples.
var ErrUnreleased = errors.New("an unreleased build wrote it; keep to that build")

// Decode reuses r's memory. The batches alias src. It fails unless it knows all of the record.
func (r *Record) Decode(src []byte) error {
	*r = Record{Batches: r.Batches[:0]}
	if len(src) == 0 {
		return errBadRecord
	}
	version := int(src[0])
	switch {
	case version > format.Current:
		return format.Unknown(fmt.Errorf("it has format %d, and the newest known is %d", version, format.Current))
	case version == versionOfFormat4:
		r.OlderFormat = 4
	case version <= 4:
		return ErrUnreleased
	case version < format.OldestLive:
		r.OlderFormat = version
	case version > format.OldestLive:
		r.NewerFormat = version
	}
	if len(src) < fixedHeader {
		return errBadRecord
	}
	r.Flags, r.Nonce = RecordFlags(src[1]), binary.BigEndian.Uint64(src[2:])
	r.Time = int64(binary.BigEndian.Uint64(src[10:]))
	d := codec.NewDecoder(src[fixedHeader:])
	if version >= firstWithMoreFlags {
		r.Flags |= RecordFlags(d.Byte()) << 8
	}
	if r.Flags >= firstUnknownFlag {
		return format.Unknown(fmt.Errorf("it has the flags %#x", r.Flags&^(firstUnknownFlag-1)))
	}
	r.Writer = d.Text()
	unmarshal := format.DecodeJSON
	if r.OlderFormat != 0 { // It may have fields that have been given up since.
		unmarshal = json.Unmarshal
	}
	var err error
	if r.Has(IsTick) {
		err = unmarshal(d.Bytes(), &r.Limits)
	} else if r.Has(IsDeletion) {
		err = unmarshal(d.Bytes(), &r.Deletion)
	} else if r.Has(IsLoss) {
		err = unmarshal(d.Bytes(), &r.Lost)
	} else if r.Has(IsDistrust) {
		r.Distrusted = d.Text()
	} else if r.Has(BeginsHalt | EndsHalt) {
		r.Halt = d.Text()
	} else if r.Has(IsMoveStep) {
		r.Step = new(moved.Step)
		err = unmarshal(d.Bytes(), r.Step)
	} else if r.Has(IsExpiry) {
		r.Floor = d.Varint64()
		r.WholeFrom = d.Varint64()
	}
	for d.Len() > 0 && d.Err() == nil {
		r.Batches = append(r.Batches, d.Bytes())
	}
	if d.Err() != nil {
		return errBadRecord
	} else if err != nil {
		return format.Unknown(err)
	}
	return nil
}

// A Selection is a span of the series that any of some selectors matches.
type Selection struct {
	Selectors []string
	Span      batch.Span
}

func (s Selection) Matchers() (all [][]*labels.Matcher, _ error) {
	for _, text := range s.Selectors {
		matchers, err := engine.ParseSelector(text)
		if err != nil {
			return nil, fmt.Errorf("cannot read a selector: %w", err)
		}
		all = append(all, matchers)
	}
	return all, nil
}

// Encode returns the whole record.
func (r *Record) Encode() []byte {
	data := r.AppendHeader(nil)
	for _, b := range r.Batches {
		data = codec.AppendField(data, b)
	}
	return data
}
