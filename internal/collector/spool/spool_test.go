package spool

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"vouch/internal/wire/batch"
)

const now = 1_000_000

func open(t *testing.T, dir string, limit int64) *Spool {
	t.Helper()
	s, err := Open(dir, limit, now, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// fill appends the batches first to last. Batch n covers the times (10n, 10n+10].
func fill(q *Queue, first, last int64) {
	for n := first; n <= last; n++ {
		b := batch.Batch{Producer: q.producer, Kind: batch.Resend, Seq: uint64(n)}
		q.Append(b.AppendTo(nil), batch.Span{From: 10 * n, To: 10*n + 10})
	}
}

func drain(t *testing.T, q *Queue) (numbers []int64) {
	t.Helper()
	for id, encoded, ok := q.Oldest(); ok; id, encoded, ok = q.Oldest() {
		for _, e := range encoded {
			var b batch.Batch
			if err := b.Decode(e); err != nil || b.Producer != q.producer {
				t.Fatalf("got a batch of %q: %v", b.Producer, err)
			}
			numbers = append(numbers, int64(b.Seq))
		}
		q.Remove(id, true)
	}
	return numbers
}

// checkAccounted drains the queue, and checks that each of the batches 0 to last came back, in order, or is reported lost.
func checkAccounted(t *testing.T, q *Queue, last int64) (returned int) {
	t.Helper()
	numbers, lost := drain(t, q), q.Lost()
	if !slices.IsSorted(numbers) {
		t.Fatalf("batches came back as %v", numbers)
	}
	for n := range last + 1 {
		if !slices.Contains(numbers, n) && (lost == nil || lost[0].From > 10*n || lost[0].To < 10*n+10) {
			t.Fatalf("batch %d is neither in %v nor in the lost %v", n, numbers, lost)
		}
	}
	return len(numbers)
}

func segmentFiles(t *testing.T, dir string) (paths []string, bytes int64) {
	t.Helper()
	paths, _ = filepath.Glob(filepath.Join(dir, "*", "*_*"))
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			t.Fatal(err)
		}
		bytes += info.Size()
	}
	return paths, bytes
}

func TestBatchesOutliveARestart(t *testing.T) {
	dir, producers := t.TempDir(), []string{"", "../host:9100"}
	for run := range int64(2) {
		s := open(t, dir, 16_000)
		for _, producer := range producers {
			fill(s.Queue(producer), 50*run, 50*run+49)
		}
	}
	s := open(t, dir, 16_000)
	if got := slices.Sorted(slices.Values(s.Producers())); !slices.Equal(got, producers) {
		t.Fatalf("producers = %q", got)
	}
	for _, producer := range producers {
		q := s.Queue(producer)
		if n := checkAccounted(t, q, 99); n != 100 || q.Lost() != nil {
			t.Errorf("%d batches came back, and %v is lost", n, q.Lost())
		}
		q.Clear()
	}
	if left, _ := os.ReadDir(dir); len(left) != 1 || left[0].Name() != streamName || s.bytes != 0 {
		t.Errorf("%v and %d bytes are left", left, s.bytes)
	}
}

func TestAFullSpoolDropsTheOldestAndSaysSoAfterARestart(t *testing.T) {
	const limit = 4000
	dir := t.TempDir()
	s := open(t, dir, limit)
	fill(s.Queue("early"), 0, 199)
	fill(s.Queue("late"), 0, 19)
	if _, bytes := segmentFiles(t, dir); bytes > limit || bytes < limit/2 {
		t.Errorf("the spool takes %d bytes", bytes)
	}
	s = open(t, dir, limit)
	early := s.Queue("early")
	if n := checkAccounted(t, early, 199); early.Lost()[0] != (batch.Span{From: 0, To: int64(10 * (200 - n))}) {
		t.Errorf("%d batches came back, and %v is lost", n, early.Lost())
	}
	if n := checkAccounted(t, s.Queue("late"), 19); n != 20 {
		t.Errorf("the newer producer kept %d batches", n)
	}
}

func TestDamageAnywhereIsReportedAsLost(t *testing.T) {
	original := t.TempDir()
	fill(open(t, original, 1000).Queue("h"), 0, 8)
	paths, _ := segmentFiles(t, original)
	for i, path := range paths {
		content, _ := os.ReadFile(path)
		for at := 0; at < len(content); at += 7 {
			flipped := slices.Clone(content)
			flipped[at] ^= 0x40
			for _, damaged := range [][]byte{flipped, content[:at]} {
				dir := t.TempDir()
				if err := os.CopyFS(dir, os.DirFS(original)); err != nil {
					t.Fatal(err)
				}
				copies, _ := segmentFiles(t, dir)
				if err := os.WriteFile(copies[i], damaged, 0o600); err != nil {
					t.Fatal(err)
				}
				if n := checkAccounted(t, open(t, dir, 1000).Queue("h"), 8); n < 6 {
					t.Fatalf("damage at byte %d of segment %d left only %d batches", at, i, n)
				}
			}
		}
	}
}

func TestASpoolOfAnotherFormatIsRefusedAndLeftAlone(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 16_000)
	for _, producer := range []string{"a", "b", "c"} {
		fill(s.Queue(producer), 0, 8)
	}
	paths, _ := segmentFiles(t, dir)
	newer := (&batch.Batch{Producer: "newer"}).AppendTo(nil)
	newer[0] = 99
	// Opening would delete the first file as damaged, and the second as beyond the limit.
	want := map[string][]byte{paths[0]: []byte("torn"), paths[2]: encodeRecord(newer, batch.Span{To: 10})}
	want[paths[1]], _ = os.ReadFile(paths[1])
	for path, content := range want {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	_, err := Open(dir, 8, now, slog.New(slog.DiscardHandler))
	if err == nil || !strings.Contains(err.Error(), "has version 99 and this program reads") || !strings.Contains(err.Error(), "delete "+dir) {
		t.Errorf("Open returned %v", err)
	}
	for path, content := range want {
		if got, _ := os.ReadFile(path); !slices.Equal(got, content) {
			t.Errorf("%s has changed", path)
		}
	}
	if files, _ := filepath.Glob(filepath.Join(dir, "*", "*")); len(files) != len(want) {
		t.Errorf("the spool has the files %q", files)
	}
}

func TestACrashWhileNotingALossIsNoOtherFormat(t *testing.T) {
	dir := t.TempDir()
	q := open(t, dir, 1000).Queue("h")
	fill(q, 0, 2)
	if err := q.write(lostName+".new", encodeRecord(nil, batch.Span{To: 10}), os.O_TRUNC); err != nil {
		t.Fatal(err)
	}
	checkAccounted(t, open(t, dir, 1000).Queue("h"), 2)
}

func TestASpoolThatVanishesOrCannotBeWrittenLosesOnlyThoseTimes(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "spool")
	q := open(t, dir, 1000).Queue("h")
	fill(q, 0, 2)
	if err := os.RemoveAll(dir); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(dir, nil, fs.ModePerm); err != nil { // in the way of the folder
		t.Fatal(err)
	}
	fill(q, 3, 4)
	if err := os.Remove(dir); err != nil {
		t.Fatal(err)
	}
	fill(q, 5, 8)
	if n := checkAccounted(t, q, 8); n != 4 {
		t.Errorf("%d batches came back, want the last 4", n)
	}
}

func TestRemovingWhatWasDroppedMeanwhileTakesNothingElse(t *testing.T) {
	q := open(t, t.TempDir(), 1000).Queue("h")
	fill(q, 0, 1)
	id, _, _ := q.Oldest()
	fill(q, 2, 50)
	q.Remove(id, true)
	checkAccounted(t, q, 50)
}

func TestALackOfDescriptorsIsNotDamage(t *testing.T) {
	q := open(t, t.TempDir(), 1<<20).Queue("a")
	fill(q, 0, 9)
	var limit syscall.Rlimit
	if err := errors.Join(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit), syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max})); err != nil {
		t.Fatal(err)
	}
	_, encoded, more := q.Oldest()
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if back := drain(t, q); encoded != nil || !more || len(back) != 10 || q.Lost() != nil {
		t.Errorf("it gave %d batches and %v, and later %v; lost %v", len(encoded), more, back, q.Lost())
	}
}

func TestDroppingThisRunsBatchesKeepsThoseOfTheRunBefore(t *testing.T) {
	dir := t.TempDir()
	fill(open(t, dir, 1<<20).Queue("a"), 0, 2)
	s := open(t, dir, 1<<20)
	fill(s.Queue("a"), 3, 5)
	fill(s.Queue("b"), 3, 5)
	if err := s.DropThisRun(); err != nil {
		t.Fatal(err)
	}
	s = open(t, dir, 1<<20)
	if a, b := drain(t, s.Queue("a")), drain(t, s.Queue("b")); !slices.Equal(a, []int64{0, 1, 2}) || b != nil {
		t.Errorf("%v and %v are left", a, b)
	}
}

func TestRedatingThisRunsBatchesLeavesThoseOfTheRunBefore(t *testing.T) {
	dir, seen := t.TempDir(), 0
	fill(open(t, dir, 1<<20).Queue("a"), 0, 2)
	s := open(t, dir, 1<<20)
	fill(s.Queue("a"), 3, 5)
	s.Rewrite(func(segment uint64, encoded []byte) {
		if segment >= s.FirstOfThisRun() {
			seen++
		}
		if seen != 2 {
			s.Queue("a").Append(encoded, batch.Span{})
		}
	})
	if got := drain(t, open(t, dir, 1<<20).Queue("a")); seen != 3 || !slices.Equal(got, []int64{0, 1, 2, 3, 5}) {
		t.Errorf("%d were redated, and %v are left", seen, got)
	}
}
