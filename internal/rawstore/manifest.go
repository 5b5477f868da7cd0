package rawstore

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/zstd"
)

// A manifest is this line, then one zstd frame, whose checksum covers a line of JSON and the
// owner's state after it.
const manifestVersion = "vouch checkpoint 1\n"

const maxManifestBytes = 1 << 30

type manifestHeader struct {
	Position uint64 `json:"position"`
	Files    []file `json:"files"`
}

// A file is the first Size bytes of one of the TSDB's files. A log segment may have grown since.
type file struct {
	Path string `json:"path"` // within the TSDB's folder, with slashes
	Size int64  `json:"size"`
	CRC  uint32 `json:"crc32c"`
}

// in says where a checkpoint keeps the file. Its folder is flat, so that one fsync covers it.
func (f file) in(dir string) string {
	return filepath.Join(dir, strings.ReplaceAll(f.Path, "/", "+"))
}

// isLog reports whether the file belongs to a write-ahead log, and not to a block.
func (f file) isLog() bool {
	return strings.HasPrefix(f.Path, walDir+"/") || strings.HasPrefix(f.Path, wblDir+"/")
}

func encodeManifest(files []file, state State) ([]byte, error) {
	header, err := json.Marshal(manifestHeader{Position: state.Position, Files: files})
	if err != nil {
		return nil, err
	}
	out := bytes.NewBufferString(manifestVersion)
	w, err := zstd.NewWriter(out, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	for _, part := range [][]byte{header, {'\n'}, state.Data} {
		if _, err := w.Write(part); err != nil {
			return nil, err
		}
	}
	if err := w.Close(); err != nil {
		return nil, err
	}
	return out.Bytes(), nil
}

func decodeManifest(encoded []byte) ([]file, State, error) {
	frame, ok := bytes.CutPrefix(encoded, []byte(manifestVersion))
	if !ok {
		return nil, State{}, fmt.Errorf("%w: its manifest does not begin with %q", ErrDamaged, manifestVersion)
	}
	r, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxManifestBytes))
	if err != nil {
		return nil, State{}, err
	}
	defer r.Close()
	plain, err := r.DecodeAll(frame, nil)
	if err != nil {
		return nil, State{}, fmt.Errorf("%w: manifest: %w", ErrDamaged, err)
	}
	line, data, _ := bytes.Cut(plain, []byte{'\n'})
	var header manifestHeader
	if err := json.Unmarshal(line, &header); err != nil {
		return nil, State{}, fmt.Errorf("%w: manifest: %w", ErrDamaged, err)
	}
	for _, f := range header.Files {
		if !filepath.IsLocal(f.Path) || f.Size < 0 {
			return nil, State{}, fmt.Errorf("%w: its manifest lists %d bytes of %q", ErrDamaged, f.Size, f.Path)
		}
	}
	return header.Files, State{Position: header.Position, Data: data}, nil
}
