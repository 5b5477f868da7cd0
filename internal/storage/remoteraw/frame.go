// Package remoteraw runs the exact path on another server's replica of a shard, over HTTP.
//
// A request is JSON. Its reply is a stream of frames:
//
//	kind (1 byte) | length (4) | payload | checksum (4)
//
// The checksum is the CRC-32C of the request and of every kind, length and payload so far. So a
// frame that is damaged, missing, or meant for another request fails it. Only a reply that reaches
// its end frame counts. While an owner queues or computes it sends heartbeats, which is how the client
// tells a busy owner from a frozen one. It sends none while reads of its disk hang, so that the client asks
// another as well. It goes on working, though, since the others may be no better off.
//
// The client takes a whole reply in, still compressed, before anyone reads from it. So it can turn to
// another owner at any point, and an owner never waits for a query that is waiting for an owner.
package remoteraw

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
)

type kind byte

const (
	kindHeartbeat  kind = iota // no payload
	kindSeries                 // see appendSeries
	kindText                   // a label name or value
	kindAnnotation             // an annotation, as JSON
	kindEnd                    // no payload
	kindFailure                // a failure, as JSON; it also ends the reply
)

const (
	headerSize   = 5
	checksumSize = 4
	// maxFrame is room for one series with several million samples.
	maxFrame = 64 << 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("the reply is damaged")
)

// A checksum runs over a request and its reply.
type checksum uint32

func (c *checksum) add(data []byte) { *c = checksum(crc32.Update(uint32(*c), castagnoli, data)) }

// appendFrame appends the next frame of the reply.
func (c *checksum) appendFrame(dst []byte, k kind, payload []byte) []byte {
	start := len(dst)
	dst = append(binary.LittleEndian.AppendUint32(append(dst, byte(k)), uint32(len(payload))), payload...)
	c.add(dst[start:])
	return binary.LittleEndian.AppendUint32(dst, uint32(*c))
}

// readFrame returns the next frame of the reply, in memory that the caller owns.
func (c *checksum) readFrame(r io.Reader) (kind, []byte, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, nil, err
	}
	size := int(binary.LittleEndian.Uint32(header[1:]))
	if size > maxFrame {
		return 0, nil, errDamaged
	}
	var body []byte
	for len(body) < size+checksumSize { // It grows as bytes come, for the length is yet to be checked.
		have := len(body)
		more := min(size+checksumSize-len(body), max(len(body), 64<<10))
		body = slices.Grow(body, more)[:have+more]
		if _, err := io.ReadFull(r, body[have:]); err != nil {
			return 0, nil, err
		}
	}
	c.add(header[:])
	c.add(body[:size])
	if uint32(*c) != binary.LittleEndian.Uint32(body[size:]) {
		return 0, nil, errDamaged
	}
	return kind(header[0]), body[:size], nil
}
