// Package otlpwire reads OTLP metrics where they lie, without unmarshalling them.
//
// [UnmarshalProto] and [UnmarshalJSON] keep from the library's unmarshallers what would take too much memory.
//
// A [Skimmer] divides a resource's export into its shape, which is all that decides its series, and its samples. A sender
// mostly repeats its shape. Unmarshalling and translating take some 4 µs a sample, and a caller that remembers
// what a shape was translated to can do without both. See journal/decisions/ingest/gateway.md.
package otlpwire
