package mirror

import (
	"bytes"
	"io"
	"testing"

	"vouch/internal/storage/slabs"
)

func TestAMirrorHearsHowFarTheSummariesHaveCome(t *testing.T) {
	stepped := slabs.Stepped{Whole: 1_800_000_000_000, Through: 1_800_000_015_000, Position: 1 << 40}
	feed := appendProgress(appendProgress(nil, 7, slabs.Stepped{}), 5, stepped)
	s := New(Config{})
	if err := s.Follow(bytes.NewReader(feed), func() {}); err != io.EOF || s.Served() != 7 || s.Stepped() != stepped {
		t.Errorf("it has served %d and stepped to %+v (%v)", s.Served(), s.Stepped(), err)
	}
	s = New(Config{})
	_ = s.Follow(bytes.NewReader(feed[:len(feed)-1]), func() {})
	if s.Stepped() != (slabs.Stepped{}) {
		t.Errorf("from a torn feed it has %+v", s.Stepped())
	}
}
