package mirror

import (
	"fmt"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/storage/feeds"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/slabs/block"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A request is a format byte and then questions, and its reply an answer to each. Both come behind
// their lengths. An empty answer means that this owner cannot give one now.
//
//	question  places...  requests...
//	answer    for each request: flags, delay, shards, over budget, lacking, stale, deferred, spared, notes..., blocks...
//
// Questions travel many to a request, and are answered in turn. None takes long, since what a read may mend is bounded.
const readFormat = 6

// maxSteps is far more than any table holds.
const maxSteps = 1 << 22

const (
	dropped = 1 << iota
	failed
	shed
)

func encodeQuestion(places []shard.Place, requests []slabs.ReadRequest) []byte {
	e := encoding.Encbuf{B: make([]byte, 0, 8*len(places)+64*len(requests))}
	e.PutUvarint(len(places))
	for _, p := range places {
		e.PutUvarint(p.Shard)
		e.PutUvarint64(p.Position)
	}
	e.PutUvarint(len(requests))
	for i := range requests {
		e.PutUvarintBytes(requests[i].View[:])
		g := requests[i].Grid
		for _, n := range []int64{g.Start, g.End - g.Start, g.Step, requests[i].MayDefer} {
			e.PutVarint64(n)
		}
		requests[i].Withheld.Encode(&e)
		encodeHold(&e, requests[i].Hold)
	}
	return e.Get()
}

// A request is for a view that is one of these.
const planned, held, followed = 0, 1, 2

func encodeHold(e *encoding.Encbuf, hold *slabs.Hold) {
	switch {
	case hold == nil:
		e.PutByte(planned)
		return
	case hold.Follow:
		e.PutByte(followed)
	default:
		e.PutByte(held)
	}
	e.PutUvarintBytes(hold.Definition)
	e.PutVarint64(hold.History)
}

func decodeHold(d *codec.Decoder) *slabs.Hold {
	kind := d.Byte()
	if kind == planned {
		return nil
	}
	return &slabs.Hold{Definition: d.Bytes(), History: d.Varint64(), Follow: kind == followed}
}

func decodeGrid(d *codec.Decoder) engine.Grid {
	const far = 1 << 52
	start := d.Varint64()
	width := d.Varint64()
	step := d.Varint64()
	g := engine.Grid{Start: start, End: start + width, Step: step}
	d.Require(-far < start && start < far && -far < width && width < far && 0 <= step && step < far && g.Len() <= maxSteps)
	return g
}

// A question is a call, as its owner reads it.
type question struct {
	places   []shard.Place
	shards   []*shard.Shard // nil if it cannot be answered
	requests []slabs.ReadRequest
	prompt   bool
	overdue  bool  // its reader may have left, so it is to be asked again if it takes a long mend
	refused  error // by a build
}

func (h *Responder) decodeRequest(request []byte) (questions []question, _ error) {
	d := codec.NewDecoder(request)
	if format := d.Byte(); format != readFormat {
		return nil, fmt.Errorf("a peer asks for summaries in format %d, and this version of Vouch reads %d", format, readFormat)
	}
	for d.Len() > 0 && d.Err() == nil {
		questions = append(questions, h.decodeQuestion(codec.NewDecoder(d.Bytes())))
	}
	return questions, d.End()
}

func (h *Responder) decodeQuestion(d codec.Decoder) question {
	n := d.Count()
	q := question{places: make([]shard.Place, n), shards: make([]*shard.Shard, n)}
	for i := range n {
		q.places[i] = shard.Place{Shard: d.Uvarint(), Position: d.Uvarint64()}
		q.shards[i] = h.Open(q.places[i])
		if q.shards[i] == nil {
			return question{}
		}
	}
	for left := d.Count(); left > 0 && d.Err() == nil; left-- {
		var req slabs.ReadRequest
		copy(req.View[:], d.Bytes())
		req.Grid, req.MayDefer = decodeGrid(&d), d.Varint64()
		req.Withheld = feeds.DecodeWithheld(&d)
		req.Hold = decodeHold(&d)
		q.requests = append(q.requests, req)
	}
	if d.Len() > 0 {
		q.takeManner(d.Byte())
	}
	if d.End() != nil {
		return question{}
	}
	return q
}

// appendHead appends all of a response but its block.
func appendHead(dst []byte, x *slabs.ReadResponse) []byte {
	e := encoding.Encbuf{B: dst}
	var flags byte
	for i, set := range [...]bool{x.Dropped, x.Failed, x.Shed} {
		if set {
			flags |= 1 << i
		}
	}
	e.PutByte(flags)
	e.PutByte(byte(x.Delay))
	e.PutUvarint(x.Shards)
	e.PutUvarintStr(x.OverBudget)
	for _, step := range []int64{x.Lacking, x.Stale, x.Deferred, x.Spared} {
		e.PutVarint64(batch.Forever - step)
	}
	e.PutUvarint(len(x.Annotations))
	for _, n := range x.Annotations {
		e.PutUvarintStr(string(n))
	}
	return e.B
}

// lags reports whether an answer lacks a view or some steps, as that of an owner does which has just rebooted or is behind in
// the plan. What is over its budget or has been shed does not count, since asking the others would only add to their load.
func lags(answer []byte, requests int) bool {
	d := codec.NewDecoder(answer)
	for range requests {
		flags := d.Byte()
		delay := slabs.Delay(d.Byte())
		_, overBudget, _, _, _, _ := d.Uvarint(), d.Bytes(), d.Varint64(), d.Varint64(), d.Varint64(), d.Varint64()
		if delay == slabs.Distant && flags&shed == 0 && len(overBudget) == 0 {
			return true
		}
		for range d.Count() + 1 { // The notes, and the block.
			d.Bytes()
		}
	}
	return false
}

// addAnswer adds to the responses, which then alias the answer. After an error they are of no use.
func addAnswer(answer []byte, responses []slabs.ReadResponse) error {
	d := codec.NewDecoder(answer)
	for i := range responses {
		flags := d.Byte()
		x := slabs.ReadResponse{Dropped: flags&dropped != 0, Failed: flags&failed != 0, Shed: flags&shed != 0,
			Delay: slabs.Delay(d.Byte()), Shards: d.Uvarint(), OverBudget: d.Text()}
		for _, step := range []*int64{&x.Lacking, &x.Stale, &x.Deferred, &x.Spared} {
			*step = batch.Forever - d.Varint64()
		}
		for range d.Count() {
			x.Annotations = append(x.Annotations, cells.Annotation(d.Text()))
		}
		if data := d.Bytes(); len(data) > 0 {
			b, err := block.Parse(data)
			d.Require(err == nil)
			x.Blocks = []block.Block{b}
		}
		responses[i].Add(&x)
	}
	return d.End()
}
