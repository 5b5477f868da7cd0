package uplink

import (
	"errors"
	"fmt"
	"slices"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A parcel is the orders of one request, until they are answered.
//
// When a server decides only some of its batches, the next server is sent only the others. A push from a Prometheus has batches
// for every shard. If one shard that is behind had all of them sent again, the rest would do each push thrice and fall behind too.
type parcel struct {
	orders  []*order // that have yet to be answered
	body    []byte   // the next request
	eager   bool     // some order is
	batches int      // of all orders, answered or not

	replies  int             // that have had verdicts
	verdicts []batch.Verdict // nil until a server has replied
	encoded  [][]byte        // nil until some are sent again. They are not the callers', who may have left and reused theirs
	places   []int           // of the batches in the body; nil while it has them all
}

var errUndecided = errors.New("some batches got no verdict in time")

func (p *parcel) add(o *order) {
	o.first = p.batches
	p.orders = append(p.orders, o)
	p.eager = p.eager || o.eager
	p.body = batch.AppendRequest(p.body, o.encoded)
	p.batches += len(o.encoded)
}

// nextRequest returns a body, and what to do with the reply to it. Replies may come in any order.
func (p *parcel) nextRequest() (body []byte, accept func(reply []byte) error) {
	places := p.places
	return p.body, func(reply []byte) error {
		if err := p.hear(places, reply); err != nil {
			return err
		}
		p.keepUndecided()
		if !slices.ContainsFunc(p.orders, p.isDecided) {
			return errUndecided // The server may be cut off from the rest, so try another.
		}
		return nil
	}
}

func (p *parcel) hear(places []int, reply []byte) error {
	got, err := batch.DecodeVerdicts(reply)
	if err != nil {
		return err
	}
	sent := len(places)
	if places == nil {
		sent = p.batches
	}
	if len(got) != sent {
		return fmt.Errorf("%d verdicts came for %d batches", len(got), sent)
	}
	p.replies++
	if p.verdicts == nil {
		p.verdicts = got
		return nil
	}
	for i, v := range got {
		if places != nil {
			i = places[i]
		}
		if _, undecided := slices.BinarySearch(p.places, i); undecided {
			p.verdicts[i] = v
		}
	}
	return nil
}

func isUnknown(v batch.Verdict) bool { return v.Outcome == batch.Unknown }

func (p *parcel) verdictsOf(o *order) []batch.Verdict {
	return p.verdicts[o.first : o.first+len(o.encoded)]
}

func (p *parcel) isDecided(o *order) bool { return !slices.ContainsFunc(p.verdictsOf(o), isUnknown) }

// keepUndecided leaves in the body the producers that lack a verdict. All of a producer's stay, since one verdict may depend on another.
func (p *parcel) keepUndecided() {
	var body []byte
	p.places = nil
	for _, o := range p.orders {
		if p.isDecided(o) {
			continue
		}
		if p.encoded == nil {
			p.encoded = splitBody(p.body)
		}
		inDoubt := map[string]bool{}
		for i, v := range p.verdictsOf(o) {
			if isUnknown(v) {
				inDoubt[string(batch.ProducerIn(p.encoded[o.first+i]))] = true
			}
		}
		for i := o.first; i < o.first+len(o.encoded); i++ {
			if inDoubt[string(batch.ProducerIn(p.encoded[i]))] {
				body = batch.AppendRequest(body, p.encoded[i:i+1])
				p.places = append(p.places, i)
			}
		}
	}
	p.body = body
}

// splitBody is batch.SplitRequest for a body that was made here, and so cannot fail.
func splitBody(body []byte) (encoded [][]byte) {
	for r := codec.NewDecoder(body); r.Len() > 0; {
		encoded = append(encoded, r.Bytes())
	}
	return encoded
}

// finish answers the orders. If only some are decided, it keeps the others to be sent again.
// Their shard may have lost its majority, and the rest must not wait while one server after another is tried.
func (p *parcel) finish(err error) {
	someDecided := err == nil && slices.ContainsFunc(p.orders, p.isDecided)
	var kept []*order
	for _, o := range p.orders {
		switch {
		case err != nil:
			o.finish(nil, err)
		case someDecided && !p.isDecided(o):
			kept = append(kept, o)
		default:
			o.finish(p.verdictsOf(o), nil)
		}
	}
	p.orders = kept
}
