package receive

import (
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"vouch/internal/collector/uplink"
	"vouch/internal/wire/access"
)

// The paths of pushes.
const (
	RemoteWritePath    = access.RemoteWritePath
	OTLPPath           = access.OTLPPath
	PrometheusOTLPPath = access.PrometheusOTLPPath
)

const protobufType, jsonType = "application/x-protobuf", "application/json"

// IsPush reports whether a request is to be refused by Refuse.
func IsPush(req *http.Request) bool {
	return slices.Contains(access.PushPaths, req.URL.Path)
}

func isByOTLP(req *http.Request) bool { return IsPush(req) && req.URL.Path != RemoteWritePath }

// A statusError is an error with the HTTP status that it calls for.
type statusError struct {
	status int
	error
	savedInPart    bool
	rejectedPoints int // of OTLP, if so
}

func errorf(status int, format string, args ...any) error {
	return statusError{status: status, error: fmt.Errorf(format, args...)}
}

// reply answers a push. It tells the sender to try again after any error that does not say otherwise.
func reply(w http.ResponseWriter, req *http.Request, err error) {
	isOTLP := isByOTLP(req)
	known, hasStatus := errors.AsType[statusError](err)
	switch {
	case err == nil && isOTLP:
		sendOTLP(w, req, http.StatusOK, nil, struct{}{})
	case err == nil:
		w.WriteHeader(http.StatusNoContent)
	case known.savedInPart && isOTLP:
		sendPartialSuccess(w, req, known.rejectedPoints, err)
	case errors.Is(err, uplink.ErrOverloaded):
		Refuse(w, req, http.StatusTooManyRequests, err)
	case hasStatus:
		Refuse(w, req, known.status, err)
	default:
		Refuse(w, req, http.StatusServiceUnavailable, err)
	}
}

// Refuse fails a push as its protocol demands. Senders drop their samples at a 4xx, and Prometheus even at a 429.
// So whatever time or an operator will cure is a 503, at which they keep them.
func Refuse(w http.ResponseWriter, req *http.Request, status int, why error) {
	isOTLP := isByOTLP(req)
	busy := status == http.StatusTooManyRequests
	if busy {
		w.Header().Set("Retry-After", "1")
	}
	if busy && !isOTLP || errors.Is(why, access.ErrExpired) {
		status = http.StatusServiceUnavailable
	}
	if !isOTLP {
		http.Error(w, why.Error(), status)
		return
	}
	const statusMessage = 2 // the field of a google.rpc.Status
	text := strings.ToValidUTF8(why.Error(), "?")
	sendOTLP(w, req, status, appendField(nil, statusMessage, []byte(text)), map[string]string{"message": text})
}

func sendPartialSuccess(w http.ResponseWriter, req *http.Request, points int, why error) {
	const partialSuccess, rejectedDataPoints, errorMessage = 1, 1, 2 // fields
	text := strings.ToValidUTF8(why.Error(), "?")
	partial := protowire.AppendTag(nil, rejectedDataPoints, protowire.VarintType)
	partial = protowire.AppendVarint(partial, uint64(points))
	partial = appendField(partial, errorMessage, []byte(text))
	asJSON := map[string]string{"rejectedDataPoints": fmt.Sprint(points), "errorMessage": text}
	sendOTLP(w, req, http.StatusOK, appendField(nil, partialSuccess, partial), map[string]any{"partialSuccess": asJSON})
}

// sendOTLP replies in the encoding of the request.
func sendOTLP(w http.ResponseWriter, req *http.Request, status int, asProtobuf []byte, asJSON any) {
	media := protobufType
	body := asProtobuf
	if asked, _, _ := mime.ParseMediaType(req.Header.Get("Content-Type")); asked == jsonType {
		media = jsonType
		body, _ = json.Marshal(asJSON) // It is only text.
	}
	w.Header().Set("Content-Type", media)
	w.WriteHeader(status)
	_, _ = w.Write(body) // A sender that gets no reply sends again.
}

func appendField(dst []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, field, protowire.BytesType), value)
}
