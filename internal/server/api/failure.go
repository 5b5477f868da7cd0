package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/query"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/promjson"
	"vouch/internal/wire/refusal"
)

// A failure is an error as a client sees it.
type failure struct {
	status  int
	kind    string // Prometheus's errorType
	message string
	refused refusal.Reason // if it is a refusal
	lagging bool           // as that is
}

func (f *failure) Error() string { return f.message }

func badRequest(format string, args ...any) error {
	return &failure{status: http.StatusBadRequest, kind: "bad_data", message: fmt.Sprintf(format, args...)}
}

func notFound(format string, args ...any) error {
	return &failure{status: http.StatusNotFound, kind: "not_found", message: fmt.Sprintf(format, args...)}
}

var errStarting = refusal.New(refusal.Unavailable, "this server is still starting; retry shortly, or ask another")

// statusClientGone is what Prometheus logs for a client that hung up.
const statusClientGone = 499

func classify(err error) *failure {
	if f, ok := errors.AsType[*failure](err); ok {
		return f
	}
	f := &failure{status: http.StatusUnprocessableEntity, kind: "execution", message: err.Error()}
	r, refused := errors.AsType[*refusal.Error](err)
	if refused {
		f.refused, f.lagging = r.Reason, r.Lagging
	}
	switch {
	case f.refused == refusal.Overloaded && !r.Final:
		f.status, f.kind = http.StatusTooManyRequests, "unavailable"
	case refused && !r.Final:
		f.status, f.kind = http.StatusServiceUnavailable, "unavailable"
	case refused:
	case isA[query.Invalid](err):
		f.status, f.kind = http.StatusBadRequest, "bad_data"
	case errors.Is(err, context.DeadlineExceeded), isA[promql.ErrQueryTimeout](err):
		f.status, f.kind = http.StatusServiceUnavailable, "timeout"
		f.message = "the request timed out (" + f.message + "); narrow it or raise timeout"
	case errors.Is(err, context.Canceled), isA[promql.ErrQueryCanceled](err):
		f.status, f.kind = statusClientGone, "canceled"
	case isA[promql.ErrStorage](err):
		f.status, f.kind = http.StatusInternalServerError, "internal"
	}
	return f
}

func isA[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}

// send replies with the failure, and then the certificate if there is one. The text comes first
// because Grafana shows only the start of a reply that it does not parse.
func (f *failure) send(c *call, cert *certificate.Certificate) {
	body := promjson.AppendString([]byte(`{"status":"error","errorType":`), f.kind)
	body = promjson.AppendString(append(body, `,"error":`...), shortened(f.message))
	if cert != nil {
		body = appendCertificate(append(body, `,"certificate":`...), cert)
	}
	if f.refused != "" {
		c.w.Header().Set(apiv1.RefusedHeader, string(f.refused))
	}
	if f.status == http.StatusTooManyRequests {
		c.w.Header().Set("Retry-After", "1")
	}
	c.send(f.status, jsonType, append(body, '}'))
}

// shortened leaves out the middle of a message that quotes a huge query or label.
func shortened(message string) string {
	const end = 4 << 10
	if len(message) <= 2*end {
		return message
	}
	return strings.ToValidUTF8(message[:end]+" [...] "+message[len(message)-end:], "")
}
