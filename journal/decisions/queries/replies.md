# Writing replies

> Current. Writing JSON fast, and byte for byte.

Once a refresh computes only one new step, most of its cost is writing the reply as JSON.
We keep finished points already encoded, and compress only for a client that asks.
An encoder of our own was only a fifth faster than Prometheus's, 231 µs against 283, so the gain had to come from not encoding a point twice.

**The problem.** At the target a server sends thousands of replies a second, of about 40 KB each. Once
a refresh costs one new step, writing the reply is most of what is left. Clients parse Prometheus's
JSON strictly enough that "nearly the same" is a source of bugs.

All times are from one 32-core machine that was busy with other builds (load average about 12), so
trust the ratios more than the figures.

## Points

| ten series of 240 random floats (`promjson`, `BenchmarkPanel`, one run) | time |
| --- | --- |
| Prometheus's own codec | 283 µs |
| ours, appending to a reused buffer | 231 µs |

The guess was that an encoder of our own would be several times faster. It is a fifth faster: both
have to find the shortest digits of 2,400 floats. So no encoder makes replies cheap, and only not
encoding a point twice can. That, and not speed, is why `promjson` exists: it encodes single points
into the caller's buffer, so that the query engine can keep them encoded. A fuzz test compares its
bytes with Prometheus's codec, which has two quirks that we copy: a scalar never has an exponent
while a sample may, and a sample's time has three decimals or none while a scalar's is the shortest.

## The certificate

By appending, a typical one takes 0.7 µs and allocates nothing; through `encoding/json`, 2.0 µs and
one allocation (`BenchmarkCertificate`). That is a small gain beside the figures below. The appending
version also writes `[]` where reflection writes `null`, and cannot fail on a NaN. The price is a second
list of the fields, which a test compares with the struct's tags.

## Compression

| a 40 KB reply over loopback, client included (`BenchmarkSend`, three runs) | time | bytes |
| --- | --- | --- |
| as it is, in one write with a length | 163-182 µs | 40,012 |
| gzip at the fastest level | 550-589 µs | 14,752 |

Gzip adds about 0.4 ms, which at 5,000 replies a second is two cores, to save 63% of the bytes. So it
is used only when a client asks, and not under 1 KiB. Go's HTTP client asks by default. If that shows in
a profile, the next step is to keep compressed replies, not to try another level.
