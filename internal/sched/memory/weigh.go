package memory

import (
	"math/bits"
	"reflect"
)

// Weigh measures the heap that a value leads to, but for what only functions and channels hold. It is for the structures
// of libraries, whose size no formula of ours would follow. Nothing may change them meanwhile.
func Weigh(value any) int64 {
	s := scale{map[uintptr]int64{}}
	return s.behind(reflect.ValueOf(value))
}

// A scale knows the blocks that it has counted by their last byte, which is the same for all slices of an array.
type scale struct{ seen map[uintptr]int64 }

// block returns how much of one is new.
func (s scale) block(start uintptr, size int64) int64 {
	last := start + uintptr(size) - 1
	had := s.seen[last]
	if size <= had {
		return 0
	}
	s.seen[last] = size
	return allocated(size) - allocated(had)
}

// allocated rounds a size up, about as the allocator does.
func allocated(size int64) int64 {
	unit := int64(1) << min(13, max(3, bits.Len64(uint64(size))-4))
	return (size + unit - 1) &^ (unit - 1)
}

// behind leaves out the value itself.
func (s scale) behind(v reflect.Value) (bytes int64) {
	switch v.Kind() {
	case reflect.String:
		return int64(v.Len())
	case reflect.Interface:
		return s.behind(v.Elem())
	case reflect.Struct:
		fields := v.NumField()
		for i := range fields { // Fields would describe each, which takes most of the time.
			bytes += s.behind(v.Field(i))
		}
	case reflect.Pointer:
		if v.IsNil() {
			return 0
		} else if bytes = s.block(v.Pointer(), int64(v.Type().Elem().Size())); bytes > 0 {
			bytes += s.behind(v.Elem())
		}
	case reflect.Slice:
		element := v.Type().Elem()
		bytes = s.block(v.Pointer(), int64(v.Cap())*int64(element.Size()))
		if isNumber := element.Kind() <= reflect.Complex128; isNumber || bytes == 0 {
			return bytes
		}
		for i := range v.Len() {
			bytes += s.behind(v.Index(i))
		}
	case reflect.Map:
		if v.IsNil() || s.block(v.Pointer(), 1) == 0 {
			return 0
		}
		slots := int64(1) << bits.Len(uint(max(7, v.Len()*8/7)))
		bytes = slots * int64(v.Type().Key().Size()+v.Type().Elem().Size()+1)
		for key, value := range v.Seq2() {
			bytes += s.behind(key) + s.behind(value)
		}
	}
	return bytes
}
