package mirror

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/storage/shard"
	"vouch/internal/summary"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A request is a format byte and then questions, and its reply an answer to each. Both come behind
// their lengths. An empty answer means that this owner cannot give one now.
//
//	question  places...  asks...
//	answer    for each ask:  flags  shards  over budget  from  stable  notes...  cells...  (group, labels)...
const readFormat = 2

// maxSteps is far more than any table holds.
const maxSteps = 1 << 22

const (
	dropped = 1 << iota
	failed
)

func encodeQuestion(places []shard.Place, requests []shard.ReadRequest) []byte {
	e := encoding.Encbuf{B: make([]byte, 0, 8*len(places)+64*len(requests))}
	e.PutUvarint(len(places))
	for _, p := range places {
		e.PutUvarint(p.Shard)
		e.PutUvarint64(p.Position)
	}
	e.PutUvarint(len(requests))
	for i := range requests {
		e.PutUvarintBytes(requests[i].View[:])
		for _, g := range []engine.Grid{requests[i].Grid, requests[i].Rows} {
			e.PutVarint64(g.Start)
			e.PutVarint64(g.End - g.Start)
			e.PutVarint64(g.Step)
		}
	}
	return e.Get()
}

func decodeGrid(d *codec.Decoder) engine.Grid {
	const far = 1 << 52
	start, width, step := d.Varint64(), d.Varint64(), d.Varint64()
	g := engine.Grid{Start: start, End: start + width, Step: step}
	d.Require(-far < start && start < far && -far < width && width < far && 0 <= step && step < far && g.Len() <= maxSteps)
	return g
}

// A Responder answers questions from this server's shards. It keeps its memory from one to the next,
// and is for one goroutine.
type Responder struct {
	// Open returns this server's copy of a shard if that has published a position, or does in a moment.
	Open func(shard.Place) *shard.Shard

	response   shard.ReadResponse
	merger     partial.Merger
	answer     encoding.Encbuf
	rows       partial.Rows
	groups     []uint64
	seriesList batch.SeriesList
}

// Reply appends the reply to a request.
func (h *Responder) Reply(dst, request []byte) ([]byte, error) {
	d := codec.NewDecoder(request)
	if format := d.Byte(); format != readFormat {
		return nil, fmt.Errorf("a peer asks for summaries in format %d, and this version of Vouch reads %d", format, readFormat)
	}
	defer h.response.Reset()
	for d.Len() > 0 && d.Err() == nil {
		h.answer.Reset()
		if !h.respond(codec.NewDecoder(d.Bytes())) {
			h.answer.Reset()
		}
		dst = append(binary.AppendUvarint(dst, uint64(h.answer.Len())), h.answer.Get()...)
	}
	return dst, d.End()
}

func (h *Responder) respond(d codec.Decoder) bool {
	n := d.Count()
	places, shards := make([]shard.Place, n), make([]*shard.Shard, n)
	for i := range places {
		places[i] = shard.Place{Shard: d.Uvarint(), Position: d.Uvarint64()}
		if shards[i] = h.Open(places[i]); shards[i] == nil {
			return false
		}
	}
	for range d.Count() {
		var ask shard.ReadRequest
		copy(ask.View[:], d.Bytes())
		ask.Grid, ask.Rows = decodeGrid(&d), decodeGrid(&d)
		if d.Err() != nil {
			return false
		}
		h.response.Reset()
		for i, s := range shards {
			s.Read(&ask, places[i].Position, &h.response)
		}
		if !h.putResponse(ask.Rows.Len()) {
			return false
		}
	}
	return d.End() == nil
}

func (h *Responder) putResponse(steps int) bool {
	e, x := &h.answer, &h.response
	var flags byte
	if x.Dropped {
		flags |= dropped
	}
	if x.Failed {
		flags |= failed
	}
	e.PutByte(flags)
	e.PutUvarint(x.Shards)
	e.PutUvarintStr(x.OverBudget)
	e.PutVarint64(x.From)
	e.PutVarint64(x.Stable)
	e.PutUvarint(len(x.Notes))
	for _, n := range x.Notes {
		e.PutUvarintStr(string(n))
	}
	if !h.putCells(steps) {
		return false
	}
	e.PutUvarint(len(h.groups))
	for _, group := range h.groups {
		l, ok := x.Labels(group)
		h.seriesList = h.seriesList[:0]
		if !l.IsEmpty() {
			h.seriesList = h.seriesList.Append(l)
		}
		e.PutBE64(group)
		if !ok {
			return false
		}
		e.PutUvarintBytes(h.seriesList)
	}
	return true
}

// putCells writes the read response's layers merged into one, and leaves their groups in h.groups.
func (h *Responder) putCells(steps int) bool {
	e, x := &h.answer, &h.response
	h.groups = h.groups[:0]
	if len(x.Cells) <= steps || x.Kind == summary.Ranks { // Ranks are thinned shard by shard, wherever the shards are.
		e.PutUvarint(len(x.Cells))
		for _, rows := range x.Cells {
			e.PutUvarintBytes(rows)
			rows.Groups(h.noteGroup)
		}
		slices.Sort(h.groups)
		h.groups = slices.Compact(h.groups)
		return true
	}
	e.PutUvarint(steps)
	h.merger.Reset(x.Kind)
	for step := range steps {
		h.merger.Clear()
		for i := step; i < len(x.Cells); i += steps {
			if h.merger.Add(x.Cells[i]) != nil {
				return false
			}
		}
		h.rows = h.merger.AppendTo(h.rows[:0])
		e.PutUvarintBytes(h.rows)
	}
	for i := range h.merger.Len() {
		group, _ := h.merger.At(i)
		h.noteGroup(group)
	}
	return true
}

func (h *Responder) noteGroup(group uint64) { h.groups = append(h.groups, group) }

// addAnswer adds to the read responses, which then alias the answer. After an error they are of no use.
func addAnswer(answer []byte, requests []shard.ReadRequest, responses []shard.ReadResponse) error {
	d := codec.NewDecoder(answer)
	for i := range requests {
		x, flags := &responses[i], d.Byte()
		x.Shards += d.Uvarint()
		x.Dropped, x.Failed = x.Dropped || flags&dropped != 0, x.Failed || flags&failed != 0
		if why := d.Text(); why != "" {
			x.OverBudget = why
		}
		x.From, x.Stable = max(x.From, d.Varint64()), min(x.Stable, d.Varint64())
		for range d.Count() {
			x.Annotate(partial.Annotation(d.Text()))
		}
		cells, steps := d.Count(), requests[i].Rows.Len()
		d.Require(cells == 0 || steps > 0 && cells%steps == 0)
		for range cells {
			x.Cells = append(x.Cells, d.Bytes())
		}
		groups := d.Count()
		if x.Named == nil && groups > 0 {
			x.Named = make(map[uint64]batch.SeriesList, groups)
		}
		for range groups {
			group := d.Be64()
			x.Named[group] = d.Bytes()
		}
	}
	return d.End()
}
