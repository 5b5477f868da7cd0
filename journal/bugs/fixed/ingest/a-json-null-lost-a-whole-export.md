# One NaN cost a Node.js program all its metrics

**How it showed.** Its SDK writes NaN as `null`, and every such export got a 400. An integer beyond 64 bits did the same.

**Found by.** An independent test of connectors.

**Cause.** The unmarshaller fails at such a field.

**Fix.** A null is read as a field that is not set, and such an integer as a double. A point without a value is refused by itself.

**Test.** `TestJavaScriptsNumbersCostNoOtherPoint`.

**Cost.** One more pass over an export in JSON.
