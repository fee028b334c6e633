# Behind a locked refusal, no replica said what was in force

**How it showed.** The quorum was lost between a refusal's certificate and its confirmation. All three replicas had given notice, and all answered 503.

**Found by.** A test of the core under faults, at 55123b86.

**Cause.** A read waited for every lock that was not void, and only a dispatch can be void.

**Fix.** It does not wait for a refusal that the notice covers.

**Test.** `TestReadsPassALockedRefusalOnlyIfTheNoticeCoversIt`.

**Cost.** None.
