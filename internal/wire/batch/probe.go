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
	if h.Kind != Resend || len(encoded) >= len(h.Producer)+mostBesidesProducer {
		return false
	}
	var b Batch // It may be in an older version.
	return b.Decode(encoded) == nil && bytes.Equal(b.AppendTo(nil), Probe(h.Producer))
}
