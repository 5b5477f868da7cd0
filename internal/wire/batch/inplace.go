package batch

import "vouch/internal/wire/codec"

// A gateway handles a batch for every few samples, so it reads and writes their texts without making strings of them.

// ProducerIn returns the part of an encoded batch that names its producer. It is empty if the batch cannot be read.
func ProducerIn(encoded []byte) []byte {
	r := codec.NewDecoder(encoded)
	readVersion(&r)
	return r.Bytes()
}

// A Label is a name and a value in somebody else's memory.
type Label struct{ Name, Value []byte }

// AppendLabels is Append for labels that are in order of their names.
func (l SeriesList) AppendLabels(set []Label) SeriesList {
	l = appendCount(l, len(set))
	for _, label := range set {
		l = appendBytes(appendBytes(l, label.Name), label.Value)
	}
	return l
}
