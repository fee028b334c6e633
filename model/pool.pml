/*
 * One interval of a pool, from its certified dispatch to its outcome.
 *
 * A signature or status, once sent, may reach anyone at any later time, or
 * never. So there are no channels: the state records what has been sent, and a
 * step receives what it needs and acts on it at once. Raft is left out, as if
 * it were always in a liar's hands: any party may take either of two dispatches,
 * or the refusal, for committed. The switches are listed in README.md.
 */

#ifndef REPLICAS
#define REPLICAS 3
#endif
#ifndef LIARS /* the last replicas */
#define LIARS 0
#endif
#ifndef OLD_DISKS /* the first replicas */
#define OLD_DISKS 0
#endif
#ifndef RESTARTS /* of replicas in all, with old disks or without */
#define RESTARTS 2
#endif
#ifndef AGENTS
#define AGENTS 4
#endif
#ifndef LYING_AGENTS
#define LYING_AGENTS 0
#endif
#ifndef OLD_AGENT
#define OLD_AGENT 0
#endif

#define MAJORITY (REPLICAS / 2 + 1)
#define QUORUM (2 * AGENTS / 3 + 1)
#define HONEST (REPLICAS - LIARS)

/* Outcomes. They are bits, so that a byte can hold a set of them. */
#define NONE 0
#define DISPATCH 1
#define REFUSAL 2

/* Sets of replicas. */
#define only(r) (1 << (r))
#define has(set, r) (((set) & only(r)) != 0)
#define add(set, r) set = set | only(r)
#define remove(set, r) set = set & ~only(r)
#define size(set) ones[set]
#define ifHonest(r, test) ((r < HONEST && test((r % HONEST))) << r)
#define setOf(test) (ifHonest(0, test) | ifHonest(1, test) | ifHonest(2, test) | ifHonest(3, test) | ifHonest(4, test))
#define ALL (only(REPLICAS) - 1)
#define HONEST_SET (only(HONEST) - 1)
#define LIAR_SET (ALL - HONEST_SET)
#define OLD_SET (only(OLD_DISKS) - 1)
#define SOUND_SET (HONEST_SET - OLD_SET)
hidden byte ones[32] = { 0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4, 1, 2, 2, 3, 2, 3, 3, 4, 2, 3, 3, 4, 3, 4, 4, 5 };

/* What the agents have signed. */
byte seals;       /* how many different dispatches */
bool wouldPledge; /* a quorum will pledge if asked */
bool pledged;     /* and has */
#define sealed (seals > 0)

/* What the honest replicas have on disk. */
byte vote[HONEST], ledger[HONEST];
byte resolved, wavering; /* sets */
byte carried[HONEST];    /* others' receipts for the dispatch */

/* And in memory. */
byte heldBack, wary;                     /* sets */
byte answered[HONEST], standing[HONEST]; /* who has met its challenge */
byte shown[HONEST], proven[HONEST];      /* the votes, and the settled outcome, in those answers */

/* What they have sent, where that is not plain from the above. All are sets. */
byte receipts[REFUSAL + 1]; /* by outcome */
byte saidWavering;
byte staleAt; /* those that may still believe the resolve that an old disk forgot */

bool due;  /* honest replicas can see a reason to refuse: time is up */
bool calm; /* the faults are over: see network.pml */
byte restarts;

/* Only for the properties. */
byte owed;   /* those that restarted after their receipt had helped to save the dispatch */
bool served; /* an honest replica has had the outcome in its ledger */

#include "network.pml"
#include "agent.pml"
#include "replica.pml"
#include "properties.pml"

proctype World() {
end:	do
	:: d_step { !due -> due = true }
	/* givePledge: agents pledge when most replicas' views refuse. */
	:: d_step { wouldPledge && !pledged && size(heardRefusing | lying) >= MAJORITY -> pledged = true }
#ifdef CHECK_settled
	/* Every step makes progress, so every run ends. It must end settled. */
	:: d_step { !calm -> calm = true; restarts = RESTARTS; staleAt = 0 }
	:: timeout -> assert(PROPERTY); break
#else
	:: !(PROPERTY) -> assert(false)
#endif
	od
}

init {
	byte i;
	runAgents();
	atomic {
#ifndef CHECK_justified
		due = true; /* which forbids nothing */
#endif
		for (i : 0 .. HONEST - 1) { run Replica(i) }
		run World()
	}
}
