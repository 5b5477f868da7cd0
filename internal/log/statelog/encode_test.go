package statelog

import (
	"encoding/binary"
	"errors"
	"testing"
)

func TestASnapshotThatNobodyCouldLoadIsNotWritten(t *testing.T) {
	header := binary.LittleEndian.AppendUint32([]byte{0x28, 0xb5, 0x2f, 0xfd, 0xa0}, maxDecoded+1) // of a zstd frame, with its size
	if err := (Stream{}).WriteSnapshot(t.Context(), 1, header); !errors.Is(err, ErrTooLarge) {
		t.Errorf("got %v", err)
	}
}
