/*
 * The rule by which a restarted writer, whose disk may be an old copy, takes part in Raft again
 * (internal/cluster/voter/clearing.go).
 *
 * Checked: a term has at most one leader, and every later leader holds every committed entry.
 *
 * Raft is reduced to what the rule touches. Each leader writes one entry, so a log is named by the
 * term of its last entry. The voters never change. A vote or acknowledgement is tallied when it is
 * sent and stays tallied whatever happens to its sender, which covers any delay. A cleared writer
 * may raise its term at any moment, which covers pre-votes, fences and stray messages.
 */

#ifndef WRITERS
#define WRITERS 3
#endif
#ifndef FALLIBLE /* writers 0 to FALLIBLE-1 may restart; at most 3 */
#define FALLIBLE WRITERS
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef TERMS
#define TERMS 3
#endif

/*
 * Further bounds keep five writers tractable:
 *   TWO_CAMPAIGNS  only two candidacies in all
 *   OLDEST_COPY    a rollback loses everything
 *   ONE_AT_A_TIME  nobody restarts while another waits to be cleared
 *   FIRST_ENTRY    every restart is in term 1, by a follower that has acknowledged its entry
 * Every other name under #ifdef weakens the rule, except for those of the witness path:
 *   WITNESSES            a writer may be cleared, or have its floor lowered, by the witnesses
 *   KEEP_VOTES           a rollback loses only entries
 *   LOSE_ONLY_WITNESSED  and only entries up to a commit that some witness names
 */

#ifdef FIRST_DRAFT /* clear on any answers that meet every majority, and bar only the highest term */
#define NO_FENCE
#define NO_NEXT_TERM
#define TRUST_UNCLEARED
#endif

#define MAJORITY (WRITERS / 2 + 1)
#define MINORITY (WRITERS - MAJORITY)
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define only(n) (1 << (n))
#define has(set, n) (((set) >> (n)) & 1)
#define each(i, n) for (i : 0 .. (n) - 1)

/* Sets of writers hold only fallible ones. The others are interchangeable, and are kept sorted. */
typedef Writer {
	unsigned term : 3;
	unsigned last : 3;
	bit voted;
	unsigned role : 2;
	unsigned tally : 3;    /* votes for a candidate, acknowledgements for a leader */
	unsigned tallied : 3;  /* who is in the tally */
	unsigned answered : 3; /* whom this writer has answered since they restarted */
	unsigned doubted : 3;  /* whom it last answered while it was not to be trusted */
	unsigned above : 3     /* whom it answered from their fence or higher */
}

typedef Clearing {
	bit waiting;          /* not cleared yet */
	bit led;              /* the leader of the highest term answered */
	unsigned highest : 3; /* of the terms answered */
	unsigned fence : 3;   /* one above the highest term in the first sufficient answers */
	unsigned barred : 3;  /* no vote in this term or below */
	unsigned floor : 3;   /* no vote for an older log */
	bit damaged;          /* history: its disk was rolled back, and it has not recovered */
	unsigned peak : 3     /* history: the highest term that it lost */
}

Writer w[WRITERS];
Clearing c[WRITERS];
byte logOf[TERMS + 1]; /* the set of entries in the log of each term's leader */
byte committed;        /* a set of entries */
byte witnessed;        /* the newest commit in any witness */
byte restarts, campaigns;
hidden byte i, j, n, oneLeaderPerTerm, commitsSurvive;
hidden Writer spare;

#define me w[_pid]
#define mine c[_pid]
#define recovering(x) (c[x].waiting || c[x].floor > w[x].last || c[x].barred > w[x].term)
#define reached(x) (x < WRITERS && max(w[x % WRITERS].term, c[x % WRITERS].peak) >= me.term)

inline become(r) {
	me.role = r; me.tally = 0; me.tallied = 0
}

#define enterTerm(t) \
	if \
	:: t > me.term -> me.term = t; me.voted = 0; become(FOLLOWER) \
	:: else \
	fi

inline tallyAt(x) {
	if
	:: !has(w[x].tallied, _pid) -> w[x].tally++; w[x].tallied = w[x].tallied | (_pid < FALLIBLE -> only(_pid) : 0)
	:: else
	fi
}

inline checkCommits() {
	each(i, TERMS + 1) {
		commitsSurvive = logOf[i] == 0 || (committed & (only(i) - 1) & ~logOf[i]) == 0;
		assert(commitsSurvive)
	}
}

/* Raft. */

#ifdef STAND_WITHOUT_MAJORITY
#define preVoted true
#else /* a voter grants a pre-vote for the next term only once it is durably in this one */
#define preVoted (reached(0) + reached(1) + reached(2) + reached(3) + reached(4) >= MAJORITY)
#endif
#ifdef STAND_BELOW_FLOOR
#define mayStand (me.term >= mine.barred && preVoted)
#else
#define mayStand (me.term >= mine.barred && preVoted && me.last >= mine.floor)
#endif
#define mayVoteFor(x) (w[x].role == CANDIDATE && w[x].tally < MAJORITY && (w[x].term > me.term || w[x].term == me.term && !me.voted) \
	&& w[x].term > mine.barred && w[x].last >= max(me.last, mine.floor))

inline stand() {
#ifdef TWO_CAMPAIGNS
	campaigns++;
#endif
	enterTerm(me.term + 1);
	me.voted = 1; me.role = CANDIDATE;
	tallyAt(_pid)
}

inline vote(x) {
	enterTerm(w[x].term);
	me.voted = 1;
	tallyAt(x)
}

inline win() {
	oneLeaderPerTerm = logOf[me.term] == 0;
	assert(oneLeaderPerTerm);
	logOf[me.term] = logOf[me.last] | only(me.term);
	me.last = me.term; become(LEADER);
	tallyAt(_pid);
	checkCommits()
}

/* An append may arrive after its leader has gone, but only a leader commits. */
inline append(t) {
	enterTerm(t);
	me.last = t; become(FOLLOWER);
	each(j, WRITERS) {
		if
		:: w[j].role == LEADER && w[j].term == t && !has(committed, t) ->
			tallyAt(j);
			if
			:: w[j].tally == MAJORITY -> committed = committed | only(t); w[j].tally = 0; w[j].tallied = 0
			:: else
			fi
		:: else
		fi
	}
	checkCommits()
}

/* Faults. A copy of a disk has any earlier term, and any log of that time. */

inline forgetAnswers() {
	each(i, WRITERS) {
		w[i].answered = w[i].answered & ~only(_pid);
		w[i].doubted = w[i].doubted & ~only(_pid);
		w[i].above = w[i].above & ~only(_pid)
	}
	mine.led = 0; mine.highest = 0; mine.fence = 0
}

inline restart() {
	restarts++;
	become(FOLLOWER);
	forgetAnswers();
	me.voted = 1; /* every rule bars at least the term on its disk */
	mine.waiting = 1; mine.barred = 0; mine.floor = 0
}

#define mayRollBack (c[0].damaged + c[1].damaged + c[2].damaged - mine.damaged < MINORITY)
#ifdef LOSE_ONLY_WITNESSED
#define mayLoseLast (me.last > 0 && me.last <= witnessed)
#else
#define mayLoseLast (me.last > 0)
#endif
#ifdef FIRST_ENTRY
#define lastTerm (restarts < RESTARTS -> 1 : TERMS)
#define restartable (me.last == 1 && me.role == FOLLOWER)
#else
#define lastTerm TERMS
#define restartable true
#endif
#ifdef ONE_AT_A_TIME
#define mayRestart (restarts < RESTARTS && !c[0].waiting && !c[1].waiting && !c[2].waiting)
#else
#define mayRestart (restarts < RESTARTS)
#endif

inline rollBack() {
	mine.peak = max(mine.peak, me.term);
#ifdef OLDEST_COPY
	me.last = 0; me.term = 0; mine.damaged = FALLIBLE > MINORITY;
#else
	do
#ifndef KEEP_VOTES
	:: me.term > 0 -> me.term--; mine.damaged = FALLIBLE > MINORITY
#endif
	:: mayLoseLast -> me.last--; mine.damaged = FALLIBLE > MINORITY
	:: me.last <= me.term && (me.last == 0 || logOf[me.last]) -> break
	od;
#endif
	mine.peak = (mine.peak > me.term -> mine.peak : 0)
}

/* The rule. */

#ifdef TRUST_ANY_CLEARED
#define untrusted(x) c[x].waiting
#else /* a cleared peer that is still catching up may lack an entry that it once acknowledged */
#define untrusted(x) (c[x].waiting || c[x].floor > w[x].last)
#endif

#define in(set, x) (x < WRITERS && has(w[x % WRITERS].set, _pid))
#define count(set) (in(set, 0) + in(set, 1) + in(set, 2) + in(set, 3) + in(set, 4))
#define unheard(set) (WRITERS - 1 - count(set))
#define doubt(set, x) (in(set, x) && in(doubted, x))
#define suspects(set) min(1 + doubt(set, 0) + doubt(set, 1) + doubt(set, 2), MINORITY)

/* The answers meet, in a trustworthy peer, every majority that this writer was part of. */
#define suffice(set) (unheard(set) + suspects(set) < MAJORITY)

/* No candidate can be holding a lost vote in a higher term than was answered. */
#if defined(NO_NEXT_TERM)
#define complete true
#elif defined(COMPLETE_DESPITE_DOUBT)
#define complete (unheard(answered) == 0)
#else
#define complete (unheard(answered) == 0 && suspects(answered) == 1)
#endif

/* No silent leader can still commit with a lost acknowledgement. */
#ifdef NO_FENCE
#define fenced true
#else
#define fenced (mine.led || unheard(answered) == 0 || suffice(above))
#endif

inline hear(x) {
	w[x].answered = w[x].answered | only(_pid);
	w[x].above = w[x].above | (mine.fence > 0 && w[x].term >= mine.fence -> only(_pid) : 0);
#ifndef TRUST_UNCLEARED
	w[x].doubted = (untrusted(x) -> w[x].doubted | only(_pid) : w[x].doubted & ~only(_pid));
#endif
	mine.highest = max(mine.highest, me.term);
	mine.led = w[x].term >= mine.highest && w[x].role == LEADER || mine.led && w[x].term <= mine.highest;
	mine.highest = max(mine.highest, w[x].term);
#ifndef NO_FLOOR
	mine.floor = max(mine.floor, w[x].last);
#endif
	mine.fence = (mine.fence == 0 && suffice(answered) -> mine.highest + 1 : mine.fence)
}

/* It enters the barred term, since a lost vote there was also a promise to follow no earlier leader. */
inline clear() {
	mine.waiting = 0;
#ifdef FOLLOW_BELOW_BAR
	enterTerm(mine.highest);
#else
	enterTerm(mine.barred);
#endif
	forgetAnswers()
}

inline clearByPeers() {
	mine.barred = (complete -> mine.highest : max(mine.highest, mine.fence));
	clear()
}

inline clearByWitnesses() {
#ifndef NO_WITNESS_FLOOR
	mine.floor = witnessed;
#endif
	if
	:: mine.waiting -> mine.highest = max(mine.highest, me.term); mine.barred = mine.highest; clear()
	:: else
	fi
}

/* Dropping what can no longer matter, and sorting, makes equivalent states equal. */

#define rank(x) ((((((((w[x].term * 8 + w[x].last) * 2 + w[x].voted) * 4 + w[x].role) * 8 + w[x].tally) * 8 \
	+ w[x].tallied) * 8 + w[x].answered) * 8 + w[x].doubted) * 8 + w[x].above)

inline copy(to, from) {
	to.term = from.term; to.last = from.last; to.voted = from.voted; to.role = from.role; to.tally = from.tally;
	to.tallied = from.tallied; to.answered = from.answered; to.doubted = from.doubted; to.above = from.above
}

inline normalize() {
	if
	:: _pid < FALLIBLE && !mine.waiting ->
		mine.floor = (mine.floor > me.last -> mine.floor : 0);
		mine.peak = (mine.peak > me.term -> mine.peak : 0);
		mine.damaged = mine.damaged && recovering(_pid);
		if
		:: mine.barred <= me.term -> me.voted = me.voted || mine.barred == me.term; mine.barred = 0
		:: else
		fi
	:: else
	fi;
	each(n, WRITERS - FALLIBLE - 1) {
		for (i : FALLIBLE .. WRITERS - 2) {
			if
			:: rank(i) < rank(i + 1) -> copy(spare, w[i]); copy(w[i], w[i + 1]); copy(w[i + 1], spare)
			:: else
			fi
		}
	}
}

#define step(guard, action) :: d_step { guard -> printf(#action); printf(" by %d\n", _pid); action; normalize(); skip }
#define withPeer(x) \
	step(!mine.waiting && mayVoteFor(x), vote(x)) \
	step(mine.waiting && x != _pid, hear(x))
#define withTerm(t) step(!mine.waiting && t <= TERMS && logOf[t % (TERMS + 1)] && t >= me.term && t > me.last, append(t))

active [WRITERS] proctype writer() {
end:
	do
	step(me.role == CANDIDATE && me.tally >= MAJORITY, win())
	step(mine.waiting && suffice(answered) && fenced, clearByPeers())
	withTerm(1) withTerm(2) withTerm(3) withTerm(4)
	withPeer(0) withPeer(1) withPeer(2)
#if WRITERS == 5
	withPeer(3) withPeer(4)
#endif
#ifdef WITNESSES
	step(has(committed, me.last) && me.last > witnessed, witnessed = me.last)
	step(mine.waiting || mine.floor > me.last, clearByWitnesses())
#endif
	:: atomic {
		_pid < FALLIBLE && _pid <= restarts && mayRestart && restartable -> d_step { printf("restart by %d\n", _pid); restart(); normalize(); skip }
		if
		:: mayRollBack -> rollBack()
		:: else
		fi
	}
	step(!mine.waiting && me.term < lastTerm && campaigns < 2 && mayStand, stand())
	step(!mine.waiting && me.term < lastTerm, enterTerm(me.term + 1))
	od
}
