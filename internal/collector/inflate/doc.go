// Package inflate undoes the compression of pushes, into memory that the caller uses again.
//
// A remote write is snappy, with seven or eight short elements for each sample: "these 9 bytes as they are", "the 51 bytes from 170 back".
// A general decoder branches on each element's kind and length, which a processor cannot foresee, and that was over a quarter of a
// gateway's time. Here a table describes the element, and 64 bytes are copied whatever its length. The next element overwrites the excess.
// Whatever is unusual or wrong is left to the library. See journal/decisions/ingest/gateway.md.
package inflate
