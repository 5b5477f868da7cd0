# Access: one authority, signed tokens, and certificates for members only

> Current. One authority, signed tokens, and certificates for members.

No port checked who was calling, and tens of thousands of hosts each need a credential that writes only their own series.
We chose tokens that one authority signs, so that adding a host touches no server, and certificates for the servers alone.
Checking a signature takes 93 µs, so a port remembers good tokens, and a request then costs 0.52 µs.

**The problem.** No port checked anything, and `--listen :9090` put pprof, the plan and the log on the network. Tens of
thousands of hosts each need a credential that writes one producer. Prometheus and Grafana have to work with
what they can send, and a gateway has no disk and no state.

| for a host | why, or why not |
| --- | --- |
| a list of tokens on each node, or in the control stream | adding a host means telling every node, and a gateway would have to fetch the list |
| tokens under a shared HMAC key | cheap, but whoever can check can make: a gateway, the most exposed node, could make an admin token |
| a client certificate | every pusher and data source needs a key pair, and it does not pass through a proxy that ends TLS |
| **a token signed by the authority** | checked with `ca.crt` alone; adding a host touches no node. Revoking needs a list, but a short one |

These were weighed, not built. The cost of the choice was measured (`BenchmarkIdentify`, on a busy machine): 93 µs to check a
P-256 signature, which at the yardstick's 1,500 requests a second would be 0.14 of a core. So a port remembers good tokens by
their SHA-256, and a request costs 0.52 µs. Bad tokens are not remembered, and cost a signature each, as a TLS handshake does.
The cost of TLS itself under load has not been measured.

**"Signed by our authority" is not "a member".** The log's TLS trusts any certificate of the authority, and a gateway needs
one to serve. So a server's certificate is marked, both ends of a connection between servers demand the mark, and
collectors and the command line send their token only to a port that shows it.
That kept `vouch compare` and `vouch export` from the one address that most people can reach, to guard a read token which Grafana sends there all day.
So the command line shows a gateway the read token and a team's, and any other only with `--trust-gateway`.

**Roles go by the route that the mux picks**, not by the path's text, and a route that nobody listed needs an admin unless it is a GET under
`/api/v1`. The routes that change rules were written at the same time, and were closed without being named.

**A foreign batch.** Refusing its request whole would let one mislabelled target block the host's own samples, which share requests.
Calling it invalid makes a collector drop it, so a wrong token would empty a spool. Hence both: a request with nothing permitted
gets a 403 and is kept, and in a mixed one only the foreign batches are invalid.

**A wrong guess.** Checking a batch's producer looked sufficient, as the shard already refuses series with another's label. But partials
carry labels too: a host reported `{instance="victim"} 666` in `sum by (instance) (x)`, and the answer was certified. A shard now repairs a
partial that names another producer. A host can still lie in groups that it shares, as it could with its samples.

**Remote write 1.0 sends metadata for no producer.** It is filed under the producer `""`, which a host may not write. With a host's
token it goes under that host instead, or Prometheus would log a 403 each time it sent some.

## Renewing, expiring and revoking

Revoking a token took a rolling restart, and the token's format was our own. It is now a JSON Web Token from `golang-jwt`, under the same key, and a node reads its folder again when what it
has is over a second old. Tokens from 0.1 are refused, which was cheaper than keeping two formats, since that upgrade is not rolling anyway.

| how a node learns of a change | why, or why not |
| --- | --- |
| SIGHUP | Nothing sends one when Kubernetes replaces a Secret. Not built. |
| watching the folder | It needs a goroutine in each holder, and a Secret is replaced by swapping a link, which a watch on the files misses. Not built. |
| revocations in the control stream | One command would reach every server, but a gateway has no state, and would take the token while it could reach none. Not built. |
| **reading it again on use** | It is four small reads a second at most, and is the same for servers, gateways, hosts and the command line. |

A port remembers a token's claims, and not its verdict, so expiry and revocation are looked at for every request. A revoked id is never forgotten while the node runs, or a file that is half copied would let the token in for a second.
