# A token with more connections than its share kept a port from taking new ones

**How it showed.** One host's token sent requests without a pause on 180 connections, to a server with 1,024 descriptors. Half of another client's new connections waited for over 3 s, or had no reply in 4.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A connection whose token has no place stays anonymous, and while that pool is nearly full, the port takes no newcomer until the oldest has its reply. A stranger has one such turn. A token had any number.

**Fix.** While the pool is that full, such a connection ends with its reply, which says so. Its holder then stands in line with the other newcomers, who waited for at most 1.3 s in the same run.

**Test.** `TestATokenWithoutAPlaceIsSentAwayOnceNewcomersWouldWaitForIt` in `wire/access`.

**Cost.** In such a flood, a client that is refused has to connect again.
