package batch

import "bytes"

// Knock returns an encoded batch that asks whether there is room for a producer's backlog. A server
// answers at once: Saved invites the backlog, and Busy does not. To a shard it is a Resend of nothing.
func Knock(producer string) []byte {
	return (&Batch{Producer: producer, Kind: Resend}).AppendTo(nil)
}

// IsKnock reports whether a batch with this header is a Knock.
func IsKnock(h Header, encoded []byte) bool {
	const mostBesidesProducer = 64
	return h.Kind == Resend && len(encoded) < len(h.Producer)+mostBesidesProducer && bytes.Equal(encoded, Knock(h.Producer))
}
