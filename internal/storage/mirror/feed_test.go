package mirror

import (
	"bytes"
	"io"
	"testing"

	"vouch/internal/storage/slabs"
)

func TestAMirrorHearsHowFarTheSummariesHaveCome(t *testing.T) {
	stepped := slabs.Stepped{Whole: 1_800_000_000_000, Through: 1_800_000_015_000, Position: 1 << 40, First: 9}
	feed := appendProgress(appendProgress(nil, 7, slabs.Stepped{}, true), 5, stepped, true)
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

func TestProgressInFormat8IsAsItsReleaseHasIt(t *testing.T) {
	const released = "\x00\x04\x05\x02\x04\x03"
	if feed := appendProgress(nil, 5, slabs.Stepped{Whole: 1, Through: 2, Position: 3, First: 2}, false); string(feed) != released {
		t.Errorf("it is written as %q", feed)
	}
	s := New(Config{})
	if err := s.Follow(bytes.NewReader([]byte(released)), func() {}); err != io.EOF || s.Stepped() != (slabs.Stepped{Whole: 1, Through: 2, Position: 3, First: 3}) {
		t.Errorf("it is read as %+v (%v)", s.Stepped(), err)
	}
}
