package mirror

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/share"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/slabs/block"
	"vouch/internal/wire/codec"
)

// These are in bytes.
const (
	// FreeReply needs no room, at either end.
	FreeReply = 256 << 10
	// A reply takes no further large answer beyond fullReply. Its reader asks for that again.
	fullReply = 8 << 20
	// largestAnswer leaves the rest of a reply room in what a peer accepts.
	largestAnswer = 48 << 20
)

// overdueAfter is when a reader in a crowd gives up.
const overdueAfter = 2 * time.Second

var errTooLarge = fmt.Errorf("its summaries on one server take over %d MiB; aggregate further, or shorten the range", largestAnswer>>20)

// A Responder answers questions from this server's shards. It keeps its memory from one to the next,
// and is for one goroutine.
type Responder struct {
	// Open returns this server's replica of a shard if that has published a position, or does in a moment.
	Open func(shard.Place) *shard.Shard
	// Room, which may be nil, is for the replies that are being made or sent. The caller calls Release once one has gone.
	Room *share.Line

	responses []slabs.ReadResponse // to the question in hand
	merger    block.Merger
	places    []share.Place
}

// Release gives back the room of the last reply.
func (h *Responder) Release() {
	for i := range h.places {
		h.places[i].Leave()
	}
	h.places = h.places[:0]
}

// Reply appends the reply to a request.
func (h *Responder) Reply(ctx context.Context, dst, request []byte) ([]byte, error) {
	questions, err := h.decodeRequest(request)
	defer h.forget()
	for _, q := range questions {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		dst = h.appendAnswer(ctx, dst, q)
	}
	return dst, err
}

// ReplyOnceBuilt is Reply for held views. All its builds begin together. The merging of graphs takes turns, as the context says.
func (h *Responder) ReplyOnceBuilt(ctx context.Context, dst, request []byte) ([]byte, error) {
	began := time.Now()
	questions, err := h.decodeRequest(request)
	if err == nil {
		err = build(ctx, questions)
	}
	if err != nil {
		return nil, err
	}
	defer h.forget()
	for i, q := range questions {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		q.overdue = i > 0 && time.Since(began) > overdueAfter
		dst = h.appendAnswer(ctx, dst, q)
	}
	return dst, nil
}

// answerHere is ReplyOnceBuilt for a call of this very server. That gets the shards' own blocks, so nothing is merged or copied for it.
func (h *Responder) answerHere(ctx context.Context, c *call) {
	questions := []question{h.decodeQuestion(codec.NewDecoder(c.question))}
	if build(ctx, questions) != nil {
		return
	}
	if err := h.read(ctx, questions[0]); err != nil {
		c.answer = answerFor(err)
	} else {
		c.responses, h.responses = h.responses, nil
	}
}

// build returns once the views have what the patient questions need, or those have been refused.
func build(ctx context.Context, questions []question) error {
	var building []<-chan struct{}
	for i := range questions {
		q, before := &questions[i], len(building)
		q.refused = slabs.Guard(func() (err error) {
			building, err = q.build(ctx, building)
			return err
		})
		if q.refused != nil {
			building = building[:before]
		}
	}
	for _, done := range building {
		select {
		case <-done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// build appends the channels of the builds that the question has to wait for.
func (q *question) build(ctx context.Context, building []<-chan struct{}) ([]<-chan struct{}, error) {
	for i, s := range q.shards {
		for j := 0; j < len(q.requests) && !q.prompt && q.requests[j].Hold != nil; j++ {
			done, err := s.Summaries().Build(ctx, &q.requests[j], q.places[i].Position)
			if err != nil {
				return building, err
			} else if done != nil {
				building = append(building, done)
			}
		}
	}
	return building, nil
}

func (h *Responder) forget() {
	for i := range h.responses {
		h.responses[i].Reset()
	}
}

var errUnanswerable = errors.New("this server cannot answer the question now")

// read sets the responses to a question. The caller has no turn, since a mend would wait behind that.
func (h *Responder) read(ctx context.Context, q question) error {
	if q.shards == nil {
		return errUnanswerable
	}
	h.forget()
	h.responses = slices.Grow(h.responses[:0], len(q.requests))[:len(q.requests)]
	err := q.refused
	for i := 0; i < len(q.requests) && err == nil; i++ {
		x := &h.responses[i]
		x.Reset()
		x.Context = ctx
		if q.prompt || q.overdue {
			x.Waiter = impatient{}
		}
		for n := 0; n < len(q.shards) && err == nil; n++ {
			err = slabs.Guard(func() error { return q.shards[n].Summaries().Read(&q.requests[i], q.places[n].Position, x) })
		}
		needsBuild := q.requests[i].Hold != nil && x.Delay != slabs.Ready
		if err == nil && q.prompt && needsBuild {
			return errTakesTurns
		}
	}
	if errors.Is(err, slabs.ErrBug) { // Another owner would meet it too.
		h.giveUp(err)
		return nil
	}
	return err
}

// giveUp sends the reader to raw samples.
func (h *Responder) giveUp(why error) {
	for i := range h.responses {
		h.responses[i].Reset()
		h.responses[i].Add(givenUp(why))
	}
}

func givenUp(why error) *slabs.ReadResponse {
	x := new(slabs.ReadResponse)
	x.Reset()
	x.Dropped, x.OverBudget, x.Delay = true, why.Error(), slabs.Distant
	return x
}

// answerFor returns what stands for an error.
func answerFor(err error) []byte {
	switch {
	case errors.Is(err, errTakesTurns):
		return askPatiently
	case errors.Is(err, slabs.ErrBusy):
		return []byte(busy)
	case errors.Is(err, slabs.ErrTooDear):
		return []byte(tooDear)
	}
	return nil
}

// appendAnswer appends it behind its length.
func (h *Responder) appendAnswer(ctx context.Context, dst []byte, q question) []byte {
	start := len(dst)
	err := h.read(ctx, q)
	if err == nil {
		err = h.makeRoom(ctx, q, start)
	}
	if err == nil {
		if !q.prompt && slices.ContainsFunc(q.requests, slabs.ReadRequest.IsGraph) {
			task := turns.TaskOf(ctx)
			task.Yield()
			defer task.Stop()
		}
		dst, err = h.appendResponses(dst, q)
	}
	if err == nil && len(dst)-start > largestAnswer {
		h.giveUp(errTooLarge)
		dst, err = h.appendResponses(slices.Clone(dst[:start]), q)
	}
	if err != nil {
		dst = append(dst[:start], answerFor(err)...)
	}
	return insertLength(dst, start)
}

// insertLength puts a length before all that follows start.
func insertLength(dst []byte, start int) []byte {
	var length [binary.MaxVarintLen64]byte
	return slices.Insert(dst, start, binary.AppendUvarint(length[:0], uint64(len(dst)-start))...)
}

// makeRoom comes before the responses are merged into a reply that has so many bytes. Only a reply that has no room yet waits for some,
// so none waits for another that does.
func (h *Responder) makeRoom(ctx context.Context, q question, reply int) error {
	var bytes, loaded int64
	for i := range h.responses {
		bytes += mergedBytes(&h.responses[i], q.requests[i].Grid)
		loaded += h.responses[i].Loaded
	}
	isSmall := bytes <= FreeReply/maxCalls
	if isSmall || int64(reply)+bytes <= FreeReply {
		return nil
	} else if reply > fullReply {
		return errTakesTurns
	}
	bytes = 2*bytes + loaded // A reply is moved as it grows.
	place, ok := h.Room.TryEnter(bytes)
	if ok {
		h.places = append(h.places, place)
		return nil
	} else if q.prompt || len(h.places) > 0 {
		return errTakesTurns
	}
	if loaded > FreeReply { // Those that wait hold nothing.
		h.forget()
	}
	place, err := h.Room.Enter(ctx, bytes)
	h.places = append(h.places, place)
	if err == nil && loaded > FreeReply {
		return h.read(ctx, q)
	}
	return err
}

// mergedBytes is about the most that a response's blocks take once they are merged.
func mergedBytes(x *slabs.ReadResponse, g engine.Grid) (bytes int64) {
	for i := 0; i < len(x.Blocks) && x.Whole(); i++ {
		b := x.Blocks[i].Within(g.Start, g.End)
		bytes += int64(b.Size()) * b.Grid.Step / max(g.Step, b.Grid.Step)
	}
	return bytes
}

func (h *Responder) appendResponses(dst []byte, q question) (_ []byte, err error) {
	for i := 0; i < len(h.responses) && err == nil; i++ {
		x := &h.responses[i]
		dst = appendHead(dst, x)
		start := len(dst)
		if x.Whole() && len(x.Blocks) > 0 {
			dst, err = h.appendMerged(dst, x, q.requests[i].Grid)
		}
		dst = insertLength(dst, start)
	}
	return dst, err
}

func (h *Responder) appendMerged(dst []byte, x *slabs.ReadResponse, g engine.Grid) ([]byte, error) {
	h.merger.Reset(x.Kind, g)
	defer h.merger.Reset(x.Kind, engine.Grid{})
	for _, b := range x.Blocks {
		if err := h.merger.Add(b, nil); err != nil {
			return dst, err
		}
	}
	return h.merger.AppendBlock(slices.Grow(dst, int(mergedBytes(x, g))))
}
