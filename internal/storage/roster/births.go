package roster

import "sort"

// births says at which position each of a producer's series came. It is only appended to, so catalogs share it.
type births []birth

type birth struct {
	from     int32 // the first column
	position uint64
}

// add takes the next column.
func (b births) add(column int32, position uint64) births {
	if n := len(b); n > 0 && b[n-1].position == position {
		return b
	}
	return append(b, birth{column, position})
}

func (b births) of(column int32) uint64 {
	i := sort.Search(len(b), func(i int) bool { return b[i].from > column })
	if i == 0 {
		return 0
	}
	return b[i-1].position
}
