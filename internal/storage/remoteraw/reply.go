package remoteraw

import (
	"bufio"
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

const (
	heartbeatEvery = 100 * time.Millisecond
	// writeSize is how much an owner gathers before it writes.
	writeSize = 64 << 10
	// writeTimeout is how long a frozen client can keep an owner's slot.
	writeTimeout = 2 * time.Second
	// frameOverhead is about what a client keeps beside each payload.
	frameOverhead = 64
)

var pendings = sync.Pool{New: func() any { return new([]byte) }}

// A replyWriter sends frames, and heartbeats in between.
type replyWriter struct {
	series  []byte // scratch space
	hanging func() bool

	mu        sync.Mutex // guards the rest
	w         http.ResponseWriter
	sum       checksum
	pending   []byte
	err       error // of the first write that failed
	heartbeat *time.Timer
	stopped   bool
}

func startReply(w http.ResponseWriter, request []byte, hanging func() bool) *replyWriter {
	w.Header().Set("Content-Type", "application/octet-stream")
	out := &replyWriter{w: w, hanging: hanging, pending: *pendings.Get().(*[]byte)}
	out.sum.add(request)
	out.mu.Lock()
	defer out.mu.Unlock()
	out.heartbeat = time.AfterFunc(heartbeatEvery, out.sendHeartbeat)
	return out
}

func (out *replyWriter) sendHeartbeat() {
	out.mu.Lock()
	defer out.mu.Unlock()
	if out.stopped {
		return
	} else if out.hanging() {
		out.heartbeat.Reset(heartbeatEvery)
		return
	}
	out.pending = out.sum.appendFrame(out.pending, kindHeartbeat, nil)
	out.write()
	if out.err == nil {
		out.err = http.NewResponseController(out.w).Flush()
		out.heartbeat.Reset(heartbeatEvery)
	}
}

// stop sends what is left. Nothing touches the ResponseWriter afterwards.
func (out *replyWriter) stop() {
	out.mu.Lock()
	defer out.mu.Unlock()
	out.stopped = true
	out.heartbeat.Stop()
	out.write()
	if cap(out.pending) <= 4*writeSize {
		pendings.Put(new(out.pending))
	}
	out.pending = nil
}

func (out *replyWriter) write() {
	if out.err == nil {
		_ = http.NewResponseController(out.w).SetWriteDeadline(time.Now().Add(writeTimeout)) // Not every writer has one.
		_, out.err = out.w.Write(out.pending)
	}
	out.pending = out.pending[:0]
}

func (out *replyWriter) send(k kind, payload []byte) error {
	if len(payload) > maxFrame {
		return errTooLarge
	}
	out.mu.Lock()
	defer out.mu.Unlock()
	out.pending = out.sum.appendFrame(out.pending, k, payload)
	if len(out.pending) >= writeSize {
		out.write()
	}
	return out.err
}

func (out *replyWriter) sendSeries(s promql.Series) error {
	out.series = appendSeries(out.series[:0], s)
	return out.send(kindSeries, out.series)
}

func (out *replyWriter) sendJSON(k kind, v any) error {
	payload, _ := json.Marshal(v) // Plain values cannot fail.
	return out.send(k, payload)
}

// A reply is all that an owner sent.
type reply struct {
	series []*packedSeries
	texts  []string
	annos  []*annotation
}

// readReply returns a whole reply, or the owner's error, or its own.
func readReply(body io.Reader, request []byte, room *room) (*reply, error) {
	var (
		r       reply
		sum     checksum
		builder labels.ScratchBuilder
	)
	sum.add(request)
	for buffered := bufio.NewReader(body); ; {
		k, payload, err := sum.readFrame(buffered)
		if err == nil && k == kindEnd {
			return &r, nil
		} else if err == nil && k != kindHeartbeat {
			err = cmp.Or(r.add(k, payload, &builder), room.take(len(payload)+frameOverhead))
		}
		if err != nil {
			return nil, err
		}
	}
}

func (r *reply) add(k kind, payload []byte, builder *labels.ScratchBuilder) error {
	switch k {
	case kindSeries:
		s, err := decodeSeries(payload, builder)
		r.series = append(r.series, s)
		return err
	case kindText:
		r.texts = append(r.texts, string(payload))
		return nil
	case kindAnnotation:
		n := new(annotation)
		r.annos = append(r.annos, n)
		return json.Unmarshal(payload, n)
	case kindFailure:
		if f := new(failure); json.Unmarshal(payload, f) == nil {
			return f.err()
		}
	}
	return errDamaged
}
