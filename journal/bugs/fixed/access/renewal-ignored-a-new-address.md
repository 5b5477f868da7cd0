# A renewed certificate lacked the address that it was given

**How it showed.** `vouch certs --renew servers/a --servers a=NEW` said "Made", and the server then refused to start at the new address.

**Found by.** The outside review of 0.2.

**Cause.** A renewal copied the old certificate's addresses, and a folder that existed was passed over.

**Fix.** A renewal adds the given addresses. It keeps the old, since a running server takes up the certificate at once. A new address without `--renew` is an error.

**Test.** `TestARenewalAddsTheAddressesThatItIsGiven`.
