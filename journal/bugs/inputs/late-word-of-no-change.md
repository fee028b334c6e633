# Word that nothing had changed got 204 after its interval had opened

**How it showed.** A `{}` for an interval that was already saved got 204, though that dispatch called the region stale. The next one dated the loads from that interval.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** A late request passed if it left the figures as they were. Their date was not looked at.

**Fix.** It gets 409 if it would change the date too.

**Test.** `TestWordThatNothingHasChangedIsTooLateOnceTheIntervalHasOpened`.

**Cost.** None.
