package mirror

import (
	"errors"

	"vouch/internal/storage/slabs"
	"vouch/internal/wire/format"
)

// A request's questions are answered one after another, so a mend that waits for its turns would hold up all the others, and be taken
// for a frozen owner. A question therefore first ends with a byte that asks for a prompt answer. If it gets askPatiently, it comes again
// without that, in a request that only other such questions share. In place of that byte, it then has one that says who asks.

const (
	promptly, ofPerson, ofRule = 1, 2, 3
	// mostMends is how many such requests are under way to one owner.
	mostMends = 32
)

// askPatiently is shorter than any other answer.
var askPatiently = []byte{0}

var errTakesTurns = errors.New("the answer would have to wait for a turn, or for room")

// impatient is the slabs.Waiter of a prompt question.
type impatient struct{}

func (impatient) Aside(func() error) error { return errTakesTurns }

// appendManner ends a question.
func (r *read) appendManner(question []byte) []byte {
	switch {
	case !r.patient:
		return append(question, promptly)
	case len(r.requests) == 0 || !format.NamedAskers.IsOpenIn(r.InUse.Format()):
	case r.requests[0].Asker == slabs.Person:
		return append(question, ofPerson)
	case r.requests[0].Asker == slabs.Rule:
		return append(question, ofRule)
	}
	return question
}

// takeManner is given that byte.
func (q *question) takeManner(manner byte) {
	q.prompt = manner == promptly
	for i := range q.requests {
		switch manner {
		case ofPerson:
			q.requests[i].Asker = slabs.Person
		case ofRule:
			q.requests[i].Asker = slabs.Rule
		}
	}
}

// A mender is an owner, for people's questions or else for the server's own. A rule's mend would otherwise wait for theirs.
type mender struct {
	name      string
	unhurried bool
}

// lineTo returns what is to carry a call. The call's own peer goes on saying whether its owner has fallen silent.
func (r *read) lineTo(c *call) *peer {
	if !r.patient {
		return c.peer
	}
	key := mender{c.peer.name, len(r.requests) > 0 && (r.requests[0].Unhurried || r.requests[0].Asker == slabs.Rule)}
	p, ok := r.menders.Load(key)
	if !ok {
		p, _ = r.menders.LoadOrStore(key, &peer{name: c.peer.name, exchange: r.Exchange, wait: readWait, isPatient: true, steps: line{most: mostMends}, graphs: line{most: mostMends}})
	}
	return p.(*peer)
}
