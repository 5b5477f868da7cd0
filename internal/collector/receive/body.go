package receive

import (
	"io"
	"sync"

	"vouch/internal/sched/share"
	"vouch/internal/wire/codec"
)

// bodyStep is the most by which a body's buffer is too large. pushOverhead allows for it.
const bodyStep = 4 << 10

// bodies has the buffers of usual pushes, by their sizes. They would be a third of a gateway's garbage.
var bodies [share.Unclaimed/bodyStep + 1]sync.Pool

// readReusable is codec.ReadAll for a body that will be given to reuseBody.
func readReusable(from io.Reader, size int64) ([]byte, error) {
	if size < bodyStep || size > share.Unclaimed {
		return codec.ReadAll(from, size, share.Unclaimed)
	}
	steps := (size + bodyStep - 1) / bodyStep
	buffer, ok := bodies[steps].Get().(*[]byte)
	if !ok {
		buffer = new(make([]byte, steps*bodyStep))
	}
	body := (*buffer)[:size]
	_, err := io.ReadFull(from, body)
	return body, err
}

// reuseBody takes one to which nothing refers any more.
func reuseBody(body []byte) {
	if steps := cap(body) / bodyStep; steps > 0 && steps < len(bodies) && cap(body)%bodyStep == 0 {
		bodies[steps].Put(&body)
	}
}
