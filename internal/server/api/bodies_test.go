package api

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestLargeBodiesAreRefusedWhileOthersFillTheRoom(t *testing.T) {
	var handler http.Handler
	post := func(body io.Reader, length int64) int {
		r, w := httptest.NewRequest(http.MethodPost, "/", body), httptest.NewRecorder()
		r.ContentLength = length
		handler.ServeHTTP(w, r)
		return w.Code
	}
	const large = 4 << 20
	read, held := handle(func(*call) error { return nil }), 0
	handler = holdBodies(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength != maxBody {
			read(w, r)
			return
		}
		if held++; held > bodyRoom/maxBody {
			t.Fatalf("%d of the largest bodies are held", held)
		}
		if post(nil, maxBody) == http.StatusTooManyRequests {
			for _, length := range []int64{large, -1} {
				if status := post(bytes.NewReader(make([]byte, large)), length); status != http.StatusTooManyRequests {
					t.Errorf("a large body of length %d got %d", length, status)
				}
			}
			if status := post(bytes.NewReader([]byte("query=up")), 8); status != http.StatusOK {
				t.Errorf("a small body got %d", status)
			}
		}
	}))
	post(nil, maxBody)
	if status := post(bytes.NewReader(make([]byte, large)), -1); status != http.StatusOK {
		t.Errorf("afterwards, a large body got %d", status)
	}
}
