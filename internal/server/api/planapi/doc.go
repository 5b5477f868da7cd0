// Package planapi shows and changes which queries are answered from summaries.
package planapi
