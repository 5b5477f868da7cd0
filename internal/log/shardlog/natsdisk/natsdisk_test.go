package natsdisk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
)

// writeBlock has a real server store three messages, and returns their block.
func writeBlock(t *testing.T, options ...nats.PubOpt) (dir string, block []byte) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir = t.TempDir()
	s, err := server.NewServer(&server.Options{DontListen: true, NoSigs: true, JetStream: true, StoreDir: dir})
	must(err)
	s.Start()
	conn, err := nats.Connect("", nats.InProcessServer(s), nats.Timeout(time.Minute))
	must(err)
	js, err := conn.JetStream(nats.MaxWait(time.Minute))
	must(err)
	_, err = js.AddStream(&nats.StreamConfig{Name: "s"})
	must(err)
	for range 3 {
		_, err = js.Publish("s", []byte("ten bytes."), options...)
		must(err)
	}
	conn.Close()
	s.Shutdown()
	block, err = os.ReadFile(filepath.Join(dir, "jetstream/$G/streams/s/msgs/1.blk"))
	must(err)
	return dir, block
}

// A Raft log has the format of a stream, so the block is checked as group s.
func TestEveryFlippedBitAndCutIsFoundButATornWriteIsNot(t *testing.T) {
	dir, block := writeBlock(t)
	if err := CheckStreams(dir, true); err != nil {
		t.Fatal(err)
	}
	var cut bool // What the last check said.
	check := func(block []byte, mark uint64) (err error) {
		msgs := filepath.Join(dir, "jetstream/$SYS/_js_/s/msgs")
		if err := os.MkdirAll(msgs, 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(msgs, "1.blk"), block, 0o600); err != nil {
			t.Fatal(err)
		}
		cut, err = CheckRaft(dir, Marks{"s": mark})
		return err
	}
	if err := check(block, 3); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(block) {
		flipped := slices.Clone(block)
		flipped[bit/8] ^= 1 << (bit % 8)
		if check(flipped, 3) == nil {
			t.Errorf("bit %d flipped unnoticed", bit)
		}
	}
	record := len(block) / 3
	for size := range len(block) {
		if check(block[:size], 3) == nil {
			t.Errorf("a cut to %d bytes went unnoticed", size)
		}
		if err := check(block[:size], uint64(size/record)); err != nil {
			t.Errorf("a write torn at %d bytes: %v", size, err)
		}
		if cut != (size%record != 0) {
			t.Errorf("at %d bytes, cut is %t", size, cut)
		}
	}
	if err := check(append(block, make([]byte, sectorSize-len(block))...), 3); err != nil || cut {
		t.Errorf("a sector that a power loss left unwritten: cut %t, %v", cut, err)
	}
	if check(block[record:], 3) == nil || check(slices.Concat(block[:record], block[2*record:]), 3) == nil {
		t.Error("a missing record went unnoticed")
	}
}

func TestEveryFlippedBitOfAnEntryWithAHeaderIsFound(t *testing.T) {
	dir, block := writeBlock(t, nats.MsgId("id")) // The same ID, so one is kept.
	if err := CheckStreams(dir, true); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(block) {
		flipped := slices.Clone(block)
		flipped[bit/8] ^= 1 << (bit % 8)
		if int(le.Uint32(flipped)&^hasHeaderBit) > len(block) {
			continue // A last record that runs past the end passes for a torn write.
		}
		if err := os.WriteFile(filepath.Join(dir, "jetstream/$G/streams/s/msgs/1.blk"), flipped, 0o600); err != nil {
			t.Fatal(err)
		}
		if CheckStreams(dir, true) == nil {
			t.Errorf("bit %d flipped unnoticed", bit)
		}
	}
}

func TestSettingsCountOnlyOnAServerThatIsAlone(t *testing.T) {
	dir, _ := writeBlock(t)
	if err := os.WriteFile(filepath.Join(dir, "jetstream/$G/streams/s/meta.inf"), []byte("{}"), 0o600); err != nil {
		t.Fatal(err)
	}
	if alone, clustered := CheckStreams(dir, true), CheckStreams(dir, false); alone == nil || clustered != nil {
		t.Errorf("alone: %v; in a cluster: %v", alone, clustered)
	}
}

func TestAStoreThatWasBeingDeletedIsNoDamage(t *testing.T) {
	dir, _ := writeBlock(t)
	stream := filepath.Join(dir, "jetstream/$G/streams/s")
	if err := errors.Join(os.CopyFS(filepath.Join(dir, "jetstream/$SYS/_js_/.s"), os.DirFS(stream)),
		os.Rename(stream, filepath.Join(filepath.Dir(stream), ".s"))); err != nil {
		t.Fatal(err)
	}
	_, err := CheckRaft(dir, nil)
	if err := errors.Join(err, CheckStreams(dir, false)); err != nil {
		t.Error(err)
	}
}
