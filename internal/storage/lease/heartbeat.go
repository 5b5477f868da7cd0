package lease

import (
	"encoding/binary"
	"time"

	"vouch/internal/wire/codec"
)

// A Heartbeat may be lost, delayed or overtaken. On the wire, a field is a uvarint length and that many bytes:
//
//	flags   sent  from   hears  lost   note   relayed
//	1 byte  8     field  field  field  field  a field each, to the end
//
// It is written for one receiver, so that its size does not follow the number of nodes. To leave out an echo, or a lost node, is always safe.
type Heartbeat struct {
	From  string
	Sent  time.Duration
	Hears Echoes // of the receiver, and of those that it asks for
	Lost  Names  // the nodes that the sender is not in contact with
	// Bare says that a hub has kept only From and Sent, which are all that an echo needs.
	Bare bool
	// Young says that it has just started, and that an earlier process may have been in contact with others.
	Young bool
	// Asks says that a query waits for the echo, so that it should be sent at once.
	Asks bool
	// Note is carried for the sender, which wrote it after it had heard what it echoes.
	Note []byte
	// Delegates asks the receiver to get the echoes of a majority, and to pass them on. See relay.go.
	Delegates bool
	// Relayed has other nodes' heartbeats, encoded.
	Relayed [][]byte
}

const (
	youngFlag = 1 << iota
	asksFlag
	delegatesFlag
	bareFlag
)

// Encode returns the heartbeat as it is sent.
func (h Heartbeat) Encode() []byte {
	var flags byte
	if h.Young {
		flags |= youngFlag
	}
	if h.Asks {
		flags |= asksFlag
	}
	if h.Delegates {
		flags |= delegatesFlag
	}
	if h.Bare {
		flags |= bareFlag
	}
	const fixedBytes = 16
	dst := make([]byte, 0, fixedBytes+len(h.From)+len(h.Hears)+len(h.Lost)+len(h.Note))
	dst = append(dst, flags)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(h.Sent))
	dst = codec.AppendField(dst, h.From)
	dst = codec.AppendField(dst, h.Hears)
	dst = codec.AppendField(dst, h.Lost)
	dst = codec.AppendField(dst, h.Note)
	for _, other := range h.Relayed {
		dst = codec.AppendField(dst, other)
	}
	return dst
}

// Decode keeps parts of src, which must not change afterwards.
func (h *Heartbeat) Decode(src []byte) error {
	d := codec.NewDecoder(src)
	flags := d.Byte()
	h.Young = flags&youngFlag != 0
	h.Asks = flags&asksFlag != 0
	h.Delegates = flags&delegatesFlag != 0
	h.Bare = flags&bareFlag != 0
	h.Sent = time.Duration(d.Le64())
	h.From = d.Text()
	h.Hears = d.Bytes()
	h.Lost = d.Bytes()
	h.Note = d.Bytes()
	h.Relayed = nil
	for d.Len() > 0 && d.Err() == nil {
		h.Relayed = append(h.Relayed, d.Bytes())
	}
	return d.End()
}

// An Echo promises a node that its contact will not be broken within Silence of one of its heartbeats.
type Echo struct {
	Sent    time.Duration // as in that heartbeat
	Session time.Duration // changes whenever contact has been broken
}

// Names has a field for each.
type Names []byte

func (n Names) has(name string) bool {
	for d := codec.NewDecoder(n); d.Len() > 0 && d.Err() == nil; {
		if string(d.Bytes()) == name {
			return d.Err() == nil
		}
	}
	return false
}

// Echoes has, for some nodes that the sender is in contact with, the name as a field and 16 bytes.
type Echoes []byte

func (e Echoes) with(name string, echo Echo) Echoes {
	e = codec.AppendField(e, name)
	e = binary.LittleEndian.AppendUint64(e, uint64(echo.Sent))
	return binary.LittleEndian.AppendUint64(e, uint64(echo.Session))
}

func (e Echoes) of(name string) (_ Echo, found bool) {
	for d := codec.NewDecoder(e); d.Len() > 0 && d.Err() == nil; {
		node := d.Bytes()
		echo := Echo{Sent: time.Duration(d.Le64()), Session: time.Duration(d.Le64())}
		if string(node) == name {
			return echo, d.Err() == nil
		}
	}
	return Echo{}, false
}
