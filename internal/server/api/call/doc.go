// Package call reads one HTTP request and writes its reply, in the forms that Prometheus's clients expect.
//
// A handler takes a Call, reads its Params or its JSON, and either sends data or returns an error, which Classify turns into a Failure.
// The package also bounds the memory of request bodies (bodies.go) and of replies that clients have yet to read (outbox.go).
package call
