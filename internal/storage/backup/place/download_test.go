package place

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// A breaking reply drops its connection after so many bytes.
type breaking struct {
	http.ResponseWriter
	left int
}

func (w *breaking) Write(p []byte) (int, error) {
	n, err := w.ResponseWriter.Write(p[:min(len(p), w.left)])
	w.left -= n
	if n < len(p) {
		http.NewResponseController(w.ResponseWriter).Flush()
		panic(http.ErrAbortHandler)
	}
	return n, err
}

func bucketOf(t *testing.T, serve http.HandlerFunc) Place {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": server.URL, "AWS_ENDPOINT_URL_S3": server.URL, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret",
		"AWS_PROFILE": "", "AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	at, err := Of(t.Context(), "s3://backups/monday")
	if err != nil {
		t.Fatal(err)
	}
	return at
}

func TestABrokenDownloadResumesUnlessItsObjectIsReplaced(t *testing.T) {
	object := bytes.Repeat([]byte("0123456789abcdefg"), 1000)
	for _, replaced := range []bool{false, true} {
		var requests atomic.Int32
		at := bucketOf(t, func(w http.ResponseWriter, r *http.Request) {
			n := requests.Add(1)
			w.Header().Set("ETag", `"first"`)
			if replaced && n > 1 {
				w.Header().Set("ETag", `"second"`)
			}
			reply := &breaking{w, 3000}
			if n == 2 {
				reply.left = 0
			}
			http.ServeContent(reply, r, "", time.Time{}, bytes.NewReader(object))
		})
		f, err := at.Open("shard-0")
		if err != nil {
			t.Fatal(err)
		}
		read, err := io.ReadAll(f)
		f.Close()
		if replaced && (err == nil || !strings.Contains(err.Error(), "replaced")) {
			t.Errorf("an object that was replaced gives %d bytes: %v", len(read), err)
		} else if !replaced && (err != nil || !bytes.Equal(read, object) || requests.Load() != 7) {
			t.Errorf("%d requests give %d bytes of %d: %v", requests.Load(), len(read), len(object), err)
		}
	}
}
