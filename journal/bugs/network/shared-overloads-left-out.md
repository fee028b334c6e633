# An agent left out the overloads of its ties that start in a neighbour

**How it showed.** A region derated its eight ties, and all were overloaded. Its agent's `in_force.violations` had three. The other five, one of them over by 260 MW, were in the dispatch under the neighbours.
The dispatch was right and the console raised its alarm, but a control system that reads only its agent was not told.

**Found by.** A tester, on real processes.

**Cause.** A dispatch lists a tie under the region of its From end, and an interface under one of its regions. The agent described only its own part.

**Fix.** The agent adds the overloads of its ties, of the pairs on them and of its interfaces. It takes them from its own boundary values, which it checked when it sealed, so no replica can
withhold one. They are stored with its vote and with the decision, and so outlast a restart. `penalty` is still that of the region's own part, so that the regions' penalties add up to the pool's.

An agent that has not sealed the dispatch, as when its region is absent, is sent only its own part. It then says `shared_unknown`, so that its list does not pass for whole.
To list them even then, every decision would have to carry each neighbour's lists, or a lying replica could leave them out. We did not want to enlarge the message that delivers set points for what any replica's API gives.
This is not counted as an open bug: the dispatch lists every overload, and the agent says nothing false.

**Test.** `TestAnAgentKnowsTheOverloadOfATieThatIsListedUnderItsNeighbour`, `TestARegionIsShownJustItsOwnLimitsOfThoseListedElsewhere` and `TestTheOverloadOfATieThatStartsInTheNeighbourIsNotLeftOut`.

**Cost.** One more small record in the write that stores each decision. No message has changed. Whoever adds up several agents' `violations` must now go by `region`, or will count a tie twice.
