package share

import (
	"errors"
	"io"
	"strings"
	"testing"
)

// arrive reads some bytes of a body, and leaves the rest unsent.
func arrive(u *Uploads, sender string, sent, length int, aborted *int) (*Upload, error) {
	up := u.Begin(Source{Sender: sender, Body: io.NopCloser(strings.NewReader(strings.Repeat("x", length))), Length: int64(length), Copies: 1,
		Abort: func() { *aborted++ }})
	_, err := up.Read(make([]byte, sent))
	return up, err
}

func TestUploadsThatStallKeepOutNobody(t *testing.T) {
	u, aborted := &Uploads{Room: Room{Bytes: 1 << 20}}, 0
	var stalled []*Upload
	for size := 64 << 10; size > 0; size /= 2 {
		for range 100 {
			before := aborted
			up, err := arrive(u, "", size, size+1, &aborted)
			if err != nil {
				t.Fatalf("%d bytes: %v", size, err)
			}
			stalled = append(stalled, up)
			for _, oldest := range stalled[before:aborted] {
				if _, err := oldest.Read(make([]byte, 1)); !errors.Is(err, ErrNoRoom) {
					t.Fatalf("the oldest was not cut off: %v", err)
				}
				oldest.Release()
			}
		}
	}
	if _, err := arrive(u, "", 100<<10, 100<<10, &aborted); err != nil {
		t.Errorf("a whole body: %v", err)
	}
}

func TestOneSenderHasOnlyAShareOfTheRoom(t *testing.T) {
	u, aborted := &Uploads{Room: Room{Bytes: 1 << 20}}, 0
	first, err := arrive(u, "a", 200<<10, 200<<10, &aborted)
	if err != nil {
		t.Fatalf("its only request: %v", err)
	}
	if _, err := arrive(u, "a", 10, 10, &aborted); err == nil {
		t.Error("it got more")
	}
	if _, err := arrive(u, "b", 100<<10, 100<<10, &aborted); err != nil {
		t.Errorf("another sender: %v", err)
	}
	first.Release()
	if _, err := arrive(u, "a", 10, 10, &aborted); err != nil || aborted > 0 {
		t.Errorf("afterwards: %v, and %d were cut off", err, aborted)
	}
}

func TestLargeUploadsThatKeepComingDoNotCutOffASmallSlowOne(t *testing.T) {
	u, aborted := &Uploads{Room: Room{Bytes: 4 << 20}}, 0
	slow, _ := arrive(u, "honest", 1000, 2000, &aborted)
	for range 10 {
		large, _ := arrive(u, "hostile", 1<<20, 2<<20, &aborted)
		other, _ := arrive(u, "other", 1000, 2000, &aborted)
		large.Release()
		other.Release()
	}
	if _, err := slow.Read(make([]byte, 1000)); err != nil || aborted != 10 {
		t.Errorf("%v, and %d were cut off", err, aborted)
	}
}
