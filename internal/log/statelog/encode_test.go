package statelog

import (
	"encoding/binary"
	"errors"
	"io"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestASnapshotThatNobodyCouldLoadIsNotWritten(t *testing.T) {
	header := binary.LittleEndian.AppendUint32([]byte{0x28, 0xb5, 0x2f, 0xfd, 0xa0}, maxDecoded+1) // of a zstd frame, with its size
	if err := (Stream{}).WriteSnapshot(t.Context(), 1, header); !errors.Is(err, ErrTooLarge) {
		t.Errorf("got %v", err)
	}
}

// To spare the test a gigabyte, the frame only claims to be that large. So all that can be seen is whether it is refused for its size.
func TestASnapshotThatAnOlderVersionWroteIsNotRefusedForItsSize(t *testing.T) {
	header := binary.LittleEndian.AppendUint32([]byte{0x28, 0xb5, 0x2f, 0xfd, 0x80, 0}, maxDecoded+1)
	if err := Decode(header, new(int)); !errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		t.Errorf("as a record it gives %v", err)
	}
	if err := DecodeSnapshot(header, new(int)); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("as a snapshot it gives %v", err)
	}
}
