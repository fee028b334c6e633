# A port that had just been reserved could be in use

**How it showed.** Only when provoked: listening on a reserved port failed while other goroutines started processes.

**Found by.** The review of 582b9f50.

**Cause.** `FreePorts` probes a port by listening on it. A child that is forked in that moment holds the listener until its program starts.

**Fix.** The probe holds `syscall.ForkLock`.

**Test.** `TestAChildThatIsStartingHoldsNoReservedPort`.

**Cost.** None.
