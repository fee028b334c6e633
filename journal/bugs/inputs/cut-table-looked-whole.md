# A table that could not be finished looked whole over HTTP/1.0

**How it showed.** With one record damaged, `curl --http1.0` got 167 of a table's 301 lines, and reported success. Reverse proxies often speak that version.

**Found by.** A tester of the clients and connectors, on the real programs.

**Cause.** The server gave up by closing the connection. In HTTP/1.0 that is also how a whole answer ends.

**Fix.** For such a caller it resets the connection, at a party's port and at `tieline console` (`gate.ResetCutAnswers`). Our first cure acted only when the handler gave up, and a second tester got the same result by killing the process. The kernel is now told before the answer begins.

**Test.** `TestAnAnswerThatIsGivenUpDoesNotLookWholeToACallerOfHTTP10`.

**Cost.** None.
