# The test of an impostor at a replica's address panicked now and then

**How it showed.** It panicked with EOF in 4 of 6 series in which the process was stalled at random.

**Found by.** The review of 582b9f50.

**Cause.** A dialler makes a second connection if the first is not answered in 200 ms, and abandons one. The test accepted only one.

**Fix.** The impostor accepts until a handshake succeeds, and the test always leaves it an abandoned connection.

**Test.** `TestImpostorAtAReplicasAddressLearnsNothingAndAmendsNothing` passed 240 runs with the same stalls.

**Cost.** Only a test changed.
