package call

import (
	"bufio"
	"bytes"
	"io"
	"net"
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
	const room, largest, large = 4 << 20, 1 << 20, 64 << 10
	held, refused := 0, false
	handler = HoldBodies(room, Handle(func(c *Call) error {
		if len(c.Body) != largest {
			return nil
		}
		if held++; held > room/largest {
			t.Fatalf("%d of the largest bodies are held", held)
		}
		if post(bytes.NewReader(c.Body), largest) == http.StatusTooManyRequests {
			refused = true
			for _, length := range []int64{large, -1} {
				if status := post(bytes.NewReader(make([]byte, large)), length); status != http.StatusTooManyRequests {
					t.Errorf("a large body of length %d got %d", length, status)
				}
			}
			if status := post(bytes.NewReader([]byte("query=up")), 8); status != http.StatusOK {
				t.Errorf("a small body got %d", status)
			}
		}
		return nil
	}))
	post(bytes.NewReader(make([]byte, largest)), largest)
	if status := post(bytes.NewReader(make([]byte, large)), -1); status != http.StatusOK || !refused {
		t.Errorf("afterwards, a large body got %d", status)
	}
}

func TestABodyThatIsOnlyDeclaredTakesNoRoom(t *testing.T) {
	var handler http.Handler
	held := 0
	post := func() int {
		r, w := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
		r.ContentLength = MaxBody
		handler.ServeHTTP(w, r)
		return w.Code
	}
	handler = HoldBodies(bodyRoom, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if held++; held < 100 && post() != http.StatusOK {
			t.Errorf("%d declarations have filled the room", held)
		}
	}))
	post()
}

func TestAFormThatCanNeverFitTheMemoryIsTooLarge(t *testing.T) {
	handler := HoldBodies(20<<20, Handle(func(*Call) error { return nil }))
	for _, length := range []int64{4 << 20, -1} {
		r, w := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(make([]byte, 4<<20))), httptest.NewRecorder()
		r.ContentLength, r.Header["Content-Type"] = length, []string{"application/x-www-form-urlencoded"}
		handler.ServeHTTP(w, r)
		if w.Code != http.StatusRequestEntityTooLarge {
			t.Errorf("one of length %d got %d", length, w.Code)
		}
	}
}

func TestAClientThatSendsAllOfATooLargeBodyLearnsWhyItIsRefused(t *testing.T) {
	server := httptest.NewServer(HoldBodies(1<<20, Handle(func(*Call) error { return nil })))
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	r, _ := http.NewRequest(http.MethodPost, server.URL, bytes.NewReader(make([]byte, 32<<20)))
	if err := r.Write(conn); err != nil {
		t.Fatal(err)
	}
	if reply, err := http.ReadResponse(bufio.NewReader(conn), r); err != nil || reply.StatusCode != http.StatusRequestEntityTooLarge {
		t.Errorf("%v, %v", reply, err)
	}
}
