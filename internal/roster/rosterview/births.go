package rosterview

import "sort"

// Births says at which position each of a producer's series came. It is only appended to, so catalogs share it.
type Births []birth

type birth struct {
	from     int32 // the first column
	position uint64
}

// Add takes the next column.
func (b Births) Add(column int32, position uint64) Births {
	if n := len(b); n > 0 && b[n-1].position == position {
		return b
	}
	return append(b, birth{column, position})
}

func (b Births) Of(column int32) uint64 {
	i := sort.Search(len(b), func(i int) bool { return b[i].from > column })
	if i == 0 {
		return 0
	}
	return b[i-1].position
}
