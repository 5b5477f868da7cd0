// Package inflate undoes the compression of pushes, up to a limit, into memory that the caller uses again.
package inflate
