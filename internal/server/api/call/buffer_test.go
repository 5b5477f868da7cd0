package call

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/sched/share"
)

// A stalledClient takes none of its reply until its channel is closed.
type stalledClient struct {
	http.ResponseWriter
	reads chan struct{}
}

func (c stalledClient) Write(p []byte) (int, error) {
	<-c.reads
	return len(p), nil
}

func TestALargeReplyWaitsForRoomButForNoClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const large = 2 << 20
		defer making.Store(making.Swap(share.NewLine(3 * large)))
		client := stalledClient{httptest.NewRecorder(), make(chan struct{})}
		defer close(client.reads)
		first := New(client, httptest.NewRequest(http.MethodGet, "/", nil))
		body, _ := first.Buffer(t.Context(), large)
		try := func(bytes int) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var c Call
			defer c.ReturnBuffer()
			_, err := c.Buffer(ctx, bytes)
			return err
		}
		if small, other := try(1000), try(large); small != nil || !errors.Is(other, context.DeadlineExceeded) {
			t.Errorf("while one is being made, a small reply gets %v, and a large one %v", small, other)
		}
		go first.Send(http.StatusOK, JsonType, body[:large])
		if err := try(large); err != nil {
			t.Errorf("while it is not read, the next gets %v", err)
		}
	})
}
