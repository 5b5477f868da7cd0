package summary

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"vouch/internal/wire/codec"
)

// cell counts the samples that touched a key, and may keep their sum.
type cell[T any] struct {
	sum   T
	key   uint64
	count uint64
}

// cells is a sparse table in key order, with no cell of count zero. Being sparse,
// it takes memory for the keys it has and not for the distance between them.
type cells[T any] []cell[T]

// search returns the first index, not before from, whose key is at least key.
func (c cells[T]) search(from int, key uint64) (i int, found bool) {
	if from < len(c) && c[from].key == key {
		return from, true // Histograms of one layout tend to have the same buckets.
	}
	// A subtraction's borrow can stand in for a branch that no CPU predicts.
	for n := len(c) - from; n > 0; n >>= 1 {
		half := (n + 1) >> 1
		_, below := bits.Sub64(c[from+half-1].key, key, 0)
		from += half & -int(below)
	}
	return from, from < len(c) && c[from].key == key
}

// at returns the cell of a key, which it creates if need be.
func (c *cells[T]) at(key uint64) *cell[T] {
	if n := len(*c); n == 0 || (*c)[n-1].key < key {
		*c = append(*c, cell[T]{key: key})
		return &(*c)[n]
	}
	i, found := c.search(0, key)
	if !found {
		*c = slices.Insert(*c, i, cell[T]{key: key})
	}
	return &(*c)[i]
}

// merge adds the cells of in, with add for their sums if they have any.
func (c *cells[T]) merge(in cells[T], add func(sum, term *T)) {
	next := 0
	for j := range in {
		i, found := c.search(next, in[j].key)
		if !found {
			c.insertKeys(in[j:])
		}
		(*c)[i].count += in[j].count
		if add != nil {
			add(&(*c)[i].sum, &in[j].sum)
		}
		next = i + 1
	}
}

// insertKeys creates the cells of in that c lacks. It moves each cell once, so
// that no input makes it quadratic.
func (c *cells[T]) insertKeys(in cells[T]) {
	missing := 0
	for j := range in {
		if _, found := c.search(0, in[j].key); !found {
			missing++
		}
	}
	end := len(*c)
	all := slices.Grow(*c, missing)[:end+missing]
	for j := len(in) - 1; missing > 0; j-- {
		if i, found := all[:end].search(0, in[j].key); !found {
			copy(all[i+missing:], all[i:end])
			end = i
			missing--
			all[i+missing] = cell[T]{key: in[j].key}
		}
	}
	*c = all
}

// contains reports whether every count of in can be taken out of c.
func (c cells[T]) contains(in cells[T]) bool {
	next := 0
	for j := range in {
		i, found := c.search(next, in[j].key)
		if !found || c[i].count < in[j].count {
			return false
		}
		next = i + 1
	}
	return true
}

// retract undoes a merge of cells that c contains.
func (c *cells[T]) retract(in cells[T], subtract func(sum, term *T)) {
	next := 0
	emptied := false
	for j := range in {
		i, _ := c.search(next, in[j].key)
		(*c)[i].count -= in[j].count
		if subtract != nil {
			subtract(&(*c)[i].sum, &in[j].sum)
		}
		next, emptied = i+1, emptied || (*c)[i].count == 0
	}
	if emptied {
		*c = slices.DeleteFunc(*c, func(x cell[T]) bool { return x.count == 0 })
	}
}

// appendCell encodes the key and count of cell i.
func (c cells[T]) appendCell(dst []byte, i int) []byte {
	gap := c[i].key
	if i > 0 {
		gap -= c[i-1].key
	}
	return binary.AppendUvarint(binary.AppendUvarint(dst, gap), c[i].count)
}

// readCell appends the next cell, with a key from 1 to maxKey and a count from 1 to limit.
func (c *cells[T]) readCell(r *codec.Decoder, maxKey, limit uint64) *cell[T] {
	var key uint64
	if n := len(*c); n > 0 {
		key = (*c)[n-1].key
	}
	key += r.Positive(maxKey - key)
	*c = append(*c, cell[T]{key: key, count: r.Positive(limit)})
	return &(*c)[len(*c)-1]
}
