package receive

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"vouch/internal/wire/access"
)

// A gRPC message follows a byte that says whether it is compressed, and four with its length.
const framePrefix = 5

// grpcCodes are by HTTP status. By OTLP's specification a sender drops its export at these, and sends it again at Unavailable.
var grpcCodes = map[int]codes.Code{
	http.StatusOK:                    codes.OK,
	http.StatusBadRequest:            codes.InvalidArgument,
	http.StatusUnauthorized:          codes.Unauthenticated,
	http.StatusForbidden:             codes.PermissionDenied,
	http.StatusRequestEntityTooLarge: codes.ResourceExhausted,
	http.StatusUnsupportedMediaType:  codes.Unimplemented,
}

// OverGRPC serves OTLP's one gRPC method for metrics, by making each call a request to a handler of OTLP over HTTP.
// A gRPC server would read a whole message before anything could refuse it. This way tokens, limits and the bound on memory are the same for both.
func OverGRPC(overHTTP http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, call *http.Request) {
		if call.Method != http.MethodPost || !strings.HasPrefix(call.Header.Get("Content-Type"), "application/grpc") {
			http.Error(w, "this port takes only OTLP over gRPC; send anything else to the gateway's --listen", http.StatusUnsupportedMediaType)
			return
		}
		if call.URL.Path != access.OTLPMethod {
			endCall(w, codes.Unimplemented, "Vouch takes only metrics", nil)
			return
		}
		req, err := asHTTP(w, call)
		if err != nil {
			endCall(w, codes.Unavailable, "cannot read the export; send it again: "+err.Error(), nil)
			return
		}
		got := heldReply{ResponseWriter: w, header: http.Header{}}
		overHTTP.ServeHTTP(&got, req)
		code, isFinal := grpcCodes[got.status]
		if !isFinal {
			code = codes.Unavailable
		}
		var why status.Status
		if code != codes.OK {
			_ = proto.Unmarshal(got.body.Bytes(), &why) // The code says enough without it.
		}
		endCall(w, code, why.Message, got.body.Bytes())
	})
}

func asHTTP(w http.ResponseWriter, call *http.Request) (*http.Request, error) {
	var prefix [framePrefix]byte
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // Only test recorders have none.
	if _, err := io.ReadFull(call.Body, prefix[:]); err != nil {
		return nil, err
	}
	req := call.Clone(call.Context())
	req.URL = &url.URL{Path: OTLPPath}
	req.ContentLength = int64(binary.BigEndian.Uint32(prefix[1:]))
	req.Body = &framedBody{call.Body, req.ContentLength}
	req.Header.Set("Content-Type", protobufType)
	if prefix[0] != 0 {
		req.Header.Set("Content-Encoding", call.Header.Get("Grpc-Encoding"))
	}
	return req, nil
}

// A framedBody ends with its message. One that is cut short must not pass for a whole export, which would end the series that it lacks.
type framedBody struct {
	io.ReadCloser
	left int64
}

func (b *framedBody) Read(p []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	n, err := b.ReadCloser.Read(p[:min(int64(len(p)), b.left)])
	b.left -= int64(n)
	if err == io.EOF && b.left > 0 {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// A heldReply keeps what a handler writes, and passes on only its deadlines.
type heldReply struct {
	http.ResponseWriter
	header http.Header
	status int
	body   bytes.Buffer
}

func (r *heldReply) Header() http.Header         { return r.header }
func (r *heldReply) WriteHeader(status int)      { r.status = status }
func (r *heldReply) Write(p []byte) (int, error) { return r.body.Write(p) }
func (r *heldReply) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// endCall sends the response only with codes.OK.
func endCall(w http.ResponseWriter, code codes.Code, why string, response []byte) {
	const maxWhyBytes = 2000 // Clients take 8 KiB of trailers, and escaping may triple it.
	w.Header().Set("Content-Type", "application/grpc")
	w.Header().Set("Grpc-Accept-Encoding", "gzip")
	if code != codes.OK {
		w.Header().Set("Grpc-Status", strconv.Itoa(int(code)))
		w.Header().Set("Grpc-Message", url.PathEscape(strings.ToValidUTF8(why[:min(len(why), maxWhyBytes)], "")))
		return
	}
	w.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
	framed := binary.BigEndian.AppendUint32([]byte{0}, uint32(len(response)))
	_, _ = w.Write(append(framed, response...)) // A sender that gets no reply sends again.
}
