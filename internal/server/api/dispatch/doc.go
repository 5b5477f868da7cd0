// Package dispatch decides which server serves a call, and gives its handler the parts of that server.
//
//	Here      a read that only this server can answer
//	Anywhere  a read, which goes to a peer while this server is not ready
//	Once      a change, which is tried on one server and never on two, and which a halt refuses
//	AskAll    the same GET on every server
//
// A request is forwarded once at most.
package dispatch
