package alike

// A List is any number of values, in blocks. The zero value is empty.
type List[T comparable] []Block[T]

// At is for a place that has been set.
func (l List[T]) At(i int32) T { return l[uint32(i)/Size].At(int(uint32(i) % Size)) }

// Set lengthens the list if it must.
func (l *List[T]) Set(i int32, value T) {
	for int(i/Size) >= len(*l) {
		*l = append(*l, Block[T]{})
	}
	(*l)[i/Size].Set(1<<(i%Size), value)
}

// Compact is that of each block.
func (l List[T]) Compact() {
	for i := range l {
		l[i].Compact()
	}
}

// A Group is some places of one block of a list.
type Group struct {
	Block  int
	Places uint64
}

// AppendGroups appends a group for each stretch of some places that ascends within one block.
func AppendGroups(groups []Group, places []int32) []Group {
	for i := 0; i < len(places); {
		block := uint32(places[i]) / Size
		var set uint64
		for ; i < len(places); i++ {
			place := uint32(places[i])
			bit := uint64(1) << (place % Size)
			if place/Size != block || bit <= set {
				break
			}
			set |= bit
		}
		groups = append(groups, Group{int(block), set})
	}
	return groups
}
