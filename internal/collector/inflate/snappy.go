package inflate

import (
	"errors"

	"github.com/klauspost/compress/s2"
)

// ErrTooLarge means that a body would inflate to more than the limit.
var ErrTooLarge = errors.New("it inflates to too many bytes")

// Snappy returns the content of a block of snappy, in the memory of room if that is large enough.
func Snappy(room, block []byte, limit int) ([]byte, error) {
	size, err := s2.DecodedLen(block)
	if err != nil {
		return room[:0], err
	}
	if size > limit {
		return room[:0], ErrTooLarge
	}
	return s2.Decode(room[:cap(room)], block)
}
