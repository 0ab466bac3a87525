/*
 * The evidence rule: no single disk is trusted. A candidate wins, and an entry commits, only with a
 * strong quorum, or with a majority and a swap of the ledger in the bucket.
 *
 * Checked, while one writer restarts any number of times from any copy of its disk:
 *   oneLeaderPerTerm  no two processes lead one term, so entries of one term and index are the same
 *   commitsSurvive    every leader holds what committed in earlier terms, so commits form one log
 *   readsAreFresh     no majority confirms a leader after a later one has committed
 *   votesKeepCommits  the writer votes for no log without an entry that it held and that was
 *                     committed before its restart
 *
 * Entries are numbered by term and then by index, and a log is named by its last entry, so a newer
 * log has a higher number. A vote or acknowledgement is tallied when it is sent and stays tallied,
 * and an entry commits as soon as its evidence exists, even if its leader is gone. That covers any
 * delay. A swap takes effect when it lands, and nobody has to act on it, which covers lost replies.
 * A restart from a sound disk only takes moves away from a writer, so it is left out.
 */

#ifndef WRITERS /* 3 to 5 */
#define WRITERS 3
#endif
#ifndef TERMS /* at most 4 */
#define TERMS 3
#endif
#ifndef ENTRIES /* for each leader: 1 or 2, with TERMS * ENTRIES at most 8 */
#define ENTRIES 1
#endif
#ifndef BAD /* writers 0 to BAD-1 have bad disks: 1 or 2 */
#define BAD 1
#endif

/*
 * With REPLACED=n the voters may change once, through a joint configuration: the last n writers take
 * the place of n others. Further bounds keep larger clusters tractable:
 *   AT_ONCE        a restarted writer gathers its answers in one step
 *   CAMPAIGNS=n    only n candidacies in all
 *   RESTARTS=n     only n restarts in all
 *   RESERVE_LAST   a candidate reserves its term only as it wins
 *   PROMPT_CHANGE  a leader changes the voters as soon as it may, and writes a second entry only for that
 * IGNORE_OWED and IGNORE_READS leave out the last two checks, to show what else a weakening breaks.
 * VOTE_ONCE stops a voter from repeating its vote for another process, ABSTAIN keeps a restarted writer
 * from voting in the term that it enters, and READ_EVIDENCE makes a read wait for the same evidence as a
 * commit. The releases have none of these rules, so the rest is checked without them.
 *
 * Two kinds of worse damage:
 *   TWINS     several processes run on copies of one disk, so the writer forgets without any restart
 *   TOGETHER  several bad disks are rolled back before any is cleared. Commits may then be lost, and
 *             only oneLeaderPerTerm is checked. A writer for which too few peers vouch leaps past
 *             every term so far: that is what its large random number stands for. With DOUBT it is
 *             in doubt until each writer has told it its term, and a tally holds one vote in doubt at most.
 *             SHORT_BALLOTS assumes that no ballot outlasts the restart of another writer.
 * Every other name under #ifdef weakens the rule.
 */

#ifdef TWINS
#define NO_RESTART_CHECK
#define IGNORE_OWED
#endif
#ifdef TOGETHER
#define IGNORE_OWED
#define IGNORE_READS
#endif

#ifndef REPLACED
#define REPLACED 0
#endif

#define VOTERS (WRITERS - REPLACED)
#define MAJORITY (VOTERS / 2 + 1)
#define STRONG (VOTERS - MAJORITY + 2)
#define LAST (TERMS * ENTRIES)

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

#define NOBODY 0
#define WRITER0 1
#define ANOTHER 2

#define OLD 0
#define JOINT 1
#define NEW 2

#define max(a, b) ((a) > (b) -> (a) : (b))
#define only(n) (1 << (n))
#define has(set, n) (((set) >> (n)) & 1)
#define each(i, n) for (i : 0 .. (n) - 1)
#define when(condition, action) if :: condition -> action :: else fi
#define termOf(e) (((e) + ENTRIES - 1) / ENTRIES)
#define firstOf(t) (((t) - 1) * ENTRIES + 1)

/* A tally counts old voters in its low three bits, and new voters in the next three. */
#define weight(x) (w[x].old + 8 * w[x].new)
#define reaches(tally, size, voters) \
	((voters == NEW || (tally) % 8 >= size) && (voters == OLD || (tally) / 8 >= size))
#define enough(tally, voters, inLedger) \
	(reaches(tally, STRONG, voters) || (inLedger) && reaches(tally, MAJORITY, voters))

/* Sets of writers hold only those with bad disks. The others are interchangeable, and kept sorted. */
typedef Writer {
	bit old, new;          /* the configurations that it belongs to */
	unsigned term : 3;
	unsigned last : 4;
	unsigned vote : 2;
	unsigned role : 2;
	unsigned tally : 6;    /* of votes */
	unsigned tallied : 2;  /* who is in the tally */
	bit counted;           /* its vote is in the tally of writer 0's present process */
	unsigned reserved : 3; /* the term that this process owns in the ledger */
	unsigned offer : 4;    /* the newest log that this process had, which a late swap may name */
	unsigned answer : 4;   /* 1 + the log with which it answered the restarted writer */
	unsigned told : 2;     /* the bad disks that have heard its term since they restarted */
	unsigned settled : 2;  /* those that have heard it once it had heard everybody itself */
	bit doubtful;          /* its tally holds a vote that was cast in doubt */
	bit confirmed          /* it answered the heartbeat of the stale read */
}

typedef Entry {
	unsigned log : 9;    /* the set of entries up to this one; empty until it is written */
	unsigned voters : 2; /* the configuration in that log */
	unsigned acks : 6;
	unsigned acked : 2;
	bit recorded
}

typedef BadDisk {
	unsigned floor : 4;
	bit doubted;          /* it has been rolled back, and is not cleared */
	unsigned held : 9;    /* history: every entry that it ever had */
	unsigned owed : 9     /* history: those of them that were committed when it last restarted */
}

Writer w[WRITERS];
Entry entry[LAST + 1];
BadDisk bad[BAD];
byte ledgerTerm, ledgerPosition;
short proven;        /* the set of entries that committed in their own term */
short committed;     /* those, and the entries before them */
byte restarted;      /* 1 + the writer that is gathering answers */
byte learned;        /* the highest term in those answers */
byte positionRead;   /* 1 + the position that it read in the ledger */
byte readTerm;       /* the term of a leader that began a read after a later one committed */
bit readInLedger;    /* the ledger had no later term when that read began */
byte vouching;       /* how many of the answers came from trusted writers */
byte vouchingAlone;  /* and how many of those were in no doubt, and so stand in for the ledger too */
byte highest;        /* history: the highest term in which anybody has stood */
byte campaigns, restarts;
#ifdef COUNT_OLD_VOTES
byte oldTerm, oldLast; /* the request for votes of an earlier process of writer 0 */
#endif
hidden byte i, j, n, sum, view, needed;
hidden byte oneLeaderPerTerm, commitsSurvive, readsAreFresh, votesKeepCommits;
hidden Writer spare;

#define me w[self]
#define isBad (self < BAD)
#define mine bad[self % BAD]
#define waiting (restarted == self + 1)
#define running (!waiting && !(isBad && mine.doubted))
#define myBit (isBad -> only(self) : 0)
#define myFloor (isBad -> mine.floor : 0)
#define votersOf(x) entry[w[x].last].voters
#define holds(x, e) has(entry[w[x].last].log, e)

inline become(r) {
	me.role = r; me.tally = 0; me.tallied = 0; me.doubtful = 0
}

#define enterTerm(t) when(t > me.term, me.term = t; me.vote = NOBODY; me.counted = 0; become(FOLLOWER))

/* Elections. */

#ifdef NO_POSITION_CHECK
#define upToDate true
#else
#define upToDate (me.offer >= ledgerPosition)
#endif
#define mayReserve(t) (t > ledgerTerm && (t > me.term || t == me.term && me.role == CANDIDATE) && upToDate)

inline reserve(t) {
	ledgerTerm = t; me.reserved = t
}

#define isVoter (votersOf(self) != NEW && me.old || votersOf(self) != OLD && me.new)
#ifdef CAMPAIGNS
#define mayStand(t) (t > me.term && me.last >= myFloor && isVoter && campaigns < CAMPAIGNS)
#else
#define mayStand(t) (t > me.term && me.last >= myFloor && isVoter)
#endif

#ifdef DOUBT
#define untold(x, y) (x < WRITERS && x != y && y < BAD && !has(w[x].told, y))
#define unsettled(x, y) (x < WRITERS && x != y && y < BAD && !has(w[x].settled, y))
#else
#define untold(x, y) false
#define unsettled(x, y) false
#endif
#define anyOf(is, y) (is(0, y) || is(1, y) || is(2, y) || is(3, y) || is(4, y))
#define doubts(y) anyOf(unsettled, y)
#define informed(x) ((x >= BAD || !bad[x % BAD].doubted) && !anyOf(untold, x))
#define trusted(x) (x >= BAD || !bad[x % BAD].doubted && w[x].last >= bad[x % BAD].floor)

inline canvass(x) {
	when(w[x].term >= me.term, enterTerm(w[x].term); when(me.vote == NOBODY, me.vote = ANOTHER));
	w[x].told = w[x].told | myBit;
	when(informed(x), w[x].settled = w[x].settled | myBit)
}

/* As in Raft, a voter repeats its vote for a candidate that asks again. */
#ifdef VOTE_ONCE
#define isFreeFor(x) (me.vote == NOBODY)
#else
#define isFreeFor(x) (me.vote == NOBODY || x == 0 && me.vote == WRITER0 && !me.counted)
#endif
#define mayVoteFor(x, named) (w[x].role == CANDIDATE && (w[x].term > me.term || w[x].term == me.term && isFreeFor(x)) \
	&& named >= max(me.last, myFloor) && !untold(x, self))

/* A vote counts only for the process that asked: an earlier one may have named a log that is lost. */
inline voteFor(x) {
#ifndef IGNORE_OWED
	votesKeepCommits = !isBad || (mine.owed & ~entry[w[x].last].log) == 0;
	assert(votesKeepCommits);
#endif
	enterTerm(w[x].term);
	me.vote = (x == 0 -> WRITER0 : ANOTHER); me.counted = x == 0;
	when(!(w[x].tallied & myBit) && !(doubts(self) && w[x].doubtful),
		w[x].tally = w[x].tally + weight(self); w[x].tallied = w[x].tallied | myBit; w[x].doubtful = w[x].doubtful || doubts(self))
}

inline stand(t) {
#ifdef CAMPAIGNS
	campaigns++;
#endif
#ifdef TOGETHER
	highest = max(highest, t);
#endif
	enterTerm(t);
	me.role = CANDIDATE;
	voteFor(self)
}

#ifdef ELECT_BY_MAJORITY
#define mayWin (me.role == CANDIDATE && enough(me.tally, votersOf(self), true))
#elif defined(RESERVE_LAST)
#define mayWin (me.role == CANDIDATE && enough(me.tally, votersOf(self), mayReserve(me.term)))
#else
#define mayWin (me.role == CANDIDATE && enough(me.tally, votersOf(self), me.reserved == me.term))
#endif

inline win(change) {
	oneLeaderPerTerm = entry[firstOf(me.term)].log == 0;
	assert(oneLeaderPerTerm);
#ifdef RESERVE_LAST
	when(!enough(me.tally, votersOf(self), false) && mayReserve(me.term), ledgerTerm = me.term);
#endif
	become(LEADER);
	write(firstOf(me.term), change)
}

/* Entries. */

/* The voters leave the joint configuration only once it is committed. */
#define isJoint(e) (e <= LAST && has(proven, e) && holds(self, e) && entry[e].voters == JOINT)
#define mayChange (REPLACED && (votersOf(self) == OLD || votersOf(self) == JOINT && (isJoint(1) || isJoint(2) \
	|| isJoint(3) || isJoint(4) || isJoint(5) || isJoint(6) || isJoint(7))))
#ifdef PROMPT_CHANGE
#define promptly true
#else
#define promptly false
#endif
#define mayKeep (!promptly || !mayChange)
#define mayWrite (me.role == LEADER && me.last % ENTRIES != 0)

inline write(e, change) {
	n = e;
	entry[n].log = entry[me.last].log | only(n);
	entry[n].voters = votersOf(self) + change;
	take(n)
}

/* An append may end at any entry of its leader's log, and arrive after that leader has gone. */
#define sentIn(t, e) (has(entry[firstOf(t)].log | entry[t * ENTRIES].log, e))
#define mayAppend(t, e) (t >= me.term && sentIn(t, e) && !holds(self, e))

inline append(t, e) {
	enterTerm(t);
	become(FOLLOWER);
	take(e)
}

inline take(e) {
	for (j : firstOf(me.term) .. e) {
		when(!holds(self, j) && !(entry[j].acked & myBit),
			entry[j].acks = entry[j].acks + weight(self); entry[j].acked = entry[j].acked | myBit)
	}
	me.last = e; me.offer = max(me.offer, e);
	when(isBad, mine.held = mine.held | entry[e].log)
}

#ifdef NO_TERM_CHECK
#define mayRecord(e) (entry[e].log && e > ledgerPosition)
#else
#define mayRecord(e) (entry[e].log && e > ledgerPosition && termOf(e) >= ledgerTerm)
#endif

inline record(e) {
	ledgerTerm = max(ledgerTerm, termOf(e)); ledgerPosition = e;
	for (j : firstOf(termOf(e)) .. e) { entry[j].recorded = 1 }
}

#ifdef COMMIT_BY_MAJORITY
#define mayCommit(e) enough(entry[e].acks, entry[e].voters, true)
#else
#define mayCommit(e) enough(entry[e].acks, entry[e].voters, entry[e].recorded)
#endif

inline commit() {
	for (i : 1 .. LAST) {
		when(mayCommit(i), proven = proven | only(i); committed = committed | entry[i].log);
		when(has(proven, i), entry[i].acks = 0; entry[i].acked = 0; entry[i].recorded = 0)
	}
#ifndef TOGETHER
	for (i : 1 .. LAST) {
		commitsSurvive = entry[i].log == 0 || (proven & (only(i) - 1) & ~entry[i].log) == 0;
		assert(commitsSurvive)
	}
#endif
}

/* Reads. Only a read that would be stale is followed. */

#define mayBeginRead (readTerm == 0 && me.role == LEADER && has(proven, firstOf(me.term)) && committed >> firstOf(me.term + 1))

/* The ledger is read after that, and its term only rises. */
inline beginRead() {
	readTerm = me.term;
#ifdef READ_EVIDENCE
	readInLedger = ledgerTerm <= me.term
#else
	readInLedger = 1
#endif
}

inline confirm() {
	enterTerm(readTerm);
	me.confirmed = 1;
	sum = 0;
	each(i, WRITERS) { sum = sum + w[i].confirmed * weight(i) }
	each(i, WRITERS) {
		readsAreFresh = !(w[i].role == LEADER && w[i].term == readTerm && enough(sum, votersOf(i), readInLedger));
		assert(readsAreFresh)
	}
}

/* Restarts. The worst copy that ends in a given entry has that entry's term, and no vote. */

#ifdef SHORT_BALLOTS
#define stands(x) (x < WRITERS && x != self && w[x].role == CANDIDATE)
#define inBallot (stands(0) || stands(1) || stands(2) || stands(3) || stands(4))
#else
#define inBallot false
#endif
#ifdef RESTARTS
#define mayRestart (isBad && !restarted && !inBallot && restarts < RESTARTS)
#else
#define mayRestart (isBad && !restarted && !inBallot)
#endif

inline rollBack(e) {
#ifdef RESTARTS
	restarts++;
#endif
#ifdef COUNT_OLD_VOTES
	when(me.role == CANDIDATE, oldTerm = me.term; oldLast = me.last);
#endif
	when(self == 0, each(i, WRITERS) { w[i].counted = 0 });
#ifdef DOUBT
	each(i, WRITERS) { w[i].told = w[i].told & ~myBit; w[i].settled = w[i].settled & ~myBit }
#endif
	become(FOLLOWER);
	me.last = e; me.offer = e; me.term = termOf(e); me.vote = NOBODY; me.counted = 0; me.reserved = 0;
	mine.floor = 0; mine.owed = mine.held & committed;
#ifdef TOGETHER
	mine.doubted = 1
#elif !defined(NO_RESTART_CHECK)
	restarted = self + 1
#endif
}

inline hear(x) {
#ifdef TOGETHER
	when(trusted(x), vouching++; when(!doubts(x), vouchingAlone++));
#endif
	w[x].answer = w[x].last + 1; learned = max(learned, w[x].term)
}

inline readLedger() {
	positionRead = ledgerPosition + 1; learned = max(learned, ledgerTerm)
}

/* The floor rises to the newest log that enough of one half's voters have, or may have unheard. */
inline raiseFloor(half) {
	needed = (positionRead -> STRONG : MAJORITY);
	for (j : 1 .. LAST) {
		sum = 0;
		each(i, WRITERS) { sum = sum + (half && (w[i].answer == 0 || w[i].answer > j)) }
		when(sum >= needed, mine.floor = max(mine.floor, j))
	}
}

/* Its own copy may predate a change of voters, so it counts by those of the newest log that it knows of. */
inline rejoin() {
	n = me.last; sum = weight(self);
	each(i, WRITERS) { when(w[i].answer, sum = sum + weight(i); n = max(n, w[i].answer - 1)) }
#ifndef ANSWERED_VOTERS
	n = max(n + 1, positionRead) - 1;
#endif
#ifdef OWN_VOTERS
	n = me.last;
#endif
	view = entry[n].voters;
	if
	:: enough(sum, view, positionRead) ->
#ifndef NO_FLOOR
		mine.floor = max(positionRead, 1) - 1;
		when(view != NEW, raiseFloor(w[i].old));
		when(view != OLD, raiseFloor(w[i].new));
#endif
#ifndef NO_ADOPTION
		enterTerm(learned);
#endif
#if defined(TOGETHER) && !defined(NO_LEAP)
		when((positionRead -> VOTERS - vouching >= STRONG : VOTERS - vouchingAlone >= MAJORITY), enterTerm(highest));
#endif
#ifdef ABSTAIN
		me.vote = ANOTHER;
#endif
		mine.doubted = 0; vouching = 0; vouchingAlone = 0;
		restarted = 0; learned = 0; positionRead = 0;
		each(i, WRITERS) { w[i].answer = 0 }
	:: else
	fi
}

/* Any writers answer. If they are too few, so do the rest. */
#define mayHear(x) if :: x < WRITERS && x != self -> d_step { printf("hear(%d) by %d\n", x, self); hear(x) } :: true fi
inline rejoinAtOnce() {
	mayHear(0); mayHear(1); mayHear(2); mayHear(3); mayHear(4);
	if
	:: d_step { printf("readLedger() by %d\n", self); readLedger() }
	:: true
	fi;
	d_step {
		rejoin();
		when(waiting, printf("hear the rest by %d\n", self); each(j, WRITERS) { when(j != self && !w[j].answer, hear(j)) }; rejoin());
		skip
	}
}

/* Dropping what can no longer matter, and sorting, makes equivalent states equal. */

#define rank(x) (((((((((weight(x) % 5 * 5 + w[x].term) * 9 + w[x].last) * 3 + w[x].vote) * 3 + w[x].role) * 48 + w[x].tally) * 4 \
	+ w[x].tallied) * 5 + w[x].reserved) * 10 + w[x].answer) * 4 + w[x].counted * 2 + w[x].confirmed)

inline copy(to, from) {
	to.old = from.old; to.new = from.new; to.term = from.term; to.last = from.last; to.vote = from.vote;
	to.role = from.role; to.tally = from.tally; to.tallied = from.tallied; to.counted = from.counted;
	to.reserved = from.reserved; to.offer = from.offer; to.answer = from.answer; to.confirmed = from.confirmed;
	to.told = from.told; to.settled = from.settled; to.doubtful = from.doubtful
}

inline normalize() {
#ifdef RESTARTS
	when(restarts == RESTARTS, each(i, BAD) { bad[i].held = 0 });
#endif
	when(me.reserved < me.term || me.reserved == me.term && me.role != CANDIDATE, me.reserved = 0);
	each(n, WRITERS - BAD - 1) {
		for (i : BAD .. WRITERS - 2) {
			when(rank(i) < rank(i + 1), copy(spare, w[i]); copy(w[i], w[i + 1]); copy(w[i + 1], spare))
		}
	}
}

#ifdef RESERVE_LAST
#define reservesEarly false
#else
#define reservesEarly true
#endif

#define step(guard, action) :: d_step { guard -> printf(#action); printf(" by %d\n", self); action; skip }
#define withPeer(x) \
	step(x < WRITERS && running && mayVoteFor(x, w[x].last), voteFor(x)) \
	step(running && (untold(x, self) || unsettled(x, self) && informed(x)), canvass(x)) \
	step(x < WRITERS && waiting && x != self && !w[x].answer, hear(x))
#define withTerm(t) \
	step(t <= TERMS && reservesEarly && running && mayReserve(t), reserve(t)) \
	step(t <= TERMS && running && mayStand(t), stand(t))
#define withAppend(t, e) step(t <= TERMS && e <= t * ENTRIES && running && mayAppend(t, e), append(t, e))
#define withEntry(e) \
	withAppend(1, e) withAppend(2, e) withAppend(3, e) withAppend(4, e) \
	step(e <= LAST && self == 0 && mayRecord(e), record(e)) \
	step(mayRestart && has(mine.held, e), rollBack(e))

proctype writer(byte self) {
end:
	do
	:: atomic {
		if
		withPeer(0) withPeer(1) withPeer(2) withPeer(3) withPeer(4)
		withTerm(1) withTerm(2) withTerm(3) withTerm(4)
		withEntry(1) withEntry(2) withEntry(3) withEntry(4)
#if LAST > 4
		withEntry(5) withEntry(6) withEntry(7) withEntry(8)
#endif
		step(running && mayWin && mayKeep, win(0))
		step(running && mayWin && mayChange, win(1))
		step(running && mayWrite && !promptly, write(me.last + 1, 0))
		step(running && mayWrite && mayChange, write(me.last + 1, 1))
#ifndef IGNORE_READS
		step(running && mayBeginRead, beginRead())
		step(running && readTerm && me.term <= readTerm && !me.confirmed, confirm())
#endif
		step(mayRestart, rollBack(0))
		step(isBad && mine.doubted && !restarted, restarted = self + 1)
		step(waiting && !positionRead, readLedger())
		step(waiting, rejoin())
#ifdef COUNT_OLD_VOTES
		step(running && w[0].term == oldTerm && mayVoteFor(0, oldLast), voteFor(0))
#endif
		fi;
#ifdef AT_ONCE
		when(waiting, rejoinAtOnce());
#endif
		d_step { commit(); normalize(); skip }
	}
	od
}

init {
	atomic {
		each(n, WRITERS) {
			w[n].old = n < VOTERS; w[n].new = REPLACED && (n < VOTERS - REPLACED || n >= VOTERS);
#ifdef DOUBT
			w[n].told = 3; w[n].settled = 3;
#endif
			run writer(n)
		}
	}
}
