package batch

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
)

// plainNumber is the format's definition.
func plainNumber(v float64, previous *int64) []byte {
	for places, power := range powersOfTen {
		digits := int64(math.RoundToEven(v * power))
		if math.Abs(v*power) < 1<<53 && math.Float64bits(float64(digits)/power) == math.Float64bits(v) {
			difference := digits - *previous
			*previous = digits
			return binary.AppendUvarint(nil, zigzag(difference)<<3|uint64(places))
		}
	}
	return binary.LittleEndian.AppendUint64([]byte{verbatim}, math.Float64bits(v))
}

func TestTheShortWaysOfWritingANumberChangeNoByte(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	values := []float64{0, math.Copysign(0, -1), math.NaN(), math.Inf(1), math.Inf(-1), 1<<53 - 1, 1 << 53, 1 - 1<<53, 1 << 63, 5e-324}
	for range 100_000 {
		digits := float64(int64(random.Uint64()) >> random.IntN(64))
		values = append(values, digits/math.Pow10(random.IntN(9)))
	}
	var previous, plainPrevious int64
	for _, v := range values {
		got := appendNumber(make([]byte, 0, random.IntN(24)), v, &previous)
		if want := plainNumber(v, &plainPrevious); !bytes.Equal(got, want) {
			t.Fatalf("%v is written as %x, want %x", v, got, want)
		}
	}
}
