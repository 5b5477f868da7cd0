package batch

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"vouch/internal/wire/codec"
)

// AppendRequest appends encoded batches to dst, each after its length. Requests may be concatenated.
func AppendRequest(dst []byte, encoded [][]byte) []byte {
	for _, b := range encoded {
		dst = appendBytes(dst, b)
	}
	return dst
}

// maxBatches bounds those of a request, each of which takes some hundred bytes while it waits. A collector sends a megabyte at a time, which cannot hold as many.
const maxBatches = 1 << 16

// SplitRequest undoes AppendRequest. The batches alias body.
func SplitRequest(body []byte) ([][]byte, error) {
	const minBytes = len(Digest{}) // keeps the list from being much larger than the body
	var encoded [][]byte
	for r := codec.NewDecoder(body); r.Len() > 0; {
		b := r.Bytes()
		if len(b) < minBytes {
			return nil, fmt.Errorf("cannot read batch %d of the request: %w", len(encoded), errCorrupt)
		}
		if len(b) > MaxBytes {
			return nil, fmt.Errorf("batch %d of the request has %d bytes, the limit is %d; split it", len(encoded), len(b), MaxBytes)
		}
		if len(encoded) == maxBatches {
			return nil, fmt.Errorf("the request has more than %d batches; split it", maxBatches)
		}
		encoded = append(encoded, b)
	}
	return encoded, nil
}

// TurnoverHeader comes with verdicts once the cluster's servers have changed. It is a number that grows with
// each change, so that a collector learns of new servers before the last one that it knows has gone.
const TurnoverHeader = "Vouch-Turnover"

// ReceiptHeader comes with verdicts, and a collector sends the newest back with its requests, and that server's own last as a second value.
// It is varints in hex, and perhaps a dot and a signature. A collector reads only its time.
const ReceiptHeader = "Vouch-Receipt"

// ReceiptTime returns when a receipt was given, in Unix ms, which is its last number.
func ReceiptTime(receipt string) (t int64) {
	numbers, _, _ := strings.Cut(receipt, ".")
	data, _ := hex.DecodeString(numbers)
	for n, size := binary.Uvarint(data); size > 0; n, size = binary.Uvarint(data) {
		t = int64(n)
		data = data[size:]
	}
	return t
}

// ClusterHeader names the cluster for which a collector means a request, which a server of any other refuses.
// In the reply it names the server's.
const ClusterHeader = "Vouch-Cluster"

// A server's replies to a collector give the cluster's time, in Unix milliseconds, and its clock.Teller. A collector whose wall
// clock is far from that says in its requests how far it is ahead, as a Go duration. Any collector gives
// a name for its process and, after a space, the time that clock.Testify returns.
const (
	TimeHeader    = "Vouch-Time"
	TellerHeader  = "Vouch-Teller"
	SkewHeader    = "Vouch-Skew"
	WitnessHeader = "Vouch-Witness"
)

// verdictsVersion leads every list of verdicts.
const verdictsVersion = 6

// The bits of a verdict's flags.
const (
	failsElsewhereFlag = 1 << iota
	ambiguousFlag
	succeededFlag
	refusedAtFlag // that follows the flags. Collectors before format 8 are sent none
)

// AppendVerdicts appends the encoding of a request's verdicts to dst.
func AppendVerdicts(dst []byte, verdicts []Verdict) []byte {
	dst = appendCount(append(dst, verdictsVersion), len(verdicts))
	for _, v := range verdicts {
		flags := flagIf(v.FailsElsewhere, failsElsewhereFlag) | flagIf(v.Ambiguous, ambiguousFlag) | flagIf(v.Succeeded, succeededFlag)
		dst = append(v.appendCommon(dst), flags|flagIf(v.RefusedAt != "", refusedAtFlag))
		if v.RefusedAt != "" {
			dst = appendBytes(dst, string(v.RefusedAt))
		}
	}
	return dst
}

// appendCommon appends what every version of a verdict begins with.
func (v Verdict) appendCommon(dst []byte) []byte {
	dst = append(dst, byte(v.Outcome))
	for _, n := range [...]uint64{v.Epoch, v.Seq, uint64(v.Refused), v.PlanTag} {
		dst = binary.AppendUvarint(dst, n)
	}
	return appendBytes(dst, v.Detail)
}

// DecodeVerdicts undoes AppendVerdicts. The result shares no memory with src.
func DecodeVerdicts(src []byte) ([]Verdict, error) {
	r := codec.NewDecoder(src)
	isOld := readVersion(&r) <= oldVerdictsVersion
	verdicts := make([]Verdict, r.CountOf(6))
	for i := range verdicts {
		verdicts[i] = Verdict{
			Outcome: Outcome(r.Byte()),
			Epoch:   r.Uvarint64(),
			Seq:     r.Uvarint64(),
			Refused: int(r.Uvarint64()),
			PlanTag: r.Uvarint64(),
			Detail:  r.Text(),
		}
		if isOld {
			verdicts[i].moveOldFlags()
			continue
		}
		flags := r.Byte()
		verdicts[i].FailsElsewhere = flags&failsElsewhereFlag != 0
		verdicts[i].Ambiguous = flags&ambiguousFlag != 0
		verdicts[i].Succeeded = flags&succeededFlag != 0
		if flags&refusedAtFlag != 0 {
			verdicts[i].RefusedAt = SampleSet(r.Text())
		}
	}
	if err := r.End(); err != nil {
		return nil, fmt.Errorf("cannot decode verdicts: %w", err)
	}
	return verdicts, nil
}

// PressedHeader comes with verdicts while late samples are kept waiting for the server's cores.
const PressedHeader = "Vouch-Pressed"
