package consensus

import (
	"encoding/binary"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"vouch/internal/wire/codec"
)

var errMalformed = errors.New("the bytes are malformed, or from another version of the log")

// A coder either appends fields to buf or takes them from in, so that each format is written down once.
type coder struct {
	buf      []byte
	in       codec.Decoder
	decoding bool
}

// decoder returns a coder whose results alias src.
func decoder(src []byte) coder { return coder{in: codec.NewDecoder(src), decoding: true} }

func (c *coder) err() error {
	if c.in.Err() != nil {
		return errMalformed
	}
	return nil
}

func (c *coder) numbers(fields ...*uint64) {
	for _, v := range fields {
		if c.decoding {
			*v = c.in.Uvarint64()
		} else {
			c.buf = binary.AppendUvarint(c.buf, *v)
		}
	}
}

// small codes a number of another type, which is never negative.
func small[T ~int | ~int32 | ~uint8](c *coder, v *T) {
	wide := uint64(*v)
	c.numbers(&wide)
	if c.decoding {
		*v = T(wide & (1<<31 - 1))
	}
}

func (c *coder) flags(fields ...*bool) {
	var bits uint64
	for i, set := range fields {
		if *set {
			bits |= 1 << i
		}
	}
	c.numbers(&bits)
	for i, set := range fields {
		if c.decoding {
			*set = bits&(1<<i) != 0
		}
	}
}

// length codes a count of things that take at least a byte each.
func (c *coder) length(n int) int {
	if c.decoding {
		return c.in.Count()
	}
	small(c, &n)
	return n
}

func (c *coder) bytes(v *[]byte) {
	n := c.length(len(*v))
	if !c.decoding {
		c.buf = append(c.buf, *v...)
	} else if n > 0 {
		*v = c.in.Take(uint64(n))
	}
}

func list[T any](c *coder, items *[]T, code func(*T, *coder)) {
	if n := c.length(len(*items)); c.decoding && n > 0 {
		*items = make([]T, n)
	}
	for i := range *items {
		code(&(*items)[i], c)
	}
}

func (p *Point) code(c *coder) { c.numbers(&p.Index, &p.Term, &p.Position) }

func (s *State) code(c *coder) {
	c.numbers(&s.ID)
	if s.ID == 0 {
		return
	}
	c.numbers(&s.Former, &s.Generation, &s.Term, &s.Vote, &s.Commit, &s.Applied, &s.Conf.Index, &s.Appended)
	s.Base.code(c)
	s.Last.code(c)
	s.Floor.code(c)
	for _, ids := range []*[]ID{&s.Conf.Voters, &s.Conf.Outgoing, &s.Conf.Learners} {
		list(c, ids, func(id *ID, c *coder) { c.numbers(id) })
	}
}

func (r *Replica) code(c *coder) {
	r.State.code(c)
	c.numbers(&r.Position, &r.Sure)
	c.flags(&r.Leading, &r.Whole, &r.Unverified, &r.Stuck)
}

func (r *Record) code(c *coder) {
	small(c, &r.Stream)
	r.Point.code(c)
	small(c, &r.Type)
	c.bytes(&r.Data)
}

func (r *diskProgress) code(c *coder) { c.numbers(&r.Member, &r.Disk, &r.Boot, &r.Count) }

func (r *report) code(c *coder) {
	r.diskProgress.code(c)
	c.numbers(&r.BootCount, &r.Version)
	c.flags(&r.Stalled, &r.Consents, &r.Orders, &r.Unwanted)
	list(c, &r.Seen, (*diskProgress).code)
	list(c, &r.Replicas, (*Replica).code)
	c.bytes(&r.ClusterMetadata)
	for i := range r.Replicas {
		c.numbers(&r.Replicas[i].Damaged, &r.Replicas[i].Checkpoint.Saved, &r.Replicas[i].Checkpoint.Applied)
	}
}

// AppendTo appends the message's encoding to dst.
func (m *Message) AppendTo(dst []byte) []byte {
	c := coder{buf: dst}
	m.code(&c)
	return c.buf
}

// Decode keeps parts of src, which must not change afterwards.
func (m *Message) Decode(src []byte) error {
	c := decoder(src)
	*m = Message{}
	m.code(&c)
	return c.err()
}

func (m *Message) code(c *coder) {
	small(c, &m.kind)
	small(c, &m.stream)
	c.numbers(&m.history)
	switch m.kind {
	case raftMessage:
		if c.decoding {
			m.raft = decodeRaft(c)
		} else {
			encodeRaft(c, m.raft)
		}
	case reportMessage:
		if c.decoding {
			m.report = new(report)
		}
		m.report.code(c)
	case proposalMessage:
		small(c, &m.proposal.Kind)
		c.numbers(&m.proposal.ID, &m.proposal.Position, &m.proposal.after)
		c.bytes(&m.proposal.Data)
	case resultMessage:
		small(c, &m.result.Outcome)
		c.numbers(&m.result.ID, &m.result.Position)
	case wantMessage:
		c.numbers(&m.from, &m.through)
	case repairMessage:
		list(c, &m.records, (*Record).code)
	default:
		c.in.Fail(errMalformed)
	}
}

// raftFields are the fields of a Raft message, in one allocation. Its own encoding would take one for
// each, and copy every entry.
type raftFields struct {
	kind                                         pb.MessageType
	to, from, term, logTerm, index, commit, hint uint64
	reject                                       bool
	context, snapshot                            []byte
	entries                                      int
}

func (f *raftFields) code(c *coder) {
	small(c, &f.kind)
	c.numbers(&f.to, &f.from, &f.term, &f.logTerm, &f.index, &f.commit, &f.hint)
	c.flags(&f.reject)
	c.bytes(&f.context)
	c.bytes(&f.snapshot)
	f.entries = c.length(f.entries)
}

func encodeRaft(c *coder, m *pb.Message) {
	f := raftFields{
		m.GetType(), m.GetTo(), m.GetFrom(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint(),
		m.GetReject(), m.Context, nil, len(m.Entries),
	}
	if m.Snapshot != nil {
		f.snapshot, _ = proto.Marshal(m.Snapshot) // It holds only numbers and bytes.
	}
	f.code(c)
	for _, e := range m.Entries {
		record := recordOf(0, e, 0)
		record.code(c)
	}
}

func decodeRaft(c *coder) *pb.Message {
	whole := new(struct {
		raftFields
		message pb.Message
	})
	f := &whole.raftFields
	m := &whole.message
	f.code(c)
	m.Type = &f.kind
	m.To = &f.to
	m.From = &f.from
	m.Term = &f.term
	m.LogTerm = &f.logTerm
	m.Index = &f.index
	m.Commit = &f.commit
	m.RejectHint = &f.hint
	m.Reject = &f.reject
	m.Context = f.context
	if f.snapshot != nil {
		m.Snapshot = new(pb.Snapshot)
		c.in.Require(proto.Unmarshal(f.snapshot, m.Snapshot) == nil)
	}
	for range f.entries {
		var record Record
		record.code(c)
		m.Entries = append(m.Entries, record.entry())
	}
	return m
}
