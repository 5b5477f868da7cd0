package place

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
)

func TestOnlyAnObjectsOwnSizeMakesItShort(t *testing.T) {
	for _, c := range []struct {
		contentRange, body string
		want               error
	}{
		{"bytes 2-5/10", "2345", nil},
		{"bytes 2-5/*", "2345", nil},
		{"bytes 2-3/4", "23", ErrShort},
		{"bytes 2-3/10", "23", errNoRange},
		{"bytes 0-3/10", "0123", errNoRange},
		{"bytes 2-5/10", "23", io.ErrUnexpectedEOF},
		{"", "0123456789", errNoRange},
	} {
		at := bucketOf(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Range", c.contentRange)
			w.WriteHeader(http.StatusPartialContent)
			http.NewResponseController(w).Flush() // So the reply has no length.
			io.WriteString(w, c.body)
		})
		read := make([]byte, 4)
		if err := at.ReadAt("day", read, 2); !errors.Is(err, c.want) || err == nil && string(read) != "2345" {
			t.Errorf("%+v gives %q: %v", c, read, err)
		}
	}
}

func TestAnUploadTellsOfTheBytesThatGo(t *testing.T) {
	var moves atomic.Int32
	at := bucketOf(t, func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) })
	err := at.Within(WithProgress(t.Context(), func() { moves.Add(1) })).Put("day", func(w io.Writer) error {
		_, err := w.Write(make([]byte, 1<<20))
		return err
	})
	if err != nil || moves.Load() < 2 {
		t.Errorf("it has told %d times: %v", moves.Load(), err)
	}
}
