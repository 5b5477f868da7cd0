package place

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"vouch/internal/sched/pause"
)

// A download that breaks off is tried again after firstRetry, and then after twice as long each time, until it has brought nothing for a minute.
const firstRetry, lastRetry = 100 * time.Millisecond, 30 * time.Second

// A download reads an object to its end, over as many connections as that takes. The SDK repeats a request only until its reply begins.
type download struct {
	bucket
	file    string
	version *string // its ETag, so that the rest is never another object's
	size    int64

	body io.ReadCloser // nil while it is broken off
	read int64
}

func (d *download) Read(p []byte) (int, error) {
	for wait := firstRetry; ; wait *= 2 {
		n, err := d.readOnce(p)
		d.read += int64(n)
		if err == nil || d.read == d.size { // The SDK checks the whole at its end.
			return n, err
		}
		d.Close()
		if n > 0 {
			return n, nil
		}
		if errors.Is(err, errReplaced) || wait > lastRetry || !pause.For(d.ctx, wait) {
			return 0, fmt.Errorf("the download broke off after %d bytes of %d: %v", d.read, d.size, err) // Not wrapped: io.EOF would pass for the end.
		}
	}
}

func (d *download) readOnce(p []byte) (int, error) {
	if d.body == nil {
		rest, err := d.client.GetObject(d.ctx, &s3.GetObjectInput{Bucket: &d.name, Key: d.key(d.file), IfMatch: d.version, Range: new(fmt.Sprintf("bytes=%d-", d.read))})
		if err != nil {
			return 0, d.explain(err)
		}
		d.body = rest.Body
		if rest.ContentLength == nil || *rest.ContentLength != d.size-d.read {
			return 0, errNoRange
		}
	}
	return d.body.Read(p)
}

func (d *download) Close() (err error) {
	if d.body != nil {
		err = d.body.Close()
		d.body = nil
	}
	return err
}
