package wal

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"vouch/internal/log/consensus"
	"vouch/internal/log/placement"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fill has a lone member append entries of many sizes, and returns each record that it wrote by its place.
func fill(t *testing.T, dir string) map[consensus.Location][]byte {
	l, replay, err := Open(dir, false)
	must(t, err)
	defer l.Close()
	rng := rand.New(rand.NewPCG(1, 1))
	n, err := consensus.New(consensus.Config{
		Name: "a", Placement: placement.First([]placement.Member{{Name: "a"}}, []string{"s"}, nil), Rand: rng.Uint64, Read: l.Read, Logger: slog.Default(),
	}, replay)
	must(t, err)
	records := map[consensus.Location][]byte{}
	for range 60 {
		data := make([]byte, rng.IntN(1<<rng.IntN(18)))
		_, _ = rand.NewChaCha8([32]byte{byte(len(data))}).Read(data)
		n.Tick(0)
		n.Propose(0, consensus.Proposal{Kind: consensus.Append, Data: data})
		for w := n.NextWrite(); w != nil; w = n.NextWrite() {
			at, err := l.Write(w)
			must(t, err)
			for i := range at {
				records[at[i]] = w.AppendRecord(nil, i)
			}
			n.Written(at)
		}
	}
	must(t, l.RenewSentinel())
	return records
}

func TestAFlippedBitIsNeverReadAndCostsOnlyItsNeighbours(t *testing.T) {
	dir := t.TempDir()
	records, path := fill(t, dir), filepath.Join(dir, "00000001.wal")
	content, err := os.ReadFile(path)
	must(t, err)
	for _, flipped := range []int{3, blockBytes - 1, blockBytes + 5, len(content) / 2, len(content) - 1} {
		damaged := slices.Clone(content)
		damaged[flipped] ^= 1
		must(t, os.WriteFile(path, damaged, 0o600))
		l, _, err := Open(dir, false)
		must(t, err)
		failed := 0
		for at, want := range records {
			switch got, err := l.Read(at); {
			case err == nil && !bytes.Equal(got, want), err != nil && got != nil:
				t.Errorf("with byte %d flipped, %v reads wrong, and the error is %v", flipped, at, err)
			case err != nil && (int(at.Offset) > flipped+blockBytes || int(at.Offset) < flipped-blockBytes-1<<17):
				t.Errorf("with byte %d flipped, %v cannot be read: %v", flipped, at, err)
			case err != nil:
				failed++
			}
		}
		if failed == 0 {
			t.Errorf("a flip of byte %d goes unnoticed", flipped)
		}
		must(t, l.Close())
	}
}

func TestTheSentinelKnowsACopy(t *testing.T) {
	dir, other := filepath.Join(t.TempDir(), "log"), filepath.Join(t.TempDir(), "copy")
	copied := func(dir string) bool {
		l, replay, err := Open(dir, false)
		must(t, err)
		defer l.Close()
		return replay.Copied
	}
	fill(t, dir)
	must(t, os.CopyFS(other, os.DirFS(dir)))
	if copied(dir) || !copied(other) {
		t.Errorf("the original is taken for a copy: %t; the copy: %t", copied(dir), copied(other))
	}
	fill(t, dir)
	old, err := os.ReadFile(filepath.Join(other, "stamp"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "stamp"), old, 0o600))
	if !copied(dir) {
		t.Error("an old stamp that was written over the new is taken for the original")
	}
}

func TestOnlyTheOwnerCanReadTheFiles(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "log")
	fill(t, dir)
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, path := range append(paths, dir) {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: %v, %v", path, info.Mode(), err)
		}
	}
}

func TestTheMachineRemembersWritesThatTheVolumeHasLost(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "log")
	open := func() *consensus.Replay {
		l, replay, err := Open(dir, false)
		must(t, err)
		defer l.Close()
		return replay
	}
	fill(t, dir)
	written := open().Count
	must(t, os.RemoveAll(dir))
	if replay := open(); written == 0 || replay.Count != 0 || replay.Remembered != written {
		t.Errorf("after %d writes, the emptied folder has %d and the machine remembers %d", written, replay.Count, replay.Remembered)
	}
}

func TestAFailedReadIsNeitherDamageNorRemembered(t *testing.T) {
	dir := t.TempDir()
	records := fill(t, dir)
	l, _, err := Open(dir, false)
	must(t, err)
	defer l.Close()
	sound := l.segments[0].file
	failing, err := os.Open(dir) // Every read of a folder fails.
	must(t, err)
	defer failing.Close()
	for at, want := range records {
		l.segments[0].file = failing
		if _, err := l.Read(at); !errors.Is(err, consensus.ErrUnreadable) {
			t.Fatalf("a failed read gives %v", err)
		}
		l.segments[0].file = sound
		if got, err := l.Read(at); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("once the disk works again, %v reads wrong: %v", at, err)
		}
	}
}

func TestALastFileThatCannotBeReadIsNotTakenForEmpty(t *testing.T) {
	dir := t.TempDir()
	fill(t, dir)
	last := filepath.Join(dir, "00000002.wal")
	must(t, os.Mkdir(last, 0o700)) // Every read of a folder fails.
	l, replay, err := Open(dir, false)
	must(t, err)
	defer l.Close()
	must(t, l.startSegment())
	if _, err := os.Stat(last); err != nil || !errors.Is(replay.Unread, consensus.ErrUnreadable) {
		t.Errorf("the file is gone (%v), or the replay does not tell of it (%v)", err, replay.Unread)
	}
}
