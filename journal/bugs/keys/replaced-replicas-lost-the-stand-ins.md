# Replicas that were replaced could not hold an absent region

**How it showed.** Two of three replicas had been replaced. An amendment brought in N-1 while a region was absent, and every interval was refused.

**Found by.** A test of amendments on a real pool. No release has the bug.

**Cause.** An enrolled stand-in is encrypted for the replicas of its day, and nothing gave its key to a later one.

**Fix.** A replica asks its peers for each key that it cannot unwrap, as soon as it knows the roster, and stores the answers. The roster has each key's digest, so no peer can give a false one.
To wrap the keys again in the amendment would need every member's enrolment file, or a replica's operator at the drafting.

A key is lost if all replicas are replaced at once, or if only replacements are left and all lose their `data`. Members then enrol again with `pool rotate --region`.
A rerun reads the handed keys from a replica's folder too: `TestARerunFindsTheKeysThatAReplicaWasHanded`.

**Tests.** `TestReplicasThatWereReplacedHoldARegionThatIsAbsentWhenContingenciesBegin`, `TestANewReplicaGetsTheKeysOfOlderStandInsAndKeepsThemForTheNext`

**Cost.** One more kind of message. A replica unwraps every key when it starts, and a replacement stores 32 bytes for each region. While no peer has a key, it asks every 4 s.
