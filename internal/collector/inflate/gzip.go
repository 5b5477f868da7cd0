package inflate

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// A gzipReader has a window and tables that are larger than most pushes.
type gzipReader struct {
	gzip.Reader
	source bytes.Reader
}

var gzipReaders = sync.Pool{New: func() any { return new(gzipReader) }}

// Gzip is Snappy for gzip. It stops one byte past the limit. A bytes.Buffer would by then have taken four times as much.
func Gzip(room, body []byte, limit int) ([]byte, error) {
	r := gzipReaders.Get().(*gzipReader)
	defer gzipReaders.Put(r)
	defer r.source.Reset(nil)
	r.source.Reset(body)
	err := r.Reset(&r.source)
	content := room[:0]
	for err == nil && len(content) <= limit {
		used := len(content)
		if used == cap(content) {
			content = append(make([]byte, 0, min(max(4*used, 64<<10), limit+1)), content...)
		}
		var n int
		n, err = r.Read(content[used:cap(content)])
		content = content[:used+n]
	}
	switch {
	case len(content) > limit:
		return content, ErrTooLarge
	case errors.Is(err, io.EOF) && len(body) > 0:
		return content, nil
	}
	return content, err
}
