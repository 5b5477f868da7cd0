package call

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/query"
	"vouch/internal/query/control"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/promjson"
	"vouch/internal/wire/refusal"
)

// A Failure is an error as a client sees it.
type Failure struct {
	Status  int
	Kind    string // Prometheus's errorType
	Message string
	Refused refusal.Reason // if it is a refusal
	Lagging bool           // as that is
}

func (f *Failure) Error() string { return f.Message }

func BadRequest(format string, args ...any) error {
	return &Failure{Status: http.StatusBadRequest, Kind: "bad_data", Message: fmt.Sprintf(format, args...)}
}

func NotFound(format string, args ...any) error {
	return &Failure{Status: http.StatusNotFound, Kind: "not_found", Message: fmt.Sprintf(format, args...)}
}

var ErrStarting = refusal.New(refusal.Unavailable, "this server is still starting; retry shortly, or ask another")

// statusClientGone is what Prometheus logs for a client that hung up.
const statusClientGone = 499

func Classify(err error) *Failure {
	if f, ok := errors.AsType[*Failure](err); ok {
		return f
	}
	f := &Failure{Status: http.StatusUnprocessableEntity, Kind: "execution", Message: err.Error()}
	r, refused := errors.AsType[*refusal.Error](err)
	if refused {
		f.Refused = r.Reason
		f.Lagging = r.Lagging
	}
	switch {
	case f.Refused == refusal.Overloaded && !r.Final:
		f.Status = http.StatusTooManyRequests
		f.Kind = "unavailable"
	case refused && !r.Final:
		f.Status = http.StatusServiceUnavailable
		f.Kind = "unavailable"
	case refused:
	case errors.Is(err, rosterview.ErrExpired): // A lookup has no cut of its own.
		f.Status = http.StatusServiceUnavailable
		f.Kind = "unavailable"
		f.Message = "a day has moved to the bucket, or samples were deleted, during the request; retry"
	case IsA[query.Invalid](err):
		f.Status = http.StatusBadRequest
		f.Kind = "bad_data"
	case errors.Is(err, context.DeadlineExceeded), IsA[promql.ErrQueryTimeout](err):
		f.Status = http.StatusServiceUnavailable
		f.Kind = "timeout"
		f.Message = "the request timed out (" + f.Message + "); narrow it or raise timeout"
	case errors.Is(err, context.Canceled), IsA[promql.ErrQueryCanceled](err):
		f.Status = statusClientGone
		f.Kind = "canceled"
	case IsA[promql.ErrStorage](err):
		f.Status = http.StatusInternalServerError
		f.Kind = "internal"
	}
	return f
}

func IsA[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}

// Send replies with the failure, and then the certificate if there is one. The text comes first
// because Grafana shows only the start of a reply that it does not parse.
func (f *Failure) Send(c *Call, cert *certificate.Certificate) {
	body := promjson.AppendString([]byte(`{"status":"error","errorType":`), f.Kind)
	body = promjson.AppendString(append(body, `,"error":`...), shortened(f.Message))
	if cert != nil {
		body = appendCertificate(append(body, `,"certificate":`...), cert)
	}
	if f.Refused != "" {
		c.W.Header().Set(apiv1.RefusedHeader, string(f.Refused))
	}
	if f.Status == http.StatusTooManyRequests {
		c.W.Header().Set("Retry-After", "1")
	}
	c.Send(f.Status, JsonType, append(body, '}'))
}

// shortened leaves out the middle of a message that quotes a huge query or label.
func shortened(message string) string {
	const end = 4 << 10
	if len(message) <= 2*end {
		return message
	}
	return strings.ToValidUTF8(message[:end]+" [...] "+message[len(message)-end:], "")
}

func Denied(status int, why error) *Failure {
	return &Failure{Status: status, Kind: strings.ToLower(http.StatusText(status)), Message: why.Error()}
}

func ChangeFailed(err error) error {
	if errors.Is(err, access.ErrOvertaken) {
		return &Failure{Status: http.StatusPreconditionFailed, Kind: "overtaken", Message: err.Error()}
	}
	if IsA[control.Invalid](err) {
		return BadRequest("%v", err)
	}
	if errors.Is(err, meter.ErrLimit) {
		return BadRequest("the change takes more memory to read than this server gives a request; split its files, shorten its expressions, or raise --memory")
	}
	return refusal.New(refusal.Unavailable, "%v", err)
}
