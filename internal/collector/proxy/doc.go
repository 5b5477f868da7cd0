// Package proxy is a gateway's read API. It passes each request to a server that is answering, so that
// a client with one URL, such as Grafana, gets through a server's failure.
//
// A timeout cannot do that. One short enough to hide a frozen server also fires for every slow query
// and whenever the cluster is busy, and asking again then doubles the load at the worst moment. So the
// proxy judges servers, not requests. A server that owes replies and has sent none for a moment is
// probed, and one that does not answer even that is silent. Only then do its requests also go elsewhere:
//
//	 0 ms  b freezes. A query whose expression hashes to b, a, c is sent to b.
//	20 ms  b has said nothing, and is probed.
//	60 ms  The probe has had no reply, so b is silent. The query goes to a too, as do new ones.
//	62 ms  a's reply goes to the client, and the request to b is cancelled.
//
// Had the query only been slow, b would have answered the probe, and nothing else would have happened.
//
// What must hold:
//
//  1. A request carries its caller's credentials and never the gateway's.
//  2. A change reaches at most one server, once. A second copy could take effect after the client's next change.
//  3. A reply is one server's, whole and unaltered. Nothing is sent to the client until all of it is here.
//     Only a streamed remote read is passed on as it arrives. If its server then fails, so does the client's connection.
//  4. While all servers answer, an expression goes to the same one, from every gateway.
package proxy
