package batch

import "bytes"

// Probe returns an encoded batch that asks whether there is room for a producer's backlog. A server
// answers at once: Saved admits the backlog, and Busy does not. To a shard it is a Resend of nothing.
func Probe(producer string) []byte {
	return (&Batch{Producer: producer, Kind: Resend}).AppendTo(nil)
}

// IsProbe reports whether a batch with this header is a Probe.
func IsProbe(h Header, encoded []byte) bool {
	const mostBesidesProducer = 64
	return h.Kind == Resend && len(encoded) < len(h.Producer)+mostBesidesProducer && bytes.Equal(encoded, Probe(h.Producer))
}
