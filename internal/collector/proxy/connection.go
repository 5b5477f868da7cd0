package proxy

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// largestPooledRequest fits a socket's buffers. A server may refuse a larger one without reading it, and http.Transport
// then has the reply, as it reads while it writes.
const largestPooledRequest = 16 << 10

var errNoReply = errors.New("no reply began")

// A connection carries one of a pool's requests at a time.
type connection struct {
	net.Conn
	in        *bufio.Reader
	done      func(reusable bool) // is called once a reply has been closed
	idleSince time.Time
}

// exchange drops the connection if it fails.
func (c *connection) exchange(req *http.Request) (*http.Response, error) {
	spare := context.AfterFunc(req.Context(), c.drop)
	resp, err := c.ask(req)
	if err != nil {
		spare()
		c.drop()
		return nil, err
	}
	resp.Body = &replyBody{body: resp.Body, on: c, spare: spare, unread: resp.ContentLength, last: resp.Close}
	return resp, nil
}

func (c *connection) ask(req *http.Request) (*http.Response, error) {
	err := c.write(req)
	if err == nil {
		_, err = c.in.Peek(1)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoReply, err)
	}
	resp, err := http.ReadResponse(c.in, req)
	if err == nil && resp.StatusCode < http.StatusOK {
		return nil, fmt.Errorf("the reply is only an interim one, %s", resp.Status)
	}
	return resp, err
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 2*largestPooledRequest) }}

// write leaves the errors to Flush, which remembers the first.
func (c *connection) write(req *http.Request) error {
	out := writers.Get().(*bufio.Writer)
	defer writers.Put(out)
	out.Reset(c.Conn)
	length := strconv.FormatInt(req.ContentLength, 10)
	for _, part := range [...]string{req.Method, " ", req.URL.RequestURI(), " HTTP/1.1\r\nHost: ", req.URL.Host, "\r\nContent-Length: ", length, "\r\n"} {
		out.WriteString(part)
	}
	req.Header.Write(out)
	out.WriteString("\r\n")
	if req.ContentLength > 0 {
		body, err := req.GetBody()
		if err != nil {
			return err
		}
		io.Copy(out, body)
	}
	return out.Flush()
}

// drop never waits, as closing TLS properly may.
func (c *connection) drop() {
	conn := c.Conn
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	conn.Close()
}

// A replyBody frees its connection when it is closed.
type replyBody struct {
	body   io.Reader
	on     *connection
	spare  func() bool // keeps a cancellation from dropping the connection, unless it is too late
	unread int64       // negative while that is not known
	last   bool        // the server is closing the connection
}

func (b *replyBody) Read(p []byte) (int, error) {
	n, err := b.body.Read(p)
	b.unread -= int64(n)
	if err == io.EOF {
		b.unread = 0
	}
	return n, err
}

func (b *replyBody) Close() error {
	spared := b.spare()
	atEnd := b.unread == 0 && b.on.in.Buffered() == 0
	b.on.done(spared && atEnd && !b.last)
	return nil
}
