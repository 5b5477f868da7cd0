package store

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"vouch/internal/sched/share"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/mirror"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/codec"
)

// heldWait is how long a writer may take to reach a reader's position. It is long, since the next replica would have to build the view anew.
const heldWait = 2 * time.Second

// answerRooms bound the large replies with summaries: those that this server makes and sends, and those that it is receiving.
// Each query is then charged for its own part.
type answerRooms struct{ outgoing, incoming *share.Line }

func newAnswerRooms(bytes int64) answerRooms {
	bytes = cmp.Or(bytes, 1<<30)
	return answerRooms{share.NewLine(bytes), share.NewLine(bytes / 2)}
}

// ReadHeld is ReadDistant for all the shards of views that their writers hold, or are to build.
func (s *Store) ReadHeld(ctx context.Context, places []shard.Place, requests []slabs.ReadRequest, responses []slabs.ReadResponse) error {
	return s.holders.Read(ctx, places, requests, responses)
}

// askFor returns an exchange with a peer's mirror.Responder. It gives up if the peer falls silent.
func (s *Store) askFor(path string) func(ctx context.Context, name string, request []byte) ([]byte, error) {
	return func(ctx context.Context, name string, request []byte) ([]byte, error) {
		ctx, cancel := s.directory.WhileAlive(ctx, name)
		defer cancel()
		reply, err := s.open(ctx, name, http.MethodPost, path, request)
		if err != nil {
			return nil, err
		}
		defer reply.Close()
		if reply.size > mirror.FreeReply {
			place, err := s.answers.incoming.Enter(ctx, reply.size)
			if err != nil {
				return nil, err
			}
			defer place.Leave()
		}
		return codec.ReadAll(reply, reply.size, maxPeerBody)
	}
}

// opener returns a mirror.Responder's Open, whose calls wait for so long together.
func (s *Store) opener(ctx context.Context, wait time.Duration) func(shard.Place) *shard.Shard {
	deadline := now() + wait
	return func(p shard.Place) *shard.Shard { return s.replicaAt(ctx, p, deadline-now()) }
}

var responders = sync.Pool{New: func() any { return new(mirror.Responder) }}

// serveSummaries keeps a reply's room until that has been sent. A peer that is frozen loses it.
func (s *Store) serveSummaries(wait time.Duration, reply func(h *mirror.Responder, ctx context.Context, dst, request []byte) ([]byte, error)) http.HandlerFunc {
	const sendWait, eachByte = 3 * time.Second, time.Second / (1 << 20)
	return func(w http.ResponseWriter, req *http.Request) {
		h, hasEnded := responders.Get().(*mirror.Responder), false
		defer func() {
			h.Release()
			if hasEnded { // A panic may have left its merger half changed.
				responders.Put(h)
			}
		}()
		exchanges(func(ctx context.Context, request []byte) ([]byte, error) {
			h.Open, h.Room = s.opener(ctx, wait), s.answers.outgoing
			body, err := reply(h, ctx, nil, request)
			if len(body) > mirror.FreeReply { // A wrapped ResponseWriter may not support deadlines, and then goes without.
				_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(sendWait + time.Duration(len(body))*eachByte))
			}
			return body, err
		})(w, req)
		hasEnded = true
	}
}

// replyOnceBuilt ends when the store closes.
func (s *Store) replyOnceBuilt(h *mirror.Responder, ctx context.Context, dst, request []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.closing, cancel)()
	return h.ReplyOnceBuilt(s.cfg.Turns.Context(ctx, turns.Graphs), dst, request)
}
