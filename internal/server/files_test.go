package server

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire/apiv1"
)

func TestNoFlippedBitOrCutChangesWhatAFileSays(t *testing.T) {
	path, want := filepath.Join(t.TempDir(), "server.json"), identity{Format: 5, InUse: 0, Name: "a", Servers: 3, Settings: apiv1.Settings{Shards: 2, ProducerLabel: "instance"}}
	if err := writeJSON(path, want); err != nil {
		t.Fatal(err)
	}
	sound, _ := os.ReadFile(path)
	read := func(text []byte) (got identity, err error) {
		if err = os.WriteFile(path, text, 0o600); err == nil {
			err = readJSON(path, &got)
		}
		return got, err
	}
	if got, err := read(sound); err != nil || got != want {
		t.Fatalf("got %+v (%v)", got, err)
	}
	for bit := range 8 * len(sound) {
		flipped := slices.Clone(sound)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, text := range [][]byte{flipped, sound[:bit/8]} {
			if got, err := read(text); err == nil && got != want {
				t.Fatalf("%q is believed", text)
			}
		}
	}
}

func TestAServerReadsTheClockThatItHasSaved(t *testing.T) {
	c := Config{Dir: t.TempDir()}
	if err := writeJSON(c.clockFile(), clock.Saved{Time: time.Hour, Check: time.Hour}); err != nil {
		t.Fatal(err)
	}
	if passed := c.openClock().Now(); !passed.Equal(time.Unix(3600, 0)) {
		t.Errorf("the last time that it knows of is %s", passed)
	}
}
