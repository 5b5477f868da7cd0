package call

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestWhoDoesNotReadIsCutOffForWhoDoes(t *testing.T) {
	body := make([]byte, 64<<20)
	o, ended := outbox{limit: 2 * len(body)}, make(chan string, 3)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		o.write(w, body, len(body))
		ended <- r.URL.Path
	}))
	defer server.Close()
	open := func(path string) io.Reader {
		resp, err := http.Get(server.URL + path)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { resp.Body.Close() })
		return resp.Body
	}
	defer server.CloseClientConnections()
	open("/idle")
	open("/idle")
	for moving := true; moving; time.Sleep(readingPause / 10) { // Their sockets take some of the reply first.
		o.mu.Lock()
		moving = false
		for d := range o.sending {
			moving = moving || time.Since(d.movedAt) < readingPause
		}
		o.mu.Unlock()
	}
	if n, err := io.Copy(io.Discard, open("/reading")); err != nil || int(n) != len(body) {
		t.Fatalf("read %d bytes: %v", n, err)
	}
	for range 2 { // The reader, and one of the idle.
		select {
		case <-ended:
		case <-time.After(pieceTimeout / 2):
			t.Fatal("an idle reader has kept its reply beyond the limit")
		}
	}
}

func TestAHugeReplyAndASmallOneDoNotCutEachOtherOff(t *testing.T) {
	o := outbox{limit: 1 << 20}
	reply := func(bytes int) *delivery {
		d := &delivery{conn: http.NewResponseController(httptest.NewRecorder()), bytes: bytes}
		o.enter(d)
		return d
	}
	before, huge, after := reply(1<<10), reply(8<<20), reply(1<<10)
	if !o.renew(before) || !o.renew(huge) || !o.renew(after) {
		t.Error("a reply was cut off while it was being read")
	}
	reply(8 << 20)
	if o.renew(huge) {
		t.Error("two replies beyond the limit are held at once")
	}
}
