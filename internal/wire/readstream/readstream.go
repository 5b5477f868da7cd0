// Package readstream has the streamed reply of Prometheus's remote read, STREAMED_XOR_CHUNKS. It is a row of frames:
//
//	length (uvarint) | CRC-32C of the message (4 bytes, big-endian) | message (a prompb.ChunkedReadResponse)
//
// Nothing marks the last frame, and Prometheus takes a clean end for success. So whoever cannot finish a reply must break its connection.
//
// Prometheus's own reader and writer are in a package that would link half of the OpenTelemetry Collector. The tests read with them.
package readstream

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/prometheus/prompb"
)

// ContentType is that of a streamed reply.
const ContentType = "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse"

const (
	// maxFrame keeps a damaged length from taking all memory. A server holds no more for one series.
	maxFrame = 1 << 30
	// A client must take a piece of a relayed reply in pieceTimeout, or is cut off.
	pieceBytes, pieceTimeout = 256 << 10, 20 * time.Second
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Is reports whether a reply is streamed.
func Is(resp *http.Response) bool {
	return resp.StatusCode == http.StatusOK && resp.Header.Get("Content-Type") == ContentType
}

// CanBreak reports whether a request's client can tell a broken connection from the end of a reply that has no length.
// In HTTP/1.0, which nginx speaks to its upstreams by default, they are the same.
func CanBreak(r *http.Request) bool { return r.ProtoAtLeast(1, 1) }

// AppendFrame appends one with a whole series. Prometheus would take the parts of a divided series for several.
func AppendFrame(dst []byte, query int, series *prompb.ChunkedSeries) []byte {
	message := prompb.ChunkedReadResponse{ChunkedSeries: []*prompb.ChunkedSeries{series}, QueryIndex: int64(query)}
	size := message.Size()
	dst = binary.AppendUvarint(slices.Grow(dst, binary.MaxVarintLen32+crc32.Size+size), uint64(size))
	start := len(dst) + crc32.Size
	dst = dst[:start+size]
	_, _ = message.MarshalToSizedBuffer(dst[start:]) // It has room.
	binary.BigEndian.PutUint32(dst[start-crc32.Size:], crc32.Checksum(dst[start:], castagnoli))
	return dst
}

// Each visits the series of a reply, and returns nil only if that ends cleanly after a whole frame.
func Each(reply io.Reader, visit func(*prompb.ChunkedSeries) error) error {
	in := bufio.NewReaderSize(reply, pieceBytes)
	var frame []byte
	for {
		size, err := binary.ReadUvarint(in)
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		} else if size > maxFrame {
			return fmt.Errorf("a frame claims to have %d bytes", size)
		}
		frame = slices.Grow(frame[:0], crc32.Size+int(size))[:crc32.Size+size]
		if _, err := io.ReadFull(in, frame); err != nil {
			return fmt.Errorf("a frame is cut short: %w", err)
		} else if binary.BigEndian.Uint32(frame) != crc32.Checksum(frame[crc32.Size:], castagnoli) {
			return errors.New("a frame fails its checksum")
		}
		var message prompb.ChunkedReadResponse
		if err := message.Unmarshal(frame[crc32.Size:]); err != nil {
			return err
		}
		for _, series := range message.ChunkedSeries {
			if err := visit(series); err != nil {
				return err
			}
		}
	}
}

// Relay passes on a streamed reply as it arrives. If that fails, so does the client's connection, and Relay does not return.
func Relay(w http.ResponseWriter, reply io.Reader) {
	control := http.NewResponseController(w)
	w.WriteHeader(http.StatusOK)
	for piece := make([]byte, pieceBytes); ; {
		n, err := reply.Read(piece)
		_ = control.SetWriteDeadline(time.Now().Add(pieceTimeout)) // Only test recorders have none.
		_, unsent := w.Write(piece[:n])
		switch {
		case unsent == nil && err == io.EOF:
			return
		case unsent != nil || control.Flush() != nil || err != nil:
			panic(http.ErrAbortHandler)
		}
	}
}
