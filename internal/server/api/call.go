package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"time"

	"vouch/internal/sched/meter"
	"vouch/internal/sched/share"
	"vouch/internal/server/querylog"
	"vouch/internal/wire/codec"

	"github.com/klauspost/compress/gzip"
)

const (
	// maxBody is generous: a dashboard's "All" regex over 40,000 hosts is under a megabyte,
	// and a set of 50,000 queries about ten.
	maxBody = 64 << 20
	// maxPooled keeps one huge reply from pinning its buffer for good.
	maxPooled = 4 << 20
	// minGzip is the size below which compressing saves nothing worth having.
	minGzip = 1 << 10
)

// Header values, shared by all replies.
var (
	jsonType   = []string{"application/json"}
	binaryType = []string{"application/octet-stream"}
	textType   = []string{"text/plain; charset=utf-8"}
)

// A call is one request being served. Its body is held whole, so that it can still be forwarded.
type call struct {
	w    http.ResponseWriter
	r    *http.Request
	body []byte

	now, parsed time.Time // when a query was parsed, by the cluster's clock and by this machine's

	logged querylog.Query

	cutDenied  bool            // a peer has said that it does not keep the cut either
	metered    context.Context // has its meter, or is nil
	closeMeter func()

	unconfirmed bool          // the client allows an answer that is
	warning     func() string // on that, or ""; nil unless it does
}

func (c *call) workDone() {
	if c.closeMeter != nil {
		c.closeMeter()
	}
}

// readBody must come before anything that looks at the body.
func (c *call) readBody() error {
	var err error
	c.body, err = codec.ReadAll(c.r.Body, c.r.ContentLength, share.Unclaimed)
	switch over, _ := errors.AsType[*http.MaxBytesError](err); {
	case over != nil:
		return tooLarge(over.Limit)
	case errors.Is(err, share.ErrNoRoom):
		c.body = nil
		c.discardBody()
		return errNoRoom
	case err != nil:
		return badRequest("cannot read the request: %v", err)
	}
	return nil
}

func isForm(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("Content-Type"), "application/x-www-form-urlencoded") || isMultipart(r)
}

func isMultipart(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("Content-Type"), "multipart/form-data")
}

// params joins the parameters of a posted form and of the URL. The form's come first.
func (c *call) params() params {
	var form string
	if isMultipart(c.r) {
		_, with, _ := mime.ParseMediaType(c.r.Header.Get("Content-Type")) // Without a boundary, the next call fails.
		parts, err := multipart.NewReader(bytes.NewReader(c.body), with["boundary"]).ReadForm(maxBody)
		if err != nil {
			return params{err: badRequest("cannot read the form: %v", err)}
		}
		form = url.Values(parts.Value).Encode()
	} else if isForm(c.r) {
		form = string(c.body)
	}
	if c.r.URL.RawQuery != "" {
		form += "&" + c.r.URL.RawQuery
	}
	values, err := url.ParseQuery(form)
	if err != nil {
		err = badRequest("cannot read the parameters: %v; URL-encode each value", err)
	}
	return params{Values: values, err: err}
}

// decode reads a JSON body. A misspelt field is an error, not a silent default.
func (c *call) decode(into any) error {
	d := json.NewDecoder(bytes.NewReader(c.body))
	d.DisallowUnknownFields()
	err := d.Decode(into)
	if err == nil && d.More() {
		err = errors.New("more follows the first value")
	}
	if err != nil {
		return badRequest("cannot read the request's JSON: %v", err)
	}
	return nil
}

// An itemCount stands for a list of objects in JSON. It adds up, since a field may be given twice.
type itemCount int

func (n *itemCount) UnmarshalJSON(list []byte) error {
	var items []struct{} // They take no memory.
	err := json.Unmarshal(list, &items)
	*n += itemCount(len(items))
	return err
}

// count comes before decode for a body with a list, whose items may take three bytes there and hundreds in memory.
// It is given an itemCount in the list's place.
func (c *call) count(into any) error {
	if err := json.Unmarshal(c.body, into); err != nil {
		return badRequest("cannot read the request's JSON: %v", err)
	}
	return nil
}

// sendJSON replies with v as it is.
func (c *call) sendJSON(v any) error {
	if c.metered != nil {
		if err := meter.Charge(c.metered, meter.Cost{Bytes: listedBytes * jsonSize(reflect.ValueOf(v))}); err != nil {
			return err
		}
	}
	body, err := json.Marshal(v)
	if err == nil {
		c.send(http.StatusOK, jsonType, body)
	}
	return err
}

// sendData replies with data in Prometheus's envelope.
func (c *call) sendData(data any, warnings ...string) error {
	var certified *bool
	if c.warning != nil && c.warning() != "" {
		certified, warnings = new(false), append([]string{c.warning()}, warnings...)
	}
	return c.sendJSON(struct {
		Status    string   `json:"status"`
		Data      any      `json:"data"`
		Certified *bool    `json:"certified,omitempty"`
		Warnings  []string `json:"warnings,omitempty"`
	}{"success", data, certified, warnings})
}

// send replies with a length, so that nothing is chunked or copied again.
func (c *call) send(status int, contentType []string, body []byte) {
	c.workDone() // A client that reads slowly must not keep its turn.
	header, held := c.w.Header(), cap(body)
	if len(body) >= minGzip && acceptsGzip(c.r.Header.Get("Accept-Encoding")) {
		z := zippers.Get().(*zipper)
		defer z.release()
		body = z.compress(body)
		held += cap(body)
		header.Set("Content-Encoding", "gzip")
		header.Set("Vary", "Accept-Encoding")
	}
	header["Content-Type"] = contentType
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	c.w.WriteHeader(status)
	outgoing.write(c.w, body, held)
}

func acceptsGzip(accepted string) bool {
	for item := range strings.SplitSeq(accepted, ",") {
		if coding, weight, _ := strings.Cut(item, ";"); strings.TrimSpace(coding) == "gzip" {
			q, err := strconv.ParseFloat(strings.TrimPrefix(strings.TrimSpace(weight), "q="), 64)
			return err != nil || q > 0
		}
	}
	return false
}

type zipper struct {
	out bytes.Buffer
	w   *gzip.Writer
}

var zippers = sync.Pool{New: func() any {
	w, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	return &zipper{w: w}
}}

// compress returns memory that is the caller's until release. Writing to a buffer cannot fail.
func (z *zipper) compress(body []byte) []byte {
	z.out.Reset()
	z.w.Reset(&z.out)
	z.w.Write(body)
	z.w.Close()
	return z.out.Bytes()
}

func (z *zipper) release() {
	if z.out.Cap() <= maxPooled {
		zippers.Put(z)
	}
}
