# The hard days on separate machines

## The questions

On one machine the parties share 32 cores, and the row `site` has never had a quiet host there. So these need more machines:

1. Where does the time go when a site is lost, and while it is away, with real TCP on capped lines and eight cores for each replica?
2. Is every interval of `worst` saved within 30 s, with a site lost in its storm?
3. After the changes that the answers suggest, does the pool meet the seconds of issue 68?

The first two take 27 machines of 8 cores and a client for about twelve minutes. The third repeats the set-up of [the first table](time-at-full-size.md).
