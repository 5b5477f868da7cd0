package rawstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// An Image is a checkpoint on its way to a peer. As a stream it is the manifest's length in four
// bytes, the manifest, and each file in the manifest's order.
type Image struct {
	Position uint64 // zero if the shard has no checkpoint

	checkpoint checkpoint
	open       []*os.File // keeps the files while newer checkpoints replace this one
}

// OpenImage opens the newest checkpoint in a shard's folder, whether or not a DB is using it.
// It may fail if a checkpoint is being replaced at that moment.
func OpenImage(dir string) (*Image, error) {
	c, state, err := loadNewest(dir)
	if err != nil {
		return nil, err
	}
	image := &Image{Position: state.Position, checkpoint: c}
	for _, f := range c.files {
		opened, err := os.Open(f.in(c.dir))
		if err != nil {
			image.Close()
			return nil, err
		}
		image.open = append(image.open, opened)
	}
	return image, nil
}

// Send writes the image to w, once.
func (m *Image) Send(w io.Writer) error {
	manifest := m.checkpoint.manifest
	if _, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(manifest))), manifest...)); err != nil {
		return err
	}
	for i, f := range m.checkpoint.files {
		if _, err := io.CopyN(w, m.open[i], f.Size); err != nil {
			return fmt.Errorf("cannot send %s: %w", f.Path, err)
		}
	}
	return nil
}

// Close lets go of the image's files.
func (m *Image) Close() {
	for _, f := range m.open {
		f.Close()
	}
}

// Install verifies an image and makes it the checkpoint in a shard's folder, which no DB may be
// using. If it fails, the folder keeps the checkpoint that it had.
func Install(dir string, image io.Reader) error {
	draft := filepath.Join(dir, draftDir)
	if err := makeEmpty(draft); err != nil {
		return err
	}
	defer os.RemoveAll(draft)

	manifest, err := receiveManifest(image)
	if err != nil {
		return fmt.Errorf("cannot receive the manifest: %w", err)
	}
	files, _, err := decodeManifest(manifest)
	if err != nil {
		return err
	}
	for _, f := range files {
		if err := receiveFile(image, f, f.in(draft)); err != nil {
			return fmt.Errorf("cannot receive %s: %w", f.Path, err)
		}
	}
	_, err = commitDraft(dir, manifest)
	return err
}

func receiveManifest(r io.Reader) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(r, min(int64(size), maxManifestBytes)))
}

func receiveFile(r io.Reader, f file, path string) error {
	out, err := os.Create(path)
	if err != nil {
		return err
	}
	var sum checksum
	_, err = io.CopyN(io.MultiWriter(out, &sum), r, f.Size)
	if err == nil && uint32(sum) != f.CRC {
		err = fmt.Errorf("%w: wrong checksum", ErrDamaged)
	}
	return errors.Join(err, out.Sync(), out.Close())
}
