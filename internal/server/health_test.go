package server

import "testing"

func TestRoomIsWhatBothMemoryAndDiskAllow(t *testing.T) {
	for u, want := range map[usage]int{
		{shards: 4, kept: 40, mayKeep: 75, stored: 400, free: 9000}: 3,
		{shards: 4, kept: 40, mayKeep: 75, stored: 400, free: 250}:  1,
		{shards: 4, kept: 90, mayKeep: 75, stored: 400, free: 9000}: 0,
		{shards: 4, kept: 40, mayKeep: 75, stored: 400, free: 0}:    0,
		{mayKeep: 75, free: 9000}:                                   1,
	} {
		if got := u.room(); got != want {
			t.Errorf("%+v has room for %d shards, want %d", u, got, want)
		}
	}
}
