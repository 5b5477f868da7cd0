// Package alike keeps a value for each of a producer's series, where most series have the same one.
//
// The series of one target begin together and get each sample together. So a table of their first and last times has one value in
// every row, or two while a scrape is arriving in pieces. A [Block] holds 64 rows as two values and a bit for each row, and a scrape
// changes it in one step and one cache line. Only a block with three or more values has an array, until they agree again.
package alike
