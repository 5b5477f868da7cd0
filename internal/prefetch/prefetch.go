// Package prefetch asks the processor for memory that will soon be needed.
//
// A server has far more producers than its caches hold, so applying a batch is mostly waiting for memory: 150 ns or more for each load, when
// the next depends on it. A loop that first asks for what each of many batches needs has those waits overlap. Plain loads would not do
// as well, since the processor stops at one that has not come once a few hundred instructions have followed it.
//
// Nothing here reads or changes any value, and on other processors than amd64 and arm64 it does nothing.
package prefetch

import "unsafe"

// mostBytes bounds one request. The processor follows a longer pass by itself.
const mostBytes = 2048

// Of asks for all of a value. It may be nil.
func Of[T any](value *T) {
	if value != nil {
		lines(unsafe.Pointer(value), min(unsafe.Sizeof(*value), mostBytes))
	}
}

// Slice asks for a slice, or for the start of a long one.
func Slice[T any](values []T) {
	if len(values) > 0 {
		lines(unsafe.Pointer(&values[0]), min(uintptr(len(values))*unsafe.Sizeof(values[0]), mostBytes))
	}
}

// Tail asks for the last element of a slice, and for the room that so many more will take.
func Tail[T any](values []T, more int) {
	Slice(values[max(len(values)-1, 0):min(len(values)+more, cap(values))])
}

// String asks for the start of a string.
func String(s string) { Of(unsafe.StringData(s)) }
