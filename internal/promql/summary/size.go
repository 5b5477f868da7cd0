package summary

import "unsafe"

// ExtraBytes is the memory that some states hold beside themselves. A plain sum has none, and a histogram or a sketch has kilobytes.
func ExtraBytes(states []State) (bytes int64) {
	for i := range states {
		s := &states[i]
		bytes += s.sum.extraBytes()
		if s.extras != nil {
			bytes += s.extras.bytes()
		}
	}
	return bytes
}

func (b *extras) bytes() int64 {
	bytes := int64(unsafe.Sizeof(*b)) + b.squares.extraBytes() + arrayBytes(b.bins) + arrayBytes(b.layouts) + arrayBytes(b.registers)
	for _, l := range b.layouts {
		bytes += arrayBytes(l.bounds) + arrayBytes(l.fields)
		for i := range l.fields {
			bytes += l.fields[i].sum.extraBytes()
		}
	}
	return bytes
}

func (t *total) extraBytes() int64 {
	if t.spill == nil {
		return 0
	}
	return int64(unsafe.Sizeof(*t.spill)) + arrayBytes(t.spill.words)
}

func arrayBytes[T any](list []T) int64 {
	var one T
	return int64(cap(list)) * int64(unsafe.Sizeof(one))
}
