// Package codec reads bytes whose lengths cannot be trusted.
package codec

import (
	"io"
)

// ReadAll is io.ReadAll for a body that declares its size, or else -1. Up to trusted bytes, it takes
// the memory at once; for a larger body, only as that arrives.
func ReadAll(r io.Reader, size, trusted int64) ([]byte, error) {
	if size < 0 || size > trusted {
		return io.ReadAll(r)
	}
	body := make([]byte, size)
	_, err := io.ReadFull(r, body)
	return body, err
}
