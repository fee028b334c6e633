# An undispatched holder's share of an outside network's schedule is dropped (open)

**How it shows.** An outside network imports 200 MW, and one of its two holders is a late founder. The pool makes 650 MW for 750 MW of load, and lists no violation.

**Found by.** A test of outside networks on a real pool.

**Cause.** An enrolled stand-in gives a gateway only [its loop flow](undispatched-gateway-holder.md), and a ruling gives an absent holder no schedule.

**What was weighed.** Nothing was built. The stand-in could have the file's schedule, but that is right only until an input changes it. The cure is to [rule on absent holders too](schedules-that-differ.md).

**Test.** None.
