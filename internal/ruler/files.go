package ruler

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"time"

	"vouch/internal/log/statelog"
	"vouch/internal/ruler/alert"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/filestore"
	"vouch/internal/wire/refusal"
)

const (
	// tendEvery is also the rate of scrubbing, in files.
	tendEvery = 2 * time.Second
	// catchUpTries keeps a file that cannot be had from keeping the server out of service.
	catchUpTries = 15
	// ledgerEntry is the first in a backup's piece, which is a tar file.
	ledgerEntry = "ledger"
)

// ArchiveFile is a pinned.Loader.
func (r *Ruler) ArchiveFile(ctx context.Context, name string) ([]byte, error) {
	data, err := r.cfg.ArchiveFiles.Get(ctx, name)
	if err != nil && !errors.Is(err, filestore.ErrLost) {
		return nil, refusal.New(refusal.Unavailable, "%s cannot read a file of a recording rule's archive (%v); retry, or ask another server", r.cfg.Name, err)
	}
	return data, nil
}

// ArchiveBytes is the size of all archives.
func (r *Ruler) ArchiveBytes() int64 { return r.KnownRecordings().Terms.Bytes() }

// HasArchives reports whether the archives' files have been on this server's disk since it started. Until then,
// the cluster has a copy less than it should.
func (r *Ruler) HasArchives() bool { return r.tended.Load() }

// tendFiles keeps a sound copy of each file that the ledger lists, and no others.
func (r *Ruler) tendFiles(ctx context.Context) {
	ready := func(*alert.Ledger) bool { return true }
	for tries, failing := 1, false; r.await(ctx, ready) == nil; tries++ {
		r.mu.RLock()
		now := r.ledger.Now
		r.mu.RUnlock()
		listed, former := r.keptFiles() // After the time, so that it has every file that was listed by then.
		err := r.cfg.ArchiveFiles.Tend(ctx, listed, now, former...)
		if err != nil && !failing && ctx.Err() == nil {
			r.cfg.Logger.Error("cannot keep up the files of the recording rules' archives; retrying; check that the disk is sound and has room", "err", err)
		}
		failing = err != nil
		if !failing || tries >= catchUpTries {
			r.tended.Store(true)
		}
		pause.For(ctx, tendEvery)
	}
}

// keepUnlisted is for the first record after a recovery, which may have lost the ledger's list and not the files. Only the follower may call it.
func (r *Ruler) keepUnlisted(now int64) {
	if kept, err := r.cfg.ArchiveFiles.KeepUnlisted(r.ledger.Pinned().Files(), now+listWithin); kept > 0 || err != nil {
		r.cfg.Logger.Warn("setting aside files of archives that the rules do not list since a recovery; they can be deleted",
			"files", kept, "folder", filepath.Join(r.cfg.ArchiveFiles.Dir, filestore.Unlisted), "err", err)
	}
}

// Export writes a ledger and its archives' files, as a piece of a backup. It leaves out any that no server has.
func (r *Ruler) Export(ctx context.Context, l *alert.Ledger, to io.Writer) error {
	w := tar.NewWriter(to)
	add := func(name string, data []byte) error {
		err := w.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(data))})
		if err == nil {
			_, err = w.Write(data)
		}
		return err
	}
	if err := add(ledgerEntry, statelog.EncodeQuickly(l)); err != nil {
		return err
	}
	for _, name := range l.Pinned().Files() {
		data, err := r.ArchiveFile(ctx, name)
		if data != nil {
			err = add(name, data)
		} else if err == nil && !slices.Contains(r.KnownRecordings().Terms.Files(), name) {
			err = errors.New("an archive has changed meanwhile")
		}
		if err != nil {
			return err
		}
	}
	return w.Close()
}

// Import saves the files in what Export wrote, and returns the snapshot of the ledger.
func Import(piece io.Reader, files *filestore.Store) (snapshot []byte, _ error) {
	return readExport(piece, files.Install)
}

// LostFiles names those that Export has left out.
func LostFiles(piece io.Reader) ([]string, error) {
	has := map[string]bool{}
	snapshot, err := readExport(piece, func(name string, _ []byte) error { has[name] = true; return nil })
	if err != nil {
		return nil, err
	}
	var listed alert.Ledger
	if err := statelog.DecodeSnapshot(snapshot, &listed); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(listed.Pinned().Files(), func(name string) bool { return has[name] }), nil
}

func readExport(piece io.Reader, take func(name string, data []byte) error) (snapshot []byte, _ error) {
	buffered := bufio.NewReader(piece)
	if start, _ := buffered.Peek(len(ledgerEntry)); !bytes.Equal(start, []byte(ledgerEntry)) { // Earlier releases wrote only the snapshot.
		return io.ReadAll(buffered)
	}
	for r := tar.NewReader(buffered); ; {
		h, err := r.Next()
		if err == io.EOF {
			_, err = io.Copy(io.Discard, buffered) // The piece's checksum comes at its end.
			return snapshot, err
		} else if err != nil {
			return nil, err
		}
		data, err := io.ReadAll(r)
		if h.Name == ledgerEntry {
			snapshot = data
		} else if err == nil {
			err = take(h.Name, data)
		}
		if err != nil {
			return nil, err
		}
	}
}
