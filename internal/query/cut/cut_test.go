package cut

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"testing"
)

// FuzzParseCut also tries each input under a good checksum, which no fuzzer would find.
func FuzzParseCut(f *testing.F) {
	token := Cut{Positions: []uint64{7, 1 << 40}, Taken: 1_800_000_000_000, Ceiling: 1_799_999_990_000}.String()
	signed, _ := base64.RawURLEncoding.DecodeString(token)
	f.Add([]byte(token))
	f.Add(signed[:len(signed)-4])
	f.Fuzz(func(t *testing.T, input []byte) {
		signed := binary.LittleEndian.AppendUint32(input[:len(input):len(input)], crc32.ChecksumIEEE(input))
		for _, text := range []string{string(input), base64.RawURLEncoding.EncodeToString(signed)} {
			c, err := ParseAny(text)
			if err != nil {
				continue
			}
			if again, err := ParseAny(c.String()); err != nil || !reflect.DeepEqual(c, again) {
				t.Fatalf("%+v came back as %+v: %v", c, again, err)
			}
		}
	})
}
