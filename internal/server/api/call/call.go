package call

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

	"github.com/klauspost/compress/gzip"

	"vouch/internal/sched/meter"
	"vouch/internal/sched/share"
	"vouch/internal/server/querylog"
	"vouch/internal/wire/access"
	"vouch/internal/wire/codec"
	"vouch/internal/wire/refusal"
)

const (
	// MaxBody is generous: a dashboard's "All" regex over 40,000 hosts is under a megabyte,
	// and a set of 50,000 queries about ten.
	MaxBody = 64 << 20
	// MaxPooled keeps one huge reply from pinning its buffer for good.
	MaxPooled = 4 << 20
	// minGzip is the size below which compressing saves nothing worth having.
	minGzip = 1 << 10
)

// Header values, shared by all replies.
var (
	JsonType   = []string{"application/json"}
	BinaryType = []string{"application/octet-stream"}
	TextType   = []string{"text/plain; charset=utf-8"}
)

// A Call is one request being served. Its body is held whole, so that it can still be forwarded.
type Call struct {
	// BeforeSuccess, if not nil, may turn a successful reply into a failure.
	BeforeSuccess func() error

	W    http.ResponseWriter
	R    *http.Request
	Body []byte

	Now, Parsed time.Time // when a query was parsed, by the cluster's clock and by this machine's

	Logged querylog.Query

	PeersLacking int             // how many have said that they lack the cut or the summaries too
	Metered      context.Context // has its meter, or is nil
	CloseMeter   func()

	Unconfirmed bool          // the client allows an answer that is
	AsksStats   bool          // for Prometheus's statistics of a query
	Warning     func() string // on that, or ""; nil unless it does

	lent loan
}

// New returns a call whose body is yet to be read.
func New(w http.ResponseWriter, r *http.Request) *Call { return &Call{W: w, R: r} }

// WorkDone closes the call's meter.
func (c *Call) WorkDone() {
	if c.CloseMeter != nil {
		c.CloseMeter()
	}
}

// ReadBody must come before anything that looks at the body.
func (c *Call) ReadBody() error {
	var err error
	c.Body, err = codec.ReadAll(c.R.Body, c.R.ContentLength, share.Unclaimed)
	switch over, _ := errors.AsType[*http.MaxBytesError](err); {
	case over != nil:
		return tooLarge(over.Limit)
	case errors.Is(err, share.ErrNoRoom):
		c.Body = nil
		c.discardBody()
		return errNoRoom
	case err != nil:
		return BadRequest("cannot read the request: %v", err)
	}
	return nil
}

func isForm(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("Content-Type"), "application/x-www-form-urlencoded") || isMultipart(r)
}

func isMultipart(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("Content-Type"), "multipart/form-data")
}

// Params joins the parameters of a posted form and of the URL. The form's come first.
func (c *Call) Params() Params {
	var form string
	if isMultipart(c.R) {
		_, with, _ := mime.ParseMediaType(c.R.Header.Get("Content-Type")) // Without a boundary, the next call fails.
		parts, err := multipart.NewReader(bytes.NewReader(c.Body), with["boundary"]).ReadForm(MaxBody)
		if err != nil {
			return Params{Err: BadRequest("cannot read the form: %v", err)}
		}
		form = url.Values(parts.Value).Encode()
	} else if isForm(c.R) {
		form = string(c.Body)
	}
	if c.R.URL.RawQuery != "" {
		form += "&" + c.R.URL.RawQuery
	}
	values, err := url.ParseQuery(form)
	if err != nil {
		err = BadRequest("cannot read the parameters: %v; URL-encode each value", err)
	}
	return Params{Values: values, Err: err}
}

// Decode reads a JSON body. A misspelt field is an error, not a silent default.
func (c *Call) Decode(into any) error {
	d := json.NewDecoder(bytes.NewReader(c.Body))
	d.DisallowUnknownFields()
	err := d.Decode(into)
	if err == nil && d.More() {
		err = errors.New("more follows the first value")
	}
	if err != nil {
		return BadRequest("cannot read the request's JSON: %v", err)
	}
	return nil
}

// An ItemCount stands for a list of objects in JSON. It adds up, since a field may be given twice.
type ItemCount int

func (n *ItemCount) UnmarshalJSON(list []byte) error {
	var items []struct{} // They take no memory.
	err := json.Unmarshal(list, &items)
	*n += ItemCount(len(items))
	return err
}

// Count comes before decode for a body with a list, whose items may take three bytes there and hundreds in memory.
// It is given an itemCount in the list's place.
func (c *Call) Count(into any) error {
	if err := json.Unmarshal(c.Body, into); err != nil {
		return BadRequest("cannot read the request's JSON: %v", err)
	}
	return nil
}

// SendJSON replies with v as it is.
func (c *Call) SendJSON(v any) error {
	if c.Metered != nil {
		if err := meter.Charge(c.Metered, meter.Cost{Bytes: ListedBytes * jsonSize(reflect.ValueOf(v))}); err != nil {
			return err
		}
	}
	body, err := json.Marshal(v)
	if err == nil {
		c.Send(http.StatusOK, JsonType, body)
	}
	return err
}

// SendData replies with data in Prometheus's envelope.
func (c *Call) SendData(data any, warnings ...string) error {
	var certified *bool
	if c.Warning != nil && c.Warning() != "" {
		certified, warnings = new(false), append([]string{c.Warning()}, warnings...)
	}
	return c.SendJSON(struct {
		Status    string   `json:"status"`
		Data      any      `json:"data"`
		Certified *bool    `json:"certified,omitempty"`
		Warnings  []string `json:"warnings,omitempty"`
	}{"success", data, certified, warnings})
}

// Send replies with a length, so that nothing is chunked or copied again.
func (c *Call) Send(status int, contentType []string, body []byte) {
	if c.BeforeSuccess != nil && status < http.StatusMultipleChoices {
		if err := c.BeforeSuccess(); err != nil {
			Classify(err).Send(c, nil)
			return
		}
	}
	c.WorkDone() // A client that reads slowly must not keep its turn.
	header := c.W.Header()
	held := cap(body)
	if len(body) >= minGzip && acceptsGzip(c.R.Header.Get("Accept-Encoding")) {
		out := compress(body)
		defer releaseCompressed(out)
		body = out.Bytes()
		held = cap(body)
		c.ReturnBuffer()
		header.Set("Content-Encoding", "gzip")
		header.Set("Vary", "Accept-Encoding")
	}
	c.LeaveRoom() // From here on, the outbox counts it.
	header["Content-Type"] = contentType
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	c.W.WriteHeader(status)
	access.InFewPackets(c.W, c.R, len(body), func() {
		_ = outgoing.write(c.W, body, held) // The client has gone, or can tell by the length.
	})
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

var (
	zippers = sync.Pool{New: func() any {
		w, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
		return w
	}}
	compressed = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// compress returns memory that is the caller's until releaseCompressed. A zipper has a megabyte of tables, which must not wait for a client.
func compress(body []byte) *bytes.Buffer {
	out, w := compressed.Get().(*bytes.Buffer), zippers.Get().(*gzip.Writer)
	defer zippers.Put(w)
	out.Reset()
	w.Reset(out)
	w.Write(body) // Writing to a buffer cannot fail.
	w.Close()
	return out
}

func releaseCompressed(out *bytes.Buffer) {
	if out.Cap() <= MaxPooled {
		compressed.Put(out)
	}
}

// Handle replies with the error of a handler that has not replied itself.
func Handle(serve func(*Call) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c := New(w, r)
		err := c.ReadBody()
		if err == nil {
			err = serve(c)
		}
		if err != nil {
			Classify(err).Send(c, nil)
		}
	}
}

func (c *Call) BeginChange() (context.Context, error) {
	ctx, err := access.BeginChange(c.R)
	if err != nil {
		return nil, refusal.New(refusal.Unavailable, "nothing was changed, as %v; send it again", err)
	}
	return c.withBasis(ctx)
}

// withBasis takes a change's parameter of that name, if it has one.
func (c *Call) withBasis(ctx context.Context) (context.Context, error) {
	text := c.R.URL.Query().Get("basis")
	if text == "" {
		return ctx, nil
	}
	basis, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil, BadRequest("basis must be a number from /api/v1/plan/basis or /api/v1/rules/basis, and is %.40q", text)
	}
	return access.WithBasis(ctx, basis), nil
}
