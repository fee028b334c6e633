# An older schedule comes back when its last holder goes down (open)

**How it showed.** An outside network exported 100 MW, and one of its two holders went down. The other then gave -120 MW, which the pool ruled to -100. When that one went down too, the pool was dispatched on +100 again.

**Found by.** A test of outside networks on a real pool.

**Cause.** With no holder present, `ballot.result` takes the median of what the stand-ins stated, whatever their age.

**Not mended.** No fix was built. The two stand-ins alone cannot decide it: +100 and -100 look alike in either order. So the ruling needs their ages.
To count those of the highest `covered` as present would repeat the last ruling exactly. An agent has that figure in the leaves, but a round's inputs and a proof have only the stand-in.
So a stand-in with a trade would have to carry its interval. That changes what is signed, and every program that makes or rebuilds a result.

**Test.** `TestAScheduleStaysWhenItsLastHolderGoesDown` is expected to fail.
